"""The native API on a real cluster."""

import pytest

MESSAGES = [{"role": "user", "content": "x" * 4001}]
BODY = {"messages": MESSAGES, "simulation": {"output_tokens": 5}}
ENDLESS_BODY = {"messages": MESSAGES, "max_tokens": 200_000, "ignore_eos": True}


@pytest.fixture
def program(request):
    return f"/v1/programs/{request.node.originalname}"


def get_error(response):
    return response.status_code, response.json()["error"]["code"]


def test_chain_submitted_at_once_completes_in_order_on_a_cached_prefix(http, program):
    assert http.put(f"{program}/calls/c0", json=BODY).status_code in (200, 202)
    call = http.put(f"{program}/calls/c1?wait_s=60", json={**BODY, "parent": "c0"}).json()
    assert (call["status"], call["sequence"], call["attempt_count"]) == ("completed", 2, 1)
    assert call["usage"]["prompt_tokens"] == 1001 + 5 + 1001
    assert call["usage"]["cached_tokens"] >= 1001
    assert len(call["output"]["content"]) == 5 * 4
    results = http.get(f"{program}/results").json()["results"]
    assert [result["call_id"] for result in results] == ["c0", "c1"]
    assert http.get(f"{program}/results?after=1").json() == {"results": [call]}
    assert http.get(f"{program}/results?limit=1").json() == {"results": results[:1]}
    assert http.get(f"{program}/results?after=2&wait_s=0.05").json() == {"results": []}
    assert http.get(program).json()["attained_service"]["decode_tokens"] == 10


def test_resubmission_returns_the_same_result_whatever_its_formatting(http, program):
    call = http.put(f"{program}/calls/c?wait_s=60", json=BODY).json()
    reordered_body = dict(reversed(BODY.items()))
    assert http.put(f"{program}/calls/c", json=reordered_body).json() == call
    assert http.get(f"{program}/calls/c").json() == call
    response = http.put(f"{program}/calls/c", json={**BODY, "max_tokens": 7})
    assert get_error(response) == (422, "call_id_reused")


def test_cancellation_reaches_dependents(http, program):
    response = http.put(f"{program}/calls/c0?wait_s=0.1", json=ENDLESS_BODY)
    assert (response.status_code, response.json()["output"]) == (202, None)
    assert http.put(f"{program}/calls/c1", json={**BODY, "parent": "c0"}).status_code == 202
    assert [call["call_id"] for call in http.get(program).json()["open_calls"]] == ["c0", "c1"]
    assert http.post(f"{program}/calls/c0/cancel").json()["status"] == "cancelled"
    assert http.get(f"{program}/calls/c1?wait_s=60").json()["status"] == "cancelled"


def test_finished_program_keeps_its_results_and_a_deleted_one_does_not(http, program):
    call = http.put(f"{program}/calls/c0?wait_s=60", json=BODY).json()
    assert http.post(f"{program}/finish").json()["status"] == "finished"
    assert http.get(f"{program}/calls/c0").json() == call
    assert get_error(http.put(f"{program}/calls/c1", json=BODY)) == (422, "program_finished")
    assert http.delete(program).json()["status"] == "deleted"
    assert get_error(http.get(f"{program}/calls/c0")) == (410, "program_deleted")


def test_ids_are_arbitrary_text_and_belong_to_a_tenant(http):
    path = "/v1/programs/a%2Fb%20%C3%A9'%22/calls/%3F"
    call = http.put(f"{path}?wait_s=60", json=BODY, headers={"X-Tenant-Id": "t1"}).json()
    assert (call["program_id"], call["call_id"]) == ("a/b é'\"", "?")
    assert get_error(http.get(path, headers={"X-Tenant-Id": "t2"})) == (404, "program_not_found")


def test_simulated_tool_call_is_part_of_the_output(http, program):
    simulation = {"output_tokens": 2, "tool_calls": [{"name": "run", "arguments": {"a": 1}}]}
    call = http.put(f"{program}/calls/c?wait_s=60", json={**BODY, "simulation": simulation}).json()
    assert call["finish_reason"] == "tool_calls"
    assert call["output"]["tool_calls"][0]["function"] == {"name": "run", "arguments": '{"a":1}'}


@pytest.mark.parametrize(
    ("suffix", "body", "status", "cause"),
    [
        ("c", b'{"messages": [', 400, "truncated"),
        ("c", b'{"messages": [{"role": "user", "content": "\xff"}]}', 400, "UTF-8"),
        ("c", b'{"response_format": {"a": ' + b"[" * 100_000, 400, "recursion"),
        ("c", {}, 400, "messages"),
        ("c", {"messages": []}, 400, "empty"),
        ("c", {"messages": [{"role": "user", "content": 5}]}, 400, "messages[0].content"),
        ("c", {**BODY, "parnt": "c0"}, 400, "parnt"),
        ("c", {**BODY, "max_tokens": 0}, 400, "max_tokens"),
        ("c", {**BODY, "seed": 2**70, "depends_on": ["absent"]}, 422, "absent"),
        ("c", {**BODY, "depends_on": ["c"] * 257}, 413, "256"),
        ("c", {"messages": [{"role": "user", "content": "x" * 1_100_000}]}, 413, "262144"),
        ("c", {"messages": [{"role": "user", "content": ""}] * 20_001}, 413, "20000"),
        ("c", b" " * (33 << 20), 413, "33554432"),
        ("c?wait_s=-1", BODY, 400, "wait_s"),
        ("c?wait_s=nan", BODY, 400, "wait_s"),
        ("c%00", BODY, 400, "call_id"),
        ("c" * 257, BODY, 400, "call_id"),
    ],
    ids=lambda value: value[:20] if isinstance(value, str) else "",
)
def test_bad_input_names_its_cause_and_admits_nothing(http, program, suffix, body, status, cause):
    arguments = {"content" if isinstance(body, bytes) else "json": body}
    response = http.put(f"{program}/calls/{suffix}", **arguments)
    assert response.status_code == status
    assert cause in response.json()["error"]["message"]
    assert http.get(program).status_code == 404
