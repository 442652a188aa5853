"""Messages between schedulers and the `plas store` process that serves SQLite."""

import msgspec

from plas.protocol.base import Message
from plas.protocol.statistics import StoreStatus
from plas.protocol.wire import Ping
from plas.store.interface import (
    Acquisition,
    Batch,
    Layout,
    Lookup,
    Membership,
    Outcome,
    PendingMigration,
    SchedulerRow,
    SlotMapRow,
    StoreState,
)


class ReadPendingMigration(Message):
    pass


class Migrate(Message):
    layout: Layout
    schema_version: int


class Open(Message):
    layout: Layout


class Commit(Message):
    batches: list[Batch]


class LookUpKeys(Message):
    lookup: Lookup


class SendHeartbeat(Message):
    scheduler: SchedulerRow


class EchoPayload(Message):
    payload: bytes


class PurgeLog(Message):
    shard: int


class RemoveScheduler(Message):
    name: str
    incarnation: int


class RaiseEpoch(Message):
    shard: int
    epoch: int
    incarnation: int


class ReadLog(Message):
    shard: int
    epoch: int
    first_number: int


class ExchangeSlotMap(Message):
    version: int
    body: bytes
    shard_count: int
    min_version: int


class JoinFleet(Message):
    slot_map: SlotMapRow


class SetStopReason(Message):
    reason: str
    recovery_version: int


class RaiseEpochs(Message):
    min_epoch: int


class ReadState(Message):
    pass


class Hold(Message):
    hold_version: int


class ReadKeys(Message):
    shard: int
    after_key: str
    limit: int


class AddTombstones(Message):
    hold_version: int
    shard: int
    states: dict[str, bytes]


class Release(Message):
    hold_version: int
    slot_map: SlotMapRow
    recovery_version: int


class ReadStatus(Message):
    pass


Operation = (
    ReadPendingMigration
    | Migrate
    | Open
    | Commit
    | SendHeartbeat
    | RemoveScheduler
    | RaiseEpoch
    | ReadLog
    | ExchangeSlotMap
    | SetStopReason
    | ReadStatus
    | LookUpKeys
    | RaiseEpochs
    | PurgeLog
    | ReadState
    | JoinFleet
    | Hold
    | Release
    | EchoPayload
    | ReadKeys
    | AddTombstones
)


class Request(Message):
    request_id: int
    operation: Operation
    schema_version: int
    min_schema_version: int
    """With `schema_version`, the range that the client supports."""


class Success(Message):
    """Only the field that belongs to the operation is filled."""

    request_id: int
    outcomes: list[Outcome] = msgspec.field(default_factory=list)
    membership: Membership | None = None
    acquisition: Acquisition | None = None
    records: list[bytes] = msgspec.field(default_factory=list)
    slot_map: bytes = b""
    status: StoreStatus | None = None
    pending_migration: PendingMigration | None = None
    are_keys_absent: bool = False
    first_number: int = 0
    state: StoreState | None = None
    is_released: bool = False
    payload: bytes = b""
    keys: list[str] = msgspec.field(default_factory=list)


class Failure(Message):
    request_id: int
    message: str
    is_permanent: bool


ToStore = Request | Ping
FromStore = Success | Failure | Ping
