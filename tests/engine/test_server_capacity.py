"""A live cluster measures the speed and the slots of its servers, and moves calls accordingly."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from plas.engine.adapter.canary import CANARY_TIMEOUT_S, RETRY_INTERVAL_S
from tests.engine.helpers import build_request, wait_until
from tests.engine.mock_server import build_text
from tests.engine.server_fleet import Fleet

NO_PROMOTION = "--promotion-threshold-s=3600"


@pytest.fixture
def fleet(start_cluster):
    with Fleet(start_cluster) as fleet:
        yield fleet


def run_calls(fleet, call_count, client_count, max_tokens):
    def run_call(index):
        request = build_request(f"task {index}", max_tokens)
        return fleet.client.run_call(f"{fleet.id_prefix}{index}", "c0", request)

    with ThreadPoolExecutor(client_count) as executor:
        calls = list(executor.map(run_call, range(call_count)))
    assert {call.status for call in calls} == {"completed"}
    return calls


def test_server_that_joins_a_faster_fleet_than_assumed_gets_its_share(fleet):
    _, second = fleet.create_servers(2)
    second.stop()
    fleet.start(NO_PROMOTION, engine_count=1)
    run_calls(fleet, 100, 8, 50)
    second.start()
    fleet.wait_for_engines(2)
    fleet.id_prefix = "later"
    run_calls(fleet, 400, 8, 50)
    assert len(second.requests) == pytest.approx(200, rel=0.3)


def test_server_that_rejects_further_requests_gets_fewer_and_stays_healthy(fleet):
    (server,) = fleet.create_servers(1)
    server.max_open_request_count = 4
    fleet.start(NO_PROMOTION)
    calls = run_calls(fleet, 200, 12, 20)
    assert max(call.attempt_count for call in calls) == 1
    assert len(server.requests) <= 200 + 20
    assert "gets no new requests" not in fleet.read_engine_log()


def test_full_server_is_healthy_while_it_rejects_the_canary(fleet):
    (full,) = fleet.create_servers(1)
    fleet.start(NO_PROMOTION)
    full.max_open_request_count, full.token_limit = 2, 1
    fleet.submit_calls(2, max_tokens=10)
    wait_until(lambda: full.open_request_count == 2)
    wait_until(lambda: full.rejection_count > 2 + CANARY_TIMEOUT_S / RETRY_INTERVAL_S)
    full.token_limit = None
    assert {call.attempt_count for call in fleet.wait_for_calls(2)} == {1}


def test_burst_leaves_a_server_that_takes_two_seconds_per_token(fleet):
    slow, *_ = fleet.create_servers(4)
    fleet.start(NO_PROMOTION)
    slow.token_interval_s = 2.0
    fleet.submit_calls_reaching(slow, 400, max_tokens=100)
    calls = fleet.wait_for_calls(400)
    assert {call.text for call in calls} == {build_text(0, 100)}
    assert sum(call.attempt_count - 1 for call in calls) == len(slow.requests) > 0
    assert "has left" not in fleet.read_engine_log()
