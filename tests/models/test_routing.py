"""Requests reach the model that their name selects, and a program is one in all of its models."""

import signal

import pytest

from plas.client import ApiError, Client
from tests.engine.helpers import wait_until
from tests.models.fleet import ALIASES, build_call, build_messages, get_error_code
from tests.operations.helpers import get_status, run_plas, signal_process


def test_servers_of_two_models_need_no_option(fleet):
    fleet.start()
    assert fleet.list_models() == ["large", "small"]
    for name in ("large", "small", "small"):
        assert fleet.get_answering_model(name) == name
        assert fleet.http.get(f"/v1/models/{name}").json()["max_model_len"] == 100_000
    assert fleet.count_calls_by_model() == {"large": 1, "small": 2}
    body = {"model": "other", "max_tokens": 5, "messages": build_messages()}
    for response in (
        fleet.http.post("/v1/chat/completions", json=body),
        fleet.http.post("/v1/messages", json=body),
        fleet.http.post("/v1/messages/count_tokens", json=body),
        fleet.http.post("/v1/responses", json={"model": "other", "input": "task"}),
        fleet.http.put("/v1/programs/p/calls/c", json=body),
        fleet.http.put("/v1/programs/p/calls/c", json={"messages": build_messages()}),
        fleet.http.get("/v1/models/vendor/other"),
    ):
        assert (response.status_code, response.json()["error"]["code"]) == (404, "model_not_found")


def test_program_has_one_sequence_and_one_total_in_two_models(fleet):
    fleet.start(ALIASES)
    client = fleet.client
    calls = [
        client.run_call("p", "c0", build_call("claude-sonnet-9")),
        client.run_call("p", "c1", build_call("claude-haiku-9", depends_on=["c0"])),
        client.run_call("p", "c2", build_call(parent="c1")),
        client.run_call("p", "c3", build_call()),
    ]
    expected = [(1, "large"), (2, "small"), (3, "small"), (4, "large")]
    assert [(call.sequence, call.model) for call in calls] == expected
    assert client.get_results("p") == calls
    program = client.finish_program("p")
    output_tokens = sum(call.usage.output_tokens for call in calls)
    assert (program.call_count, program.attained_service.decode_tokens) == (4, output_tokens)
    for name in fleet.servers:
        assert get_error_code(fleet.submit_call("p", "c4", name)) == "program_finished"
    client.delete_program("p")
    for name in fleet.servers:
        assert get_error_code(fleet.submit_call("p", "c0", name)) == "program_deleted"


def test_call_id_names_one_call_in_all_models(fleet):
    fleet.start(ALIASES)
    result = fleet.submit_call("p", "c0", "large").json()
    assert fleet.submit_call("p", "c0", "agent").json() == result
    assert get_error_code(fleet.submit_call("p", "c0", "small")) == "call_id_reused"
    messages, headers = build_messages(), {"X-Call-Id": "key"}
    fleet.send_chat("large", messages, headers).raise_for_status()
    assert get_error_code(fleet.send_chat("small", messages, headers)) == "call_id_reused"
    assert fleet.count_requests() == {"large": 2, "small": 0}


def test_call_gets_the_whole_conversation_of_its_parent_in_another_model(fleet):
    fleet.start()
    fleet.servers["large"].token_limit = 0
    requests = [
        build_call("large"),
        build_call("small", parent="c0"),
        build_call("large", parent="c1"),
    ]
    for index, request in enumerate(requests):
        fleet.client.submit_call("p", f"c{index}", request)
    fleet.servers["large"].token_limit = None
    expected = []
    for index, request in enumerate(requests):
        call = fleet.client.wait_for_call("p", f"c{index}")
        expected += request.messages
        assert expected in [item["messages"] for item in fleet.servers[request.model].requests]
        expected = [*expected, {"role": "assistant", "content": call.output.content}]


def test_history_and_references_cross_models(fleet):
    def create_response(model, items):
        body = {"model": model, "input": items, "max_output_tokens": 5}
        response = fleet.http.post("/v1/responses", json=body, headers={"X-Program-Id": "p"})
        return response.raise_for_status().json()["output"][0]

    fleet.start()
    history, program_ids = [], set()
    for name in ("large", "small", "large"):
        history += build_messages()
        response = fleet.send_chat(name, history).raise_for_status()
        assert fleet.servers[name].requests[-1]["messages"] == history
        history += [
            {"role": "assistant", "content": response.json()["choices"][0]["message"]["content"]}
        ]
        program_ids.add(response.headers["X-Program-Id"])
    assert len(program_ids) == 1
    output = create_response("small", "task")
    create_response("large", [*build_messages(), {"id": output["id"]}, *build_messages()])
    [_, reference, _] = fleet.servers["large"].requests[-1]["messages"]
    assert reference["content"] == output["content"][0]["text"]


@pytest.mark.parametrize("operation", [Client.finish_program, Client.delete_program])
def test_client_of_one_model_never_ends_the_calls_of_another(fleet, operation):
    fleet.start(ALIASES)
    models = {"own": ["small"], "mixed": ["small", "large"], "other": ["large"]}
    for program_id, names in models.items():
        for name in names:
            fleet.submit_call(program_id, name, name).raise_for_status()
    with Client(fleet.cluster.url, model="claude-haiku-9") as client:
        assert client.run_call("own", "default", build_call()).model == "small"
        operation(client, "own")
        for program_id, code in (("mixed", "model_required"), ("other", "program_not_found")):
            with pytest.raises(ApiError, match=code):
                operation(client, program_id)
            assert client.get_program(program_id).status == "active"
    assert fleet.submit_call("own", "last", "small").status_code in (410, 422)


@pytest.mark.parametrize("stopped_name", ["large", "small"])
def test_outage_of_one_model_delays_no_other(fleet, stopped_name):
    fleet.start(ALIASES)
    [name] = fleet.servers.keys() - {stopped_name}
    fleet.submit_call("p", "first", stopped_name).raise_for_status()
    fleet.servers[stopped_name].stop()
    wait_until(lambda: get_status(fleet.cluster.url)["engine_count"] == 1)
    assert fleet.send_chat(stopped_name).status_code == 429
    assert not fleet.client.submit_call("p", "waiting", build_call(stopped_name)).is_final
    assert fleet.client.run_call("p", "other", build_call(name)).model == name
    assert fleet.get_answering_model(name) == name
    status = run_plas("status", "--data-dir", fleet.data_dir)
    assert (status.returncode, f"no engine serves the model {stopped_name!r}" in status.stdout) == (
        1,
        True,
    )
    for model, expected_count in ((stopped_name, 1), (name, 0)):
        tenants = fleet.http.get(f"/dashboard/overview?model={model}").json()["tenants"]
        assert sum(row["rejections"]["program_count"] for row in tenants) == expected_count
    metrics = fleet.http.get("/metrics").text
    for series, model, count in (
        ("engines", name, 1),
        ("engines", stopped_name, 0),
        ("waiting_calls", stopped_name, 1),
    ):
        assert f'plas_model_{series}{{cell="0",model="{model}"}} {count}.0' in metrics
    signal_process(fleet.cluster, "scheduler", signal.SIGKILL)
    fleet.servers[stopped_name].start()
    assert fleet.client.wait_for_call("p", "waiting").model == stopped_name
