"""Detects that a store has lost what it acknowledged, and stops the cell."""

import asyncio
from contextlib import suppress
from typing import NoReturn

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

Position = tuple[int, int]
"""The epoch and the commit number of a shard. Neither ever falls."""


class RollbackDetector:
    """A `Store` that compares each reply with the positions that earlier replies confirmed.

    It records a rollback in the store itself, so the stop applies to every scheduler and outlasts
    their restarts. `commit` never returns `COMMIT_MISSING`.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self._positions: dict[int, Position] = {}
        self._last_commit_end = asyncio.Event()
        self._last_commit_end.set()
        self.read_pending_migration = store.read_pending_migration
        self.open = store.open
        self.are_keys_absent = store.are_keys_absent
        self.remove_scheduler = store.remove_scheduler
        self.exchange_slot_map = store.exchange_slot_map
        self.set_stop_reason = store.set_stop_reason
        self.read_status = store.read_status
        self.close = store.close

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
        confirmed = self._positions.copy()
        membership = await self._store.send_heartbeat(scheduler)
        for row in membership.shards:
            await self._check_position(row.shard, (row.epoch, row.commit_number), confirmed)
        return membership

    async def acquire_shard(self, shard: int, epoch: int, incarnation: int) -> Acquisition | None:
        confirmed = self._positions.copy()
        acquisition = await self._store.acquire_shard(shard, epoch, incarnation)
        if acquisition is not None:
            await self._check_position(shard, (epoch, acquisition.commit_number), confirmed)
            self._confirm_position(shard, acquisition.epoch, acquisition.commit_number)
        return acquisition

    async def _try_commit(self, batches: list[Batch]) -> list[Outcome] | None:
        """Return None if a pipelined batch has overtaken its predecessor."""
        confirmed = self._positions.copy()
        outcomes = await self._store.commit(batches)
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
        known_epoch, known_number = self._positions.get(shard, (0, 0))
        self._positions[shard] = (max(epoch, known_epoch), max(commit_number, known_number))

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
        await stop_cell(self._store, problem, min_epoch)


async def stop_cell(store: Store, problem: str, min_epoch: int = 0) -> NoReturn:
    """Record `problem` in the store, which stops every scheduler, and raise it."""
    reason = (
        f"{problem}, or accept the loss with `--clear-rollback` of `plas store` or `plas up`, "
        "after which acknowledged calls can run again"
    )
    while True:
        with suppress(StoreUnavailableError):
            await store.set_stop_reason(reason, min_epoch)
            raise StorePermanentError(reason)
        await asyncio.sleep(RETRY_INTERVAL_S)
