"""The order and the times at which a host reads its servers' streams."""

import asyncio
import time
from collections import Counter

import pytest

from plas.engine.host.poll_timer import POLL_INTERVAL_S, SLICE_COUNT, PollTimer, select_slice


@pytest.mark.parametrize("shard_count", [1, 2, 3, 10, 18])
def test_slices_are_even_and_each_shard_has_few(shard_count):
    indexes = range(SLICE_COUNT * shard_count)
    slices = [select_slice(index, index % shard_count, shard_count) for index in indexes]
    assert Counter(slices) == dict.fromkeys(range(SLICE_COUNT), shard_count)
    pairs = {(index % shard_count, slices[index]) for index in indexes}
    assert len(pairs) < SLICE_COUNT + shard_count


def test_other_events_run_between_overdue_slices():
    async def record_events():
        events, loop, has_ended = [], asyncio.get_running_loop(), asyncio.Event()

        def poll():
            events.append("slice")
            loop.call_soon(events.append, "other")
            if events.count("slice") == SLICE_COUNT:
                has_ended.set()
            return False

        timer = PollTimer(lambda: None)
        for index in range(SLICE_COUNT):
            timer.add_poll(index, lambda: poll())
        time.sleep(3 * POLL_INTERVAL_S)
        await has_ended.wait()
        return events

    assert asyncio.run(record_events()) == ["slice", "other"] * SLICE_COUNT
