"""The silence of a server does not include the time in which it has shown work."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from plas.engine.adapter import health
from plas.engine.adapter.canary import CanaryResult
from plas.engine.adapter.client import ServerError
from plas.engine.adapter.connection import ConnectError
from plas.protocol.segments import pack_segment
from tests.engine.server_harness import Harness


def test_silence_starts_at_the_last_answered_canary(monkeypatch):
    harness = Harness("generic", max_num_seqs=4)
    harness.dispatch_call(0, is_streaming=False)
    results = [CanaryResult(is_answered=True), CanaryResult(), CanaryResult()]
    monkeypatch.setattr(health, "send_canary", AsyncMock(side_effect=results))
    monkeypatch.setattr(health, "fetch_model", AsyncMock(side_effect=ServerError("timeout")))
    clock = Mock(get_time=lambda: harness.now, time_scale=1.0)
    host = Mock(clock=clock, count_cell_engines=lambda: 1)

    async def test_server():
        fields = {"info": harness.info, "model": Mock(), "stall_timeout_s": 8.0}
        breaker = health.CircuitBreaker(host, harness.engine, Mock(), **fields)
        for harness.now in (300.0, 320.0):
            await breaker._test_server()
        harness.now = 300.0 + 8.0 * health.SOLE_SERVER_STALL_RATIO + 1
        with pytest.raises(health.StallError):
            await breaker._test_server()

    asyncio.run(test_server())


def test_unstreamed_prefill_can_exceed_its_prediction():
    harness = Harness()
    harness.dispatch_call(0, is_streaming=False, prompt=pack_segment(0, 90_000))
    requests = harness.engine.requests
    prefill_s = requests.predict_prefill_s(requests.by_attempt[0])
    for ratio, expected in ((3, False), (6, True)):
        requests.update_predictions(ratio * prefill_s)
        assert requests.is_stalled(prefill_s, ratio * prefill_s) == expected


def build_connection_error(cause):
    error = ServerError("no connection")
    error.__cause__ = ConnectError()
    error.__cause__.__cause__ = cause()
    return error


def measure_time_to_fault(canary_error, shard_engine_count=2, cell_engine_count=3):
    """Return the seconds for which an unstreamed request stays open while every canary fails."""

    async def fail_canary():
        harness.advance_time(20)
        raise canary_error

    async def wait_for_fault():
        host = Mock(clock=Mock(get_time=lambda: harness.now, time_scale=1.0))
        host.count_shard_engines.return_value = shard_engine_count
        host.count_cell_engines.return_value = cell_engine_count
        fields = {"info": harness.info, "model": Mock(), "stall_timeout_s": 8.0}
        breaker = health.CircuitBreaker(host, harness.engine, Mock(), **fields)
        breaker._wait_for_check_trigger, breaker._test_server = AsyncMock(), fail_canary
        await breaker.wait_for_fault()

    harness = Harness()
    harness.dispatch_call(0, is_streaming=False)
    asyncio.run(wait_for_fault())
    return harness.now


@pytest.mark.parametrize(
    ("canary_error", "expected_s"),
    [
        (build_connection_error(ConnectionRefusedError), 640),  # The request's own timeout.
        (ServerError("no upstream", 502), 140),
        (ServerError("draining", 503), 140),
        (ServerError("dead engine", 500), 20),
        (build_connection_error(TimeoutError), 20),
    ],
)
def test_unstreamed_request_outlasts_a_graceful_stop_of_its_server(canary_error, expected_s):
    assert measure_time_to_fault(canary_error) == expected_s


@pytest.mark.parametrize(("cell_engine_count", "expected_s"), [(3, [140, 20]), (1, [640, 140])])
def test_stopping_server_does_not_block_a_shard_that_can_get_another(cell_engine_count, expected_s):
    errors = build_connection_error(ConnectionRefusedError), ServerError("no upstream", 502)
    assert [measure_time_to_fault(error, 1, cell_engine_count) for error in errors] == expected_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its shard still counts it")
def test_server_that_refuses_connections_does_not_block_its_shard():
    assert measure_time_to_fault(build_connection_error(ConnectionRefusedError), 1) == 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a proxy can have lost its server")
def test_unstreamed_request_outlasts_a_long_stop_with_errors():
    assert measure_time_to_fault(ServerError("draining", 503)) > 200


def test_canary_that_gets_503_until_its_timeout_counts_as_a_graceful_stop(monkeypatch):
    harness, error = Harness(max_num_seqs=4), ServerError("draining", 503)
    harness.dispatch_call(0, is_streaming=False)
    monkeypatch.setattr("plas.engine.adapter.canary.CANARY_TIMEOUT_S", 0.01)
    client = Mock(
        fetch=AsyncMock(side_effect=error), stream_completion=AsyncMock(side_effect=error)
    )
    host = Mock(
        clock=Mock(get_time=lambda: harness.now, time_scale=1.0), count_cell_engines=lambda: 2
    )
    host.count_shard_engines.return_value = 2

    async def wait_for_fault():
        fields = {"info": harness.info, "model": Mock(), "stall_timeout_s": 8.0}
        breaker = health.CircuitBreaker(host, harness.engine, client, **fields)
        breaker._wait_for_check_trigger = AsyncMock(side_effect=lambda: harness.advance_time(20))
        await breaker.wait_for_fault()

    asyncio.run(wait_for_fault())
    assert harness.now == 140
