"""What the circuit breaker concludes from a canary that gets no token."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from plas.engine.adapter import health
from plas.engine.adapter.canary import CanaryResult
from plas.engine.adapter.kv_events import BlockStored
from plas.protocol.engines import Sampling
from tests.engine.server_harness import Harness


def check_silent_server(monkeypatch, event_times_s):
    """Return the state of a server that has had an unstreamed request for 40 s, and no metrics."""
    harness = Harness(max_num_seqs=None)
    harness.dispatch_call(0, is_streaming=False, sampling=Sampling(32_000))
    for now in event_times_s:
        harness.engine.accept_kv_events([BlockStored([1], block_size=16)], now)
    host = Mock(clock=Mock(get_time=lambda: 40.0, time_scale=1.0), count_cell_engines=lambda: 2)
    host.update_engine = lambda _engine, update: update(40.0)
    for name, result in (
        ("send_canary", CanaryResult()),
        ("fetch_load", None),
        ("fetch_model", None),
    ):
        monkeypatch.setattr(health, name, AsyncMock(return_value=result))

    async def run_check():
        breaker = health.CircuitBreaker(
            host, harness.engine, Mock(), info=harness.info, model=Mock(), stall_timeout_s=8.0
        )
        fault = asyncio.create_task(breaker.wait_for_fault())
        tasks = [fault, asyncio.create_task(breaker.check_health())]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return fault.done()

    if asyncio.run(run_check()):
        return "removed"
    harness.now = 40.0
    harness.dispatch_call(1)
    return "serving" if 1 in harness.open_requests else "no new requests"


@pytest.mark.parametrize(
    ("event_times_s", "expected"),
    [([1.0], "removed"), ([1.0, 40.0], "serving"), ([], "no new requests")],
)
def test_kv_events_tell_a_hung_server_from_a_full_one(monkeypatch, event_times_s, expected):
    assert check_silent_server(monkeypatch, event_times_s) == expected
