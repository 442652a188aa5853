"""The order and the times at which a host reads its servers' streams."""

import math
from collections import Counter
from functools import partial
from itertools import pairwise
from unittest.mock import Mock, patch

import pytest

from plas.engine.host.group import TICKS_PER_S, EngineGroup
from plas.engine.host.poll_timer import SLICE_COUNT, PollTimer, select_slice
from plas.protocol.engines import EngineSpec
from plas.protocol.frames import CommandFrame


@pytest.mark.parametrize("shard_count", [1, 2, 3, 10, 18])
def test_slices_are_even_and_each_shard_has_few(shard_count):
    indexes = range(SLICE_COUNT * shard_count)
    slices = [select_slice(index, index % shard_count, shard_count) for index in indexes]
    assert Counter(slices) == dict.fromkeys(range(SLICE_COUNT), shard_count)
    pairs = {(index % shard_count, slices[index]) for index in indexes}
    assert len(pairs) < SLICE_COUNT + shard_count


@pytest.mark.parametrize(("other_work_s", "slice_count"), [(0.0, 1), (0.07, 4), (1.0, SLICE_COUNT)])
def test_overdue_slices_get_as_much_time_as_other_events(other_work_s, slice_count):
    clock, batches = [0.0], [[]]
    loop = Mock(time=lambda: clock[0])

    def poll(index):
        clock[0] += 0.02  # This overloads the host.
        batches[-1].append(index)
        return True

    with patch("asyncio.get_running_loop", lambda: loop):
        timer = PollTimer(lambda: batches.append([]))
        for index in range(SLICE_COUNT):
            timer.add_poll(index, partial(poll, index))
        for _ in range(50):
            due_at, callback = loop.call_at.call_args.args
            clock[0] = max(clock[0] + other_work_s, due_at)
            callback()
    assert max(map(len, batches[10:])) == slice_count
    indexes = [index for batch in batches for index in batch]
    assert all((b - a) % SLICE_COUNT == 1 for a, b in pairwise(indexes))


@pytest.mark.parametrize(
    ("slice_count", "expected"), [(SLICE_COUNT, ["send", "read"]), (1, ["send", "read", "send"])]
)
def test_previews_wait_for_the_next_tick_only_if_that_is_imminent(slice_count, expected):
    events, loop = [], Mock(time=lambda: 0.0)
    with patch("asyncio.get_running_loop", lambda: loop):
        timer = PollTimer(lambda: events.append("send"))
        for index in range(slice_count):
            timer.add_poll(index, lambda: events.append("read") or True)
        due_at, callback = loop.call_at.call_args.args
        loop.time = lambda: due_at + 0.001
        callback()
    assert events == expected


def test_servers_report_their_service_in_turns():
    group = EngineGroup(0, "host", 1, 1.0, lambda _frame: None)
    specs = [EngineSpec(index, str(index), 1000, is_server=True) for index in range(8)]
    engines = [Mock(spec=None, reports=[], next_event_at=math.inf) for _ in specs]
    for engine, spec in zip(engines, specs, strict=True):
        engine.spec, engine.snapshot_attempts = spec, lambda _now: []
        group.add_engine(engine, 0.0)
    group.handle_frame(CommandFrame(0, 1, 1, 0, None, []), 0.0)
    for tick in range(1, TICKS_PER_S + 1):
        group.tick(tick / TICKS_PER_S)
        counts = sorted(engine.report_progress.call_count for engine in engines)
        assert counts == [0] * (8 - 2 * tick) + [1] * 2 * tick
