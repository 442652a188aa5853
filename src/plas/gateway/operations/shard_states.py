"""The state of each shard as a gateway observes it, and the totals of a group of shards."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Literal, NamedTuple

import msgspec

from plas.gateway.operations.collection import StatsByShard
from plas.gateway.operations.redundancy import count_unresponsive_engines, merge_missing_engines
from plas.protocol.slots import SlotMap
from plas.protocol.statistics import LOAD_WINDOW_S, ShardState, ShardStats
from plas.runtime.health import STATE_DESCRIPTIONS, UNAVAILABLE_STATES

ObservedState = Literal[ShardState, "resizing", "unreachable"]


class ObservedShard(NamedTuple):
    cell: int
    shard: int
    state: ObservedState
    stats: ShardStats | None


class Summary(msgspec.Struct, kw_only=True):
    """A total is None if no shard answers. With `unreachable_shard_count`, it is a lower bound."""

    state: ObservedState
    """The worst state among the shards."""
    overload_reason: str | None
    shard_count: int
    """Without the shards in the state `resizing`."""
    unavailable_shard_count: int
    unreachable_shard_count: int
    engine_count: int | None
    missing_engine_count: int | None
    unresponsive_engine_count: int
    desired_engine_count: int | None
    """None while any shard is unreachable: a partial sum would make an autoscaler scale in."""
    utilization: float | None
    has_partial_utilization: bool
    batch_utilization: float | None
    """The batch programs' part of `utilization`."""
    queued_program_count: int | None
    """Batch programs that wait for admission."""
    live_program_count: int | None
    running_call_count: int | None
    waiting_call_count: int | None


def observe_shards(slot_map: SlotMap, stats_by_shard: StatsByShard) -> list[ObservedShard]:
    """A shard that cannot serve is `resizing` if no program needs it to."""
    slot_owners = set(slot_map.assignment.shards)
    former_owners = {shard for item in slot_map.list_assignments()[1:] for shard in item.shards}
    shards = []
    for address, stats in stats_by_shard.items():
        state: ObservedState = "unreachable" if stats is None else stats.load.state
        # A former owner hands its programs over, for which it needs no engine.
        is_needed = address in slot_owners or (address in former_owners and state != "no_engines")
        if state in UNAVAILABLE_STATES and not is_needed:
            state = "resizing"
        shards.append(ObservedShard(*address, state, stats))
    return shards


def observe_model(
    slot_map: SlotMap, shards: Iterable[ObservedShard], model: str
) -> list[ObservedShard]:
    """Return `shards` with only the statistics of `model`. A shard that lacks it is omitted."""
    stats_by_shard: StatsByShard = {}
    for cell, shard, _, stats in shards:
        pools = [pool for pool in stats.list_pools() if pool.model == model] if stats else [None]
        if pools:
            stats_by_shard[cell, shard] = pools[0]
    return observe_shards(slot_map, stats_by_shard)


def list_answers(shards: Iterable[ObservedShard]) -> list[ShardStats]:
    return [shard.stats for shard in shards if shard.stats is not None]


def group_by_cell(shards: Iterable[ObservedShard]) -> dict[int, list[ObservedShard]]:
    cells = defaultdict(list)
    for shard in shards:
        cells[shard.cell].append(shard)
    return cells


def lacks_history(shards: Iterable[ObservedShard], window_s: float) -> bool:
    """Return whether the statistics of the last `window_s` wall seconds can be incomplete.

    They are in the memory of each shard's owner, so a takeover or a resize interrupts them.
    """
    return any(
        stats.load.history_s < window_s if stats else state == "unreachable"
        for _, _, state, stats in shards
    )


def count_serving_engines(answers: Iterable[ShardStats]) -> int:
    """Two shards can report an engine at the moment at which its primary shard changes."""
    return len(
        {
            (host.incarnation, name)
            for stats in answers
            for host in stats.load.hosts
            for name in host.engine_names
            if stats.engine_count
        }
    )


def compute_utilization(answers: list[ShardStats], is_batch: bool = False) -> float | None:
    """The result is at most 1, because a report can include work from before the window."""
    capacity = sum(stats.load.mean_capacity for stats in answers)
    service_rate = sum(
        (stats.load.batch if is_batch else stats.load).service_rate for stats in answers
    )
    return min(1.0, service_rate / capacity) if capacity else None


def _count_desired_engines(cell_answers: list[ShardStats]) -> int:
    """A shard serves best with an engine of its own, and no engine serves two models."""
    demands: defaultdict[str, float] = defaultdict(float)
    for pool in (pool for stats in cell_answers for pool in stats.list_pools()):
        demands[pool.model] += pool.load.desired_engine_count
    return max(len(cell_answers), sum(max(1, math.ceil(demand)) for demand in demands.values()))


def summarize_shards(shards: list[ObservedShard]) -> Summary:
    answers, states = list_answers(shards), Counter(shard.state for shard in shards)
    cells = list(map(list_answers, group_by_cell(shards).values()))
    reasons = Counter(stats.load.overload_reason for stats in answers if stats.load.overload_reason)

    def sum_known(counts: Iterable[int]) -> int | None:
        return sum(counts) if answers else None

    desired_count = sum_known(map(_count_desired_engines, cells))
    return Summary(
        state=max(states, key=list(STATE_DESCRIPTIONS).index, default="unreachable"),
        overload_reason=max(reasons, key=reasons.__getitem__, default=None),
        shard_count=len(shards) - states["resizing"],
        unavailable_shard_count=sum(shard.state in UNAVAILABLE_STATES for shard in shards),
        unreachable_shard_count=states["unreachable"],
        engine_count=sum_known([count_serving_engines(answers)]),
        missing_engine_count=sum_known(merge_missing_engines(answers).values()),
        unresponsive_engine_count=count_unresponsive_engines(answers).total(),
        desired_engine_count=None if states["unreachable"] else desired_count,
        utilization=compute_utilization(answers),
        batch_utilization=compute_utilization(answers, is_batch=True),
        queued_program_count=sum_known(stats.load.batch.queued_program_count for stats in answers),
        has_partial_utilization=lacks_history(shards, LOAD_WINDOW_S),
        live_program_count=sum_known(stats.live_program_count for stats in answers),
        running_call_count=sum_known(stats.running_call_count for stats in answers),
        waiting_call_count=sum_known(stats.waiting_call_count for stats in answers),
    )
