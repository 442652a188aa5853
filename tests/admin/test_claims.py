"""A model of writes, resizes with delayed maps, restores and interrupted recoveries."""

import itertools
import random
from copy import deepcopy
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from plas.admin import claims
from plas.admin.claims import find_latest_map, fit_slot_map
from plas.protocol.slots import CellEntry, Resize, SlotMap, merge_ranges

SLOT_COUNT, CELL_COUNT = 6, 4
KEYS = list(itertools.product(range(SLOT_COUNT), range(2)))


@dataclass
class Store:
    slot_map: SlotMap
    rows: dict = field(default_factory=dict)
    """By shard and key, the number of the last write."""


def build_assignment(shards):
    return merge_ranges((slot, slot + 1, shard) for slot, shard in enumerate(shards))


class Model:
    def __init__(self, seed, fleet_version):
        self.rng, self.numbers = random.Random(seed), itertools.count(1)
        assignment = build_assignment((0, self.rng.randrange(2)) for _ in range(SLOT_COUNT))
        cells = dict.fromkeys(range(CELL_COUNT), CellEntry(2))
        self.slot_map = SlotMap(next(self.numbers), 1, 1, cells, assignment)
        self.slot_map.fleet_version = fleet_version
        self.stores = {cell: Store(self.slot_map) for cell in cells}
        self.backups = {cell: [deepcopy(store)] for cell, store in self.stores.items()}

    def spread_map(self, cells):
        for cell in cells:
            self.stores[cell].slot_map = self.slot_map

    def move_program(self, key):
        target, *sources = holders = self.slot_map.list_holders(key[0])
        self.spread_map(cell for cell, _ in holders)
        for cell, shard in sources:
            if row := self.stores[cell].rows.pop((shard, key), None):
                self.stores[target[0]].rows.setdefault((target[1], key), row)

    def write_program(self):
        self.move_program(key := self.rng.choice(KEYS))
        cell, shard = self.slot_map.assignment.get_shard(key[0])
        self.stores[cell].rows[shard, key] = next(self.numbers)

    def read_program(self, key):
        """Return the cell that has the current row, and that row."""
        for cell, shard in self.slot_map.list_holders(key[0]):
            if row := self.stores[cell].rows.get((shard, key)):
                return cell, row
        return None, None

    def advance_resize(self):
        rng, slot_map, version = self.rng, self.slot_map, next(self.numbers)
        if slot_map.resize is None:
            target = build_assignment(
                rng.choice([slot_map.assignment.get_shard(slot), (rng.randrange(CELL_COUNT), 0)])
                for slot in range(SLOT_COUNT)
            )
            resize = Resize(version, slot_map.assignment, {}, target)
            self.slot_map = replace(slot_map, version=version, resize=resize)
            self.spread_map(self.stores)
            self.purge_stale_rows()
            self.slot_map = replace(self.slot_map, version=next(self.numbers), assignment=target)
        else:
            for key in KEYS:
                self.move_program(key)
            self.spread_map(self.stores)
            self.slot_map = replace(slot_map, version=version, resize=None)
        self.spread_map(rng.sample(range(CELL_COUNT), rng.randint(1, CELL_COUNT)))

    def purge_stale_rows(self):
        for cell, store in self.stores.items():
            store.rows = {
                (shard, key): row
                for (shard, key), row in store.rows.items()
                if (cell, shard) in store.slot_map.list_holders(key[0])
            }

    def recover(self, written_cells):
        slot_maps = {cell: store.slot_map for cell, store in self.stores.items()}
        fit = fit_slot_map(slot_maps, find_latest_map(slot_maps), list(self.stores))
        self.slot_map = replace(fit.slot_map, version=next(self.numbers))
        self.spread_map(written_cells)
        self.purge_stale_rows()

    def recover_with_interruptions(self):
        for _ in range(self.rng.randint(0, 2)):
            self.recover(self.rng.sample(range(CELL_COUNT), self.rng.randint(1, CELL_COUNT - 1)))
        self.recover(self.stores)

    def restore_cells(self):
        """Return whether every row of the other stores is still served."""
        rng, served = self.rng, {key: self.read_program(key) for key in KEYS}
        restored_cells = rng.sample(range(CELL_COUNT), rng.randint(0, CELL_COUNT - 1))
        for cell in restored_cells:
            self.stores[cell] = deepcopy(rng.choice(self.backups[cell]))
        self.recover_with_interruptions()
        return all(
            self.read_program(key)[1] == row
            for key, (cell, row) in served.items()
            if row and cell not in restored_cells
        )

    def count_lossy_recoveries(self):
        lossy_count = 0
        for _ in range(80):
            if (draw := self.rng.random()) < 0.55:
                self.write_program()
            elif draw < 0.72:
                self.advance_resize()
            elif draw < 0.92:
                cell = self.rng.randrange(CELL_COUNT)
                self.backups[cell].append(deepcopy(self.stores[cell]))
            else:
                lossy_count += not self.restore_cells()
        return lossy_count

    def run_without_faults(self, step_count):
        for _ in range(step_count):
            (self.write_program if self.rng.random() < 0.8 else self.advance_resize)()

    def count_lost_backup_rows(self):
        """Restore all cells but one from the same moment, and read the slots that move into it."""
        self.run_without_faults(30)
        backups, rows = deepcopy(self.stores), {key: self.read_program(key) for key in KEYS}
        backup_map, intact_cell = self.slot_map, self.rng.randrange(CELL_COUNT)
        self.run_without_faults(12)
        self.spread_map([intact_cell])
        keys = []
        for key in KEYS:
            target_cell, *source_cells = (cell for cell, _ in self.slot_map.list_holders(key[0]))
            is_incoming = target_cell == intact_cell and set(source_cells) - {intact_cell}
            if is_incoming and all(s[0] != intact_cell for s in backup_map.list_holders(key[0])):
                keys.append(key)
        self.stores = backups | {intact_cell: self.stores[intact_cell]}
        self.recover_with_interruptions()
        return sum((self.read_program(key)[1] or 0) < (rows[key][1] or 0) for key in keys)


@pytest.mark.parametrize("version", [5, 6])
@pytest.mark.parametrize("continues_every_move", [False, True])
def test_recovery_keeps_every_row_of_an_intact_store(monkeypatch, continues_every_move, version):
    if continues_every_move:
        monkeypatch.setattr(claims, "_choose_holders", lambda _, holders, winner: holders[winner])
    lossy_seeds = [seed for seed in range(300) if Model(seed, version).count_lossy_recoveries()]
    assert bool(lossy_seeds) == continues_every_move, lossy_seeds


@pytest.mark.parametrize("version", [5, 6])
def test_open_move_reads_every_row_of_a_backup_from_fleet_version_6(version):
    lossy_seeds = [seed for seed in range(300) if Model(seed, version).count_lost_backup_rows()]
    assert bool(lossy_seeds) == (version < 6), lossy_seeds
