"""Decides what a recovery writes, and what that loses. It has no I/O."""

from collections.abc import Collection
from dataclasses import dataclass, field
from enum import IntEnum

from msgspec.structs import replace

from plas.admin.claims import find_latest_map, fit_slot_map
from plas.protocol.slots import (
    CellEntry,
    RecoveryScope,
    SlotMap,
    find_missed_cell,
    has_missed_change,
)
from plas.protocol.wire import ShardPosition
from plas.runtime.config import ClusterConfig, ConfigError
from plas.store.interface import StoreState
from plas.store.rollback import describe_lost_position


class Loss(IntEnum):
    """What a recovery gives up, or what the operator has accepted."""

    NONE = 0
    RESTORE = 1  # What a store has acknowledged since the backup that `plas restore` has put back.
    ANY = 2


@dataclass
class Evidence:
    """`known_map` and `positions` were read before `states`, so an intact store is not behind."""

    states: dict[int, StoreState]
    slot_maps: dict[int, SlotMap]
    """Of the initialized stores."""
    known_map: SlotMap
    """The latest one in any store or position file."""
    positions: dict[int, list[ShardPosition]]
    lost_cells: Collection[int] = ()
    idle_cells: Collection[int] = ()
    """Cells that do not serve, and so have not compared their stores with their position files."""
    interrupted_cells: Collection[int] = ()
    """Cells that were held before this command began."""
    known_cell_count: int | None = None
    """None if the operator gives up every cell that the configuration omits."""


@dataclass
class RecoveryPlan:
    slot_map: SlotMap
    held_cells: set[int] = field(default_factory=set)
    """The cells that must not serve between the reading of their maps and the new one."""
    outdated_cells: set[int] = field(default_factory=set)
    """Those of `held_cells` whose stores can have lost commits. The others keep their attempts."""
    missed_cells: set[int] = field(default_factory=set)
    """They must be released first. A repeat would cancel a move that only its source knows."""
    findings: list[tuple[Loss, str]] = field(default_factory=list)

    def get_loss(self) -> Loss:
        return max((loss for loss, _ in self.findings), default=Loss.NONE)

    def describe(self) -> list[str]:
        slot_counts = self.slot_map.assignment.count_slots()
        return [text for _, text in self.findings] + [
            f"cell {cell} gets {entry.shard_count} shards with "
            + _format_share(sum(n for (c, _), n in slot_counts.items() if c == cell), self.slot_map)
            for cell, entry in self.slot_map.cells.items()
        ]


def plan_recovery(config: ClusterConfig, evidence: Evidence, now_ms: int) -> RecoveryPlan | None:
    """Return None if every store can be served as it is."""
    states, slot_maps = evidence.states, evidence.slot_maps
    problems = {cell: found for cell in states if (found := _diagnose_store(cell, evidence))}
    held_cells = {*problems, *evidence.idle_cells, *(c for c in states if states[c].is_held)}
    if not (held_cells or evidence.lost_cells):
        return None
    heirs = sorted(filter(config.get_shard_count, states), key=lambda cell: cell not in problems)
    if not heirs:
        raise ConfigError("no cell with shards is left")
    base = find_latest_map(slot_maps) if slot_maps else evidence.known_map
    fit = fit_slot_map(slot_maps, base, heirs)
    older_cells = {*fit.discarded_counts, *fit.supplied_counts, *fit.returned_counts}
    plan = RecoveryPlan(fit.slot_map, held_cells | older_cells)
    plan.outdated_cells = {*problems, *evidence.idle_cells, *older_cells}
    plan.findings += [(Loss.ANY, f"cell {cell} is given up") for cell in evidence.lost_cells]
    plan.findings += [(loss, f"cell {cell}: {text}") for cell, (loss, text) in problems.items()]
    for cell in sorted(set(evidence.idle_cells) - problems.keys()):
        text = f"cell {cell} does not serve; its store counts as current, whatever a witness knows"
        plan.findings.append((Loss.NONE, text))
    for cell, count in fit.unclaimed_counts.items():
        text = f"no store has {_format_share(count, base)}, which belong to cell {cell}"
        plan.findings.append((Loss.ANY, f"{text}; their programs are lost"))
    for cell, count in fit.cancelled_counts.items():
        text = f"cell {cell} lacks its part of {_format_share(count, base)}, which were moving"
        plan.findings.append((Loss.ANY, f"{text}; those programs are lost unless a store has them"))
    for cell, count in fit.split_counts.items():
        text = (
            f"cell {cell} has programs in {_format_share(count, base)} that a later move cannot "
            "read before the upgrade is finalized; they are lost, unless the move's target is also "
            "restored or given up"
        )
        plan.findings.append((Loss.ANY, text))
    for cell, count in fit.returned_counts.items():
        missed_cells = _list_missed_cells(slot_maps, cell)
        plan.missed_cells.update(missed_cells)
        options = " ".join(f"--lost-cell {missed_cell}" for missed_cell in missed_cells)
        text = (
            f"cell {cell} returns {_format_share(count, base)} that it has served since a recovery "
            f"missed cell {missed_cells[0]}; it discards its results of each program that both "
            f"have; to keep those instead, pass {options}"
        )
        plan.findings.append((Loss.ANY, text))
    for verb, counts in (("supplies", fit.supplied_counts), ("discards", fit.discarded_counts)):
        for cell, count in counts.items():
            share = _format_share(count, base)
            loss = Loss.RESTORE if states[cell].is_restored() else Loss.ANY
            text = f"cell {cell} {verb} its older copy of {share}"
            if verb == "discards" and (missed_cells := _list_missed_cells(slot_maps, cell)):
                options = " ".join(f"--lost-cell {missed_cell}" for missed_cell in missed_cells)
                loss = Loss.ANY
                text = (
                    f"cell {cell} discards the results that it has stored in {share} since a "
                    f"recovery missed cell {missed_cells[0]}; to keep those instead, pass {options}"
                )
            plan.findings.append((loss, text))
    plan.held_cells |= _list_changed_cells(evidence, fit.slot_map)
    version = 1 + max(
        now_ms, evidence.known_map.version, *(state.get_max_version() for state in states.values())
    )
    plan.slot_map = replace(
        _complete_map(config, fit.slot_map, version, slot_maps, plan.held_cells),
        recovery_scope=_build_scope(evidence),
        last_recovery_version=version,
    )
    return plan


def _list_missed_cells(slot_maps: dict[int, SlotMap], cell: int) -> list[int]:
    """Return the cells with a store that the last recovery of `cell` did not know."""
    recovered = slot_maps[cell]
    return [
        other_cell
        for other_cell, slot_map in sorted(slot_maps.items())
        if recovered.recovery_scope
        and other_cell >= recovered.recovery_scope.cell_count
        and find_missed_cell(recovered, slot_map) is not None
    ]


def _build_scope(evidence: Evidence) -> RecoveryScope | None:
    """A repeat with the same stale configuration knows no more than the first recovery."""
    if evidence.known_cell_count is None:
        return None
    scopes = [
        slot_map.recovery_scope or RecoveryScope(0, slot_map.version)
        for slot_map in (evidence.known_map, *evidence.slot_maps.values())
    ]
    latest_scope = evidence.known_map.recovery_scope or RecoveryScope(0, 0)
    cell_count = max(evidence.known_cell_count, latest_scope.cell_count)
    return RecoveryScope(cell_count, max(scope.map_version for scope in scopes))


def _diagnose_store(cell: int, evidence: Evidence) -> tuple[Loss, str] | None:
    state, known_map = evidence.states[cell], evidence.known_map
    if state.is_restored():
        return Loss.RESTORE, "the store is a backup, and lacks what was acknowledged after it"
    if state.stop_reason:
        return Loss.ANY, state.stop_reason.partition(";")[0]
    if cell not in evidence.slot_maps and known_map.has_slots(cell):
        return Loss.ANY, "the store is empty"
    if cell in evidence.interrupted_cells:
        return Loss.NONE, "an interrupted command has left the store held"
    if cell not in evidence.slot_maps:
        return None
    if text := describe_lost_position(state.membership, evidence.positions.get(cell, [])):
        return Loss.ANY, text
    if has_missed_change(evidence.slot_maps[cell], known_map, cell):
        return Loss.ANY, "the store is older than a resize or a recovery"
    return None


def _list_changed_cells(evidence: Evidence, fitted: SlotMap) -> set[int]:
    """An open resize can change the slots of any cell before that cell gets the `fitted` map."""
    slot_maps = evidence.slot_maps
    if any(slot_map.resize for slot_map in (evidence.known_map, *slot_maps.values())):
        return set(evidence.states)
    return {
        cell
        for cell in evidence.states
        if fitted.assignment.list_ranges(cell)
        != (slot_maps[cell].assignment.list_ranges(cell) if cell in slot_maps else [])
    }


def _complete_map(
    config: ClusterConfig,
    fitted: SlotMap,
    version: int,
    slot_maps: dict[int, SlotMap],
    held_cells: set[int],
) -> SlotMap:
    configured = config.build_cell_entries()

    def add_addresses(cells: dict[int, CellEntry]) -> dict[int, CellEntry]:
        return {c: replace(configured[c], shard_count=e.shard_count) for c, e in cells.items()}

    if resize := fitted.resize:
        resize = replace(resize, target_cells=add_addresses(resize.target_cells))
    # After an undone restore, a store can have calls that the latest map's settings would not find.
    all_maps = fitted, *slot_maps.values()
    return replace(
        fitted,
        version=version,
        fleet_version=max(slot_map.fleet_version for slot_map in all_maps),
        initial_fleet_version=min(slot_map.get_initial_fleet_version() for slot_map in all_maps),
        max_body_bytes=max(slot_map.max_body_bytes for slot_map in all_maps),
        cells=add_addresses(fitted.cells),
        resize=resize,
        min_map_versions={
            cell: version if cell in held_cells else slot_maps[cell].version
            for cell in fitted.cells
        },
    )


def _format_share(slot_count: int, slot_map: SlotMap) -> str:
    return f"{100 * slot_count / slot_map.assignment.boundaries[-1]:.3g}% of the slots"
