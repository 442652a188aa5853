"""Detects that a store has lost what it acknowledged, and stops the cell."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from plas.protocol.wire import ShardPosition
from plas.store.interface import (
    Acquisition,
    Batch,
    CommitStatus,
    Membership,
    Outcome,
    SchedulerRow,
    SlotMapRow,
    Store,
    StorePermanentError,
    StoreUnavailableError,
)

RETRY_INTERVAL_S = 0.05

Position = tuple[int, int]
"""The epoch and the commit number of a shard. Neither ever falls."""


class RollbackDetector:
    """A `Store` that compares each reply with the positions that earlier replies confirmed.

    Positions that other nodes remember count too, unless an operator has restored the store since.
    It then raises the epochs above them, because those nodes ignore an owner with a lower one.

    It records a rollback in the store itself, so the stop applies to every scheduler and outlasts
    their restarts. `commit` never returns `COMMIT_MISSING`.
    """

    def __init__(self, store: Store) -> None:
        self.restored_at_ms = 0
        """That of the last `Membership`."""
        self._store = store
        self._positions: dict[int, Position] = {}
        self._reported_positions: dict[tuple[int, int], Position] = {}
        """The highest that other nodes have reported, by shard and `restored_at_ms`."""
        self._acquisitions: dict[int, Position] = {}
        self._lost: ShardPosition | None = None
        self._last_commit_end = asyncio.Event()
        self._last_commit_end.set()
        self.read_pending_migration = store.read_pending_migration
        self.open = store.open
        self.are_keys_absent = store.are_keys_absent
        self.echo_payload = store.echo_payload
        self.purge_log = store.purge_log
        self.remove_scheduler = store.remove_scheduler
        self.exchange_slot_map = store.exchange_slot_map
        self.set_stop_reason = store.set_stop_reason
        self.clear_stop = store.clear_stop
        self.read_clear_time = store.read_clear_time
        self.accept_restore = store.accept_restore
        self.read_status = store.read_status
        self.close = store.close

    def list_positions(self) -> list[ShardPosition]:
        return [
            ShardPosition(shard, self.restored_at_ms, *position)
            for shard, position in self._positions.items()
        ]

    def report_position(self, reported: ShardPosition) -> None:
        """Check `reported` at the next heartbeat, or at once if it predates an own acquisition.

        New commits would soon reach the lost commit number, and so hide the rollback.
        """
        key, position = (reported.shard, reported.restored_at_ms), _get_position(reported)
        self._reported_positions[key] = _merge(self._reported_positions.get(key, (0, 0)), position)
        acquired = self._acquisitions.get(reported.shard, (0, 0))
        if reported.restored_at_ms >= self.restored_at_ms and 0 < reported.epoch <= acquired[0]:
            is_own_epoch = reported.epoch == acquired[0]
            last = self._positions[reported.shard] if is_own_epoch else acquired
            if reported.commit_number > last[1]:
                self._lost = reported

    async def commit(self, batches: list[Batch]) -> list[Outcome]:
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
        confirmed, reported = self._positions.copy(), self._reported_positions.copy()
        membership = await self._store.send_heartbeat(scheduler)
        self.restored_at_ms = membership.restored_at_ms
        stored = {row.shard: (row.epoch, row.commit_number) for row in membership.shards}
        min_epoch = 0
        for (shard, restored_at_ms), position in reported.items():
            if restored_at_ms >= self.restored_at_ms:
                confirmed[shard] = _merge(confirmed.get(shard, (0, 0)), position)
            elif shard in stored and stored[shard][0] <= position[0]:
                min_epoch = max(min_epoch, position[0] + 1)
        for shard in sorted(stored.keys() | confirmed.keys()):
            await self._check_position(shard, stored.get(shard, (0, 0)), confirmed)
        if min_epoch and not membership.is_restore_pending:
            await self._store.accept_restore(min_epoch)
            return await self.send_heartbeat(scheduler)
        return membership

    async def acquire_shard(self, shard: int, epoch: int, incarnation: int) -> Acquisition | None:
        confirmed = self._positions.copy()
        acquisition = await self._store.acquire_shard(shard, epoch, incarnation)
        if acquisition is not None:
            await self._check_position(shard, (epoch, acquisition.commit_number), confirmed)
            self._confirm_position(shard, acquisition.epoch, acquisition.commit_number)
            self._acquisitions[shard] = acquisition.epoch, acquisition.commit_number
        return acquisition

    async def stop_cell(
        self, problem: str, min_epoch: int = 0, missed_map: SlotMapRow | None = None
    ) -> NoReturn:
        """Record `problem` in the store, which stops every scheduler, and raise it.

        The store takes `missed_map`, so that it causes no second stop.
        """
        reason = (
            f"{problem}, or accept the loss with `--clear-rollback` of `plas store` or `plas up`, "
            "after which acknowledged calls can run again"
        )
        while True:
            with suppress(StoreUnavailableError):
                await self._store.set_stop_reason(reason, min_epoch, missed_map)
                raise StorePermanentError(reason)
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _stop_if_lost(self) -> None:
        if self._lost is not None:
            await self._stop_cell(self._lost.shard, _get_position(self._lost))

    async def _try_commit(self, batches: list[Batch]) -> list[Outcome] | None:
        """Return None if a pipelined batch has overtaken its predecessor."""
        confirmed = self._positions.copy()
        outcomes = await self._store.commit(batches)
        await self._stop_if_lost()
        is_in_order = True
        for batch, outcome in zip(batches, outcomes, strict=True):
            if outcome.status is CommitStatus.COMMITTED:
                self._confirm_position(batch.shard, batch.epoch, batch.number)
            elif outcome.status is CommitStatus.COMMIT_MISSING:
                position = confirmed.get(batch.shard, (0, 0))
                if position[1] >= batch.number - 1:
                    await self._stop_cell(batch.shard, position)
                is_in_order = False
        return outcomes if is_in_order else None

    def _confirm_position(self, shard: int, epoch: int, commit_number: int) -> None:
        self._positions[shard] = _merge(self._positions.get(shard, (0, 0)), (epoch, commit_number))

    async def _check_position(
        self, shard: int, stored: Position, confirmed: dict[int, Position]
    ) -> None:
        """`confirmed` must precede the request, because replies can arrive out of order."""
        position = confirmed.get(shard, (0, 0))
        if stored[0] < position[0] or stored[1] < position[1]:
            await self._stop_cell(shard, position)
        self._confirm_position(shard, *stored)

    async def _stop_cell(self, shard: int, lost: Position) -> NoReturn:
        problem = (
            f"the store has lost acknowledged commit {lost[1]} or epoch {lost[0]} of shard "
            f"{shard}; bring back its newest data"
        )
        # Gateways and engine hosts ignore an owner whose epoch is below one that they have seen.
        min_epoch = 1 + max(epoch for epoch, _ in (lost, *self._positions.values()))
        await self.stop_cell(problem, min_epoch)


def _get_position(position: ShardPosition) -> Position:
    return position.epoch, position.commit_number


def _merge(first: Position, second: Position) -> Position:
    return max(first[0], second[0]), max(first[1], second[1])
