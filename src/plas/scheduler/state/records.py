"""The stored forms of programs and of a shard's log.

They are opaque msgpack values to the store, and part of the schema version: a new field goes
last and has a default.
"""

import struct
from typing import Generic, TypeVar

import msgspec

from plas.protocol.calls import CallStatus, PromptKey, Submit
from plas.protocol.sampling import Sampling
from plas.protocol.usage import UsageRecord

PromptLocation = tuple[int, int, int]
"""The commit that logged a call's text, and the offset and length in that commit's prompts."""
PACKED_LOCATION = struct.Struct("<QII")
NO_LOCATION = (0, 0, 0)

Outages = tuple[tuple[float, float], ...]
"""The start and end of each interval in which a shard could not serve, in ascending order."""

UNRECORDED_MODEL_NAME = "<unrecorded>"
"""Starts `ProgramRecord.model_names` if the first calls ran while the fleet accepted any name."""

DUPLICATE_SEPARATOR = "\x1f"
"""Precedes the model in the stored ID of a migrated call whose ID another model had too."""

State = TypeVar("State")


class Record(msgspec.Struct, array_like=True, gc=False, omit_defaults=True):
    """Encoded as a msgpack array. Trailing fields that an older record lacks get their defaults."""


class PhaseTimes(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """The durations of an open call's past phases, in model seconds. See `Timing`."""

    total_s: float = 0.0
    """From the call's admission to the start of its current phase."""
    dependency_wait_s: float = 0.0
    shard_queue_s: float = 0.0
    earlier_queue_s: float = 0.0


class CallRecord(Record):
    """An open call."""

    call_id: str
    index: int
    """Counts the program's admitted calls from 1, and keys the archived prompt text."""
    body_hash: int
    prompt_key: PromptKey
    parent: str | None
    includes_parent_output: bool
    depends_on: tuple[str, ...]
    segments: bytes
    sampling: Sampling
    admitted_at: float
    cancel_reason: str | None = None
    """Set if the call is cancelled as soon as its dependencies are final."""
    attempt_count: int = 0
    prefill_tokens: int = 0
    text: str = ""
    """The checkpoint: all output that the owner has received."""
    output_tokens: int = 0
    wait_started_at: float = 0.0
    """A copy of `OpenCall.wait_started_at`, so that the wait clock survives a takeover."""
    prompt_location: PromptLocation = (0, 0, 0)
    body_mac: bytes = b""
    retry_key: bytes = b""
    ends_program: bool = False
    """This field and the two before it are those of `Submit`."""
    digest: bytes | None = None
    """The end of its call key. Empty if its client named the program; None before schema 10."""
    is_volatile: bool = False
    """That of `Submit`. The length in `prompt_location` is then 0."""
    created_unix_s: int = 0
    text_bytes: int = 0
    """The uncompressed size of the text at `prompt_location`. It is 0 before store schema 12."""
    model_name_hash: bytes = b""
    """`hash_id` of its request's model name. It can be empty if that is `model`."""
    model: str = ""
    """The model that runs the call. In every record, an empty model is the fleet's first one."""
    model_name: str = ""
    """That of `Submit`."""
    request_hash: bytes | None = None
    response_id: bytes = b""
    """Those of `Submit`. Before store schema 15, `request_hash` is None."""
    variant: str = ""
    """`model_name`, if servers list it beside `model`."""
    phase_times: PhaseTimes | None = None
    """A copy of `OpenCall.phase_times`, unless they are too short to matter."""
    retains_prompt: bool = True
    """That of `Submit`. It is true in every record before store schema 16."""
    recovery_version: int = 0
    """That of its `Call`."""

    def measure_parameters(self) -> int:
        return measure_parameters(self, self.depends_on)


def measure_parameters(call: CallRecord | Submit, depends_on: tuple[str, ...]) -> int:
    """Return the size in bytes of the fields whose size the client chooses."""
    sampling_bytes = len(call.sampling.options) + len(call.sampling.simulated_tool_calls)
    return sampling_bytes + len(call.response_id) + len(call.segments) + sum(map(len, depends_on))


class CallUpdate(Record):
    """The fields of a logged `CallRecord` that can change."""

    call_id: str
    cancel_reason: str | None
    attempt_count: int
    prefill_tokens: int
    output_tokens: int
    wait_started_at: float
    text_length: int
    new_text: str = ""
    """The end of `CallRecord.text`, which has `text_length` characters in total.

    A `text_length` of 0 discards the text."""
    phase_times: PhaseTimes | None = None

    def apply(self, record: CallRecord) -> None:
        record.cancel_reason, record.attempt_count = self.cancel_reason, self.attempt_count
        record.prefill_tokens, record.output_tokens = self.prefill_tokens, self.output_tokens
        record.wait_started_at, record.phase_times = self.wait_started_at, self.phase_times
        record.text = (record.text + self.new_text) if self.text_length else ""
        assert len(record.text) == self.text_length, f"the log lacks output of {self.call_id!r}"


class AttemptRecord(Record):
    attempt_id: int
    call_id: str
    host: str
    incarnation: int
    engine: int
    ceiling_us: int
    resumed_tokens: int
    service_us: int = 0
    prefill_tokens: int = 0
    decode_tokens: int = 0
    is_server_stream: bool = False
    """Whether it was dispatched to a real server for a stream, whose client has not left."""
    recovery_version: int = 0
    """The store's at the dispatch. After a later recovery, the log can lack the attempt's end."""


class AbandonmentRecord(Record):
    """A call without a client-chosen ID, open or final, that a retry can claim."""

    call_id: str
    retry_key: bytes
    needs_marked_retry: bool
    timeout_s: float = 60.0
    """Wall seconds after which the call is cancelled. They restart under a new owner."""


class MemberRecord(Record):
    """A program's state in one model. `PoolMember` describes the fields."""

    model: str
    service_us: int
    last_engine: str
    awaits_tool_results: bool


class ProgramRecord(Record):
    """A program without its final calls.

    In `Program.record`, the lists are empty. The program has their items as objects.
    """

    admitted_at: float
    call_count: int
    attained_service_us: int
    """Reported work of all attempts: the priority key."""
    settled_service_us: int
    """Charges of closed attempts."""
    prefill_tokens: int
    decode_tokens: int
    delay_s: float
    """How much longer its final calls took than they would have alone."""
    last_engine: str
    """That of the only member of a record without `members`."""
    is_finished: bool
    calls: list[CallRecord]
    attempts: list[AttemptRecord]
    rejection_count: int = 0
    rejected_s: float = 0.0
    """From its first rejection to its admission."""
    retains_prompts: bool = True
    """Whether any of its calls had `Submit.retains_prompt`."""
    dropped_prompt_count: int = 0
    """The calls up to this `CallRecord.index` have no stored prompt text."""
    is_inferred: bool = False
    """Whether all of its calls had `Submit.is_inferred`."""
    has_ended: bool = False
    """Set by `Submit.ends_program`, after which the program takes no new inferred call, and by the
    finish of a session's explicit program. The session's next program can reuse its context."""
    session_alias: bytes = b""
    reserved: str = ""
    """Store schema 9 has a value in this position."""
    model_names: tuple[str, ...] = ()
    """The requested names, as releases 0.3.0 and 0.4.0 have recorded them."""
    abandonments: list[AbandonmentRecord] = []
    claimants: dict[str, str] = {}
    """For each call that a retry has claimed, the generated call ID of the latest such retry. The
    generated call ID of a request that was submitted twice, as by a proxy, maps to itself."""
    reserved_time: float | None = None
    """Store schemas 12 to 14 have a value in this position."""
    resubmission_hashes: tuple[bytes, ...] = ()
    """Only release 0.4.0 has set it."""
    active_uptime_s: float | None = None
    """The retention clock at its last activity. None stands for the time of its next commit."""
    members: list[MemberRecord] = []
    """In the order of their first calls. Empty before store schema 15."""
    alias_models: dict[str, str] = {}
    """The model that each alias had at the program's first use."""
    deleted_part_hashes: bytes = b""
    """What a migration has kept of deleted parts. See `merged_programs`."""
    has_partial_history: bool = False
    """That of `ProgramState`."""
    deleted_indexes: frozenset[int] = frozenset()
    """The `index` of each call that a `DeleteCall` has named."""
    is_batch: bool = False
    """Its service class, which the admission of its first call fixes."""
    has_root_span: bool = False
    """Whether the root of its trace has been reported, which happens only once."""
    admissions: dict[str, bool] = {}
    """Whether each model that was asked, and is not among `members`, has admitted it."""


class ProgramSnapshot(Record):
    record: ProgramRecord
    summaries: list[bytes]
    """The encoded `CallSummary` of each final call, in sequence order."""


class CallSummary(Record):
    """What later calls need to know of a final call."""

    call_id: str
    index: int
    status: CallStatus
    body_hash: int
    prompt_key: PromptKey
    parent: str | None
    includes_parent_output: bool
    segments: bytes
    output_segment: bytes
    result_bytes: int
    """The approximate size of the stored result."""
    prompt_location: PromptLocation
    result_id: int = 0
    body_mac: bytes = b""
    digest: bytes | None = None
    is_volatile: bool = False
    text_bytes: int = 0
    model_name_hash: bytes = b""
    model: str = ""
    request_hash: bytes | None = None
    variant: str = ""
    retains_prompt: bool = True
    recovery_version: int = 0
    """That of its `Call`."""


def get_client_id(call: CallRecord | CallSummary) -> str:
    return call.call_id.partition(DUPLICATE_SEPARATOR)[0]


class Entry(Record, Generic[State]):
    """A change of one program in the log."""

    key: str
    state: State
    """A `ProgramRecord`, or None if the program is no longer live."""
    is_snapshot: bool
    summaries: list[bytes]
    """All of the program's summaries in a snapshot, and otherwise the new ones."""
    call_updates: list[CallUpdate] | None = None
    """If not None, `state.calls` has only new calls. Earlier ones stay open until their summary."""


class CompactionStart(Record):
    commit_number: int
    started_at: float
    log_bytes: int
    """The size of all earlier commits, less what a former owner wrote after its last start."""


class LostHost(Record):
    """An engine host that has stopped answering without a drain."""

    name: str
    engine_count: int
    last_ping_at: float
    """In Unix time."""
    cell_engine_count: int = 0
    """The engines of the cell's responsive hosts just before the loss."""


class UnreportedAttempt(Record):
    """An attempt whose program has left the shard before the engine's last report."""

    tenant: str
    attempt: AttemptRecord
    usage_origin: int
    """That of the attempt's pool."""
    is_batch: bool = False


class PoolRecord(Record):
    """What a shard's next owner must know of one model's engines and usage."""

    model: str
    usage_origin: int
    """The `UsageRecord.origin` of the shard's own work in this model."""
    had_servers: bool | None
    """Whether the last enrolled engine was a real server, or None if that is unknown."""
    context_tokens: int
    """The longest context among the recent engines."""
    context_lost_at: float | None
    """The model time at which the last engine with `context_tokens` left, if it has."""
    variants: tuple[str, ...] = ()
    """The latest further names that the model's servers have listed."""
    unloaded_variants: tuple[str, ...] = ()
    """Those of `variants` whose calls no longer wait for a server."""
    variant_contexts: tuple[tuple[int, float | None], ...] = ()
    """For each of `variants`, the `context_tokens` and `context_lost_at` of its engines."""
    capability_contexts: tuple[tuple[int, float | None], ...] = ()
    """The same for each of `CAPABILITIES`."""


class ImportPosition(Record):
    """Where another cell has imported the programs that a shard has purged."""

    target: tuple[int, int]
    map_version: int
    commit_number: int
    """Each is the highest of those moves. An earlier copy of `target` lacks a program."""


class ShardRecord(Record):
    usage_origin: int
    """The `UsageTotals.last_origin`."""
    model: str
    """The fleet's first model, or empty while it has no name."""
    has_call_index: bool = False
    """False until the live programs of store schema 6 to 9 have their index rows."""
    lost_hosts: tuple[LostHost, ...] = ()
    had_servers: bool | None = None
    context_tokens: int = 0
    context_lost_at: float | None = None
    """Before store schema 15, these three are the only `PoolRecord`'s."""
    reserved: float = 0.0
    """Store schemas 12 to 14 have a value in this position."""
    purge_number: int = 0
    """The `Compaction.purge_number`, so that the next owner completes a purge."""
    peak_node_counts: dict[str, int] = {}
    """By role, the most schedulers and gateways that have run in the cell at once."""
    time_scale: float = 0.0
    """That of the writer, whose model times the log holds. It is 0 before release 0.4.0."""
    legacy_outages: Outages = ()
    """Those of `RetentionClock`."""
    unreported_attempts: tuple[UnreportedAttempt, ...] = ()
    missed_uptime_s: float | None = None
    """That of `LateChanges`."""
    pools: tuple[PoolRecord, ...] = ()
    import_positions: tuple[ImportPosition, ...] = ()
    diverted_until_uptime_s: float = 0.0
    """That of `Diversions`."""
    recovery_version: int = 0
    """That of the store when the origins in `pools` were chosen."""


class TransferredKeysRecord(Record):
    """The state of `TransferredKeys`. `call_keys` extends earlier records of the same resize."""

    untracked_version: int
    resize_id: int
    call_keys: list[bytes]


class CommitRecord(Record, Generic[State]):
    changes: list[Entry[State]]
    snapshots: list[Entry[State]]
    """The commit's share of a compaction."""
    compaction_starts: list[CompactionStart] | None = None
    """Set in the first commit of a compaction."""
    usage: list[UsageRecord] = []
    """The totals that the commit changes or compacts."""
    shard: ShardRecord | None = None
    """Set when it changes, and in the first commit of a compaction."""
    imported_prompts: list[tuple[str, int, int, int, int]] = []
    """A `PromptReference` for each prompt that came from another shard. Only backups read it."""
    written_at: float | None = None
    """The owner's model time. The times of all live programs are on that clock."""
    policy_state: bytes = b""
    """Before store schema 15, that of the only policy."""
    exported_programs: dict[str, list[bytes]] = {}
    """The changes of `ExportedPrograms`, and all of it in the first commit of a compaction."""
    uptime_s: float | None = None
    """That of `RetentionClock`. It is None before store schema 15."""
    policy_states: dict[str, bytes] = {}
    """Each model's `Policy.save_state`, every few seconds and at the start of a compaction."""
    transferred_keys: TransferredKeysRecord | None = None
    """Set when they change, and with all of them in the first commit of a compaction."""


class ImportRecord(msgspec.Struct, array_like=True):
    """The state of an `IMPORTING` row: where this shard has stored the program's first calls."""

    call_count: int = 0
    result_ids: list[int] = []
    prompt_locations: dict[int, PromptLocation] = {}
