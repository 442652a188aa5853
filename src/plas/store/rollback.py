"""Detects that a store has lost what it acknowledged, and stops the cell."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from typing import NoReturn, TypeVar

from plas.protocol.wire import ShardPosition
from plas.store.interface import (
    Acquisition,
    Batch,
    CommitStatus,
    Membership,
    Outcome,
    SchedulerRow,
    Store,
    StorePermanentError,
    StoreUnavailableError,
)

RETRY_INTERVAL_S = 0.05
REMEDY = (
    "bring back the newest data, or accept the loss with `plas recover --accept-loss` or "
    "`plas up --clear-rollback`, after which acknowledged calls can run again"
)

T = TypeVar("T")
Position = tuple[int, int]
"""The epoch and the commit number of a shard. Within a recovery version, neither ever falls."""


def describe_lost_position(membership: Membership, positions: Iterable[ShardPosition]) -> str:
    """Return "" unless one of `positions`, which were known before `membership`, is ahead of it."""
    stored = {row.shard: (row.epoch, row.commit_number) for row in membership.shards}
    for item in positions:
        position = _get_position(item)
        if item.recovery_version > membership.recovery_version or (
            item.recovery_version == membership.recovery_version
            and _is_behind(stored.get(item.shard, (0, 0)), position)
        ):
            return _describe_loss(item.shard, position)
    return ""


class RollbackDetector:
    """A scheduler's `Store`. It compares each reply with the positions that are known.

    Those are confirmed by earlier replies, or reported by other nodes. A recovery voids the earlier
    ones, but the epochs are raised above them, because those nodes ignore a lower epoch.

    It records a rollback in the store itself, so the stop applies to every scheduler and outlasts
    their restarts. `commit` never returns `COMMIT_MISSING`.
    """

    def __init__(self, store: Store, has_other_cells: bool = False) -> None:
        """With other cells, their slot map tells whether an empty store has lost its data."""
        self.on_new_epoch: Callable[[], None] = lambda: None
        """Follows each rise of an epoch in `list_positions`."""
        self._recovery_version = 0
        self._store = store
        self._has_other_cells = has_other_cells
        self._positions: dict[int, Position] = {}
        self._reported_positions: dict[tuple[int, int], Position] = {}
        """The highest that other nodes have reported, by shard and recovery version."""
        self._acquisitions: dict[int, Position] = {}
        self._acquired_versions: dict[int, int] = {}
        """By shard, the recovery version of its last acquisition."""
        self._lost: ShardPosition | None = None
        self._last_commit_end = asyncio.Event()
        self._last_commit_end.set()
        self.read_pending_migration = store.read_pending_migration
        self.migrate = store.migrate
        self.open = store.open
        self.are_keys_absent = store.are_keys_absent
        self.echo_payload = store.echo_payload
        self.purge_log = store.purge_log
        self.remove_scheduler = store.remove_scheduler
        self.exchange_slot_map = store.exchange_slot_map
        self.join_fleet = store.join_fleet
        self.set_stop_reason = store.set_stop_reason
        self.raise_epochs = store.raise_epochs
        self.read_state = store.read_state
        self.hold = store.hold
        self.read_program_keys = store.read_program_keys
        self.add_tombstones = store.add_tombstones
        self.release = store.release
        self.read_status = store.read_status
        self.close = store.close

    def list_positions(self) -> list[ShardPosition]:
        return [
            ShardPosition(shard, self._recovery_version, *position)
            for shard, position in self._positions.items()
        ]

    def report_position(self, reported: ShardPosition) -> None:
        """Check `reported` at the next heartbeat, or at once if it predates an own acquisition.

        New commits would soon reach the lost commit number, and so hide the rollback.
        """
        key, position = (reported.shard, reported.recovery_version), _get_position(reported)
        self._reported_positions[key] = _merge(self._reported_positions.get(key, (0, 0)), position)
        acquired = self._acquisitions.get(reported.shard, (0, 0))
        if (
            reported.recovery_version >= self._recovery_version
            and 0 < reported.epoch <= acquired[0]
        ):
            is_own_epoch = reported.epoch == acquired[0]
            last = self._positions[reported.shard] if is_own_epoch else acquired
            if reported.commit_number > last[1]:
                self._lost = reported

    async def commit(self, batches: list[Batch]) -> list[Outcome]:
        for batch in batches:
            if batch.recovery_version is None:  # A repeat keeps its version.
                batch.recovery_version = self._acquired_versions.get(batch.shard)
        previous_commit_end = self._last_commit_end
        commit_end = self._last_commit_end = asyncio.Event()
        try:
            outcomes = await self._try_commit(batches)
            if outcomes is None:
                await previous_commit_end.wait()
                outcomes = await self._try_commit(batches)
            if outcomes is None:
                raise StoreUnavailableError("the previous batch of a shard is not committed yet")
            return outcomes
        finally:
            commit_end.set()

    async def send_heartbeat(self, scheduler: SchedulerRow) -> Membership:
        await self._stop_if_lost()
        confirmed = self.list_positions()
        reported = [ShardPosition(*key, *item) for key, item in self._reported_positions.items()]
        membership = await self._store.send_heartbeat(scheduler)
        if self._has_other_cells and not membership.is_initialized():
            reported = []  # They can be of a former store, which a recovery has given up.
        if membership.recovery_version > self._recovery_version:
            self._recovery_version, self._lost = membership.recovery_version, None
            self._positions, self._acquisitions = {}, {}
        if problem := describe_lost_position(membership, confirmed + reported):
            await self.stop_cell(problem)
        epochs = {row.shard: row.epoch for row in membership.shards}
        repeated_epochs = [
            item.epoch
            for item in reported
            if item.recovery_version < self._recovery_version
            and item.epoch >= epochs.get(item.shard, item.epoch + 1)
        ]
        if repeated_epochs:
            await self._store.raise_epochs(max(repeated_epochs) + 1)
            return await self.send_heartbeat(scheduler)
        for row in membership.shards:
            self._confirm_position(row.shard, row.epoch, row.commit_number)
        return membership

    async def acquire_shard(self, shard: int, epoch: int, incarnation: int) -> Acquisition | None:
        confirmed = _merge(  # Replies can arrive out of order.
            self._positions.get(shard, (0, 0)),
            self._reported_positions.get((shard, self._recovery_version), (0, 0)),
        )
        acquisition = await self._await_reply(self._store.acquire_shard(shard, epoch, incarnation))
        if acquisition is not None:
            self._acquired_versions[shard] = self._recovery_version
            if _is_behind((epoch, acquisition.commit_number), confirmed):
                await self.stop_cell(_describe_loss(shard, confirmed))
            self._confirm_position(shard, acquisition.epoch, acquisition.commit_number)
            self._acquisitions[shard] = acquisition.epoch, acquisition.commit_number
        return acquisition

    async def stop_cell(self, problem: str, remedy: str = REMEDY) -> NoReturn:
        """Record `problem` in the store, which stops every scheduler, and raise it."""
        reason, recovery_version = f"{problem}; {remedy}", self._recovery_version
        while True:
            with suppress(StoreUnavailableError):
                await self._store.set_stop_reason(reason, recovery_version)
                raise StorePermanentError(reason)
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _await_reply(self, request: Awaitable[T]) -> T:
        """Positions from before a recovery must not be compared with those after it."""
        recovery_version = self._recovery_version
        reply = await request
        if recovery_version != self._recovery_version:
            raise StoreUnavailableError("the store was recovered during the request")
        return reply

    async def _stop_if_lost(self) -> None:
        if self._lost is not None:
            await self.stop_cell(_describe_loss(self._lost.shard, _get_position(self._lost)))

    async def _try_commit(self, batches: list[Batch]) -> list[Outcome] | None:
        """Return None if a pipelined batch has overtaken its predecessor."""
        confirmed = self._positions.copy()
        outcomes = await self._await_reply(self._store.commit(batches))
        await self._stop_if_lost()
        is_in_order = True
        for batch, outcome in zip(batches, outcomes, strict=True):
            if outcome.status is CommitStatus.COMMITTED:
                self._confirm_position(batch.shard, batch.epoch, batch.number)
            elif outcome.status is CommitStatus.COMMIT_MISSING:
                position = confirmed.get(batch.shard, (0, 0))
                if position[1] >= batch.number - 1:
                    await self.stop_cell(_describe_loss(batch.shard, position))
                is_in_order = False
        return outcomes if is_in_order else None

    def _confirm_position(self, shard: int, epoch: int, commit_number: int) -> None:
        known = self._positions.get(shard, (0, 0))
        self._positions[shard] = _merge(known, (epoch, commit_number))
        if epoch > known[0]:
            self.on_new_epoch()


def _describe_loss(shard: int, lost: Position) -> str:
    return f"the store has lost acknowledged commit {lost[1]} or epoch {lost[0]} of shard {shard}"


def _is_behind(stored: Position, known: Position) -> bool:
    return stored[0] < known[0] or stored[1] < known[1]


def _get_position(position: ShardPosition) -> Position:
    return position.epoch, position.commit_number


def _merge(first: Position, second: Position) -> Position:
    return max(first[0], second[0]), max(first[1], second[1])
