"""An alias moves, its model retires and returns, and no program changes its model without need."""

import os
import signal

import pytest

from tests.engine.helpers import wait_until
from tests.models.fleet import (
    ALIASES,
    REPOINTED_ALIASES,
    RETIRED,
    SIMULATED_MODELS,
    build_call,
    build_messages,
    get_error_code,
)
from tests.operations.test_resize import resize_cluster

TOOLS = [{"type": "function", "function": {"name": "read_file", "parameters": {}}}]
RETIRED_NAME_AS_ALIAS = '[models.small]\naliases = ["l*"]\n[models.large]\nretired = true'


def get_model(response):
    return response.raise_for_status().json()["model"]


def test_repointed_alias_cancels_no_call_and_runs_none_twice(fleet):
    fleet.start(ALIASES)
    session, keyed_messages = {"X-Session-Id": "session"}, build_messages()

    def send_keyed_calls():
        responses = [
            fleet.send_chat("agent", keyed_messages, {"X-Call-Id": "key", **headers}, tools=TOOLS)
            for headers in ({}, {"X-Session-Id": "ended"}, {"X-Program-Id": "explicit"})
        ]
        return [response.raise_for_status().json()["model"] for response in responses]

    assert send_keyed_calls() == ["large"] * 3
    assert fleet.get_answering_model("agent", headers=session) == "large"
    assert fleet.get_answering_model("large", headers={"X-Session-Id": "direct"}) == "large"
    history = build_messages()
    history += [fleet.send_chat("agent", history).json()["choices"][0]["message"]]
    fleet.servers["large"].token_limit = 0
    open_call = build_call("agent")
    fleet.client.submit_call("open", "c0", open_call)

    assert fleet.reload(REPOINTED_ALIASES).returncode == 0
    fleet.servers["large"].token_limit = None
    assert fleet.client.run_call("open", "c0", open_call).model == "large"
    assert fleet.client.run_call("open", "c1", build_call("agent", parent="c0")).model == "large"
    assert fleet.get_answering_model("agent", history + build_messages()) == "large"
    assert fleet.get_answering_model("agent") == "small"
    assert fleet.get_answering_model("agent", headers={"X-Session-Id": "direct"}) == "small"
    assert fleet.get_answering_model("agent", headers={"X-Session-Id": "ended"}) == "small"
    for step in ("repointed", "restarted", "rolled back"):
        if step == "restarted":
            fleet.start(REPOINTED_ALIASES)
        elif step == "rolled back":
            assert fleet.reload(ALIASES).returncode == 0
        assert fleet.get_answering_model("agent", headers=session) == "large"
        counts = fleet.count_requests()
        assert send_keyed_calls() == ["large"] * 3
        assert fleet.count_requests() == counts
    assert fleet.get_answering_model("agent", headers={"X-Session-Id": "ended"}) == "small"
    assert fleet.get_answering_model("agent") == "large"


def test_previous_response_continues_across_models(fleet):
    def create_response(model, previous=None, call_id=None):
        body = {"model": model, "input": f"turn for {model}", "max_output_tokens": 20}
        body["previous_response_id"] = previous and previous["id"]
        headers = call_id and {"X-Call-Id": call_id}
        return (
            fleet.http.post("/v1/responses", json=body, headers=headers).raise_for_status().json()
        )

    fleet.start(ALIASES)
    first = create_response("agent")
    assert fleet.reload(REPOINTED_ALIASES).returncode == 0
    second = create_response("agent", first, "second")
    third = create_response("small", second, "third")
    fourth = create_response("small", third)
    assert [item["model"] for item in (second, third, fourth)] == ["large", "small", "small"]
    texts = [item["content"] for item in fleet.servers["small"].requests[-1]["messages"][::2]]
    assert texts == ["turn for agent"] * 2 + ["turn for small"] * 2
    assert create_response("agent", first, "second")["id"] == second["id"]
    assert create_response("small", second, "third")["id"] == third["id"]
    assert fleet.count_requests() == {"large": 2, "small": 2}


@pytest.mark.parametrize("cause", ["instructions", "successor", "fork"])
def test_follow_up_with_a_copied_prompt_keeps_the_model_of_its_response(fleet, cause):
    def create_response(call_id, session_id="s", **fields):
        body = {"input": call_id, "max_output_tokens": 20} | fields
        headers = {"X-Call-Id": call_id, "X-Session-Id": session_id}
        return fleet.http.post("/v1/responses", json=body, headers=headers).raise_for_status()

    fleet.start(ALIASES)
    create_response("first", model="large")
    # A reply without a call of an offered tool ends the program.
    tools = [{"type": "function", "name": "run", "parameters": {}}] * (cause == "successor")
    parent = create_response("parent", model="small", tools=tools)
    fields = {"previous_response_id": parent.json()["id"]}
    if cause != "successor":
        fields |= {"session_id": "other"} if cause == "fork" else {"instructions": "Be brief."}
    response = create_response("child", **fields).json()
    assert response["model"] == "small"
    assert create_response("child", **fields).json() == response
    assert fleet.count_requests() == {"large": 1, "small": 2}


@pytest.mark.parametrize("earlier_copy_count", [0, 1])
@pytest.mark.parametrize("cause", ["instructions", "successor", "fork"])
def test_follow_up_with_a_copied_prompt_follows_a_retired_alias(fleet, cause, earlier_copy_count):
    def create_response(call_id, **fields):
        body = {"input": call_id, "max_output_tokens": 20} | fields
        # A reply without a call of an offered tool ends the program.
        body["tools"] = [{"type": "function", "name": "run", "parameters": {}}] * (
            cause == "successor"
        )
        if cause == "instructions":
            body["instructions"] = f"Answer {call_id}."
        headers = {"X-Call-Id": call_id, "X-Session-Id": call_id if cause == "fork" else "s"}
        response = fleet.http.post("/v1/responses", json=body, headers=headers)
        return response.raise_for_status().json()

    # With only one served model, every request without `model` would select it.
    fleet.start(f"{ALIASES}[models.unused]", names=[], options=["--engines=3"])
    parent = create_response("first", model="agent")
    for index in range(earlier_copy_count):
        parent = create_response(f"copy-{index}", previous_response_id=parent["id"])
    assert parent["model"] == "large"
    assert fleet.reload(f"{RETIRED}\n[models.unused]").returncode == 0
    response = create_response("child", previous_response_id=parent["id"])
    assert response["model"] == "small"
    assert create_response("child", previous_response_id=parent["id"]) == response


@pytest.mark.parametrize("instructions", [None, "Be brief."])
def test_resubmitted_response_outlives_its_parents_text_under_a_moved_alias(fleet, instructions):
    def create_response(**fields):
        body = {"model": "agent", "input": "task", "max_output_tokens": 20} | fields
        headers = {"X-Call-Id": f"call-{len(fields)}"}
        return fleet.http.post("/v1/responses", json=body, headers=headers)

    fleet.start(ALIASES)
    fields = {"previous_response_id": create_response().json()["id"], "instructions": instructions}
    response = create_response(**fields).raise_for_status()
    fleet.client.finish_program(response.headers["X-Program-Id"])
    assert fleet.reload(REPOINTED_ALIASES).returncode == 0
    assert create_response(**fields).json()["output"] == response.json()["output"]
    fleet.client.delete_program(response.headers["X-Program-Id"])
    assert create_response(**fields).status_code == 410
    assert fleet.count_requests() == {"large": 2, "small": 0}


def test_program_continues_on_the_new_model_after_a_retirement(fleet):
    fleet.start(ALIASES)
    results = {
        key: fleet.submit_call(key, "c0").json() for key in ("active", "finished", "deleted")
    }
    fleet.client.finish_program("finished")
    fleet.client.delete_program("deleted")
    assert fleet.reload(RETIRED).returncode == 0
    assert get_model(fleet.submit_call("active", "c1", parent="c0")) == "small"
    assert get_model(fleet.submit_call("active", "c2", None, parent="c0")) == "small"
    assert get_error_code(fleet.submit_call("active", "c3", "large")) == "model_not_found"
    assert get_error_code(fleet.submit_call("finished", "c1")) == "program_finished"
    for call_id in ("c0", "c1"):
        assert get_error_code(fleet.submit_call("deleted", call_id)) == "program_deleted"
    for program_id in ("active", "finished"):
        assert fleet.submit_call(program_id, "c0").json() == results[program_id]
    assert [call.sequence for call in fleet.client.get_results("active")] == [1, 2, 3]
    assert fleet.count_calls_by_model() == fleet.count_requests() == {"large": 3, "small": 2}


def test_retired_name_can_become_an_alias_and_return(fleet):
    fleet.start(ALIASES)
    first = fleet.submit_call("p", "c0", "large").json()
    assert fleet.reload(RETIRED_NAME_AS_ALIAS).returncode == 0
    second = fleet.submit_call("p", "c1", "large", parent="c0").json()
    assert fleet.submit_call("p", "c0", "large").json() == first
    assert fleet.reload(ALIASES).returncode == 0
    assert fleet.submit_call("p", "c1", "large", parent="c0").json() == second
    fleet.submit_call("p", "c2", "large").raise_for_status()
    assert [call.model for call in fleet.client.get_results("p")] == ["large", "small", "large"]


def test_call_is_repeated_under_its_alias_after_a_retirement_and_its_rollback(fleet):
    messages, headers = build_messages(), {"X-Program-Id": "p"}
    fleet.start(ALIASES)
    first = fleet.send_chat("agent", messages, headers).raise_for_status()
    assert fleet.reload(RETIRED).returncode == 0
    assert fleet.get_answering_model("agent", headers=headers) == "small"
    assert fleet.reload(ALIASES).returncode == 0
    repeat = fleet.send_chat("agent", messages, headers | {"X-Call-Id": first.headers["X-Call-Id"]})
    assert repeat.json() == first.json()
    assert fleet.get_answering_model("agent", headers=headers) == "small"


def test_resubmission_under_a_second_name_survives_the_move_of_that_name(fleet):
    fleet.start(ALIASES)
    result = fleet.submit_call("p", "c0", "large").json()
    fleet.client.finish_program("p")
    assert fleet.submit_call("p", "c0", "agent").json() == result
    fleet.start(REPOINTED_ALIASES)
    assert fleet.submit_call("p", "c0", "agent").json() == result


def test_program_keeps_the_model_of_its_alias_through_a_resize(fleet):
    program_ids = [f"p{index}" for index in range(12)]
    fleet.start(ALIASES, names=[], options=["--engines=4"])
    for program_id in program_ids:
        fleet.submit_call(program_id, "c0").raise_for_status()
    assert fleet.reload(f"{REPOINTED_ALIASES}[models.large]").returncode == 0
    resize_cluster(fleet.data_dir, "--cells", 2)
    assert {get_model(fleet.submit_call(key, "c1")) for key in program_ids} == {"large"}
    assert {get_model(fleet.submit_call(f"new-{key}", "c0")) for key in program_ids} == {"small"}


def test_every_cell_admits_by_the_new_table_once_the_reload_has_ended(fleet):
    fleet.start(ALIASES, names=[], options=["--engines=4", "--cells=2"])
    for round_index in range(6):
        expected = ("small", "large")[round_index % 2]
        settings = f"{REPOINTED_ALIASES}[models.large]" if expected == "small" else ALIASES
        assert fleet.reload(settings).returncode == 0
        assert {get_model(fleet.send_chat("agent")) for _ in range(8)} == {expected}


def test_gateway_with_a_stale_table_reaches_an_added_model(fleet):
    fleet.start("[models.large]", names=[], options=("--engines", 2, "--gateways", 2))
    active, paused = (p for p in fleet.cluster.read_processes() if p["role"] == "gateway")
    fleet.http.base_url = f"http://{active['address']}"
    os.kill(paused["pid"], signal.SIGSTOP)
    try:
        fleet.settings_path.write_text(SIMULATED_MODELS)
        os.kill(fleet.cluster.pid, signal.SIGHUP)
        wait_until(lambda: fleet.submit_call("p", "c0", "small").status_code == 200)
    finally:
        os.kill(paused["pid"], signal.SIGCONT)
    fleet.http.base_url = f"http://{paused['address']}"
    assert get_model(fleet.submit_call("p", "c1", "small", parent="c0")) == "small"
