"""Group commit for all shards of a scheduler, with several commits in flight."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Iterator

from plas.scheduler.core.shard import Shard
from plas.store.interface import Batch, Outcome, Store, StoreUnavailableError

# A commit spends most of its time waiting for the network, the disk and the standbys, in which the
# store can already execute the next ones.
MAX_COMMITS_IN_FLIGHT = 6
# Each commit has a fixed cost in CPU and disk flushes, so a busy scheduler spaces its commits.
# journal/commit-pipeline.md has the measurements.
MAX_COMMIT_INTERVAL_S = 0.006
BUSY_MESSAGES_PER_S = 1200
IDLE_MESSAGES_PER_S = 200
RETRY_INTERVAL_S = 0.05

logger = logging.getLogger(__name__)


def choose_commit_interval_s(messages_per_s: float) -> float:
    """Return the least time between the starts of two commits."""
    if messages_per_s < IDLE_MESSAGES_PER_S:
        return 0.0  # Waiting would rarely gather a second message.
    return MAX_COMMIT_INTERVAL_S * min(1.0, messages_per_s / BUSY_MESSAGES_PER_S)


class CommitPipeline:
    """Starts commits in order, repeats each until its outcome is known, and ends them in order."""

    def __init__(self, store: Store, on_commit_end: Callable[[], None]) -> None:
        self.backlog_bytes = 0
        """The size of the accepted requests whose commit has not ended. The server adds to it."""
        self._in_flight_bytes = 0
        self._repeated_count = 0
        self._store = store
        self._on_commit_end = on_commit_end
        self._commits: deque[tuple[list[Shard], asyncio.Task[list[Outcome]], int]] = deque()
        """The shards, the task and the part of `backlog_bytes` of each commit in flight."""

    def has_capacity(self) -> bool:
        """A new commit would overtake a repeated one and be repeated too, so none starts."""
        return len(self._commits) < MAX_COMMITS_IN_FLIGHT and not self._repeated_count

    def start_commit(self, batches: dict[Shard, Batch]) -> None:
        if batches:
            task = asyncio.create_task(self._commit_until_known(list(batches.values())))
            task.add_done_callback(self._handle_commit_end)
            self._commits.append((list(batches), task, self.backlog_bytes - self._in_flight_bytes))
            self._in_flight_bytes = self.backlog_bytes
        else:
            self.backlog_bytes = self._in_flight_bytes

    def take_outcomes(self) -> Iterator[tuple[Shard, Outcome]]:
        """Yield the outcomes of the oldest commits that have ended, or raise a commit's error."""
        while self._commits and self._commits[0][1].done():
            shards, task, size_bytes = self._commits.popleft()
            self.backlog_bytes -= size_bytes
            self._in_flight_bytes -= size_bytes
            yield from zip(shards, task.result(), strict=True)

    def cancel_commits(self) -> None:
        for _, task, _ in self._commits:
            task.cancel()
        self._commits.clear()

    def _handle_commit_end(self, task: asyncio.Task[list[Outcome]]) -> None:
        if not task.cancelled():
            self._on_commit_end()

    async def _commit_until_known(self, batches: list[Batch]) -> list[Outcome]:
        failure_count = 0
        try:
            while True:
                try:
                    return await self._store.commit(batches)
                except StoreUnavailableError as error:
                    if failure_count % 100 == 0:
                        logger.warning("repeating a commit of unknown outcome: %s", error)
                    self._repeated_count += not failure_count
                    failure_count += 1
                    await asyncio.sleep(RETRY_INTERVAL_S)
        finally:
            self._repeated_count -= bool(failure_count)
