"""The recent samples and events that a gateway keeps for the dashboard.

They are in the gateway because a shard's own statistics restart at the takeovers that they should
show. Each gateway keeps its own history, and loses it when it restarts.
"""

import asyncio
import time
from collections import Counter, defaultdict, deque
from collections.abc import Iterator

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.operations.cluster_status import ObservedState, get_shard_state
from plas.gateway.operations.collection import collect_stats, group_by_cell, list_cell_shards
from plas.gateway.operations.metrics import compute_utilization, sum_desired_engines
from plas.protocol.calls import GetStats, ShardStats

SAMPLE_INTERVAL_S = 3
HISTORY_S = 1800
MAX_EVENTS = 200
MAX_UNWATCHED_SHARDS = 32
"""In a larger fleet, a gateway samples other cells only for `HISTORY_S` after a dashboard request,
because requests from all gateways to all shards would grow with the square of the fleet."""

STATE_DESCRIPTIONS: dict[ObservedState, str] = {
    "serving": "serving",
    "overloaded": "overloaded",
    "no_engines": "no engine can serve",
    "store_unavailable": "store unavailable",
    "unreachable": "no owner answers",
}
"""From the best state to the worst."""


class Sample(msgspec.Struct, gc=False):
    time_unix_s: float
    utilization: float
    engine_count: int
    desired_engine_count: int
    running_call_count: int
    waiting_call_count: int
    calls_per_s: float
    admitted_per_s: float
    rejected_per_s: float
    """Counts a program at its first rejection only."""


class Event(msgspec.Struct, gc=False):
    time_unix_s: float
    cell: int
    message: str
    is_failure: bool


class CellHistory:
    def __init__(self) -> None:
        sample_count = HISTORY_S // SAMPLE_INTERVAL_S
        self.samples: deque[Sample] = deque(maxlen=sample_count)
        self.counter_increases: deque[Counter[str]] = deque(maxlen=sample_count)
        """How much each shard counter has grown between two samples."""
        self.engine_seen_at: dict[str, float] = {}
        """When each engine last could serve, in Unix seconds."""
        self._last_answers: dict[int, ShardStats] = {}
        self._shard_states: dict[int, ObservedState] = {}
        self._host_engine_counts: Counter[tuple[str, int]] | None = None
        """By the host's name and incarnation."""

    def observe(self, shards: list[ShardStats | None], now: float) -> list[tuple[str, bool]]:
        """Add a sample. Return the message of each change, and whether it is a failure."""
        answers = [stats for stats in shards if stats is not None]
        changes = list(self._find_shard_changes(shards))
        if len(answers) == len(shards):
            changes += self._find_host_changes(answers)
        self._add_sample(answers, now)
        self._last_answers |= {stats.shard: stats for stats in answers}
        seen_at = {name: at for name, at in self.engine_seen_at.items() if now - at < HISTORY_S}
        hosts = (host for stats in answers for host in stats.load.hosts)
        self.engine_seen_at = seen_at | {name: now for host in hosts for name in host.engine_names}
        return changes

    def _add_sample(self, answers: list[ShardStats], now: float) -> None:
        increases: Counter[str] = Counter()
        for stats in answers:
            previous = self._last_answers.get(stats.shard, stats)
            increases += _read_counters(stats)
            if previous.epoch == stats.epoch:  # A new owner counts from 0.
                increases -= _read_counters(previous)
        elapsed_s = max(
            SAMPLE_INTERVAL_S, now - self.samples[-1].time_unix_s if self.samples else 0
        )
        self.counter_increases.append(increases)
        self.samples.append(
            Sample(
                time_unix_s=round(now, 1),
                utilization=round(compute_utilization(answers), 3),
                engine_count=sum(stats.engine_count for stats in answers),
                desired_engine_count=sum_desired_engines(answers),
                running_call_count=sum(stats.running_call_count for stats in answers),
                waiting_call_count=sum(stats.waiting_call_count for stats in answers),
                calls_per_s=round(increases["calls_completed"] / elapsed_s, 1),
                admitted_per_s=round(increases["programs_admitted"] / elapsed_s, 1),
                rejected_per_s=round(increases["distinct_programs_rejected"] / elapsed_s, 1),
            )
        )

    def _find_shard_changes(self, shards: list[ShardStats | None]) -> Iterator[tuple[str, bool]]:
        shards_by_change: defaultdict[tuple[str, bool], list[int]] = defaultdict(list)
        for shard, stats in enumerate(shards):
            if stats is not None and self._last_answers.get(shard, stats).epoch != stats.epoch:
                shards_by_change[f"taken over by {stats.owner}", True].append(shard)
            state = get_shard_state(stats)
            if state != self._shard_states.get(shard, "serving"):
                description = STATE_DESCRIPTIONS[state]
                if stats is not None and state == "overloaded":
                    description += f" ({stats.load.overload_reason})"
                shards_by_change[description, state != "serving"].append(shard)
            self._shard_states[shard] = state
        for (description, is_failure), indexes in shards_by_change.items():
            noun = "Shards" if len(indexes) > 1 else "Shard"
            yield f"{noun} {', '.join(map(str, indexes))}: {description}", is_failure

    def _find_host_changes(self, answers: list[ShardStats]) -> Iterator[tuple[str, bool]]:
        counts: Counter[tuple[str, int]] = Counter()
        for stats in answers:
            for host in stats.load.hosts:
                counts[host.name, host.incarnation] += len(host.engine_names)
        previous = counts if self._host_engine_counts is None else self._host_engine_counts
        self._host_engine_counts = counts
        for (name, _), lost_count in (previous - counts).items():
            yield f"Host {name}: {lost_count} of its engines stopped serving", True
        for (name, _), added_count in (counts - previous).items():
            yield f"Host {name}: {added_count} of its engines started serving", False


def _read_counters(stats: ShardStats) -> Counter[str]:
    return Counter(
        dict(stats.counters, distinct_programs_rejected=stats.load.rejected_program_count)
    )


class FleetHistory:
    def __init__(self, gateway: Gateway) -> None:
        self.cells: defaultdict[int, CellHistory] = defaultdict(CellHistory)
        start = Event(time.time(), gateway.cell, "This gateway started", is_failure=False)
        self.events = deque([start], maxlen=MAX_EVENTS)
        self.watched_at = 0.0
        """The time of the last dashboard request, in Unix seconds."""
        self._gateway = gateway

    async def run(self) -> None:
        """Take samples until cancelled. The first one waits for the connections to the shards."""
        await asyncio.sleep(1.0)
        while True:
            is_small = len(list_cell_shards(self._gateway, None)) <= MAX_UNWATCHED_SHARDS
            is_watched = time.time() - self.watched_at < HISTORY_S
            sampled_cell = None if is_small or is_watched else self._gateway.cell
            stats_by_shard = await collect_stats(self._gateway, sampled_cell, GetStats(0, 0))
            now = time.time()
            for cell, shards in group_by_cell(stats_by_shard).items():
                changes = self.cells[cell].observe(shards, now)
                self.events.extend(Event(now, cell, *change) for change in changes)
            await asyncio.sleep(SAMPLE_INTERVAL_S)
