"""Which cells a backup copies, and whether the copies have every program."""

import random
from collections import Counter
from copy import deepcopy
from itertools import product

import pytest
from msgspec.structs import replace

from plas.admin.backup.plan import choose_next_cell, find_outdated_cell, get_slot_maps
from plas.admin.claims import find_latest_map, fit_slot_map
from plas.deploy.data_directory import CellBackup
from plas.protocol.slots import (
    CellEntry,
    Resize,
    build_initial_map,
    interpolate_assignment,
    list_shards,
    plan_assignment,
)
from plas.scheduler.state.records import ImportPosition

CELL_COUNT, MAX_SHARD_COUNT = 4, 3
INITIAL_MAP = build_initial_map([CellEntry(2)] * 2)
SLOTS = range(0, INITIAL_MAP.count_slots(), 9973)
"""Each has one program."""


def choose_cells(rng):
    cells = rng.sample(range(CELL_COUNT), k=rng.randint(1, 3))
    return {cell: CellEntry(rng.randint(1, MAX_SHARD_COUNT)) for cell in cells}


def generate_states(rng):
    """Return each cell's `CellBackup` and programs after each step of two resizes."""
    backups = [CellBackup(cell, None, [0] * MAX_SHARD_COUNT, []) for cell in range(CELL_COUNT)]
    programs = [set() for _ in backups]
    for slot in SLOTS:
        shard = INITIAL_MAP.assignment.get_shard(slot)
        programs[shard[0]].add((slot, shard))
    states, slot_map = [], INITIAL_MAP

    def publish_map(**changes):
        nonlocal slot_map
        cells = slot_map.cells | changes.get("cells", {})
        slot_map = replace(slot_map, version=slot_map.version + 1, **changes)
        for cell in cells:
            backups[cell].slot_map = slot_map
        record_state()

    def record_state():
        copies = [replace(item, commit_numbers=list(item.commit_numbers)) for item in backups]
        states.append((copies, deepcopy(programs)))

    for _ in range(2):
        record_state()
        source, cells = slot_map.assignment, choose_cells(rng)
        target = plan_assignment(source, dict.fromkeys(list_shards(cells), 1.0))
        resize = Resize(slot_map.version + 1, source, cells, target)
        publish_map(cells=slot_map.cells | cells, resize=resize)
        publish_map(min_map_versions=dict.fromkeys(slot_map.cells, slot_map.version))
        for progress in (0.5, 1.0):
            publish_map(assignment=interpolate_assignment(source, target, progress))
            for slot in SLOTS:
                old, new = source.get_shard(slot), slot_map.assignment.get_shard(slot)
                if old != new and (slot, old) in programs[old[0]]:
                    programs[new[0]].add((slot, new))
                    backups[new[0]].commit_numbers[new[1]] += 1
                    record_state()
                    programs[old[0]].remove((slot, old))
                    number = backups[new[0]].commit_numbers[new[1]]
                    position = ImportPosition(new, slot_map.version, number)
                    backups[old[0]].import_positions = [*backups[old[0]].import_positions, position]
        versions = dict.fromkeys(cells, slot_map.version)
        publish_map(cells=cells, resize=None, min_map_versions=versions)
    return states


def copy_cell(state, cell):
    backup = state[0][cell]
    is_resizing = backup.slot_map and backup.slot_map.resize
    return replace(backup, import_positions=backup.import_positions if is_resizing else [])


def list_lost_slots(copies, programs):
    """Return the slots whose programs a recovery of `copies` would not serve."""
    slot_maps = get_slot_maps(copies, INITIAL_MAP)
    fitted = fit_slot_map(slot_maps, find_latest_map(slot_maps), list(copies)).slot_map
    stored = set().union(*(programs[cell] for cell in copies))
    return [
        slot
        for slot in SLOTS
        if (slot, fitted.assignment.get_shard(slot)) not in stored
        and (slot, fitted.get_source().get_shard(slot)) not in stored
    ]


def test_backup_that_races_with_resizes_has_every_program():
    outcomes = Counter()
    for seed in range(40):
        rng = random.Random(seed)
        states = generate_states(rng)
        for index in range(len(states)):
            copies, programs, cell, copy_count = {}, {}, rng.randrange(2), 0
            while cell is not None:
                index = min(index + rng.choice([0, 0, 1, 3, 20]), len(states) - 1)
                copies[cell], programs[cell] = (
                    copy_cell(states[index], cell),
                    states[index][1][cell],
                )
                cell, copy_count = choose_next_cell(copies, INITIAL_MAP), copy_count + 1
                assert copy_count < 20, seed
            latest = find_latest_map(get_slot_maps(copies, INITIAL_MAP))
            assert not list_lost_slots({cell: copies[cell] for cell in latest.cells}, programs), (
                seed
            )
            outcomes[latest.resize is not None, copy_count > len(copies)] += 1
    assert outcomes.keys() == set(product([False, True], repeat=2))


def test_copies_of_any_times_have_every_program_or_are_rejected():
    outcomes = Counter()
    for seed in range(40):
        rng = random.Random(seed)
        states = generate_states(rng)
        for _ in range(100):
            start, spread = rng.randrange(len(states)), rng.choice([1, 4, 30])
            chosen = {
                cell: states[min(start + rng.randrange(spread), len(states) - 1)]
                for cell in range(CELL_COUNT)
            }
            copies = {cell: copy_cell(state, cell) for cell, state in chosen.items()}
            is_accepted = find_outdated_cell(copies, INITIAL_MAP) is None
            programs = {cell: state[1][cell] for cell, state in chosen.items()}
            assert not (is_accepted and list_lost_slots(copies, programs)), seed
            outcomes[is_accepted] += 1
    assert min(outcomes[False], outcomes[True]) > 100


@pytest.mark.parametrize("seed", range(5))
def test_no_cell_both_sends_and_receives_slots(seed):
    rng, source = random.Random(seed), INITIAL_MAP.assignment
    for _ in range(20):
        weights = {shard: rng.uniform(1, 3) for shard in list_shards(choose_cells(rng))}
        target = plan_assignment(source, weights)
        slots = {*source.boundaries[:-1], *target.boundaries[:-1]}
        pairs = {(source.get_shard(slot)[0], target.get_shard(slot)[0]) for slot in slots}
        moves = [(old, new) for old, new in pairs if old != new]
        assert {old for old, _ in moves}.isdisjoint(new for _, new in moves)
        source = target
