"""A request reaches only its own program, and its repeat returns the same response."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from tests.gateway.model_server import build_tool_deltas
from tests.http.background import wait_until

CHAT = "/v1/chat/completions"


@pytest.fixture(scope="module")
def cluster(server_cluster):
    return server_cluster


def build_message(text, role="user"):
    return {"role": role, "content": text}


def send_chat(http, messages, headers=None):
    return http.post(CHAT, json={"messages": messages}, headers=headers).raise_for_status()


@pytest.mark.parametrize(
    "text", ["P-glycoprotein-mediated-efflux", "plas_a_twenty_two_char_name_x"]
)
def test_prose_that_resembles_a_tag_merges_no_conversations(http, text):
    def send_turn(question):
        messages = [build_message(question), build_message(f"By {text}.", "assistant")]
        response = send_chat(http, [*messages, build_message("And?")], {"X-Call-Id": text})
        return response.headers["X-Program-Id"]

    first_id, second_id = send_turn("Why A?"), send_turn("Why B?")
    assert first_id != second_id
    http.delete(f"/v1/programs/{first_id}").raise_for_status()
    assert send_turn("Why B?") == second_id


def test_quoted_tool_call_id_continues_its_program(http, server):
    server.scripts = [build_tool_deltas("run", "{}")]
    first = send_chat(http, [build_message("Quote it.")])
    tool_call_id = first.json()["choices"][0]["message"]["tool_calls"][0]["id"]
    messages = [build_message("Other."), build_message(f"Called {tool_call_id}", "assistant")]
    second = send_chat(http, [*messages, build_message("Go on.")])
    assert second.headers["X-Program-Id"] == first.headers["X-Program-Id"]


def test_session_does_not_join_an_explicit_program_of_its_name(http):
    send_chat(http, [build_message("explicit")], {"X-Program-Id": "job1", "X-Call-Id": "0"})
    responses = [
        send_chat(http, [build_message(call_id)], {"X-Session-Id": "job1", "X-Call-Id": call_id})
        for call_id in "010"
    ]
    [program_id] = {response.headers["X-Program-Id"] for response in responses}
    assert http.get(f"/v1/programs/{program_id}").json()["call_count"] == 2
    assert http.get("/v1/programs/job1").json()["call_count"] == 1


def test_program_id_of_a_session_continues_its_program(http):
    first = send_chat(http, [build_message("session")], {"X-Session-Id": "job2"})
    assert first.headers["X-Program-Id"] == "job2"
    send_chat(http, [build_message("explicit")], {"X-Program-Id": "job2"})
    assert http.get("/v1/programs/job2").json()["call_count"] == 2


def test_follow_up_with_new_instructions_waits_for_a_running_response(http, server):
    can_finish = threading.Event()
    server.scripts = [[{"content": "First "}, can_finish, {"content": "answer."}]]
    body, headers = {"instructions": "10:00", "input": "Write."}, {"X-Program-Id": "follow-up"}
    with (
        http.stream(
            "POST", "/v1/responses", json=body | {"stream": True}, headers=headers
        ) as first,
        ThreadPoolExecutor() as executor,
    ):
        lines = first.iter_lines()
        event = json.loads(next(line for line in lines if line.startswith("data:"))[5:])
        body |= {"instructions": "10:01", "previous_response_id": event["response"]["id"]}
        second = executor.submit(http.post, "/v1/responses", json=body, headers=headers)
        wait([second], timeout=1.0)
        can_finish.set()
        second.result().raise_for_status()
    texts = [message["content"] for message in server.requests[-1]["messages"]]
    assert texts == ["10:01", "Write.", "First answer.", "Write."]


@pytest.mark.parametrize(
    ("path", "body", "field"),
    [
        (CHAT, {"messages": [build_message("time")]}, "created"),
        ("/v1/responses", {"input": "time"}, "created_at"),
    ],
)
def test_repeat_has_the_first_creation_time(http, path, body, field):
    def send_request(call_id):
        return http.post(path, json=body, headers={"X-Call-Id": call_id}).raise_for_status().json()

    first, indexes = send_request(field), iter(range(10**6))
    wait_until(lambda: send_request(f"{field}-{next(indexes)}")[field] > first[field])
    assert send_request(field) == first


def test_server_gets_its_own_ids_from_a_pretty_printed_body(http, server):
    server.scripts = [build_tool_deltas("run", "{}")]
    messages = [build_message("Print it.")]
    messages.append(send_chat(http, messages).json()["choices"][0]["message"])
    tool_call_id = messages[1]["tool_calls"][0]["id"]
    messages.append(build_message("done", "tool") | {"tool_call_id": tool_call_id})
    content = json.dumps({"messages": messages}, indent=2, separators=(",", " :\t"))
    http.post(CHAT, content=content).raise_for_status()
    _, output, result = server.requests[-1]["messages"]
    assert output["tool_calls"][0]["id"] == result["tool_call_id"] == "functions.run:0"


@pytest.mark.parametrize("has_tool_call", [False, True])
def test_branches_with_their_own_cache_keys_can_share_a_call_id(http, server, has_tool_call):
    server.scripts = [build_tool_deltas("run", "{}")] * has_tool_call
    messages = [build_message(f"Branch {has_tool_call}.")]
    messages.append(send_chat(http, messages).json()["choices"][0]["message"])

    def send_branch(cache_key, text):
        server.scripts = [[{"content": cache_key}]]
        body = {"messages": [*messages, build_message(text)], "prompt_cache_key": cache_key}
        response = http.post(CHAT, json=body, headers={"X-Call-Id": "step"})
        server.scripts = []
        return response.raise_for_status().json()["choices"][0]["message"]["content"]

    branches = [("a", "same"), ("b", "other"), ("c", "same")]
    assert [send_branch(*branch) for branch in branches * 2] == ["a", "b", "c"] * 2
