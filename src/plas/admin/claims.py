"""Fits a slot map to the data that the stores have. It has no I/O, and moves no data.

A store claims each slot that its own map assigns to it, or that it is handing over. The claim with
the highest map version wins. journal/explicit-recovery.md gives the reasons.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise

from msgspec.structs import replace

from plas.protocol.slots import (
    CellEntry,
    Resize,
    ShardAddress,
    SlotMap,
    SlotRange,
    find_missed_cell,
    merge_ranges,
)

Owners = tuple[ShardAddress, ShardAddress]
"""The source and the target shard of a slot. They are equal unless its programs are moving."""


@dataclass
class Fit:
    slot_map: SlotMap
    """It has the version of the base map, and no addresses."""
    unclaimed_counts: Counter[int] = field(default_factory=Counter)
    """The slots that no store has, by their cell in the base map."""
    cancelled_counts: Counter[int] = field(default_factory=Counter)
    """By cell, the moving slots of which its store lacks the part that it had."""
    discarded_counts: Counter[int] = field(default_factory=Counter)
    """By cell, the slots of which another store has a later copy."""
    split_counts: Counter[int] = field(default_factory=Counter)
    """By cell, the moving slots that an earlier move had spread over two shards of its store."""


def find_latest_map(slot_maps: Mapping[int, SlotMap]) -> SlotMap:
    return max(slot_maps.values(), key=lambda slot_map: slot_map.version)


def fit_slot_map(slot_maps: Mapping[int, SlotMap], base: SlotMap, heirs: Sequence[int]) -> Fit:
    """`slot_maps` has the map in each cell's store.

    An unclaimed slot stays in its shard of `base` if that cell is one of `heirs`, and otherwise
    goes to the first of them.
    """
    fit = Fit(base)
    boundaries = {
        slot
        for slot_map in (base, *slot_maps.values())
        for assignment in (slot_map.get_source(), slot_map.assignment)
        for slot in assignment.boundaries
        if slot <= base.assignment.boundaries[-1]  # A map from before `plas migrate` has more.
    }
    sources: list[SlotRange] = []
    targets: list[SlotRange] = []
    resizes: list[Resize] = []
    for start, end in pairwise(sorted(boundaries)):
        if claims := _list_claims(slot_maps, start):
            winner = _choose_winner({cell: slot_maps[cell] for cell in claims})
            source, target = _choose_owners(slot_maps, claims, winner)
            for cell in {cell for cell, _ in claims[winner]} - {source[0], target[0]}:
                if not _has_recorded_resize(slot_maps.get(cell), slot_maps[winner]):
                    fit.cancelled_counts[cell] += end - start
            for cell in claims.keys() - {source[0], target[0]}:
                fit.discarded_counts[cell] += end - start
            if source != target and _is_split(claims.get(source[0]), (source, target)):
                fit.split_counts[source[0]] += end - start
            if source != target and (resize := slot_maps[winner].resize):
                resizes.append(resize)
        else:
            cell, shard = base.assignment.get_shard(start)
            fit.unclaimed_counts[cell] += end - start
            if cell not in heirs:
                cell = heirs[0]
                shard %= slot_maps.get(cell, base).get_shard_count(cell) or 1
            source = target = cell, shard
        sources.append((start, end, source))
        targets.append((start, end, target))
    fit.slot_map = _build_map(base, sources, targets, resizes)
    return fit


def _list_claims(slot_maps: Mapping[int, SlotMap], slot: int) -> dict[int, Owners]:
    """Return the owners of `slot` in the map of each cell that is one of them."""
    claims = {}
    for cell, slot_map in sorted(slot_maps.items()):
        if slot < slot_map.assignment.boundaries[-1]:
            owners = slot_map.get_source().get_shard(slot), slot_map.assignment.get_shard(slot)
            if cell in (owners[0][0], owners[1][0]):
                claims[cell] = owners
    return claims


def _choose_winner(claimed_maps: Mapping[int, SlotMap]) -> int:
    """The latest map wins, unless it is of a recovery that did not know another claimant."""

    def rank_claim(cell: int) -> tuple[bool, int]:
        slot_map = claimed_maps[cell]
        missed_cells = (find_missed_cell(slot_map, other) for other in claimed_maps.values())
        return all(missed is None for missed in missed_cells), slot_map.version

    return max(claimed_maps, key=rank_claim)


def _choose_owners(
    slot_maps: Mapping[int, SlotMap], claims: dict[int, Owners], winner: int
) -> Owners:
    """A move continues if its target has recorded the resize and its source cell has the slot.

    An earlier target can have stale programs, which it would keep instead of the imported ones. An
    earlier source is harmless: see `SlotGuard.may_serve`.
    """
    source, target = owners = claims[winner]
    if source == target:
        return owners
    # An interrupted recovery can have changed the source's shard in only one of the two maps.
    known_source, known_target = claims.get(target[0], (source, source))
    is_same_move = (known_source[0], known_target) == (source[0], target)
    if not (is_same_move and _has_recorded_resize(slot_maps.get(target[0]), slot_maps[winner])):
        return source, source
    shards = [shard for shard in claims.get(source[0], ()) if shard[0] == source[0]]
    # A backup can have the slot in another shard of its cell.
    return owners if source in shards else (next(iter(shards), target), target)


def _is_split(claim: Owners | None, owners: Owners) -> bool:
    """Return whether `claim` has programs in a further shard of the source's cell."""
    return any(shard[0] == owners[0][0] and shard not in owners for shard in claim or ())


def _has_recorded_resize(slot_map: SlotMap | None, moving_map: SlotMap) -> bool:
    assert moving_map.resize is not None
    resize = slot_map.resize if slot_map else None
    return resize is not None and resize.resize_id >= moving_map.resize.resize_id


def _build_map(
    base: SlotMap, sources: list[SlotRange], targets: list[SlotRange], resizes: list[Resize]
) -> SlotMap:
    """A resize keeps only its open moves. The next `plas resize` ends it, and plans the others."""
    assignment, resize = merge_ranges(targets), None
    if resizes:
        resize_id = min(item.resize_id for item in resizes)
        resize = Resize(resize_id, merge_ranges(sources), _list_cells(targets), assignment, 1.0)
    return replace(base, cells=_list_cells(sources + targets), assignment=assignment, resize=resize)


def _list_cells(ranges: list[SlotRange]) -> dict[int, CellEntry]:
    return {cell: CellEntry(shard + 1) for cell, shard in sorted(item[2] for item in ranges)}
