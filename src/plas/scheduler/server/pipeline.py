"""Group commit for all shards of a scheduler, with several commits in flight."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress

from plas.scheduler.core.lookups import PendingLookup
from plas.scheduler.server.commit_backoff import CommitBackoff
from plas.scheduler.shard import Shard
from plas.store.interface import Batch, Lookup, Outcome, Store, StoreUnavailableError

# A commit spends most of its time waiting for the network, the disk and the standbys, in which the
# store can already execute the next ones.
MAX_COMMITS_IN_FLIGHT = 6
MAX_CONGESTED_COMMITS = 2
"""In a store that lacks CPU time, further ones only poll for their predecessors."""
MAX_BYTES_IN_FLIGHT = 16 << 20
"""A heartbeat can wait for this much data at the store's disk, or at its link to the standbys."""
# Each commit has a fixed cost in CPU and disk flushes, so a busy scheduler spaces its commits.
# journal/commit-interval.md has the measurements.
MIN_COMMIT_INTERVAL_S = 0.002
MAX_COMMIT_INTERVAL_S = 0.012
BUSY_MESSAGES_PER_S = 1200
IDLE_MESSAGES_PER_S = 200
DURATION_SMOOTHING = 0.1
RETRY_INTERVAL_S = 0.05
MAX_LOOKUPS_IN_FLIGHT = 4
LOOKUP_TIMEOUT_S = 1.0

logger = logging.getLogger(__name__)


def choose_commit_interval_s(
    messages_per_s: float,
    commit_duration_s: float,
    server_time_scale: float | None,
    utilization: float = 0.0,
) -> float:
    """Return the time between the starts of two commits. It is short beside a call's other waits.

    Those are the commit itself, and a step of a real server. Without one, the scale is None.
    `utilization` is the scheduler's share of a core. As that nears 1, CPU time is worth more than
    a short interval.
    """
    if messages_per_s < IDLE_MESSAGES_PER_S:
        return 0.0  # Waiting would rarely gather a second message.
    interval_s = max(MIN_COMMIT_INTERVAL_S, min(commit_duration_s, MAX_COMMIT_INTERVAL_S))
    interval_s *= min(1.0, messages_per_s / BUSY_MESSAGES_PER_S)
    interval_s = max(interval_s, MAX_COMMIT_INTERVAL_S * min(utilization, 1.0) ** 2)
    if server_time_scale is not None:
        return max(interval_s, MAX_COMMIT_INTERVAL_S / max(server_time_scale, 1.0))
    return interval_s


class CommitPipeline:
    """Starts commits in order, repeats each until its outcome is known, and ends them in order.

    Lookups run beside the commits, and end in any order. `on_task_end` follows the end of either.
    """

    def __init__(self, store: Store, on_task_end: Callable[[], None]) -> None:
        self.backlog_bytes = 0
        """The size of the accepted requests whose commit has not ended. The server adds to it."""
        self.commit_duration_s = 0.0
        """A moving average."""
        self.backoff = CommitBackoff()
        self._backoff_timer: asyncio.TimerHandle | None = None
        self._in_flight_bytes = 0
        self._batch_bytes: dict[asyncio.Task[list[Outcome]], int] = {}
        """The size of each commit that the store has not answered."""
        self._repeated_count = 0
        self._first_shard_index = 0
        """The shards take turns while their batches exceed one commit."""
        self._store = store
        self._on_task_end = on_task_end
        self._commits: deque[tuple[list[Shard], asyncio.Task[list[Outcome]], int]] = deque()
        """The shards, the task and the part of `backlog_bytes` of each commit in flight."""
        self._lookups: dict[asyncio.Task[bool], tuple[Shard, PendingLookup]] = {}

    def has_capacity(self) -> bool:
        """A new commit would overtake a repeated one and be repeated too, so none starts."""
        max_count = MAX_CONGESTED_COMMITS if self.backoff.is_congested() else MAX_COMMITS_IN_FLIGHT
        return (
            len(self._commits) < max_count
            and self._backoff_timer is None
            and sum(self._batch_bytes.values()) < MAX_BYTES_IN_FLIGHT
            and not self._repeated_count
        )

    def start_commit(
        self, shards: list[Shard], take_batch: Callable[[Shard], Batch | None]
    ) -> bool:
        """Commit a batch of each shard that has one and fits. Return whether any has had one."""
        batches: dict[Shard, Batch] = {}
        batch_bytes, has_remainder = 0, False
        for shard in sorted(shards, key=lambda shard: shard.index < self._first_shard_index):
            if batch_bytes >= MAX_BYTES_IN_FLIGHT:
                self._first_shard_index, has_remainder = shard.index, True
                break
            if (batch := take_batch(shard)) is not None:
                batches[shard] = batch
                batch_bytes += batch.measure_bytes()
                has_remainder |= shard.has_queued_batch()
        if not batches:
            if not self._lookups:
                self.backlog_bytes = self._in_flight_bytes
            return False
        request_bytes = self.backlog_bytes - self._in_flight_bytes
        if has_remainder:
            request_bytes = min(request_bytes, sum(len(item.prompts) for item in batches.values()))
        task = asyncio.create_task(self._commit_until_known(list(batches.values())))
        self._batch_bytes[task] = batch_bytes
        task.add_done_callback(self._batch_bytes.pop)
        task.add_done_callback(self._handle_task_end)
        self._commits.append((list(batches), task, request_bytes))
        self._in_flight_bytes += request_bytes
        if self.backoff.is_congested() and not has_remainder:
            loop = asyncio.get_running_loop()
            self._backoff_timer = loop.call_later(self.backoff.interval_s, self._end_backoff)
        return True

    def start_lookup(self, shard: Shard, has_interval: bool) -> None:
        """If commits end within their interval, a lookup is no faster and only costs CPU."""
        has_capacity = len(self._lookups) < MAX_LOOKUPS_IN_FLIGHT
        if (
            (self._commits or not has_interval)
            and has_capacity
            and (pending := shard.take_lookup())
        ):
            task = asyncio.create_task(self._look_up_keys(pending.lookup))
            task.add_done_callback(self._handle_task_end)
            self._lookups[task] = shard, pending

    def take_lookup_results(self) -> Iterator[tuple[Shard, PendingLookup, asyncio.Task[bool]]]:
        for task in [task for task in self._lookups if task.done()]:
            yield *self._lookups.pop(task), task

    def take_outcomes(self) -> Iterator[tuple[list[Shard], asyncio.Task[list[Outcome]]]]:
        """Yield the oldest commits that have ended. Each has one outcome per shard, or an error."""
        while self._commits and self._commits[0][1].done():
            shards, task, size_bytes = self._commits.popleft()
            self._release_bytes(size_bytes)
            yield shards, task

    def cancel_obsolete_commits(self, owned_shards: Collection[Shard]) -> None:
        """Cancel the commits without any of `owned_shards`, for which later ones would wait."""
        for commit in list(self._commits):
            shards, task, size_bytes = commit
            if not any(shard in owned_shards for shard in shards) and task.cancel():
                self._commits.remove(commit)
                self._release_bytes(size_bytes)
                # A later commit can have ended already.
                task.add_done_callback(lambda _task: self._on_task_end())

    def cancel_tasks(self) -> None:
        if self._backoff_timer is not None:
            self._backoff_timer.cancel()
        for _, commit_task, _ in self._commits:
            commit_task.cancel()
        for lookup_task in self._lookups:
            lookup_task.cancel()
        self._commits.clear()
        self._lookups.clear()

    def _end_backoff(self) -> None:
        self._backoff_timer = None
        self._on_task_end()

    def _release_bytes(self, size_bytes: int) -> None:
        self.backlog_bytes -= size_bytes
        self._in_flight_bytes -= size_bytes

    def _handle_task_end(self, task: asyncio.Task[object]) -> None:
        if not task.cancelled():
            self._on_task_end()

    async def _look_up_keys(self, lookup: Lookup) -> bool:
        with suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(LOOKUP_TIMEOUT_S):
                return await self._store.are_keys_absent(lookup)
        return False

    async def _try_commit(self, batches: list[Batch]) -> list[Outcome]:
        started_at = time.monotonic()
        outcomes = await self._store.commit(batches)
        duration_s = time.monotonic() - started_at
        self.commit_duration_s += DURATION_SMOOTHING * (duration_s - self.commit_duration_s)
        self.backoff.record_commit(duration_s, batches)
        return outcomes

    async def _commit_until_known(self, batches: list[Batch]) -> list[Outcome]:
        failure_count = 0
        try:
            while True:
                try:
                    return await self._try_commit(batches)
                except StoreUnavailableError as error:
                    if failure_count % 100 == 0:
                        logger.warning("repeating a commit of unknown outcome: %s", error)
                    self._repeated_count += not failure_count
                    failure_count += 1
                    await asyncio.sleep(RETRY_INTERVAL_S)
        finally:
            self._repeated_count -= bool(failure_count)
