"""Requests reach the model that their name is mapped to, also after that name is repointed."""

import os
import signal
import threading
from contextlib import contextmanager

import pytest

from plas.client import ApiError, CallRequest, Client
from tests.engine.helpers import wait_until
from tests.models.fleet import ALIASES, REPOINTED_ALIASES, build_messages

TOOLS = [{"type": "function", "function": {"name": "read_file", "parameters": {}}}]


def build_call(model=None, **fields):
    return CallRequest(build_messages(), max_tokens=5, model=model, **fields)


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
        fleet.http.get("/v1/programs/p?model=other"),
        fleet.http.get("/v1/models/vendor/other"),
    ):
        assert (response.status_code, response.json()["error"]["code"]) == (404, "model_not_found")


def test_program_that_uses_two_models(fleet):
    fleet.start(ALIASES)
    client = fleet.client
    assert client.run_call("p", "c0", build_call("claude-sonnet-9")).model == "large"
    assert client.run_call("p", "c1", build_call(parent="c0")).model == "large"
    assert [call.call_id for call in client.get_results("p")] == ["c0", "c1"]
    assert client.run_call("p", "c2", build_call("claude-haiku-9")).model == "small"
    assert [client.get_call("p", call_id).model for call_id in ("c0", "c2")] == ["large", "small"]
    assert client.get_program("p").call_count == 3
    with pytest.raises(ApiError, match="model_required"):
        client.get_results("p")
    with Client(fleet.cluster.url, model="claude-haiku-9") as small_client:
        assert small_client.run_call("q", "c0", build_call()).model == "small"
        assert [call.call_id for call in small_client.get_results("p")] == ["c2"]
    assert client.finish_program("p").status == "finished"
    for name in fleet.servers:
        assert fleet.send_chat(name, headers={"X-Program-Id": "p"}).status_code == 422
    client.delete_program("p")
    for path in ("", "/calls/c0", "/calls/c2", "/results?model=small"):
        assert fleet.http.get(f"/v1/programs/p{path}").status_code == 410


def test_read_of_a_call_id_that_two_models_have_needs_the_model(fleet, monkeypatch):
    fleet.start()
    fleet.client.run_call("p", "c0", build_call("small"))
    fleet.servers["large"].token_limit = 0
    fleet.client.submit_call("p", "c0", request := build_call("large"))
    with pytest.raises(ApiError, match="model_required"):
        fleet.client.wait_for_call("p", "c0")
    monkeypatch.setattr("plas.client.asynchronous.POLL_WAIT_S", 0.05)
    threading.Timer(0.5, setattr, (fleet.servers["large"], "token_limit", None)).start()
    assert fleet.client.run_call("p", "c0", request).model == "large"
    with pytest.raises(ApiError, match="model_required"):
        fleet.client.get_call("p", "c0")


def test_cancellation_reaches_only_the_one_model_that_it_identifies(fleet):
    fleet.start()
    for name, server in fleet.servers.items():
        server.token_limit = 0
        fleet.client.submit_call("p", "shared", build_call(name))
    fleet.client.submit_call("p", "unique", build_call("small"))
    with pytest.raises(ApiError, match="model_required"):
        fleet.client.cancel_call("p", "shared")
    assert fleet.client.cancel_call("p", "unique").status == "cancelled"
    assert fleet.http.post("/v1/programs/p/calls/absent/cancel").status_code == 404
    assert fleet.http.post("/v1/programs/p/calls/shared/cancel?model=small").status_code == 200
    assert fleet.http.get("/v1/programs/p/calls/shared?model=large").status_code == 202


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


@contextmanager
def pause_cells(fleet, model_name):
    models = fleet.http.get("/v1/cluster").json()["models"]
    [cells] = [model["cells"] for model in models if model["name"] == model_name]
    processes = fleet.cluster.read_processes()
    pids = [p["pid"] for p in processes if p["cell"] in cells and p["role"] != "gateway"]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_calls_that_the_former_model_cannot_have_do_not_wait_for_it(fleet):
    fleet.start(ALIASES)
    assert fleet.reload(REPOINTED_ALIASES).returncode == 0
    with pause_cells(fleet, "large"):
        assert fleet.get_answering_model("agent") == "small"
    assert fleet.reload(f"{REPOINTED_ALIASES}[models.large]\nretired = true").returncode == 0
    with pause_cells(fleet, "large"):
        assert fleet.get_answering_model("agent", headers={"X-Session-Id": "session"}) == "small"


@pytest.mark.parametrize("stopped_name", ["large", "small"])
def test_outage_of_one_model_delays_no_other(fleet, stopped_name):
    fleet.start(ALIASES)
    [name] = fleet.servers.keys() - {stopped_name}
    alias = {"large": "claude-sonnet-9", "small": "claude-haiku-9"}[name]
    with pause_cells(fleet, stopped_name):
        assert fleet.get_answering_model(alias, headers={"X-Call-Id": "key"}) == name
        assert fleet.client.run_call("p", "c0", build_call(alias)).model == name
        assert fleet.client.get_call("p", "c0").model == name
        assert fleet.client.cancel_call("p", "c0").model == name
        assert fleet.http.get(f"/v1/programs/p/calls/c0?model={alias}").json()["model"] == name
        assert fleet.http.post(f"/v1/programs/p/finish?model={alias}").status_code == 200
        assert fleet.list_models() == ["large", "small"]
    wait_until(lambda: fleet.send_chat(stopped_name).status_code == 200)
