"""The store of one cell. Only schedulers and commands use it. Every value is opaque to it."""

from collections.abc import Awaitable, Callable, Iterable, Mapping
from enum import IntEnum
from typing import Any, Protocol

import msgspec

from plas.protocol.statistics import StoreStatus
from plas.protocol.versions import MIN_PROTOCOL_VERSION, PROTOCOL_VERSION


def get_schema_version(protocol_version: int) -> int:
    """Since protocol 5, each version has one migration."""
    return protocol_version + 10


SCHEMA_VERSION = get_schema_version(PROTOCOL_VERSION)
MIN_SCHEMA_VERSION = get_schema_version(MIN_PROTOCOL_VERSION)
"""The code of both back ends works on this schema too, which a store keeps until a finalization."""
LOG_PAGE_BYTES = 8 << 20
"""A takeover reads the log in pages, each of which ends once it has this size."""
MAX_PURGED_ROW_COUNT = 256
KEY_COLUMNS = {
    "programs": "key",
    "call_index": "call_key",
    "archived_prompts": "key",
    "results": "id",
}
"""By table, in an order of deletion that leaves no program without its other rows."""
MAX_READ_BYTES = 4 << 20
"""Reads share commits, so a batch starts no further read once it has read this much."""


class StoreUnavailableError(Exception):
    """The operation may or may not have taken effect. Repeating it is safe."""


class StoreHeldError(StoreUnavailableError):
    """PostgreSQL raises the same message in `check_writable`."""

    def __init__(self) -> None:
        super().__init__(
            "the store is a restored backup, or `plas init` or `plas recover` has not ended; run "
            "`plas recover --accept-loss`, or repeat the interrupted command"
        )


class StorePermanentError(Exception):
    """Repeating the operation cannot succeed until an operator acts, so the process must stop."""


class Row(msgspec.Struct, array_like=True, gc=False):
    pass


class Layout(Row):
    """Fixed when the store is created."""

    cell: int
    cell_count: int
    shard_count: int


class ProgramStatus(IntEnum):
    LIVE = 0  # Dormant earlier. Its state is in the log.
    DORMANT = 1  # Finished or idle. Loaded on request, and subject to retention.
    DELETED = 2  # A tombstone.
    IMPORTING = 3  # Being copied from another shard. It never expires.
    EXPIRING = 4  # A tombstone with generated call IDs, which are subject to retention.


TOMBSTONE_STATUSES = (ProgramStatus.DELETED, ProgramStatus.EXPIRING)

PromptReference = tuple[str, int, int, int, int]
"""Program key and call index, then the commit number, offset and length of the text in the log."""


class ReadProgram(Row, tag="program"):
    """The program's row, and the call index entries that have one of `call_keys`.

    Each entry is a value: its call key, followed by its program's key.
    """

    key: str
    call_keys: list[bytes] = []


class ReadCallKeys(Row, tag="call_keys"):
    """The keys of the program's entries in the call index, as values."""

    key: str


class ReadExpired(Row, tag="expired"):
    """The shard's programs with `status` whose `updated_at` is below `cutoff_s`, oldest first.

    The list ends early once it holds `MAX_READ_BYTES`. It omits a tombstone until the store has
    dropped that program's prompts.
    """

    cutoff_s: float
    limit: int
    status: ProgramStatus = ProgramStatus.DORMANT
    """`DORMANT` or `EXPIRING`."""


class ReadProgramKeys(Row, tag="keys"):
    """The shard's programs of every status after `after_key`, in key order, with empty states."""

    after_key: str
    limit: int


class ReadResults(Row, tag="results"):
    result_ids: list[int]


class ReadPrompts(Row, tag="prompts"):
    """Returns the archived prompts and those from `log_start` on. Others can linger briefly."""

    references: list[PromptReference]


Read = ReadProgram | ReadCallKeys | ReadExpired | ReadProgramKeys | ReadResults | ReadPrompts


class StoredProgram(Row):
    key: str
    status: ProgramStatus
    state: bytes


class ReadResult(Row):
    programs: list[StoredProgram] = []
    values: list[bytes] = []
    """The result bodies or prompts that exist, in the order of the request."""
    error: str = ""
    """Set if the store has lost data that the read needs. The lists are then empty."""
    is_page_invalid: bool = False
    """With `error`, whether the damaged rows cannot be deleted or replaced before a repair."""


class Batch(Row):
    """One atomic commit of one shard. Its parts take effect in field order, the reads last."""

    shard: int
    epoch: int
    number: int
    """The shard's previous commit number plus 1. Numbers continue across epochs."""
    log_start: int = 1
    """The store may discard the shard's log before this commit number. It never falls."""
    replay_start: int = 1
    """The first commit whose `record` a new owner needs. At least `log_start`."""
    record: bytes = b""
    prompts: bytes = b""
    """`record` and `prompts` are appended to the shard's log."""
    results: list[tuple[int, bytes]] = []
    """Inserts of ID and body. IDs rise within a shard."""
    programs: list[tuple[str, ProgramStatus, bytes]] = []
    """Upserts of key, status and state, each key at most once."""
    archived_prompts: list[PromptReference] = []
    """Copied from the log to the archive, unless they are there already."""
    dropped_prompts: list[str | tuple[str, int]] = []
    """Programs whose archived prompts are deleted: all, or only that of one call index."""
    dropped_results: list[int] = []
    reads: list[Read] = []
    dropped_programs: list[str] = []
    """Programs whose rows and call index entries are deleted, with no tombstone."""
    call_keys: list[tuple[str, bytes]] = []
    """Program keys with their concatenated call keys. A call key keeps its first program."""
    idle_durations_s: dict[str, float] = {}
    """By key in `programs`, the seconds by which `updated_at` precedes `uptime_s`."""
    uptime_s: float = 0.0
    """The shard's retention clock, and the `updated_at` of the other rows in `programs`."""
    recovery_version: int | None = None
    """That of the owner's acquisition. A later one fences the batch, because epochs can repeat."""
    dropped_call_keys: list[tuple[str, bytes]] = []
    """Like `call_keys`. An entry is deleted only if it belongs to that program."""

    def measure_bytes(self) -> int:
        """Return the size of the values that the batch writes or copies."""
        size_bytes = len(self.record) + len(self.prompts)
        size_bytes += sum([len(body) for _, body in self.results])
        size_bytes += sum([len(state) for _, _, state in self.programs])
        return size_bytes + sum([reference[-1] for reference in self.archived_prompts])


class CommitStatus(IntEnum):
    COMMITTED = 0
    FENCED = 1  # The stored epoch or recovery version is higher. Nothing was written.
    COMMIT_MISSING = 2  # The store lacks the previous commit or the epoch. Nothing was written.


class Outcome(Row):
    status: CommitStatus
    reads: list[ReadResult] = []
    """The results of the batch's first reads. The caller repeats the others."""


class Lookup(Row):
    """Keys of one shard's `programs` and `call_index`."""

    shard: int
    commit_number: int
    program_keys: list[str] = []
    call_keys: list[bytes] = []


class SchedulerRow(Row):
    name: str
    incarnation: int
    address: str
    is_draining: bool
    heartbeat_count: int = 0
    """Raised by the store at each heartbeat. Peers time its changes on their own clocks."""
    gateway_count: int = 0
    host_count: int = 0
    """Like `gateway_count`, counts the nodes from which the scheduler receives messages."""
    round_trip_us: int = 0


class ShardRow(Row):
    shard: int
    epoch: int
    owner_incarnation: int
    """0 if the shard has no owner."""
    commit_number: int

    def is_maintained_by(self, incarnation: int) -> bool:
        """The heartbeats of every scheduler trim the log of a shard that a resize has removed."""
        return self.commit_number > 0 and self.owner_incarnation in (incarnation, 0)


class Membership(Row):
    schedulers: list[SchedulerRow]
    shards: list[ShardRow]
    map_version: int = 0
    recovery_version: int = 0
    """The version of the map with which the store was last recovered, or joined its fleet."""

    def is_initialized(self) -> bool:
        """A store of a release before 0.5.0 can have served without a stored map."""
        return self.map_version > 0 or any(row.epoch for row in self.shards)


class StoreState(Row):
    membership: Membership
    slot_map: bytes = b""
    stop_reason: str | None = None
    restored_at_ms: int = 0
    """The Unix time at which `plas restore` has marked the store."""
    hold_version: int = 0
    is_held: bool = False

    def is_restored(self) -> bool:
        """Return whether the store is a backup that has not been recovered since its restore."""
        return self.restored_at_ms > self.membership.recovery_version

    def get_max_version(self) -> int:
        versions = self.membership.map_version, self.membership.recovery_version
        return max(*versions, self.restored_at_ms, self.hold_version)


def build_state(
    layout: Mapping[str, Any],
    schedulers: Iterable[Mapping[str, Any]],
    shards: Iterable[Mapping[str, Any]],
    recovery_version: int,
    restored_at_ms: int,
) -> StoreState:
    """Convert the rows of those tables, which can lack the columns of later schema versions."""
    membership = Membership(
        [
            SchedulerRow(
                row["name"], row["incarnation"], row["address"], False, row["heartbeat_count"]
            )
            for row in schedulers
        ],
        [ShardRow(*(row[name] for name in ShardRow.__struct_fields__)) for row in shards],
        layout.get("map_version", 0),
        recovery_version,
    )
    return StoreState(
        membership,
        layout.get("slot_map", b""),
        layout.get("stop_reason"),
        restored_at_ms,
        layout.get("hold_version", 0),
        bool(layout.get("is_held")),
    )


class SlotMapRow(Row):
    """The arguments of `Store.exchange_slot_map`."""

    version: int = 0
    body: bytes = b""
    shard_count: int = 0


class Acquisition(Row):
    epoch: int
    commit_number: int
    log_start: int
    replay_start: int
    records: list[bytes] = []
    """The `record` of each commit from `replay_start` to `commit_number`."""

    async def load_records(self, read_page: Callable[[int], Awaitable[list[bytes]]]) -> None:
        """Fill `records`. `read_page` returns consecutive records from a commit number on."""
        while (number := self.replay_start + len(self.records)) <= self.commit_number:
            self.records += await read_page(number)


class PendingMigration(Row):
    stored_version: int
    heartbeat_counts: dict[str, int]
    """By scheduler name. Only a scheduler of `stored_version` can raise its count."""


class Store(Protocol):
    """A method returns only after its write is durable, or raises `StoreUnavailableError`.

    Any method can also raise `StorePermanentError`.
    A client that is paused or cut off in mid-operation holds no lock. Methods can run concurrently,
    and a heartbeat does not wait behind a commit or an acquisition.
    """

    async def read_pending_migration(self) -> PendingMigration | None:
        """Return None unless `open` would migrate existing data. This changes nothing."""

    async def migrate(self, layout: Layout, schema_version: int = MIN_SCHEMA_VERSION) -> None:
        """Create or verify the schema, and migrate it if it is below `schema_version`."""

    async def open(self, layout: Layout) -> None:
        """Like `migrate`, but also verify that the store accepts writes."""

    async def commit(self, batches: list[Batch]) -> list[Outcome]:
        """Commit batches of different shards.

        A batch that is already stored is not applied again, but it still commits a write before it
        reports `COMMITTED`, and it still performs its reads.

        Calls with consecutive batches can overlap, so a batch's reads can see a later batch.
        """

    async def are_keys_absent(self, lookup: Lookup) -> bool:
        """Return whether a snapshot that includes `lookup.commit_number` has none of the keys.

        This writes nothing, so it waits for no disk or standby, and proves no ownership.
        """

    async def send_heartbeat(self, scheduler: SchedulerRow) -> Membership:
        """Upsert the scheduler by its name, and return all schedulers and shards.

        Heartbeats also drive the removal of dropped prompts, and of logs before `log_start`.
        """

    async def echo_payload(self, payload: bytes) -> None:
        """Send `payload` to the store and back, without a wait for a disk or another operation."""

    async def purge_log(self, shard: int) -> int:
        """Remove some commits before `log_start`. Return the first number left, or 0 for none.

        A restore can leave other rows in a removed shard. While this removes those, it returns 1.
        """

    async def remove_scheduler(self, name: str, incarnation: int) -> None: ...

    async def acquire_shard(self, shard: int, epoch: int, incarnation: int) -> Acquisition | None:
        """If the stored epoch is `epoch`, commit `epoch + 1` and the owner, then load the shard."""

    async def exchange_slot_map(
        self, version: int, body: bytes, shard_count: int, min_version: int = 0
    ) -> bytes:
        """Return the body of the cell's slot map, which initially is empty and has version 0.

        If `version` is higher than the stored one, first store it with `body`, and create the
        missing shards below `shard_count`. If `body` is then the stored map, the other shards are
        removed: each loses its owner and its whole log, and gets the next epoch. Nothing changes if
        the stored version is below `min_version`, so that a rolled-back store keeps the map of its
        data.
        """

    async def join_fleet(self, slot_map: SlotMapRow) -> None:
        """If the store is uninitialized, store `slot_map`, also as its recovery version."""

    async def set_stop_reason(self, reason: str, recovery_version: int) -> None:
        """Make every write raise `StorePermanentError(reason)` until a recovery.

        This has no effect if the store has a later recovery version.
        """

    async def raise_epochs(self, min_epoch: int) -> None: ...

    async def read_state(self) -> StoreState:
        """This works on a stopped or held store, at any schema version, and changes nothing."""

    async def hold(self, hold_version: int) -> None:
        """Make every write raise `StoreUnavailableError` until `release`, as `plas restore` does.

        This has no effect unless `hold_version` exceeds those of the map and of earlier holds.
        """

    async def read_program_keys(self, shard: int, after_key: str, limit: int) -> list[str]:
        """Return the keys of rows of every status, in order. This works on a held store too."""

    async def add_tombstones(self, hold_version: int, shard: int, states: dict[str, bytes]) -> None:
        """During that hold, add a `DELETED` row for each key in `states` that has no row.

        A `hold_version` of 0 means that the store is not held.
        """

    async def release(self, hold_version: int, slot_map: SlotMapRow, recovery_version: int) -> bool:
        """End that hold, store `slot_map` and fence the owners. Return False after a later hold.

        A `recovery_version` other than 0 is stored too. It ends a stop, and accepts a restore.
        """

    async def read_status(self) -> StoreStatus: ...

    async def close(self) -> None: ...
