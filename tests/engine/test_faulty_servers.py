"""A live cluster in front of several mock servers, of which one differs or fails."""

import time

import httpx
import pytest

from plas.engine.adapter.attempt import compute_call_service_us
from plas.engine.adapter.conversation import TEMPLATE_TOKENS
from plas.engine.adapter.health import PROBE_INTERVAL_S
from plas.scheduler.state.retries import MIN_ERROR_COUNT
from tests.engine.helpers import TIMEOUT_S, build_request, wait_until
from tests.engine.mock_server import CACHED_TOKENS, CONTEXT_TOKENS, build_text
from tests.engine.server_fleet import Fleet


@pytest.fixture
def fleet(start_cluster):
    with Fleet(start_cluster) as fleet:
        yield fleet


def test_server_with_another_model_is_not_enrolled(fleet):
    first, second = fleet.create_servers(2)
    first.model["id"], second.model["id"] = "A", "B"
    fleet.start("--server-model=A", engine_count=1)
    wait_until(lambda: f"{second.url} is not enrolled: it serves ['B']" in fleet.read_engine_log())
    (model,) = httpx.get(f"{fleet.cluster.url}/v1/models").json()["data"]
    assert (model["id"], model["max_model_len"]) == ("A", CONTEXT_TOKENS)
    for index in range(20):
        body = {
            "model": "B",
            "messages": [{"role": "user", "content": f"{index}"}],
            "max_tokens": 2,
        }
        reply = httpx.post(f"{fleet.cluster.url}/v1/chat/completions", json=body, timeout=TIMEOUT_S)
        assert reply.json()["model"] == "A"
    assert not second.requests


def test_shared_prefix_does_not_concentrate_calls_beyond_the_slots(fleet):
    servers = fleet.create_servers(4)
    fleet.start("--server-concurrency=4")
    for server in servers:
        server.token_limit = 1
    fleet.submit_calls(12, prefix="x" * 99_000)
    wait_until(lambda: sum(server.open_request_count for server in servers) == 12)
    for server in servers:
        server.token_limit = None
    assert {call.attempt_count for call in fleet.wait_for_calls(12)} == {1}


def test_calls_that_share_a_prompt_count_it_once_against_the_cache(fleet):
    (server,) = fleet.create_servers(1)
    server.model["max_model_len"], server.bytes_per_token = 200_000, 4
    fleet.start("--server-cache-tokens=200000")
    for fleet.id_prefix in ("first", "second"):  # Idle contexts count for a while too.
        server.token_limit = 1
        fleet.submit_calls(24, prefix="x" * 120_000)
        wait_until(lambda: server.open_request_count == 24)
        server.token_limit = None
        assert not any(call.timing.was_promoted for call in fleet.wait_for_calls(24))


def test_slow_server_gets_few_calls(fleet):
    slow, fast = fleet.create_servers(2)
    slow.token_interval_s, fast.token_interval_s = 0.2, 0.01
    fleet.start()
    for index in range(180):
        fleet.client.submit_call(f"p{index}", "c0", build_request(f"task {index}", 20))
        wait_until(lambda index=index: len(slow.requests + fast.requests) > index)
        wait_until(lambda: slow.open_request_count + fast.open_request_count < 12)
    fleet.wait_for_calls(180)
    assert len(slow.requests) <= 18


@pytest.mark.parametrize("prompt_bytes", [60_000, 240_000])
def test_long_prompt_runs_on_the_server_that_can_hold_it(fleet, prompt_bytes):
    small, large = fleet.create_servers(2)
    small.model["max_model_len"], large.model["max_model_len"] = 32_000, 250_000
    fleet.start()
    for index in range(4):
        fleet.client.submit_call(f"p{index}", "c0", build_request(str(index) * prompt_bytes, 4))
    fleet.wait_for_calls(4)


def test_server_that_fails_all_completions_leaves_until_it_recovers(fleet):
    faulty, *_ = fleet.create_servers(4)
    fleet.start()
    faulty.completion_status = 500
    fleet.submit_calls_reaching(faulty, 100, max_tokens=4)
    assert max(call.attempt_count for call in fleet.wait_for_calls(100)) == 2
    fleet.wait_for_engines(3)
    faulty.completion_status = 200
    fleet.wait_for_engines(4)


def test_calls_of_a_hung_server_run_elsewhere(fleet):
    hung, *_ = fleet.create_servers(4)
    fleet.start()
    hung.is_hung = True
    fleet.submit_calls_reaching(hung, 20, max_tokens=50)
    calls = fleet.wait_for_calls(20)
    assert sum(call.attempt_count - 1 for call in calls) == len(hung.requests) > 0
    assert "no token for a test request in 8 s" in fleet.read_engine_log()


def test_waiting_calls_leave_a_server_that_has_become_slow(fleet):
    slow, *_ = fleet.create_servers(4)
    fleet.start("--server-concurrency=4")
    slow.token_limit = 1
    fleet.submit_calls(100)

    def count_open_calls():
        return sum(fleet.client.get_call(f"p{i}", "c0").status != "completed" for i in range(100))

    wait_until(lambda: count_open_calls() == slow.open_request_count <= 4)


def test_failed_probe_aborts_no_working_request(fleet):
    (server,) = fleet.create_servers(1)
    fleet.start()
    server.token_limit = 2
    fleet.submit_calls(1)
    wait_until(lambda: server.open_request_count)
    server.models_status = 500
    time.sleep(4 * PROBE_INTERVAL_S)
    server.token_limit = None
    (call,) = fleet.wait_for_calls(1)
    assert (call.text, call.attempt_count) == (build_text(0, 4), 1)


@pytest.mark.parametrize("shard_count", [1, 2])
def test_suspected_server_keeps_its_request_and_does_not_count_as_an_engine(fleet, shard_count):
    servers = fleet.create_servers(2)
    fleet.start(f"--shards={shard_count}")
    for server in servers:
        server.token_limit = 0
    fleet.submit_calls(1, max_tokens=20_000)
    (suspected,) = wait_until(lambda: [server for server in servers if server.requests])
    (healthy,) = set(servers) - {suspected}
    suspected.completion_status, healthy.token_limit = 500, None
    wait_until(lambda: "gets no new requests" in fleet.read_engine_log())
    fleet.wait_for_engines(1)
    fleet.id_prefix = "during"
    fleet.submit_calls(20)
    fleet.wait_for_calls(20)
    suspected.completion_status = 200
    fleet.wait_for_engines(2)
    assert (len(suspected.requests), suspected.open_request_count > 0) == (1, True)
    suspected.token_interval_s, suspected.token_limit = 0.0, None
    assert fleet.client.wait_for_call("p0", "c0").attempt_count == 1
    assert "has left" not in fleet.read_engine_log()


def test_error_that_follows_a_request_fails_only_that_request(fleet):
    servers = fleet.create_servers(4)
    fleet.start()
    call = fleet.client.run_call("poison", "c0", build_request("error", 4))
    assert (call.status, call.attempt_count) == ("failed", MIN_ERROR_COUNT)
    request_counts = [len(server.requests) for server in servers]
    assert (min(request_counts), sum(request_counts)) == (1, MIN_ERROR_COUNT)
    assert "has left" not in fleet.read_engine_log()


def test_call_that_always_gets_429_from_a_healthy_server_fails(fleet):
    fleet.create_servers(1)
    fleet.start("--time-scale=20")
    fleet.client.submit_call("p", "c0", build_request("limited", 4))
    call = fleet.client.get_call("p", "c0", TIMEOUT_S)
    assert (call.status, "HTTP 429: mock limited" in str(call.error)) == ("failed", True)


def test_rejected_request_is_charged_at_most_its_duration_and_prefill(fleet):
    fleet.create_servers(1)
    fleet.start()
    started_at = time.monotonic()
    call = fleet.client.run_call("unavailable", "c0", build_request("unavailable", 200))
    work_us = compute_call_service_us(call.usage.prompt_tokens, CACHED_TOKENS, 200)
    service_us = fleet.client.get_program("unavailable").attained_service.service_us
    assert 0 <= (service_us - work_us) / 1e6 <= time.monotonic() - started_at
    body = {"messages": [{"role": "user", "content": "invalid"}], "stream": True}
    url, headers = f"{fleet.cluster.url}/v1/chat/completions", {"X-Program-Id": "invalid"}
    with httpx.Client(timeout=TIMEOUT_S) as http:  # Its creation takes longer than the request.
        started_at = time.monotonic()
        assert http.post(url, json=body, headers=headers).status_code == 400
        duration_s = time.monotonic() - started_at
    service_us = fleet.client.get_program("invalid").attained_service.service_us
    prefill_us = compute_call_service_us(TEMPLATE_TOKENS + 200, 0, 1)
    assert (service_us - prefill_us) / 1e6 <= duration_s
