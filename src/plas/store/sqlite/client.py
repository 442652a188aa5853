"""The `Store` that a scheduler uses to reach a `plas store` process."""

import asyncio
import itertools

from plas.protocol import rpc
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.statistics import StoreStatus
from plas.protocol.wire import Ping
from plas.store.interface import (
    MIN_SCHEMA_VERSION,
    SCHEMA_VERSION,
    Acquisition,
    Batch,
    Layout,
    Lookup,
    Membership,
    Outcome,
    PendingMigration,
    SchedulerRow,
    SlotMapRow,
    StorePermanentError,
    StoreState,
    StoreUnavailableError,
)
from plas.store.sqlite.messages import (
    AddTombstones,
    Commit,
    EchoPayload,
    ExchangeSlotMap,
    Failure,
    FromStore,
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
)

MAX_MISSED_PINGS = 8
"""The server echoes pings on its event loop, so a slow disk causes no timeout."""
_LEASE_OPERATIONS = (SendHeartbeat, ExchangeSlotMap, RemoveScheduler, RaiseEpochs)
"""A scheduler's next heartbeat waits for each of these."""


class SqliteClient:
    """The lease has its own connection, so that it does not expire behind a large transfer.

    From a failed commit or acquisition until one succeeds, the lease shares their connection. So it
    expires if they cannot reach the store, and another scheduler takes the shards.
    """

    def __init__(self, address: str, credentials: rpc.Credentials) -> None:
        self._data_channel = _Channel(address, credentials)
        self._lease_channel = _Channel(address, credentials)
        self._echo_channel = _Channel(address, credentials)
        self._has_write_failed = False

    async def read_pending_migration(self) -> PendingMigration | None:
        return (await self._call_at_start(ReadPendingMigration())).pending_migration

    async def migrate(self, layout: Layout, schema_version: int = MIN_SCHEMA_VERSION) -> None:
        await self._call_at_start(Migrate(layout, schema_version))

    async def open(self, layout: Layout) -> None:
        await self._call_at_start(Open(layout))

    async def commit(self, batches: list[Batch]) -> list[Outcome]:
        return (await self._call(Commit(batches))).outcomes

    async def are_keys_absent(self, lookup: Lookup) -> bool:
        return (await self._call(LookUpKeys(lookup))).are_keys_absent

    async def send_heartbeat(self, scheduler: SchedulerRow) -> Membership:
        membership = (await self._call(SendHeartbeat(scheduler))).membership
        assert membership is not None
        return membership

    async def echo_payload(self, payload: bytes) -> None:
        await self._echo_channel.run_operation(EchoPayload(payload))

    async def purge_log(self, shard: int) -> int:
        return (await self._call(PurgeLog(shard))).first_number

    async def remove_scheduler(self, name: str, incarnation: int) -> None:
        await self._call(RemoveScheduler(name, incarnation))

    async def acquire_shard(self, shard: int, epoch: int, incarnation: int) -> Acquisition | None:
        async def read_page(first_number: int) -> list[bytes]:
            return (await self._call(ReadLog(shard, epoch + 1, first_number))).records

        acquisition = (await self._call(RaiseEpoch(shard, epoch, incarnation))).acquisition
        if acquisition is not None:
            await acquisition.load_records(read_page)
        return acquisition

    async def exchange_slot_map(
        self, version: int, body: bytes, shard_count: int, min_version: int = 0
    ) -> bytes:
        return (await self._call(ExchangeSlotMap(version, body, shard_count, min_version))).slot_map

    async def join_fleet(self, slot_map: SlotMapRow) -> None:
        await self._call(JoinFleet(slot_map))

    async def set_stop_reason(self, reason: str, recovery_version: int) -> None:
        await self._call(SetStopReason(reason, recovery_version))

    async def raise_epochs(self, min_epoch: int) -> None:
        await self._call(RaiseEpochs(min_epoch))

    async def read_state(self) -> StoreState:
        state = (await self._call_at_start(ReadState())).state
        assert state is not None
        return state

    async def hold(self, hold_version: int) -> None:
        await self._call(Hold(hold_version))

    async def read_program_keys(self, shard: int, after_key: str, limit: int) -> list[str]:
        return (await self._call(ReadKeys(shard, after_key, limit))).keys

    async def add_tombstones(self, hold_version: int, shard: int, states: dict[str, bytes]) -> None:
        await self._call(AddTombstones(hold_version, shard, states))

    async def release(self, hold_version: int, slot_map: SlotMapRow, recovery_version: int) -> bool:
        return (await self._call(Release(hold_version, slot_map, recovery_version))).is_released

    async def read_status(self) -> StoreStatus:
        status = (await self._call(ReadStatus())).status
        assert status is not None
        return status

    async def close(self) -> None:
        self._data_channel.close()
        self._lease_channel.close()
        self._echo_channel.close()
        await asyncio.sleep(0)  # The transports close their sockets in the next iteration.

    async def _call_at_start(self, operation: Operation) -> Success:
        """A failed handshake is a mistake in the configuration only before the first success."""
        try:
            return await self._call(operation)
        except StoreUnavailableError as error:
            if isinstance(error.__cause__, rpc.HandshakeError):
                raise StorePermanentError(str(error)) from error
            raise

    async def _call(self, operation: Operation) -> Success:
        if isinstance(operation, _LEASE_OPERATIONS) and not self._has_write_failed:
            return await self._lease_channel.run_operation(operation)
        if not isinstance(operation, Commit | RaiseEpoch):
            return await self._data_channel.run_operation(operation)
        try:
            reply = await self._data_channel.run_operation(operation)
        except StoreUnavailableError:
            self._has_write_failed = True
            raise
        self._has_write_failed = False
        return reply


class _Channel:
    """Connects on demand. Operations fail as soon as the connection closes or times out."""

    def __init__(self, address: str, credentials: rpc.Credentials) -> None:
        self._address = address
        self._credentials = credentials
        self._connection: rpc.Connection | None = None
        self._connection_lock = asyncio.Lock()
        self._is_closed = False
        self._request_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[Success | Failure]] = {}

    def close(self) -> None:
        self._is_closed = True
        if self._connection is not None:
            self._connection.close()

    async def run_operation(self, operation: Operation) -> Success:
        connection = await self._get_connection()
        request_id = next(self._request_ids)
        future = self._replies[request_id] = asyncio.Future[Success | Failure]()
        try:
            connection.send_now(
                [Request(request_id, operation, SCHEMA_VERSION, MIN_SCHEMA_VERSION)]
            )
            reply = await future
        finally:
            del self._replies[request_id]
        if isinstance(reply, Failure):
            error_type = StorePermanentError if reply.is_permanent else StoreUnavailableError
            raise error_type(f"store at {self._address}: {reply.message}")
        return reply

    async def _get_connection(self) -> rpc.Connection:
        async with self._connection_lock:
            self._raise_if_closed()
            if self._connection is None or not self._connection.is_open:
                try:
                    self._connection = await rpc.connect(
                        self._address,
                        self._credentials,
                        FromStore,
                        self._receive_replies,
                        self._fail_requests,
                    )
                except (OSError, rpc.HandshakeError) as error:
                    raise StoreUnavailableError(
                        f"cannot connect to the store at {self._address}: {error!r}"
                    ) from error
                self._send_ping(self._connection)
                self._raise_if_closed()
            return self._connection

    def _raise_if_closed(self) -> None:
        if self._is_closed:
            self.close()  # A connection can have been established since.
            raise StoreUnavailableError(f"the client of the store at {self._address} is closed")

    def _send_ping(self, connection: rpc.Connection) -> None:
        # Counting ticks, not elapsed time, keeps a pause of this process from causing a timeout.
        connection.silent_ticks += 1
        if connection.silent_ticks > MAX_MISSED_PINGS:
            connection.close()
        elif connection.is_open:
            connection.send(Ping())
            asyncio.get_running_loop().call_later(HEARTBEAT_INTERVAL_S, self._send_ping, connection)

    def _receive_replies(self, _connection: rpc.Connection, messages: list[FromStore]) -> None:
        for message in messages:
            if not isinstance(message, Ping):
                self._deliver_reply(message)

    def _fail_requests(self, _connection: rpc.Connection) -> None:
        for request_id in self._replies:
            self._deliver_reply(Failure(request_id, "the connection closed or timed out", False))

    def _deliver_reply(self, reply: Success | Failure) -> None:
        future = self._replies.get(reply.request_id)
        if future is not None and not future.done():
            future.set_result(reply)
