"""Requests act on the right part of a program while its models are added, paused and retired."""

import http.client
import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import pytest
from msgspec.structs import replace

from plas.client import ApiError
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.models.fleet import ALIASES, REPOINTED_ALIASES, build_messages
from tests.models.test_faults import start_process
from tests.models.test_routing import build_call, pause_cells
from tests.operations.test_resize import resize_cluster

RETIRED = f"{REPOINTED_ALIASES}[models.large]\nretired = true"
RETIRED_NAME_AS_ALIAS = '[models.small]\naliases = ["l*"]\n[models.large]\nretired = true'


def submit_call(fleet, program_id, call_id, model="agent", **fields):
    body = {"model": model, "messages": build_messages(call_id), "max_tokens": 5} | fields
    return fleet.http.put(f"/v1/programs/{program_id}/calls/{call_id}?wait_s=60", json=body)


def get_error_code(response):
    return response.json()["error"]["code"]


def test_gateway_with_a_stale_table_reads_and_deletes_in_the_right_models(fleet):
    fleet.start(names=[], options=("--engines", 2, "--gateways", 2, "--server-model", "large"))
    active, paused = (p for p in fleet.cluster.read_processes() if p["role"] == "gateway")
    fleet.http.base_url = f"http://{active['address']}"
    requests = [("GET", "read/calls/c"), ("DELETE", "both"), ("DELETE", "scoped?model=small")]
    connections = [
        fleet.enter_context(closing(http.client.HTTPConnection(paused["address"], None, TIMEOUT_S)))
        for _ in requests
    ]
    for connection in connections:
        connection.request("GET", "/health")
        connection.getresponse().read()
    os.kill(paused["pid"], signal.SIGSTOP)
    try:
        for connection, (method, path) in zip(connections, requests, strict=True):
            connection.request(method, f"/v1/programs/{path}")
        fleet.settings_path.write_text("[models.large]\n[models.small]\n")
        start_process(fleet, "reload", "--data-dir", fleet.data_dir)  # It waits for all gateways.
        wait_until(lambda: fleet.send_chat("small").json().get("model") == "small")
        submit_call(fleet, "read", "c", "small").raise_for_status()
        for program_id in ("both", "scoped"):
            for model in ("large", "small"):
                submit_call(fleet, program_id, "c", model).raise_for_status()
    finally:
        os.kill(paused["pid"], signal.SIGCONT)
    assert [connection.getresponse().status for connection in connections] == [200] * 3
    assert [
        fleet.http.get(f"/v1/programs/{program_id}/calls/c?model={model}").status_code
        for program_id in ("both", "scoped")
        for model in ("large", "small")
    ] == [410, 410, 200, 410]


def test_program_outlives_the_deletion_of_its_part_in_a_retired_model(fleet):
    fleet.start(ALIASES, names=[], options=("--engines", 8))
    for program_id in ("active", "idle"):
        submit_call(fleet, program_id, "old").raise_for_status()
    submit_call(fleet, "active", "direct", "small").raise_for_status()
    for program_id in ("active", "idle"):
        fleet.http.delete(f"/v1/programs/{program_id}?model=large").raise_for_status()
    resize_cluster(fleet.data_dir, "--model", "large", "--shards", 4)
    assert fleet.reload(RETIRED).returncode == 0
    result = submit_call(fleet, "active", "new").raise_for_status().json()
    assert submit_call(fleet, "active", "new").json() == result
    assert fleet.send_chat("agent", headers={"X-Program-Id": "active"}).json()["model"] == "small"
    for ids in (("active", "old"), ("idle", "old"), ("idle", "new")):
        assert get_error_code(submit_call(fleet, *ids)) == "program_deleted"
    assert fleet.count_calls_by_model() == {"large": 2, "small": 3}


def test_retired_name_selects_its_own_part_although_an_alias_matches_it(fleet):
    def list_results(program_id):
        response = fleet.http.get(f"/v1/programs/{program_id}/results?model=large")
        return [call["call_id"] for call in response.raise_for_status().json()["results"]]

    fleet.start(ALIASES)
    submit_call(fleet, "both", "old", "large").raise_for_status()
    assert fleet.reload(RETIRED_NAME_AS_ALIAS).returncode == 0
    submit_call(fleet, "both", "new", "small").raise_for_status()
    submit_call(fleet, "later", "new", "large").raise_for_status()
    assert (list_results("both"), list_results("later")) == (["old"], ["new"])
    fleet.http.post("/v1/programs/both/finish?model=large").raise_for_status()
    for program_id in ("both", "later"):
        target = f"/v1/programs/{program_id}?model=large"
        assert [fleet.http.delete(target).status_code for _ in range(2)] == [200, 410]
    submit_call(fleet, "both", "last", "large").raise_for_status()
    assert list_results("both") == ["new", "last"]
    assert fleet.http.get("/v1/programs/both/calls/new?model=large").status_code == 200


def test_retired_name_reaches_every_part_that_has_used_it(fleet):
    fleet.start(ALIASES)
    submit_call(fleet, "p", "old", "large").raise_for_status()
    assert fleet.reload(RETIRED_NAME_AS_ALIAS).returncode == 0
    submit_call(fleet, "p", "new", "large").raise_for_status()
    for model, call_id in (("large", "old"), ("small", "new")):
        (result,) = fleet.http.get(f"/v1/programs/p/results?model={model}").json()["results"]
        assert result["call_id"] == call_id
    assert fleet.http.get("/v1/programs/p?model=large").json()["call_count"] == 2
    fleet.http.post("/v1/programs/p/finish?model=large").raise_for_status()
    assert get_error_code(submit_call(fleet, "p", "last", "large")) == "program_finished"
    fleet.http.delete("/v1/programs/p?model=large").raise_for_status()
    for call_id in ("old", "new"):
        assert fleet.http.get(f"/v1/programs/p/calls/{call_id}?model=large").status_code == 410


def test_sdk_does_not_read_a_call_without_a_model_in_that_of_an_equal_call_id(fleet):
    fleet.start(ALIASES)
    fleet.client.run_call("p", "draft", build_call("large"))
    review = replace(build_call(None), parent="draft")
    assert fleet.client.run_call("p", "review", review).model == "large"
    assert fleet.client.run_call("p", "review", build_call("small")).model == "small"
    with pytest.raises(ApiError, match="several models"):
        fleet.client.get_call("p", "review")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the former model can have the call")
def test_call_with_an_id_does_not_need_the_former_model_of_its_alias(fleet):
    timeout_setting = "[gateway]\noutcome_timeout_s = 5\n"
    fleet.start(ALIASES + timeout_setting)
    fleet.reload(REPOINTED_ALIASES + timeout_setting).check_returncode()
    with pause_cells(fleet, "large"):
        assert fleet.send_chat("agent", headers={"X-Call-Id": "new"}).status_code == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any model can have a part")
def test_read_without_a_model_needs_only_the_cell_of_its_program(fleet):
    fleet.start(ALIASES + "[gateway]\noutcome_timeout_s = 5\n")
    fleet.client.run_call("p", "c0", build_call("large"))
    with pause_cells(fleet, "small"):
        assert fleet.http.get("/v1/programs/p").status_code == 200


def test_finished_program_stays_finished_after_its_model_retires(fleet):
    fleet.start(ALIASES)
    result = submit_call(fleet, "p", "c0").raise_for_status().json()
    fleet.client.finish_program("p")
    assert fleet.reload(RETIRED).returncode == 0
    assert get_error_code(submit_call(fleet, "p", "c1")) == "program_finished"
    chat_response = fleet.send_chat("agent", headers={"X-Program-Id": "p"})
    assert get_error_code(chat_response) == "program_finished"
    assert submit_call(fleet, "p", "c0").json() == result


def test_call_without_model_finds_its_parent_in_either_model(fleet):
    fleet.start()
    for model in fleet.servers:
        submit_call(fleet, "p", f"{model}-0", model).raise_for_status()
    for model in fleet.servers:
        response = submit_call(fleet, "p", f"{model}-1", None, parent=f"{model}-0")
        assert response.raise_for_status().json()["model"] == model
    response = submit_call(fleet, "p", "orphan", None, parent="absent")
    assert get_error_code(response) == "unknown_dependency"


@pytest.mark.parametrize(("method", "suffix"), [("GET", ""), ("POST", "/cancel")])
def test_paused_model_does_not_hide_an_ambiguous_call_id(fleet, method, suffix):
    fleet.start()
    for name, server in fleet.servers.items():
        server.token_limit = 0
        fleet.client.submit_call("p", "c", build_call(name))
    with ThreadPoolExecutor() as executor:
        with pause_cells(fleet, "large"):
            response = executor.submit(
                fleet.http.request, method, f"/v1/programs/p/calls/c{suffix}"
            )
            wait([response], timeout=1.5)
        assert get_error_code(response.result()) == "model_required"
    assert fleet.http.get("/v1/programs/p/calls/c?model=small").status_code == 202


def test_references_to_equal_call_ids_resolve_in_their_own_models(fleet):
    def create_response(model, call_id, items, **fields):
        body = {"model": model, "input": items, "max_output_tokens": 5} | fields
        headers = {"X-Program-Id": "p", "X-Call-Id": call_id}
        response = fleet.http.post("/v1/responses", json=body, headers=headers)
        return response.raise_for_status().json()["output"][0]

    fleet.start()
    outputs = [
        create_response(model, "draft", "task", max_output_tokens=token_count)
        for model, token_count in (("large", 2), ("small", 3))
    ]
    items = [item for output in outputs for item in (*build_messages(), {"id": output["id"]})]
    create_response("large", "judge", items + build_messages())
    texts = [message["content"] for message in fleet.servers["large"].requests[-1]["messages"]]
    assert texts[1::2] == [output["content"][0]["text"] for output in outputs]
    assert texts[1] != texts[3]
