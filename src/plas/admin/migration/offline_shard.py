"""Reads and writes the programs of a shard whose scheduler does not run."""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import Self

import msgspec

from plas.admin.stores import FleetStores
from plas.protocol.routing import TENANT_SEPARATOR
from plas.protocol.slots import ShardAddress
from plas.protocol.usage import UsageRecord
from plas.runtime.config import ConfigError
from plas.scheduler.log.replay import Replay
from plas.scheduler.log.retention_clock import RetentionClock
from plas.scheduler.state.commits import RESULT_INDEX_BITS, encode_record
from plas.scheduler.state.records import (
    CommitRecord,
    Entry,
    ImportRecord,
    ProgramRecord,
    ProgramSnapshot,
    PromptLocation,
    ShardRecord,
)
from plas.store.interface import (
    Acquisition,
    Batch,
    CommitStatus,
    ProgramStatus,
    Read,
    ReadProgram,
    ReadProgramKeys,
    ReadResult,
    Store,
    StoredProgram,
)

MAX_COMMIT_BYTES = 8 << 20
LISTED_KEY_COUNT = 1000
STAGING_KEY = TENANT_SEPARATOR
"""No program has this key. Its row lists the results whose program has no row for them yet."""


class _Commit(msgspec.Struct):
    batch: Batch
    record: CommitRecord[ProgramRecord | None]
    prompts: bytearray = bytearray()
    result_bytes: int = 0
    read_results: list[ReadResult] | None = None
    """Set once the commit has succeeded."""


class OfflineShard:
    """Concurrent tasks share commits. A write is durable after the next `commit`."""

    def __init__(
        self, stores: FleetStores, address: ShardAddress, acquisition: Acquisition
    ) -> None:
        self.address = address
        self.replay = replay = Replay(acquisition.records)
        record = replay.shard or ShardRecord(secrets.randbits(63), "", has_call_index=True)
        self.time_scale = record.time_scale or stores.config.time_scale
        self.written_at = replay.written_at or time.time() * self.time_scale
        self._clock = RetentionClock(replay, time.time(), self.time_scale)
        self.shard_record = msgspec.structs.replace(
            record, legacy_outages=self._clock.legacy_outages
        )
        self._stores = stores
        self._acquisition = acquisition
        self._lock = asyncio.Lock()
        self._staged_ids: set[int] = set()
        self._open = self._create_commit(acquisition.commit_number + 1)

    @classmethod
    async def acquire(cls, stores: FleetStores, address: ShardAddress) -> Self:
        """Fence every other owner, and drop the results that an interrupted migration has left."""
        cell, index = address

        async def acquire_shard(_cell: int, store: Store) -> Acquisition | None:
            rows = (await store.read_state()).membership.shards
            epoch = next(row.epoch for row in rows if row.shard == index)
            return await store.acquire_shard(index, epoch, secrets.randbits(62) + 1)

        if (acquisition := (await stores.run_operation([cell], acquire_shard))[cell]) is None:
            raise _build_fencing_error(address)
        shard = cls(stores, address, acquisition)
        await shard.drop_import(STAGING_KEY)
        return shard

    async def read(self, read: Read) -> ReadResult:
        while True:
            commit = self._open
            position = len(commit.batch.reads)
            commit.batch.reads.append(read)
            if position < len(results := await self._wait_for_commit(commit)):
                return results[position]

    async def read_checked(self, read: Read) -> ReadResult:
        result = await self.read(read)
        if result.error:
            raise ConfigError(
                f"cannot migrate cell {self.address[0]}: {result.error}; restore its backup"
            )
        return result

    async def read_row(self, key: str) -> StoredProgram | None:
        """Return the row of a program. That of a live one has its snapshot from the log."""
        if (snapshot := self.replay.snapshots.get(key)) is not None:
            return StoredProgram(key, ProgramStatus.LIVE, encode_record(snapshot))
        result = await self.read_checked(ReadProgram(key))
        return result.programs[0] if result.programs else None

    async def read_values(self, read: Read) -> list[bytes]:
        return (await self.read_checked(read)).values

    async def iterate_keys(self) -> AsyncIterator[list[str]]:
        """Yield pages of the keys of all programs. A key can be in two pages."""
        yield list(self.replay.snapshots)
        after_key = STAGING_KEY
        while True:
            read = ReadProgramKeys(after_key, LISTED_KEY_COUNT)
            if not (rows := (await self.read_checked(read)).programs):
                return
            yield [row.key for row in rows]
            after_key = rows[-1].key

    async def stage_prompt(self, key: str, index: int, content: bytes) -> PromptLocation:
        """Archive the text at once, so that the order of a program's locations does not matter."""
        commit = await self._wait_for_capacity()
        location = (commit.batch.number, len(commit.prompts), len(content))
        commit.prompts += content
        commit.record.imported_prompts.append((key, index, *location))
        commit.batch.archived_prompts.append((key, index, *location))
        return location

    async def stage_result(self, body: bytes) -> int:
        commit = await self._wait_for_capacity()
        result_id = commit.batch.number << RESULT_INDEX_BITS | len(commit.batch.results)
        commit.batch.results.append((result_id, body))
        commit.result_bytes += len(body)
        self._staged_ids.add(result_id)
        return result_id

    async def write_program(
        self,
        key: str,
        snapshot: ProgramSnapshot | None,
        *,
        is_live: bool = False,
        call_keys: Sequence[bytes] = (),
        result_ids: Iterable[int] = (),
        dropped_result_ids: Iterable[int] = (),
    ) -> None:
        """Replace the program in one commit. Without `snapshot`, write a tombstone."""
        commit = self._open
        batch = commit.batch
        self.replay.snapshots.pop(key, None)
        if snapshot is not None and is_live:
            self.replay.snapshots[key] = snapshot
            batch.programs.append((key, ProgramStatus.LIVE, b""))
            commit.record.changes.append(Entry(key, snapshot.record, True, snapshot.summaries))
        else:
            status = ProgramStatus.DORMANT if snapshot else ProgramStatus.DELETED
            batch.programs.append((key, status, encode_record(snapshot) if snapshot else b""))
            commit.record.changes.append(Entry(key, None, False, []))
        if call_keys:
            batch.call_keys.append((key, b"".join(call_keys)))
        batch.dropped_results += dropped_result_ids
        self._staged_ids.difference_update(result_ids)
        await self._wait_for_commit(commit)

    async def write_call_keys(self, key: str, call_keys: Sequence[bytes]) -> None:
        self._open.batch.call_keys.append((key, b"".join(call_keys)))
        await self.commit()

    async def drop_import(self, key: str) -> None:
        """Delete the partial copy of a program, if the shard has one."""
        row = await self.read_row(key)
        if row is not None and row.status == ProgramStatus.IMPORTING:
            batch = self._open.batch
            batch.dropped_programs.append(key)
            batch.dropped_prompts.append(key)
            batch.dropped_results += msgspec.msgpack.decode(row.state, type=ImportRecord).result_ids
            await self.commit()

    async def write_usage(self, records: list[UsageRecord]) -> None:
        self._open.record.usage += records
        await self.commit()

    async def commit(self) -> None:
        """Every commit also logs `shard_record`."""
        await self._wait_for_commit(self._open)

    def _create_commit(self, number: int) -> _Commit:
        acquisition, uptime_s = self._acquisition, self._clock.uptime_s
        batch = Batch(self.address[1], acquisition.epoch, number, uptime_s=uptime_s)
        batch.log_start, batch.replay_start = acquisition.log_start, acquisition.replay_start
        return _Commit(batch, CommitRecord([], [], written_at=self.written_at, uptime_s=uptime_s))

    async def _wait_for_capacity(self) -> _Commit:
        while len(self._open.prompts) + self._open.result_bytes >= MAX_COMMIT_BYTES:
            await self.commit()
        return self._open

    async def _wait_for_commit(self, commit: _Commit) -> list[ReadResult]:
        async with self._lock:
            if commit is self._open:
                self._open = self._create_commit(commit.batch.number + 1)
                commit.read_results = await self._store_commit(commit)
        if commit.read_results is None:
            raise ConfigError(f"a commit of shard {self.address} has failed")
        return commit.read_results

    async def _store_commit(self, commit: _Commit) -> list[ReadResult]:
        batch, cell = commit.batch, self.address[0]
        if self._staged_ids:
            state = encode_record(ImportRecord(result_ids=sorted(self._staged_ids)))
            batch.programs.append((STAGING_KEY, ProgramStatus.IMPORTING, state))
        elif batch.programs:
            batch.dropped_programs.append(STAGING_KEY)
        commit.record.shard = self.shard_record
        batch.record, batch.prompts = encode_record(commit.record), bytes(commit.prompts)
        outcomes = await self._stores.run_operation([cell], lambda _, store: store.commit([batch]))
        [outcome] = outcomes[cell]
        if outcome.status != CommitStatus.COMMITTED:
            raise _build_fencing_error(self.address)
        return outcome.reads


def _build_fencing_error(address: ShardAddress) -> ConfigError:
    cell, index = address
    return ConfigError(f"another migration has taken over shard {index} of cell {cell}")
