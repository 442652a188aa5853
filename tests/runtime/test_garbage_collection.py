import asyncio
import gc
import weakref
from types import SimpleNamespace

import pytest

from plas.runtime import garbage_collection
from plas.runtime.garbage_collection import (
    GROWN_CHECK_COUNT,
    INTERVALS_PER_HEAP_CHECK,
    YOUNG_GROWTH_COUNT,
    run_collections,
)

GROWN_INTERVAL_COUNT = GROWN_CHECK_COUNT * INTERVALS_PER_HEAP_CHECK


class Cycle:
    def __init__(self):
        self.reference = self


class Collector:
    """Runs the intervals of `run_collections` on request, and reports `block_count` as the heap."""

    def __init__(self):
        self.block_count = 1000
        self.coroutine = run_collections()

    def run_intervals(self, interval_count):
        for _ in range(interval_count):
            self.coroutine.send(None)

    def create_old_cycle(self):
        cycle = Cycle()
        self.run_intervals(1)
        return weakref.ref(cycle)


@pytest.fixture
def collector(monkeypatch):
    collector, thresholds = Collector(), gc.get_threshold()
    heap = SimpleNamespace(getallocatedblocks=lambda: collector.block_count)
    monkeypatch.setattr(garbage_collection, "sys", heap)
    monkeypatch.setattr(garbage_collection, "sleep_aligned", lambda _: asyncio.sleep(0))
    collector.run_intervals(1)
    yield collector
    collector.coroutine.close()
    gc.set_threshold(*thresholds)


def count_young_objects():
    return len(gc.get_objects(0)) + len(gc.get_objects(1))


def test_young_generations_stay_small_in_a_burst(collector):
    objects = []
    for _ in range(20):
        objects += [[] for _ in range(YOUNG_GROWTH_COUNT // 2)]
        assert count_young_objects() < 4 * YOUNG_GROWTH_COUNT


def test_young_generations_stay_small_while_objects_are_replaced(collector):
    objects = [[] for _ in range(20_000)]
    for start in range(0, len(objects), 1000):
        collector.run_intervals(1)
        objects[start : start + 1000] = [[] for _ in range(1000)]
        assert count_young_objects() < 5000


def test_young_cycle_is_freed_in_its_interval(collector):
    reference = weakref.ref(Cycle())
    collector.run_intervals(1)
    assert reference() is None


def test_old_cycles_are_freed_after_each_lasting_growth(collector):
    for _ in range(2):
        reference = collector.create_old_cycle()
        collector.run_intervals(2 * GROWN_INTERVAL_COUNT)
        assert reference() is not None
        collector.block_count *= 2
        collector.run_intervals(GROWN_INTERVAL_COUNT + INTERVALS_PER_HEAP_CHECK)
        assert reference() is None


def test_bursts_cause_no_full_collection(collector):
    reference = collector.create_old_cycle()
    for block_count in (10_000, 1000) * 3:
        collector.block_count = block_count
        collector.run_intervals(GROWN_INTERVAL_COUNT // 2)
    assert reference() is not None
