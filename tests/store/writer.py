"""A client that commits continuously, as a scheduler does, and checks what was acknowledged."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import TypeVar

import msgspec

from plas.store.interface import (
    Batch,
    CommitStatus,
    ReadResults,
    Store,
    StoreUnavailableError,
)
from tests.store.servers import LAYOUT, WAIT_TIMEOUT_S, wait_until

T = TypeVar("T")
EMPTY_RECORD = msgspec.msgpack.encode([[], []])
"""A commit record that a backup can decode."""


def build_batch(number: int, shard: int = 0, epoch: int = 1, **parts: object) -> Batch:
    return Batch(shard, epoch, number, **parts)


async def retry_until_available(operation: Callable[[], Awaitable[T]]) -> T:
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while True:
            try:
                return await operation()
            except StoreUnavailableError:
                await asyncio.sleep(0.05)


async def open_and_acquire(store: Store) -> None:
    """Leave shard 0 of a new store at epoch 1."""
    await retry_until_available(lambda: store.open(LAYOUT))
    await retry_until_available(lambda: store.acquire_shard(0, 0, 1))


class Writer:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.acknowledged_count = 0
        self.longest_stall_s = 0.0
        self.is_stopping = False
        self.task = asyncio.create_task(self._write_results())

    async def wait_for_commits(self, count: int = 20) -> None:
        expected_count = self.acknowledged_count + count
        await wait_until(lambda: self.acknowledged_count >= expected_count or self.task.done())
        if self.task.done():
            self.task.result()

    async def _write_results(self) -> None:
        while not self.is_stopping:
            number, started_at = self.acknowledged_count + 1, time.monotonic()
            await self._commit(results=[(number, b"%d" % number)])
            self.longest_stall_s = max(self.longest_stall_s, time.monotonic() - started_at)
            await asyncio.sleep(0.01)
        expected = [b"%d" % number for number in range(1, self.acknowledged_count + 1)]
        [read] = await self._commit(reads=[ReadResults(list(range(1, len(expected) + 2)))])
        assert read.values == expected

    async def _commit(self, **parts: list) -> list:
        batch = build_batch(self.acknowledged_count + 1, **parts)
        [outcome] = await retry_until_available(lambda: self._store.commit([batch]))
        assert outcome.status is CommitStatus.COMMITTED
        self.acknowledged_count += 1
        return outcome.reads


@asynccontextmanager
async def run_writer(store: Store) -> AsyncIterator[Writer]:
    """On exit, assert that the store returns every result that it has acknowledged."""
    try:
        await open_and_acquire(store)
        writer = Writer(store)
        try:
            yield writer
            writer.is_stopping = True
            await writer.task
        finally:
            writer.task.cancel()
    finally:
        await store.close()
