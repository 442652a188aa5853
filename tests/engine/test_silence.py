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


@pytest.mark.parametrize(
    ("cause", "expected_s"), [(ConnectionRefusedError, 140), (TimeoutError, 20)]
)
def test_unstreamed_request_outlasts_a_graceful_stop_of_its_server(cause, expected_s):
    async def fail_canary():
        harness.now += 20
        error = ConnectError()
        error.__cause__ = cause()
        raise ServerError("no connection") from error

    async def wait_for_fault():
        host = Mock(clock=Mock(get_time=lambda: harness.now, time_scale=1.0))
        fields = {"info": harness.info, "model": Mock(), "stall_timeout_s": 8.0}
        breaker = health.CircuitBreaker(host, harness.engine, Mock(), **fields)
        breaker._wait_for_check_trigger, breaker._test_server = AsyncMock(), fail_canary
        await breaker.wait_for_fault()

    harness = Harness()
    harness.dispatch_call(0, is_streaming=False)
    asyncio.run(wait_for_fault())
    assert harness.now == expected_s
