"""What a scheduler trusts of the addresses and the slot map in its store."""

import random

from msgspec.structs import replace

from plas.protocol.slots import (
    CellEntry,
    Resize,
    build_initial_map,
    has_missed_change,
    list_shards,
    plan_assignment,
)
from plas.scheduler.server.leases import LeaseTable
from plas.scheduler.server.slot_maps import replace_addresses
from plas.store.interface import Membership, SchedulerRow


def generate_maps(rng):
    """Return each version of the slot map of a fleet that is resized three times."""
    maps = [build_initial_map([CellEntry(2)] * 2)]
    for _ in range(3):
        source = maps[-1]
        cells = {cell: CellEntry(rng.randint(1, 3)) for cell in rng.sample(range(4), k=2)}
        target = plan_assignment(source.assignment, dict.fromkeys(list_shards(cells), 1.0))
        resize = Resize(len(maps), source.assignment, cells, target)
        for changes in (
            {"cells": source.cells | cells, "resize": resize},
            {"assignment": target},
            {"cells": cells, "resize": None},
            {},  # Another change, such as an alias of a model.
        ):
            maps.append(replace(maps[-1], version=len(maps), **changes))
    return maps


def test_cell_outside_the_configuration_keeps_its_addresses_only_in_the_original_fleet():
    cells = [CellEntry(2, [f"original{cell}:1"], [f"http://original{cell}"]) for cell in range(2)]
    stored = build_initial_map(cells)
    copy = replace_addresses(stored, {0: CellEntry(1, ["copy:1"])}, 0)
    assert copy.cells == {0: CellEntry(2, ["copy:1"]), 1: CellEntry(2)}
    assert replace_addresses(stored, {0: cells[0]}, 0) == stored


def test_only_schedulers_that_renew_their_lease_are_announced():
    leases = LeaseTable()
    for heartbeat_count, expected in ((7, []), (8, ["live:1"]), (8, ["live:1"])):
        rows = [
            SchedulerRow("live", 1, "live:1", False, heartbeat_count),
            SchedulerRow("copied", 2, "original:1", False, 7),
        ]
        leases.observe(Membership(rows, []), 0.25)
        assert leases.list_addresses() == expected


def test_store_has_missed_a_change_only_if_it_lacks_a_map_that_every_shard_has_stored():
    """These maps lack `min_map_versions`, like those of earlier releases."""
    for seed in range(50):
        maps = generate_maps(random.Random(seed))
        for start in (0, 4, 8):
            before, planned, moving, after, _ = maps[start : start + 5]
            planning = replace(planned, resize=replace(planned.resize, target=None))
            for cell in range(4):
                ranges = before.assignment.list_ranges(cell), after.assignment.list_ranges(cell)
                for stored, offered in ((before, planning), (planning, moving), (moving, after)):
                    assert not has_missed_change(stored, offered, cell)
                for stored in (before, planning):
                    assert has_missed_change(stored, after, cell) == (ranges[0] != ranges[1])


def test_store_below_its_minimum_version_has_missed_a_change():
    stored = replace(build_initial_map([CellEntry(1)] * 2), version=5)
    offered = replace(stored, version=9, min_map_versions={0: 5, 1: 6})
    assert [has_missed_change(stored, offered, cell) for cell in (0, 1)] == [False, True]
