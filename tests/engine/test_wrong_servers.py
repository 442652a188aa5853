"""A server that has another model or rejects every request decides no call's result."""

import asyncio
from functools import partial
from types import SimpleNamespace

import httpx
import pytest

from plas.engine.adapter import driver
from plas.engine.adapter.discovery import ProbeRejectedError
from tests.engine.helpers import TIMEOUT_S, build_request, get_chunk_text, stream_chat, wait_until
from tests.engine.mock_server import build_text
from tests.engine.server_fleet import Fleet


@pytest.fixture
def fleet(start_cluster):
    with Fleet(start_cluster) as fleet:
        yield fleet


@pytest.mark.parametrize("owner", ["llamacpp", None])
def test_answer_of_another_model_is_not_committed(fleet, owner):
    (server,) = fleet.create_servers(1)
    server.model["owned_by"], server.response_model = owner, "alias"
    fleet.start()
    assert fleet.client.run_call("before", "c0", build_request("count", 4)).status == "completed"
    server.token_limit, server.letter = 0, "v"
    fleet.submit_calls(1)
    wait_until(lambda: any("task 0" in str(body) for body in server.requests))
    server.response_model, server.model["id"], server.token_limit = "other", "other", None
    fleet.wait_for_engines(0)
    server.response_model, server.letter, server.model["id"] = "alias", "w", "mock"
    assert fleet.wait_for_calls(1)[0].text == build_text(0, 4)


@pytest.mark.parametrize("response_model", ["mock", None])
def test_answer_of_another_model_is_not_committed_if_it_does_not_name_it(fleet, response_model):
    (server,) = fleet.create_servers(1)
    server.response_model = response_model
    fleet.start()
    server.token_limit, server.letter = 0, "v"
    fleet.submit_calls(1)
    wait_until(lambda: server.requests)
    server.model["id"], server.token_limit = "other", None
    fleet.wait_for_engines(0)
    server.letter, server.model["id"] = "w", "mock"
    assert fleet.wait_for_calls(1)[0].text == build_text(0, 4)


def test_model_list_is_checked_while_tokens_arrive(fleet):
    (server,) = fleet.create_servers(1)
    fleet.start()
    server.token_interval_s = 0.01
    body = {"messages": [{"role": "user", "content": "count"}], "max_tokens": 50_000}
    chunks = stream_chat(fleet.cluster.url, body)
    next(filter(get_chunk_text, chunks))
    server.model["id"] = "other"
    fleet.wait_for_engines(0)
    chunks.close()


def test_unknown_server_that_rejects_all_requests_leaves_until_it_recovers(fleet):
    faulty, _ = fleet.create_servers(2)
    faulty.completion_status = 400
    fleet.start()
    fleet.submit_calls_reaching(faulty, 20, max_tokens=4)
    fleet.wait_for_calls(20)
    wait_until(lambda: "not enrolled: it rejects a plain test request" in fleet.read_engine_log())
    faulty.completion_status = 200
    fleet.wait_for_engines(2)


def test_only_server_passes_its_rejections_to_the_clients(fleet):
    (server,) = fleet.create_servers(1)
    server.completion_status = 400
    fleet.start()
    call = fleet.client.run_call("p", "c0", build_request("count", 4))
    assert (call.status, "mock count" in str(call.error)) == ("failed", True)


@pytest.mark.parametrize(
    "is_valid",
    [lambda body: "stream_options" not in body, lambda body: "max_tokens" not in body],
    ids=["stream_options", "max_tokens"],
)
def test_invalid_call_removes_no_server_that_rejects_only_an_option_of_the_probe(fleet, is_valid):
    for server in fleet.create_servers(2):
        server.is_valid, server.model["max_model_len"] = is_valid, 40
    fleet.start()
    assert fleet.client.run_call("p", "c0", build_request("invalid", 4)).status == "failed"
    assert "has left the fleet" not in fleet.read_engine_log()


def test_server_that_rejects_the_probe_rejoins_after_a_timeout(monkeypatch):
    async def reject_probe(*_arguments):
        raise ProbeRejectedError("rejected")

    monkeypatch.setattr(driver, "send_plain_probe", reject_probe)
    host = SimpleNamespace(count_model_engines=lambda _model: 1)
    engine_driver = driver.EngineDriver(host, None, spec=None, url="", model=None, find_target=None)
    info = SimpleNamespace(model="m")
    confirm_recovery = partial(
        engine_driver._confirm_recovery, None, info, ProbeRejectedError("first")
    )
    with pytest.raises(ProbeRejectedError):
        asyncio.run(confirm_recovery(driver.REJECTED_PROBE_TIMEOUT_S - 1))
    asyncio.run(confirm_recovery(driver.REJECTED_PROBE_TIMEOUT_S))


def test_output_limit_that_the_adapter_adds_is_dropped_after_any_rejection(fleet, tmp_path):
    (server,) = fleet.create_servers(1)
    server.is_valid = lambda body: body.get("max_tokens", 0) < 100
    server.scripted_deltas = [{"content": "answer"}] * 10
    (path := tmp_path / "settings.toml").write_text("[limits]\ncontext_tokens = 4096\n")
    fleet.start("--config", path)
    body = {"messages": [{"role": "user", "content": "count"}]}
    reply = httpx.post(f"{fleet.cluster.url}/v1/chat/completions", json=body, timeout=TIMEOUT_S)
    assert reply.status_code == 200
    assert ["max_tokens" in item for item in server.requests] == [True, False]
