"""A resize moves demand between shards, and keeps its sum."""

from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from plas.protocol import slots
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.resize.demand_transfer import DemandTransfer

DESIRED_ENGINE_COUNT = 24.0


class OnePool:
    """Stands for both a shard's pools and its only pool."""

    def __init__(self, changes):
        self.policy = SimpleNamespace(add_demand=changes.append)

    def __iter__(self):
        yield self

    def get_served(self, model):
        return self


@settings(derandomize=True)
@given(st.integers(1, 5), st.integers(1, 5), st.sets(st.floats(0, 1), max_size=5))
def test_each_shard_ends_with_the_demand_of_its_slots(source_count, target_count, steps):
    initial = slots.build_initial_map([slots.CellEntry(source_count)])
    cache = slots.SlotMapCache(initial)
    changes = [[] for _ in range(max(source_count, target_count))]
    transfers = [
        DemandTransfer(SlotGuard((0, shard), cache), OnePool(items))
        for shard, items in enumerate(changes)
    ]
    assert changes == [[] if shard < source_count else [0] for shard in range(len(changes))]
    source, weights = initial.assignment, {(0, shard): 1.0 for shard in range(target_count)}
    target = slots.plan_assignment(source, weights)
    resize = slots.Resize(1, source, {}, target, desired_engine_counts={0: DESIRED_ENGINE_COUNT})
    for version, progress in enumerate(sorted({*steps, 1.0}), 1):
        assignment = slots.interpolate_assignment(source, target, progress)
        cache.update(replace(initial, version=version, assignment=assignment, resize=resize))
        for transfer in transfers * 2:
            transfer.apply_slot_map()
        assert sum(map(sum, changes)) == pytest.approx(0, abs=1e-9)
    for shard, items in enumerate(changes):
        gained_share = (shard < target_count) / target_count - (shard < source_count) / source_count
        assert sum(items) == pytest.approx(gained_share * DESIRED_ENGINE_COUNT, abs=0.001)
