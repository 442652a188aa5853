"""Decides which cells a backup must copy, and whether their copies are complete. It has no I/O.

Only the stored slot maps say where the programs are. The configuration states a resize's target
before any program has moved.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from plas.admin.claims import find_latest_map, fit_slot_map
from plas.deploy.data_directory import CellBackup, CellSize
from plas.protocol.slots import SlotMap


def get_slot_maps(copies: Mapping[int, CellBackup], initial_map: SlotMap) -> dict[int, SlotMap]:
    return {cell: copy.slot_map or initial_map for cell, copy in copies.items()}


def find_outdated_cell(copies: Mapping[int, CellBackup], initial_map: SlotMap) -> int | None:
    """Return a cell whose copy is missing, or lacks programs that a resize has moved into it."""
    slot_maps = get_slot_maps(copies, initial_map)
    latest = find_latest_map(slot_maps)
    # Only the sources of the open resize say what they have purged. A copy from an earlier resize
    # comes first, because its moves also make current copies look incomplete.
    for cell, slot_map in sorted(slot_maps.items()):
        if slot_map.resize and _get_resize_id(slot_map) != _get_resize_id(latest):
            return cell
    fit = fit_slot_map(slot_maps, latest, list(slot_maps))
    outdated_cells = {*fit.unclaimed_counts, *fit.cancelled_counts}
    for position in (position for copy in copies.values() for position in copy.import_positions):
        cell, shard = position.target
        if cell in copies and position.map_version >= slot_maps[cell].min_map_versions.get(cell, 0):
            numbers = copies[cell].commit_numbers
            if shard >= len(numbers) or numbers[shard] < position.commit_number:
                outdated_cells.add(cell)
    return min(outdated_cells, default=None)


def choose_next_cell(copies: Mapping[int, CellBackup], initial_map: SlotMap) -> int | None:
    """Return a cell that must be copied, or copied again, or None if the copies are complete.

    A program is purged from its source after its import, so sources come before targets.
    """
    slot_maps = get_slot_maps(copies, initial_map)
    latest = find_latest_map(slot_maps)
    if missing_cells := latest.cells.keys() - copies.keys():
        return min(missing_cells, key=lambda cell: (_count_gained_slots(latest, cell), cell))
    for cell in latest.cells:
        if _get_resize_id(slot_maps[cell]) != _get_resize_id(latest) or (
            slot_maps[cell].get_source().list_ranges(cell) != latest.get_source().list_ranges(cell)
        ):
            return cell
    return find_outdated_cell({cell: copies[cell] for cell in latest.cells}, initial_map)


def _get_resize_id(slot_map: SlotMap) -> int | None:
    return slot_map.resize.resize_id if slot_map.resize else None


def _count_gained_slots(slot_map: SlotMap, cell: int) -> int:
    source, resize = slot_map.get_source(), slot_map.resize
    counts = ((resize and resize.target) or source).count_slots()
    counts.subtract(source.count_slots())
    return sum(count for shard, count in counts.items() if shard[0] == cell)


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
