"""Which cells a backup copies, and when it fails."""

import random

import pytest
from msgspec.structs import replace

from plas.admin.backup.plan import choose_next_cell
from plas.protocol.slots import (
    CellEntry,
    Resize,
    build_initial_map,
    list_shards,
    plan_assignment,
)
from plas.runtime.config import ConfigError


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


def test_backup_that_races_with_resizes_has_every_slot_once_or_fails():
    outcomes = set()
    for seed in range(500):
        rng = random.Random(seed)
        maps, copies, version = generate_maps(rng), {}, rng.randrange(13)
        cell = rng.randrange(4)
        try:
            while cell is not None:
                version = min(version + rng.choice([0, 0, 0, 1, 3, 4]), len(maps) - 1)
                copies[cell] = maps[version]
                cell = choose_next_cell(copies)
        except ConfigError:
            assert len({item.version for item in copies.values()}) > 1 or maps[version].resize
            outcomes.add("failed")
            continue
        outcomes.add("complete")
        assert not any(item.resize for item in copies.values())
        ranges = sorted(
            (start, end)
            for cell in maps[version].cells
            for start, end, shard in copies[cell].assignment.iterate_ranges()
            if shard[0] == cell
        )
        starts, ends = zip(*ranges, strict=True)
        assert (*starts, maps[0].assignment.boundaries[-1]) == (0, *ends), seed
    assert outcomes == {"failed", "complete"}


def test_backup_fails_if_a_whole_resize_passes_between_two_copies():
    before = build_initial_map([CellEntry(1)] * 2)
    assignment = plan_assignment(before.assignment, {(0, 0): 3.0, (1, 0): 1.0})
    assert choose_next_cell({0: before}) == 1
    assert choose_next_cell({0: before, 1: replace(before, version=1)}) is None
    with pytest.raises(ConfigError, match="cell 0 has other slots"):
        choose_next_cell({0: before, 1: replace(before, version=4, assignment=assignment)})
