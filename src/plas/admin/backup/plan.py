"""Decides which cells a backup must copy, and whether their copies are complete. It has no I/O.

Only the stored slot maps say where the programs are. The configuration states a resize's target
before any program has moved.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from plas.admin.claims import find_latest_map
from plas.deploy.data_directory import CellSize
from plas.protocol.slots import SlotMap
from plas.runtime.config import ConfigError


def check_copy(cell: int, slot_map: SlotMap) -> None:
    """Raise `ConfigError` unless a copy that contains `slot_map` has all programs of its slots."""
    if slot_map.resize is not None:
        raise ConfigError(
            f"a resize of cell {cell} is in progress; back up once it has ended, and run "
            "`plas resize` again if it was interrupted"
        )


def choose_next_cell(copies: Mapping[int, SlotMap]) -> int | None:
    """Return a cell that must still be copied, or None if the copies hold every slot.

    `copies` has the slot map in the copy of each cell so far. Raises `ConfigError` if a program
    can have moved between two copies, and so be in neither.
    """
    latest = find_latest_map(copies)
    for cell, slot_map in copies.items():
        check_copy(cell, slot_map)
        ranges = slot_map.assignment.list_ranges(cell)
        if cell in latest.cells and ranges != latest.assignment.list_ranges(cell):
            raise ConfigError(
                f"cell {cell} has other slots in its slot map (version {slot_map.version}) than in "
                f"the latest one (version {latest.version}); back up once the resize has ended"
            )
    return min(latest.cells.keys() - copies.keys(), default=None)


def fit_cell_sizes(sizes: list[CellSize], slot_map: SlotMap) -> list[CellSize]:
    """Return `sizes` without the changes of a resize that `slot_map` does not contain."""
    fitted = []
    for cell, size in enumerate(sizes):
        shard_count = slot_map.get_shard_count(cell)
        count = max(size.engine_count, shard_count) if shard_count else 0
        fitted.append(
            replace(size, shard_count=shard_count, engine_count=count, target_engine_count=count)
        )
    return fitted
