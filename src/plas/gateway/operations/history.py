"""The recent samples and events that a gateway keeps for the dashboard.

They are in the gateway because a shard's own statistics restart at the takeovers that they should
show. An open page keeps what is older than the gateway that answers it.
"""

import asyncio
import time
from collections import Counter, defaultdict, deque
from collections.abc import Iterable
from typing import NamedTuple, cast

import msgspec
from msgspec.structs import replace

from plas.gateway.context import Gateway
from plas.gateway.operations.collection import StatsByShard, list_cell_shards, query_shards
from plas.gateway.operations.events import CellObserver
from plas.gateway.operations.rejections import RejectionHistory
from plas.gateway.operations.scopes import (
    FLEET,
    Scope,
    list_scope_cells,
    list_scopes,
    select_shards,
)
from plas.gateway.operations.shard_states import (
    ObservedShard,
    group_by_cell,
    lacks_history,
    observe_shards,
    summarize_shards,
)
from plas.protocol.slots import ShardAddress
from plas.protocol.statistics import GetStats, ShardStats
from plas.runtime.timers import compute_aligned_delay_s

SAMPLE_INTERVAL_S = 3
MAX_SHIFT_S = 0.15
"""Samples move towards the same instant on all gateways, at which a shard builds one reply."""
MIN_INTERVAL_S = SAMPLE_INTERVAL_S - MAX_SHIFT_S
"""Only a step of the system clock gives two samples a smaller difference."""
HISTORY_S = 1800
MAX_EVENTS = 200
MAX_UNWATCHED_SHARDS = 32
"""In a larger fleet, a gateway samples other cells only for `HISTORY_S` after a dashboard request,
because requests from all gateways to all shards would grow with the square of the fleet."""


class Sample(msgspec.Struct, gc=False, kw_only=True):
    """None means unknown."""

    time_unix_s: float
    is_partial: bool
    """Whether a shard did not answer, so that all values can lack a part."""
    has_partial_increases: bool
    """Whether the rates and the increases can lack a part."""
    has_partial_utilization: bool
    utilization: float | None
    batch_utilization: float | None
    queued_program_count: int | None
    engine_count: int | None
    desired_engine_count: int | None
    running_call_count: int | None
    waiting_call_count: int | None
    calls_per_s: float | None
    admitted_per_s: float | None
    rejected_per_s: float | None
    """Counts a program at its first rejection only."""
    # The increases since the previous sample.
    prompt_tokens: int
    cached_tokens: int
    rejected_program_count: int
    lost_attempt_count: int


class Event(msgspec.Struct, gc=False):
    time_unix_s: float
    cell: int | None
    message: str
    is_failure: bool = False


class CounterIncrease(NamedTuple):
    counts: Counter[str]
    elapsed_s: float | None
    """None if the shard did not answer."""


def build_sample(
    shards: list[ObservedShard], increases: list[CounterIncrease], now: float
) -> Sample:
    summary = summarize_shards(shards)

    def sum_counts(name: str) -> int:
        return sum(counts[name] for counts, _ in increases)

    def sum_rates(name: str) -> float | None:
        rates = [counts[name] / elapsed_s for counts, elapsed_s in increases if elapsed_s]
        return round(sum(rates), 1) if rates else None

    return Sample(
        time_unix_s=round(now, 1),
        is_partial=summary.unreachable_shard_count > 0,
        has_partial_increases=len(increases) < len(shards)
        or lacks_history(shards, max((item.elapsed_s or 0.0 for item in increases), default=0.0)),
        has_partial_utilization=summary.has_partial_utilization,
        utilization=summary.utilization and round(summary.utilization, 3),
        batch_utilization=summary.batch_utilization and round(summary.batch_utilization, 3),
        queued_program_count=summary.queued_program_count,
        engine_count=summary.engine_count,
        desired_engine_count=summary.desired_engine_count,
        running_call_count=summary.running_call_count,
        waiting_call_count=summary.waiting_call_count,
        calls_per_s=sum_rates("calls_completed"),
        admitted_per_s=sum_rates("programs_admitted"),
        rejected_per_s=sum_rates("distinct_programs_rejected"),
        prompt_tokens=sum_counts("prompt_tokens"),
        cached_tokens=sum_counts("cached_tokens"),
        rejected_program_count=sum_counts("distinct_programs_rejected"),
        lost_attempt_count=sum_counts("attempts_lost"),
    )


class _Answer(NamedTuple):
    received_at: float
    stats: ShardStats
    rejected_count: int
    """The shard's entry in `RejectionHistory.program_counts` at the last sample."""


class FleetHistory:
    def __init__(self, gateway: Gateway) -> None:
        self.started_at = time.time()
        self.samples: defaultdict[Scope, deque[Sample]] = defaultdict(
            lambda: deque(maxlen=HISTORY_S // SAMPLE_INTERVAL_S)
        )
        self.events = deque([Event(self.started_at, gateway.cell, "A gateway started")], MAX_EVENTS)
        self.observers: defaultdict[int, CellObserver] = defaultdict(CellObserver)
        self._rejections: defaultdict[Scope, RejectionHistory] = defaultdict(RejectionHistory)
        """Of the fleet, and of each model."""
        self.watched_at = 0.0
        """The time of the last dashboard request. Times are Unix seconds."""
        self._gateway = gateway
        self._last_answers: dict[Scope, dict[ShardAddress, _Answer]] = {}
        self._was_resizing = False

    async def run(self) -> None:
        """Take samples until cancelled. The first one waits for the connections to the shards."""
        await asyncio.sleep(1.0)
        while True:
            is_small = len(list_cell_shards(self._gateway, None)) <= MAX_UNWATCHED_SHARDS
            is_watched = time.time() - self.watched_at < HISTORY_S
            sampled_cell = None if is_small or is_watched else self._gateway.cell
            addresses = list_cell_shards(self._gateway, sampled_cell)
            stats_by_shard = await self.fetch_stats((item, GetStats(0, 0)) for item in addresses)
            shards, now = observe_shards(self._gateway.owners.slot_map, stats_by_shard), time.time()
            self._add_samples(shards, now)
            self._add_events(shards, now)
            shift_s = compute_aligned_delay_s(SAMPLE_INTERVAL_S) - SAMPLE_INTERVAL_S
            await asyncio.sleep(SAMPLE_INTERVAL_S + max(-MAX_SHIFT_S, min(shift_s, MAX_SHIFT_S)))

    async def fetch_stats(self, requests: Iterable[tuple[ShardAddress, GetStats]]) -> StatsByShard:
        """Return the replies to `requests`, and add their reports of rejections."""
        gateway, rejections = self._gateway, self._rejections[FLEET]
        requests = [
            (address, replace(request, rejection_cursor=rejections.get_cursor(address)))
            for address, request in requests
        ]
        stats_by_shard = cast(StatsByShard, await query_shards(gateway, requests))
        slot_map = gateway.owners.slot_map
        shards, now = observe_shards(slot_map, stats_by_shard), time.time()
        for scope in list_scopes(slot_map):
            if scope.kind != "cell":
                scope_shards = select_shards(slot_map, shards, scope)
                self._rejections[scope].add_reports(scope_shards, now)
        return stats_by_shard

    def get_rejections(self, scope: Scope) -> RejectionHistory:
        """For a cell, return the history of the fleet, which can be filtered by cell."""
        return self._rejections[scope if scope.kind == "model" else FLEET]

    def _add_samples(self, shards: list[ObservedShard], now: float) -> None:
        slot_map, shards_by_cell = self._gateway.owners.slot_map, group_by_cell(shards)
        scopes, last_answers, self._last_answers = list_scopes(slot_map), self._last_answers, {}
        for scope in self.samples.keys() - scopes:
            del self.samples[scope]
        for scope in scopes:
            cells = list_scope_cells(slot_map, scope)
            cell_shards = [shard for cell in cells for shard in shards_by_cell.get(cell, ())]
            scope_shards = select_shards(slot_map, cell_shards, scope)
            increases = self._measure_increases(
                scope, scope_shards, last_answers.get(scope, {}), now
            )
            if shards_by_cell.keys() >= set(cells):
                self.samples[scope].append(build_sample(scope_shards, increases, now))

    def _measure_increases(
        self,
        scope: Scope,
        shards: list[ObservedShard],
        last_answers: dict[ShardAddress, _Answer],
        now: float,
    ) -> list[CounterIncrease]:
        """Return the increase of each of `shards` that has answered before."""
        increases, answers = [], self._last_answers.setdefault(scope, {})
        for cell, index, _, stats in shards:
            last_answer = last_answers.get((cell, index))
            rejected_count = self.get_rejections(scope).program_counts[cell, index]
            if answer := _Answer(now, stats, rejected_count) if stats else last_answer:
                answers[cell, index] = answer._replace(rejected_count=rejected_count)
            if last_answer:
                answered_at, previous, previous_rejected_count = last_answer
                counts = Counter(stats.counters if stats else ())
                if stats and previous.epoch == stats.epoch:  # A new owner counts from 0.
                    counts -= Counter(previous.counters)
                # A page's request can have got a report since the last sample.
                counts["distinct_programs_rejected"] = rejected_count - previous_rejected_count
                elapsed_s = max(MIN_INTERVAL_S, now - answered_at) if stats else None
                increases.append(CounterIncrease(counts, elapsed_s))
        return increases

    def _add_events(self, shards: list[ObservedShard], now: float) -> None:
        is_resizing = self._gateway.owners.slot_map.resize is not None
        if is_resizing != self._was_resizing:
            self.events.append(Event(now, None, f"A resize {'began' if is_resizing else 'ended'}"))
        for cell, cell_shards in group_by_cell(shards).items():
            changes = self.observers[cell].find_changes(
                cell_shards, is_resizing or self._was_resizing
            )
            self.events.extend(Event(now, cell, *change) for change in changes)
        self._was_resizing = is_resizing
