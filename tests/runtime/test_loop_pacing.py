import asyncio
import time

import pytest
import uvloop

from plas.runtime import pacing

PAUSE_S = 0.004


class PauseReachedError(Exception):
    pass


@pytest.fixture(autouse=True)
def raise_at_first_pause(monkeypatch):
    def sleep(duration_s):
        raise PauseReachedError(duration_s)

    monkeypatch.setattr(time, "sleep", sleep)
    monkeypatch.setattr(time, "thread_time", lambda: 0.0)


@pytest.mark.parametrize(
    ("events_per_s", "utilization", "expected_s"),
    [(100, 0.1, 0.0), (5000, 0.3, PAUSE_S), (5000, 0.75, PAUSE_S / 2), (5000, 1.2, 0.0)],
)
def test_pause_needs_frequent_events_and_spare_cpu(events_per_s, utilization, expected_s):
    assert pacing.choose_pause_s(events_per_s, utilization, PAUSE_S) == expected_s


def test_busy_loop_is_paused_only_after_its_events_and_their_callbacks():
    event_count, is_flushed = 0, False

    async def handle_events():
        nonlocal event_count, is_flushed
        deadline = time.monotonic() + 1.5 * pacing.RATE_WINDOW_S
        while time.monotonic() < deadline:
            event_count += 1000
            await asyncio.sleep(0)
        await asyncio.sleep(0)
        is_flushed = True

    async def run_loop():
        await asyncio.gather(pacing.pace_event_loop(lambda: event_count, PAUSE_S), handle_events())

    with pytest.raises(PauseReachedError, match=str(PAUSE_S)):
        uvloop.run(run_loop())
    assert is_flushed
