"""A further name that a server lists, such as a LoRA adapter's, means what it means there."""

import uuid

import httpx
import pytest

from plas.deploy.local import LocalCluster
from tests.engine.helpers import TIMEOUT_S, build_request, get_chunk_text, stream_chat, wait_until
from tests.engine.mock_server import run_mock_server
from tests.engine.server_fleet import Fleet
from tests.operations.test_resize import resize_cluster

ADAPTER = {"id": "sql", "parent": "mock"}
MESSAGES = [{"role": "user", "content": "task"}]


@pytest.fixture
def fleet(start_cluster):
    with Fleet(start_cluster) as fleet:
        yield fleet


def post_chat(fleet, model, text="task", **headers):
    body = {"model": model, "messages": [{"role": "user", "content": text}], "max_tokens": 2}
    url = f"{fleet.cluster.url}/v1/chat/completions"
    return httpx.post(url, json=body, headers=headers, timeout=TIMEOUT_S)


def put_call(fleet, call_id, **fields):
    body = {"messages": [{"role": "user", "content": call_id}], "max_tokens": 2, **fields}
    url = f"{fleet.cluster.url}/v1/programs/p/calls/{call_id}?wait_s=60"
    return httpx.put(url, json=body, timeout=TIMEOUT_S)


def list_models(fleet):
    models = httpx.get(f"{fleet.cluster.url}/v1/models").json()["data"]
    return {model["id"]: model["parent"] for model in models}


def is_known_to_all_shards(fleet):
    replies = (post_chat(fleet, "sql", f"probe {uuid.uuid4()}") for _ in range(30))
    return all(reply.is_success for reply in replies)


def list_requested_models(server, text):
    return [body["model"] for body in server.requests if text in str(body["messages"])]


@pytest.mark.parametrize("settings", ["", '[models.mock]\naliases = ["s*"]\n', "[models.mock]\n"])
def test_adapter_answers_only_on_its_server_from_every_shard(fleet, tmp_path, settings):
    (path := tmp_path / "fleet.toml").write_text(settings)
    first, second, _ = fleet.create_servers(3)
    second.adapters = [ADAPTER]
    fleet.start("--config", path, "--shards=3")
    wait_until(lambda: list_models(fleet) == {"mock": None, "sql": "mock"})
    assert httpx.get(f"{fleet.cluster.url}/v1/models/sql").json()["id"] == "sql"
    wait_until(lambda: is_known_to_all_shards(fleet))
    for index in range(16):
        assert post_chat(fleet, "sql", f"task {index}").json()["model"] == "sql"
    assert list_requested_models(second, "task") == ["sql"] * 16
    assert post_chat(fleet, "mock", "task 0").json()["model"] == "mock"
    assert "sql" not in list_requested_models(first, "")


def test_adapter_answers_from_its_loading_to_its_unloading(fleet):
    (server,) = fleet.create_servers(1)
    fleet.start()
    assert post_chat(fleet, "sql", "before", **{"X-Call-Id": "c"}).json()["model"] == "mock"
    server.adapters = [ADAPTER]
    assert post_chat(fleet, "sql", "loaded").json()["model"] == "sql"
    assert list_requested_models(server, "loaded")[-1] == "sql"
    assert post_chat(fleet, "sql", "before", **{"X-Call-Id": "c"}).json()["model"] == "mock"
    body = {"model": "sql", "messages": [{"role": "user", "content": "stream"}], "max_tokens": 2}
    chunks = list(stream_chat(fleet.cluster.url, body))
    assert {chunk["model"] for chunk in chunks if get_chunk_text(chunk)} == {"sql"}
    server.adapters = []
    wait_until(lambda: "sql" not in list_models(fleet))
    for _ in range(2):  # The first is admitted, and waits in case the server restarts.
        response = post_chat(fleet, "sql", "unloaded")
        assert (response.status_code, response.json()["error"]["code"]) == (404, "model_not_found")
    assert not list_requested_models(server, "unloaded")


def test_call_id_and_follow_ups_keep_the_adapter(fleet):
    (server,) = fleet.create_servers(1)
    server.adapters = [ADAPTER]
    fleet.start()
    calls = [
        put_call(fleet, "tuned", model="sql"),
        put_call(fleet, "base", model="mock"),
        put_call(fleet, "next"),
        put_call(fleet, "child", parent="base"),
    ]
    expected = ["sql", "mock", "sql", "mock"]
    assert [call.json()["model"] for call in calls] == expected
    assert list_requested_models(server, "") == expected
    for call_id, model in (("base", "sql"), ("tuned", "mock"), ("tuned", "other")):
        assert put_call(fleet, call_id, model=model).json()["error"]["code"] == "call_id_reused"
    assert put_call(fleet, "tuned", model="sql").json() == calls[0].json()


@pytest.mark.parametrize("has_successor", [False, True])
def test_response_without_a_model_continues_the_adapter_of_the_previous_one(fleet, has_successor):
    (server,) = fleet.create_servers(1)
    server.adapters = [ADAPTER]
    fleet.start()
    url, body = f"{fleet.cluster.url}/v1/responses", {"input": "task", "max_output_tokens": 16}
    body["tools"] = [{"type": "function", "name": "run", "parameters": {}}] * has_successor
    first = httpx.post(url, json=body | {"model": "sql"}, timeout=TIMEOUT_S).json()
    httpx.post(url, json=body | {"previous_response_id": first["id"]}, timeout=TIMEOUT_S)
    assert list_requested_models(server, "task") == ["sql", "sql"]


def test_shards_that_a_resize_adds_know_an_unloaded_adapter(fleet):
    (server,) = fleet.create_servers(1)
    server.adapters = [ADAPTER]
    fleet.start()
    wait_until(lambda: "sql" in list_models(fleet))
    assert put_call(fleet, "c", model="sql").json()["model"] == "sql"
    fleet.cluster.stop()  # The host also remembers the names that its server has listed.
    server.adapters = []
    restarted = LocalCluster(fleet.cluster.data_dir, f"--server-url={server.url}")
    fleet.cluster = fleet.enter_context(restarted)
    resize_cluster(fleet.cluster.data_dir, "--shards", 3)
    url, body = (
        f"{fleet.cluster.url}/v1/programs",
        {"model": "sql", "messages": MESSAGES, "max_tokens": 2},
    )
    for index in range(16):
        httpx.put(f"{url}/p{index}/calls/c?wait_s=0.2", json=body, timeout=TIMEOUT_S)
    assert not list_requested_models(server, "task")
    server.adapters = [ADAPTER]
    calls = (httpx.get(f"{url}/p{i}/calls/c?wait_s=60", timeout=TIMEOUT_S) for i in range(16))
    assert {call.json()["model"] for call in calls} == {"sql"}
    assert list_requested_models(server, "task") == ["sql"] * 16


def test_long_prompt_for_an_adapter_runs_on_the_server_that_holds_it(fleet):
    *short_servers, long_server = fleet.create_servers(4)
    for server in fleet.servers:
        server.adapters = [ADAPTER]
    for server in short_servers:
        server.model["max_model_len"] = 1000
    long_server.model["max_model_len"] = 8000
    fleet.servers.append(base_server := fleet.enter_context(run_mock_server()))
    base_server.model["max_model_len"] = 16_000
    fleet.start("--shards=3")
    wait_until(lambda: is_known_to_all_shards(fleet))
    for index in range(12):
        response = post_chat(fleet, "sql", f"{index} " + "long " * 1000)
        assert response.json().get("model") == "sql", response.text
    assert post_chat(fleet, "sql", "long " * 2400).status_code == 400


def test_first_stream_of_a_new_adapter_never_reaches_the_base_model(fleet):
    (server,) = fleet.create_servers(1)
    fleet.start()
    names = [f"policy-v{step}" for step in range(6)]
    for name in names:
        server.adapters = [*server.adapters, {"id": name, "parent": "mock"}]
        body = {"model": name, "messages": MESSAGES, "max_tokens": 2}
        assert any(map(get_chunk_text, list(stream_chat(fleet.cluster.url, body, name))))
    assert list_requested_models(server, "task") == names


@pytest.mark.parametrize(("owner", "name"), [("vllm", "sql"), ("sglang", "mock:sql")])
def test_adapter_that_its_first_request_loads_gets_that_request(fleet, owner, name):
    def load_adapter(body):
        if body["model"] == name:
            server.adapters = [ADAPTER]
        return body["model"] != "mock:broken"

    (server,) = fleet.create_servers(1)
    server.model["owned_by"], server.response_model, server.is_valid = owner, "mock", load_adapter
    fleet.start()
    assert post_chat(fleet, name).json()["model"] == name
    assert post_chat(fleet, "gpt-4o").json()["model"] == "mock"
    assert post_chat(fleet, "mock:broken").status_code == 400
    assert list_requested_models(server, "task") == [name, "mock"]


def test_adapter_that_sglang_has_evicted_runs_until_the_server_rejects_it(fleet):
    (server,) = fleet.create_servers(1)
    server.model["owned_by"], server.adapters = "sglang", [ADAPTER]
    fleet.start()
    wait_until(lambda: "sql" in list_models(fleet))
    server.adapters = [{"id": "legal", "parent": "mock"}]
    wait_until(lambda: "legal" in list_models(fleet))
    assert post_chat(fleet, "sql", "invalid").status_code == 400
    assert post_chat(fleet, "sql", "evicted").json()["model"] == "sql"
    assert list_requested_models(server, "evicted") == ["mock:sql"]
    server.completion_status = 400
    assert post_chat(fleet, "sql", "lost").status_code == 404
    wait_until(lambda: "sql" not in list_models(fleet))


@pytest.mark.parametrize("owner", ["llamacpp", "other"])
def test_canary_names_the_variant_that_a_router_has_loaded(fleet, owner):
    (server,) = fleet.create_servers(1)
    server.model["owned_by"], server.adapters = owner, [{"id": "second"}]
    models = []

    def record_model(body):
        if models or body["model"] == "second":
            models.append(body["model"])
        return True

    server.is_valid = record_model
    fleet.start()
    server.token_limit = 0
    fleet.client.submit_call("p", "c0", build_request("task", 4, model="second"))
    wait_until(lambda: len(models) > 1)
    assert set(models) == {"second"}


@pytest.mark.parametrize(("owner", "status"), [("llamacpp", 500), ("other", 400)])
def test_variant_that_always_fails_does_not_remove_its_server(fleet, owner, status):
    server, other = fleet.create_servers(2)
    server.model["owned_by"] = other.model["owned_by"] = owner
    server.adapters, server.validation_error = [{"id": "broken"}], (status, "failed to load")
    server.is_valid = lambda body: body["model"] == "mock"
    fleet.start()
    fleet.client.submit_call("p", "c0", build_request("task", 4, model="broken"))
    wait_until(
        lambda: (
            len(list_requested_models(server, "task")) > 1
            or fleet.client.get_call("p", "c0").status == "failed"
        )
    )
    assert "has left the fleet" not in fleet.read_engine_log()
