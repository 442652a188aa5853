"""Fits a slot map to the data that the stores have. It has no I/O, and moves no data.

A store claims each slot that its own map assigns to it, or that it is handing over. The claim with
the highest map version wins. journal/explicit-recovery.md gives the reasons.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise

from msgspec.structs import replace

from plas.protocol.slots import (
    Assignment,
    CellEntry,
    Resize,
    ShardAddress,
    SlotMap,
    find_missed_cell,
    merge_ranges,
)

EARLIER_SOURCES_VERSION = 6
"""The first fleet version whose nodes know `Resize.earlier_sources`."""

Holders = list[ShardAddress]
"""Those of `SlotMap.list_holders`. There are several only while a slot's programs are moving."""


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
    supplied_counts: Counter[int] = field(default_factory=Counter)
    """By cell, the slots that a move now also reads from its store, for an older source."""
    returned_counts: Counter[int] = field(default_factory=Counter)
    """By cell, the slots whose programs now move to a cell that its last recovery has missed."""
    split_counts: Counter[int] = field(default_factory=Counter)
    """By cell, the moving slots of which it has a part that the fleet version cannot move."""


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
        for assignment in slot_map.list_assignments()
        for slot in assignment.boundaries
        if slot <= base.assignment.boundaries[-1]  # A map from before `plas migrate` has more.
    }
    fleet_version = max(slot_map.get_fleet_version() for slot_map in (base, *slot_maps.values()))
    ranges: list[tuple[int, int, Holders]] = []
    resizes: list[Resize] = []
    for start, end in pairwise(sorted(boundaries)):
        if claims := _list_claims(slot_maps, start):
            winner = _choose_winner(slot_maps, claims)
            holders = _choose_holders(slot_maps, claims, winner)
            if fleet_version < EARLIER_SOURCES_VERSION and len(holders) > 1:
                all_holders, holders = holders, _keep_one_source(claims, winner, holders)
                for cell in _list_claimants(claims, set(all_holders) - set(holders)):
                    fit.split_counts[cell] += end - start
            expected_cells = {cell for cell, _ in claims[winner]}
            if substitute := _find_substitute(slot_maps, claims, winner):
                ranges.append((start, end, [*holders, substitute]))
                resizes.append(Resize(base.version, base.assignment, {}))
                fit.returned_counts[substitute[0]] += end - start
                continue
            kept_cells = _list_claimants(claims, holders)
            for cell in expected_cells - kept_cells:
                if not _has_recorded_resize(slot_maps.get(cell), slot_maps[winner]):
                    fit.cancelled_counts[cell] += end - start
            for cell in claims.keys() - kept_cells:
                fit.discarded_counts[cell] += end - start
            for cell in kept_cells - expected_cells:
                fit.supplied_counts[cell] += end - start
            if len(holders) > 1 and (resize := slot_maps[winner].resize):
                resizes.append(resize)
        else:
            cell, shard = base.assignment.get_shard(start)
            fit.unclaimed_counts[cell] += end - start
            if cell not in heirs:
                cell = heirs[0]
                shard %= slot_maps.get(cell, base).get_shard_count(cell) or 1
            holders = [(cell, shard)]
        ranges.append((start, end, holders))
    fit.slot_map = _build_map(base, ranges, resizes)
    return fit


def _list_claims(slot_maps: Mapping[int, SlotMap], slot: int) -> dict[int, Holders]:
    """Return the holders of `slot` in the map of each cell that is one of them."""
    claims = {}
    for cell, slot_map in sorted(slot_maps.items()):
        if slot < slot_map.assignment.boundaries[-1]:
            holders = slot_map.list_holders(slot)
            if any(shard[0] == cell for shard in holders):
                claims[cell] = holders
    return claims


def _find_substitute(
    slot_maps: Mapping[int, SlotMap], claims: dict[int, Holders], winner: int
) -> ShardAddress | None:
    """Return the only shard that has served the slot since a recovery missed `winner`."""
    if len(claims) != 2 or any(len(holders) > 1 for holders in claims.values()):
        return None
    [cell] = claims.keys() - {winner}
    scope = slot_maps[cell].recovery_scope
    has_missed = find_missed_cell(slot_maps[cell], slot_maps[winner]) is not None
    return claims[cell][0] if has_missed and scope and winner >= scope.cell_count else None


def _list_claimants(claims: dict[int, Holders], shards: Iterable[ShardAddress]) -> set[int]:
    return {cell for cell, _ in shards} & claims.keys()


def _choose_winner(slot_maps: Mapping[int, SlotMap], cells: Collection[int]) -> int:
    """The latest map wins, unless it is of a recovery that did not know another claimant."""

    def rank_claim(cell: int) -> tuple[bool, int]:
        slot_map = slot_maps[cell]
        missed_cells = (find_missed_cell(slot_map, slot_maps[other]) for other in cells)
        return all(missed is None for missed in missed_cells), slot_map.version

    return max(cells, key=rank_claim)


def _choose_holders(
    slot_maps: Mapping[int, SlotMap], claims: dict[int, Holders], winner: int
) -> Holders:
    """A move continues if its target has recorded the resize and another shard has the slot.

    An earlier target can have stale programs, which it would keep instead of the imported ones. An
    earlier source is harmless: see `SlotGuard.may_serve`.
    """
    target, *sources = claims[winner]
    if not sources:
        return [target]
    source_cells = [cell for cell, _ in sources]
    # An interrupted recovery can have changed the sources in only one of the two maps.
    known = claims.get(target[0], [])
    is_same_move = target in known and any(
        cell in source_cells for cell, _ in known[known.index(target) + 1 :]
    )
    if not (is_same_move and _has_recorded_resize(slot_maps.get(target[0]), slot_maps[winner])):
        return _list_own_shards(claims, source_cells)
    other_claims = {cell: claim for cell, claim in claims.items() if cell != winner}
    source_map = slot_maps.get(source_cells[0], slot_maps[winner])
    if (
        winner not in source_cells
        and other_claims
        and source_map.version < slot_maps[winner].version
    ):
        # The source can be a backup from before an earlier move into it had ended.
        earlier_winner = _choose_winner(slot_maps, other_claims)
        earlier_holders = _choose_holders(slot_maps, other_claims, earlier_winner)
        earlier_holders += claims[earlier_winner]  # Its target comes last if it predates the move.
        source_cells = [*(cell for cell, _ in earlier_holders), *source_cells]
    holders = list(dict.fromkeys([target, *_list_own_shards(claims, source_cells)]))
    # The repeat of an interrupted recovery needs the sources without a claim for `is_same_move`.
    empty_sources = [shard for shard in sources if shard[0] in slot_maps.keys() - claims.keys()]
    return holders + empty_sources if len(holders) > 1 else holders


def _list_own_shards(claims: dict[int, Holders], cells: Iterable[int]) -> Holders:
    """Return the shards in which `cells` have the slot. A backup can have it in other ones."""
    return [s for cell in dict.fromkeys(cells) for s in claims.get(cell, ()) if s[0] == cell]


def _keep_one_source(claims: dict[int, Holders], winner: int, holders: Holders) -> Holders:
    source = claims[winner][1]
    shards = _list_own_shards(claims, [source[0]])
    return list(dict.fromkeys([holders[0], *([source] if source in shards else shards[-1:])]))


def _has_recorded_resize(slot_map: SlotMap | None, moving_map: SlotMap) -> bool:
    assert moving_map.resize is not None
    resize = slot_map.resize if slot_map else None
    return resize is not None and resize.resize_id >= moving_map.resize.resize_id


def _build_map(
    base: SlotMap, ranges: list[tuple[int, int, Holders]], resizes: list[Resize]
) -> SlotMap:
    """A resize keeps only its open moves. The next `plas resize` ends it, and plans the others."""
    assignments = [
        merge_ranges((start, end, holders[: rank + 1][-1]) for start, end, holders in ranges)
        for rank in range(max(len(holders) for *_, holders in ranges))
    ]
    (assignment, *sources), resize = assignments, None
    if resizes:
        resize_id = min(item.resize_id for item in resizes)
        resize = Resize(resize_id, sources[0], _list_cells([assignment]), assignment, 1.0)
        resize = replace(resize, earlier_sources=sources[1:])
    return replace(base, cells=_list_cells(assignments), assignment=assignment, resize=resize)


def _list_cells(assignments: list[Assignment]) -> dict[int, CellEntry]:
    shards = sorted(shard for item in assignments for shard in item.shards)
    return {cell: CellEntry(shard + 1) for cell, shard in shards}
