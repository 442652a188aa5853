"""Serves one SQLite database to the schedulers of a cell, with group commit."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager, closing
from functools import partial
from pathlib import Path
from queue import SimpleQueue

from msgspec.structs import replace

from plas.protocol import rpc
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.wire import Ping
from plas.store.interface import (
    Layout,
    Lookup,
    ReadProgram,
    StoreHeldError,
    StorePermanentError,
    StoreUnavailableError,
)
from plas.store.sqlite.database import SqliteDatabase
from plas.store.sqlite.messages import (
    AddTombstones,
    Commit,
    EchoPayload,
    ExchangeSlotMap,
    Failure,
    Hold,
    JoinFleet,
    LookUpKeys,
    Migrate,
    Open,
    Operation,
    PurgeLog,
    RaiseEpoch,
    RaiseEpochs,
    ReadKeys,
    ReadLog,
    ReadPendingMigration,
    ReadState,
    ReadStatus,
    Release,
    RemoveScheduler,
    Request,
    SendHeartbeat,
    SetStopReason,
    Success,
    ToStore,
)

DATABASE_FILE_NAME = "store.sqlite"
READER_COUNT = 4
MAX_GROUP_BYTES = 8 << 20
"""A transaction takes no further commit once its batches have this size."""
_UNCHECKED_OPERATIONS = (
    ReadPendingMigration,
    ReadState,
    Migrate,
    SetStopReason,
    Hold,
    ReadKeys,
    AddTombstones,
    Release,
)
"""These also work on a store that is stopped or held."""

logger = logging.getLogger(__name__)

DeferredRead = Callable[[SqliteDatabase], Success]
WriteResult = Success | Failure | DeferredRead


class SqliteServer:
    """One thread commits the waiting requests in groups. Other threads do their reads.

    A heartbeat therefore waits for the running transaction at most, and never for a read of
    prompts, results or the log.

    Data of an earlier release is migrated at the first request that needs the current schema. A
    scheduler sends none until the nodes of that release have stopped.
    """

    def __init__(
        self,
        layout: Layout,
        writer: SqliteDatabase,
        readers: list[SqliteDatabase],
        write_executor: ThreadPoolExecutor,
        read_executor: ThreadPoolExecutor,
        tasks: asyncio.TaskGroup,
        get_problem: Callable[[], str] = str,
    ) -> None:
        """`get_problem` returns the process's `ConfigStatus.problem`."""
        self._get_problem = get_problem
        self._layout = layout
        self._writer = writer
        self._pending_migration = writer.read_pending_migration(layout)
        if self._pending_migration is None:
            writer.open(layout)
        self._idle_readers: SimpleQueue[SqliteDatabase] = SimpleQueue()
        for reader in readers:
            self._idle_readers.put(reader)
        self._write_executor = write_executor
        self._read_executor = read_executor
        self._tasks = tasks
        self._waiting: list[tuple[rpc.Connection, Request]] = []
        self._has_requests = asyncio.Event()
        self.connections: dict[rpc.Connection, None] = {}
        """Ordered, so that a simulation of `report_progress` replays from its seed."""

    def receive_messages(self, connection: rpc.Connection, messages: list[ToStore]) -> None:
        for message in messages:
            if isinstance(message, Ping):
                connection.send(message)
            elif isinstance(message.operation, EchoPayload):
                connection.send(Success(message.request_id, payload=message.operation.payload))
            elif isinstance(message.operation, LookUpKeys):  # It must not wait for a flush.
                read = partial(_look_up_keys, message.request_id, message.operation.lookup)
                self._tasks.create_task(self._send_read(connection, message.request_id, read))
            else:
                self._waiting.append((connection, message))
                self._has_requests.set()

    async def report_progress(self) -> None:
        """Ping each client whose bytes arrive, since its own pings queue behind a large request."""
        while True:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            for connection in self.connections:
                if not connection.silent_ticks:
                    connection.send(Ping())
                connection.silent_ticks += 1

    async def run_group_commits(self) -> None:
        while True:
            await self._has_requests.wait()
            self._has_requests.clear()
            group = self._take_group()
            results = await asyncio.get_running_loop().run_in_executor(
                self._write_executor, self._write_group, [entry[1] for entry in group]
            )
            for (connection, request), result in zip(group, results, strict=True):
                if isinstance(result, Success | Failure):
                    connection.send(result)
                else:
                    self._tasks.create_task(self._send_read(connection, request.request_id, result))

    def _take_group(self) -> list[tuple[rpc.Connection, Request]]:
        """Keep each connection's order. A lease has its own, so it passes the commits that wait."""
        # A client has given up the requests of a closed connection, and will repeat them.
        waiting = [entry for entry in self._waiting if entry[0].is_open]
        group, self._waiting, size_bytes = [], [], 0
        deferred_connections: set[rpc.Connection] = set()
        for connection, request in waiting:
            batches = request.operation.batches if type(request.operation) is Commit else ()
            if connection in deferred_connections or (batches and size_bytes >= MAX_GROUP_BYTES):
                deferred_connections.add(connection)
                self._waiting.append((connection, request))
                self._has_requests.set()
            else:
                group.append((connection, request))
                size_bytes += sum(batch.measure_bytes() for batch in batches)
        return group

    def _write_group(self, requests: list[Request]) -> list[WriteResult]:
        try:
            for request in filter(self._is_supported, requests):
                self._migrate_schema(request.operation)
            with self._writer.transaction():
                return [self._write(request) for request in requests]
        except StoreUnavailableError as error:
            logger.error("commit of %d requests failed: %s", len(requests), error)
            return [Failure(request.request_id, str(error), False) for request in requests]
        except StorePermanentError as error:
            if len(requests) == 1:
                return [Failure(requests[0].request_id, str(error), True)]
            # Only the scheduler whose request is at fault must stop.
            return [self._write_group([request])[0] for request in requests]

    def _is_supported(self, request: Request) -> bool:
        return request.min_schema_version <= self._writer.schema_version <= request.schema_version

    def _migrate_schema(self, operation: Operation) -> None:
        """Run the migrations that `operation` needs, which cannot share its transaction."""
        if self._pending_migration and not isinstance(operation, ReadPendingMigration | ReadState):
            self._writer.open(self._layout)
            self._pending_migration = None
        if type(operation) is Migrate and operation.schema_version > self._writer.schema_version:
            self._writer.open(self._layout, operation.schema_version)

    def _write(self, request: Request) -> WriteResult:
        request_id, writer = request.request_id, self._writer
        if not self._is_supported(request):
            raise StorePermanentError(
                f"the store has schema version {writer.schema_version}, but this node supports "
                f"versions {request.min_schema_version} to {request.schema_version}; run the "
                "fleet's release of plas"
            )
        if not isinstance(request.operation, _UNCHECKED_OPERATIONS):
            try:
                writer.check_writable()
            except StoreHeldError as error:  # The group can have the request that releases it.
                return Failure(request_id, str(error), False)
        match request.operation:
            case ReadPendingMigration():
                return Success(request_id, pending_migration=self._pending_migration)
            case Commit(batches):
                statuses = writer.write_batches(batches)
                # Each new program needs one lookup, which costs less than a change of thread.
                if all(type(read) is ReadProgram for batch in batches for read in batch.reads):
                    return Success(request_id, writer.read_outcomes(batches, statuses))
                return lambda reader: Success(request_id, reader.read_outcomes(batches, statuses))
            case SendHeartbeat(scheduler):
                return Success(request_id, membership=writer.send_heartbeat(scheduler))
            case RaiseEpoch(shard, epoch, incarnation):
                acquisition = writer.raise_epoch(shard, epoch, incarnation)
                return Success(request_id, acquisition=acquisition)
            case ReadLog(shard, epoch, first_number):
                return lambda reader: Success(
                    request_id, records=reader.read_log(shard, epoch, first_number)
                )
            case PurgeLog(shard):
                return Success(request_id, first_number=writer.purge_log(shard))
            case RemoveScheduler(name, incarnation):
                writer.remove_scheduler(name, incarnation)
            case ExchangeSlotMap(version, body, shard_count, min_version):
                slot_map = writer.exchange_slot_map(version, body, shard_count, min_version)
                return Success(request_id, slot_map=slot_map)
            case JoinFleet(map_row):
                writer.join_fleet(map_row)
            case SetStopReason(reason, recovery_version):
                writer.set_stop_reason(reason, recovery_version)
            case RaiseEpochs(min_epoch):
                writer.raise_epochs(min_epoch)
            case ReadState():
                return Success(request_id, state=writer.read_state())
            case Hold(hold_version):
                writer.hold(hold_version)
            case ReadKeys(shard, after_key, limit):
                return lambda reader: Success(
                    request_id, keys=reader.read_program_keys(shard, after_key, limit)
                )
            case AddTombstones(hold_version, shard, states):
                writer.add_tombstones(hold_version, shard, states)
            case Release(hold_version, map_row, recovery_version):
                is_released = writer.release(hold_version, map_row, recovery_version)
                return Success(request_id, is_released=is_released)
            case ReadStatus():
                problems = {"": problem} if (problem := self._get_problem()) else {}
                return lambda reader: Success(
                    request_id, status=replace(reader.read_status(), node_problems=problems)
                )
            case Migrate(layout) | Open(layout):
                writer.open(layout)
        return Success(request_id)

    async def _send_read(
        self, connection: rpc.Connection, request_id: int, read: DeferredRead
    ) -> None:
        loop = asyncio.get_running_loop()
        try:
            connection.send(await loop.run_in_executor(self._read_executor, self._read, read))
        except (StoreUnavailableError, StorePermanentError) as error:
            connection.send(Failure(request_id, str(error), isinstance(error, StorePermanentError)))

    def _read(self, read: DeferredRead) -> Success:
        reader = self._idle_readers.get()
        try:
            return read(reader)
        finally:
            self._idle_readers.put(reader)


def _look_up_keys(request_id: int, lookup: Lookup, reader: SqliteDatabase) -> Success:
    return Success(request_id, are_keys_absent=reader.are_keys_absent(lookup))


@asynccontextmanager
async def serve_sqlite(
    data_directory: Path,
    address: str,
    credentials: rpc.Credentials,
    layout: Layout,
    get_problem: Callable[[], str] = str,
) -> AsyncIterator[asyncio.Server]:
    """Serve the database in `data_directory`, which the caller has locked."""
    path = data_directory / DATABASE_FILE_NAME
    if not path.exists():
        new_path = path.with_suffix(".new")
        new_path.touch(mode=0o600)  # SQLite gives its -wal and -shm files the same mode.
        SqliteDatabase(new_path).close()
        new_path.rename(path)
    elif path.stat().st_size == 0 or Path(f"{path}-journal").exists():
        raise StorePermanentError(
            f"{path} is empty or incomplete, as after a failed copy; replace it, or empty the "
            "directory to start a new store"
        )
    async with AsyncExitStack() as stack:
        writer = stack.enter_context(closing(SqliteDatabase(path)))
        readers = [stack.enter_context(closing(SqliteDatabase(path))) for _ in range(READER_COUNT)]
        write_executor = stack.enter_context(ThreadPoolExecutor(1))
        read_executor = stack.enter_context(ThreadPoolExecutor(READER_COUNT))
        tasks = asyncio.TaskGroup()
        server = SqliteServer(
            layout, writer, readers, write_executor, read_executor, tasks, get_problem
        )
        listener = await rpc.serve(
            address,
            credentials,
            ToStore,
            server.receive_messages,
            lambda connection: server.connections.pop(connection, None),
            server.connections.setdefault,
        )
        async with tasks:
            group_commits = tasks.create_task(server.run_group_commits())
            progress_reports = tasks.create_task(server.report_progress())
            try:
                yield listener
            finally:
                listener.close()
                group_commits.cancel()
                progress_reports.cancel()
                for connection in list(server.connections):
                    connection.close()
