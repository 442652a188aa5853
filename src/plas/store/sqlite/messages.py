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
)


class ReadPendingMigration(Message):
    pass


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


class SetStopReason(Message):
    reason: str | None
    min_epoch: int
    slot_map: SlotMapRow | None = None
    cleared_at_ms: int | None = None
    """If set, the request has no effect unless this is the time of the last clear."""


class ReadClearTime(Message):
    pass


class AcceptRestore(Message):
    min_epoch: int


class ReadStatus(Message):
    pass


Operation = (
    ReadPendingMigration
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
    | AcceptRestore
    | PurgeLog
    | ReadClearTime
    | EchoPayload
)


class Request(Message):
    request_id: int
    operation: Operation
    schema_version: int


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
    cleared_at_ms: int = 0
    payload: bytes = b""


class Failure(Message):
    request_id: int
    message: str
    is_permanent: bool


ToStore = Request | Ping
FromStore = Success | Failure | Ping
