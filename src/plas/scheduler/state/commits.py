"""Group commit for one shard: what must be stored, and what may be sent once it is."""

from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from functools import partial

import msgspec

from plas.protocol.calls import AnyReply, Call, Error, Prompt, TextDelta, TextDeltas
from plas.protocol.engines import HostCommand
from plas.protocol.frames import CommandFrame
from plas.protocol.message_sizes import measure_result
from plas.protocol.moves import Redirect
from plas.protocol.routing import split_program_key
from plas.protocol.usage import UsageRecord
from plas.scheduler.state.entities import Program, Waiter
from plas.scheduler.state.large_reads import LargeReads
from plas.scheduler.state.reads import PendingRead, ReadQueue
from plas.scheduler.state.records import PACKED_LOCATION, CallRecord, CallSummary, PromptLocation
from plas.scheduler.state.trace_records import TraceRecord
from plas.store.interface import (
    MAX_READ_BYTES,
    TOMBSTONE_STATUSES,
    Batch,
    ProgramStatus,
    PromptReference,
    ReadPrompts,
    ReadResults,
)

MAX_TRANSACTION_BYTES = 4 << 20
"""The event that takes a transaction to this size is its last one."""
ENTRY_BYTES = 2048
"""A changed program counts as this size, which limits the time that its batch takes to encode."""
MAX_SNAPSHOT_BYTES_PER_COMMIT = 8 << 20
MAX_DEFERRED_REPLY_BYTES_PER_COMMIT = 1 << 20
MIN_REPLY_BYTES = 1024
FREE_SCAN_LENGTH = 512
MAX_SCAN_LENGTH_PER_COMMIT = 100_000
"""Per tenant, in decoded call summaries, each of which takes about 2 microseconds."""
# A result's ID holds its commit number above this many bits, and its index in the commit below.
RESULT_INDEX_BITS = 24

encode_record = msgspec.msgpack.Encoder().encode


Messages = list[tuple[int, AnyReply | CommandFrame]]
"""Each message with its peer."""


class Ready(msgspec.Struct, gc=False):
    """A shard's only output."""

    batch: Batch | None
    """The next commit. The messages that depend on it are in a `Ready` after its completion."""
    messages: Messages
    """To be sent now, in order."""


class MovedRows(msgspec.Struct):
    """The writes of a resize or of retention that concern programs that are not in memory."""

    programs: dict[str, tuple[ProgramStatus, bytes]] = {}
    archived_prompts: list[PromptReference] = []
    dropped_keys: list[str] = []
    dropped_results: list[int] = []
    dropped_tombstones: dict[str, None] = {}
    """Unlike `dropped_keys`, these have no text in the log."""
    dropped_call_keys: list[tuple[str, bytes]] = []


class Transaction(msgspec.Struct):
    """The changes since the last batch, and the messages that depend on them.

    Every reply waits for a commit, even one that changes nothing: the commit proves that this
    scheduler still owned the shard after the request arrived.
    """

    number: int
    started_at: float = 0.0
    programs: dict[str, Program] = {}
    admitted_keys: set[str] = set()
    """The programs whose first call is in this transaction."""
    prompts: list[bytes] = []
    prompt_bytes: int = 0
    parameter_bytes: int = 0
    """Those of the admitted calls, and the summaries of `results`, which keep their segments."""
    results: list[tuple[int, Call]] = []
    result_bytes: int = 0
    summaries: dict[str, list[bytes]] = {}
    """The summaries of `results`, by program."""
    erased_calls: dict[str, list[CallSummary]] = {}
    """By program, the former summaries of the calls whose text this commit drops."""
    snapshot_bytes: int = 0
    """The size of the histories that `reserve_snapshot` has added to this commit."""
    attached_bytes: int = 0
    """The size of the prompts that `reserve_attachment` has added to this commit's commands."""
    reads: list[PendingRead] = []
    replies: list[tuple[int, AnyReply]] = []
    """Each reply with its peer."""
    commands: dict[int, list[HostCommand]] = {}
    """By the generation of the host's link. They are dropped if that generation has ended."""
    usage: dict[tuple[int, str], UsageRecord] = {}
    usage_history_keys: set[tuple[int, str]] = set()
    """The keys of `usage` whose `history` has changed."""
    scan_lengths: dict[str, int] = {}
    """By tenant, the work that `reserve_scan` has allowed during this transaction."""
    moved_rows: MovedRows | None = None
    call_keys: dict[str, list[bytes]] = {}
    """The new rows of the call index, by program."""
    trace_records: list[TraceRecord] = []

    def is_empty(self) -> bool:
        return not (self.programs or self.replies or self.commands or self.usage)

    def is_full(self) -> bool:
        entry_bytes = ENTRY_BYTES * len(self.programs) + self.parameter_bytes
        return self.prompt_bytes + self.result_bytes + entry_bytes >= MAX_TRANSACTION_BYTES

    def changes_program(self, key: str) -> bool:
        rows = self.moved_rows
        is_moved = rows is not None and (
            key in rows.programs or key in rows.dropped_tombstones or key in rows.dropped_keys
        )
        return is_moved or key in self.programs


class TombstoneRange(msgspec.Struct):
    """Every row of one tenant up to `last_key` is a tombstone."""

    last_key: str


class CommitQueue:
    """Holds the open transaction, and alone decides when a message leaves the shard.

    A reply or a command can reveal uncommitted state, so it waits for the open transaction. Only
    previews and frames without commands, which promise nothing, can leave before a commit.
    """

    def __init__(self, last_commit_number: int) -> None:
        self.transaction = Transaction(last_commit_number + 1)
        self.completed_number = last_commit_number
        self.trace_sink: list[TraceRecord] | None = None
        """Receives the `trace_records` of each commit. Without it, none are built."""
        self._messages: Messages = []
        self._first_preview_index = 0
        """In `_messages`, it follows the replies of all completed transactions."""
        self.previews: defaultdict[int, list[bytes]] = defaultdict(list)
        """By peer, the `TextDeltas.batches` that follow `_messages`. The previews of many frames
        thus share one message."""
        self.in_flight: deque[Transaction] = deque()
        """The transactions that have a batch and are not committed, oldest first."""
        self.queued_batches: deque[Batch] = deque()
        """Those of the last of `in_flight`, which were full before the driver could take them."""
        self.reads = ReadQueue()
        self.large_reads = LargeReads()
        self.tombstone_ranges: dict[str, TombstoneRange] = {}
        """By tenant. A commit that can write another kind of row for one removes its entry."""
        self._deferred_replies: deque[tuple[int, AnyReply, int]] = deque()

    def needs_commit(self) -> bool:
        has_work = bool(self._deferred_replies or self.reads) or self.large_reads.can_start_read()
        return has_work or not self.transaction.is_empty()

    def mark_changed(self, program: Program) -> None:
        self.transaction.programs[program.key] = program

    def has_uncommitted_change(self, key: str) -> bool:
        """Return whether a row that a completed commit has read for `key` can be out of date."""
        return any(item.changes_program(key) for item in (*self.in_flight, self.transaction))

    def add_call_keys(self, program_key: str, call_keys: list[bytes]) -> None:
        self.transaction.call_keys.setdefault(program_key, []).extend(call_keys)

    def reserve_snapshot(self, program: Program) -> bool:
        """Reserve capacity for the program's history in the next commit, or return false."""
        snapshot_bytes = self.transaction.snapshot_bytes + program.history_bytes
        if snapshot_bytes > max(MAX_SNAPSHOT_BYTES_PER_COMMIT, program.history_bytes):
            return False
        self.transaction.snapshot_bytes = snapshot_bytes
        return True

    def reserve_attachment(self, size_bytes: int) -> bool:
        """Reserve capacity for a cached prompt in the next commit's commands, or return false."""
        if self.transaction.attached_bytes >= MAX_READ_BYTES:
            return False
        self.transaction.attached_bytes += size_bytes
        return True

    def reserve_scan(self, tenant: str, length: int) -> bool:
        """Return whether `tenant` may spend the time to decode `length` summaries, and count it.

        This keeps a flood of requests for a very large program from delaying the next commit.
        """
        if length <= FREE_SCAN_LENGTH:
            return True
        previous_length = self.transaction.scan_lengths.get(tenant, 0)
        self.transaction.scan_lengths[tenant] = previous_length + length
        return previous_length < MAX_SCAN_LENGTH_PER_COMMIT

    def get_moved_rows(self) -> MovedRows:
        if self.transaction.moved_rows is None:
            self.transaction.moved_rows = MovedRows()
        return self.transaction.moved_rows

    def store_prompt(self, content: bytes) -> PromptLocation:
        transaction = self.transaction
        location = (transaction.number, transaction.prompt_bytes, len(content))
        transaction.prompts.append(content)
        transaction.prompt_bytes += len(content)
        return location

    def store_result(self, result: Call) -> int:
        """Return the ID under which the commit stores `result`."""
        transaction = self.transaction
        result_id = transaction.number << RESULT_INDEX_BITS | len(transaction.results)
        transaction.results.append((result_id, result))
        transaction.result_bytes += measure_result(result)
        return result_id

    def add_prompt(self, program: Program, record: CallRecord, content: bytes) -> None:
        """Set `record.prompt_location` to where the commit stores `content`."""
        transaction = self.transaction
        record.prompt_location = self.store_prompt(content)
        transaction.parameter_bytes += record.measure_parameters()
        program.logged_prompts += PACKED_LOCATION.pack(*record.prompt_location)
        transaction.programs[program.key] = program
        if record.index == 1:
            transaction.admitted_keys.add(program.key)

    def add_result(self, program: Program, summary: CallSummary, result: Call) -> None:
        """Set `summary.result_id`, and add the summary to the program's history."""
        transaction = self.transaction
        summary.result_id = self.store_result(result)
        program.history[summary.call_id] = encoded_summary = encode_record(summary)
        program.history_bytes += len(encoded_summary)
        transaction.parameter_bytes += len(encoded_summary)
        transaction.summaries.setdefault(program.key, []).append(encoded_summary)
        transaction.programs[program.key] = program

    def add_reply(self, peer: int, reply: AnyReply) -> None:
        self.transaction.replies.append((peer, reply))

    def add_hint(self, peer: int, reply: Error | Prompt) -> None:
        """Reply without a commit, which is safe only if no client can see `reply`.

        After an error, the gateway may only resend the request in another form.
        """
        self._messages.append((peer, reply))

    def add_stored_reply(
        self,
        peer: int,
        request_id: int,
        owner: tuple[str, str],
        reads: Sequence[tuple[ReadPrompts | ReadResults, int]],
        build_reply: Callable[..., AnyReply | None],
        on_loss: Callable[[float], None],
    ) -> None:
        """Reply after the commit that completes `reads`. See `ReadQueue.gather_values`.

        `owner` is a tenant and a program ID. `build_reply` must use no mutable state of the shard.
        It returns None if it replies later.
        """
        size_bytes = sum(read_bytes for _, read_bytes in reads)

        def send_reply(has_waited: bool, *values: list[bytes]) -> None:
            self.large_reads.end_read(peer, size_bytes)
            # A resize can have moved the program meanwhile. Its prompts outlast its results.
            if has_waited and sum(map(len, values)) < sum(_count_rows(read) for read, _ in reads):
                self._messages.append((peer, Redirect(request_id, map_version=-1)))
            elif (reply := build_reply(*values)) is not None:
                self._messages.append((peer, reply))

        def report_loss(now: float) -> None:
            self.large_reads.end_read(peer, size_bytes)
            on_loss(now)

        def start_read(has_waited: bool) -> None:
            self.reads.gather_values(*owner, reads, partial(send_reply, has_waited), report_loss)

        self.large_reads.add_read(peer, request_id, owner, size_bytes, start_read)

    def add_preview(self, waiter: Waiter, delta: TextDelta) -> None:
        """A preview waits only to stay behind an earlier reply to `waiter`.

        A stream's first one passes those of other streams, which take a gateway milliseconds.
        """
        if waiter.commit_number > self.completed_number:
            waiter.commit_number = self.transaction.number
            self.transaction.replies.append((waiter.peer, delta))
        elif waiter.previewed_id is None:
            self._messages.insert(self._first_preview_index, (waiter.peer, delta))
            self._first_preview_index += 1
        else:
            if batches := self.previews.pop(waiter.peer, None):
                self._messages.append((waiter.peer, TextDeltas(0, batches)))
            self._messages.append((waiter.peer, delta))

    def add_frame(self, peer: int, frame: CommandFrame, commit_number: int = 0) -> None:
        """Send `frame`. If it has commands, `commit_number` is that of their transaction."""
        assert not frame.commands or 0 < commit_number <= self.completed_number
        self._messages.append((peer, frame))

    def release_replies(self, transaction: Transaction) -> None:
        """Call this once `transaction` is committed."""
        self.completed_number = transaction.number
        self._close_previews()
        self._messages += transaction.replies
        self._first_preview_index = len(self._messages)
        if self.trace_sink is not None:
            self.trace_sink += transaction.trace_records

    def take_messages(self) -> Messages:
        self._close_previews()
        messages, self._messages, self._first_preview_index = self._messages, [], 0
        return messages

    def _close_previews(self) -> None:
        if self.previews:
            self._messages += [
                (peer, TextDeltas(0, batches)) for peer, batches in self.previews.items()
            ]
            self.previews.clear()

    def defer_reply(self, peer: int, reply: AnyReply, size_bytes: int) -> None:
        """Send `reply` with the next commit that has capacity for it."""
        self._deferred_replies.append((peer, reply, max(size_bytes, MIN_REPLY_BYTES)))

    def take_transaction(self) -> Transaction:
        transaction = self.transaction
        self.transaction = Transaction(transaction.number + 1)
        self.large_reads.start_reads()
        transaction.reads = self.reads.take()
        if self.tombstone_ranges:
            for program in transaction.programs.values():
                if not program.is_deleted:
                    self.tombstone_ranges.pop(program.tenant, None)
            for key, (status, _) in (transaction.moved_rows or MovedRows()).programs.items():
                if status not in TOMBSTONE_STATUSES:
                    self.tombstone_ranges.pop(split_program_key(key)[0], None)
        reply_bytes = 0
        while self._deferred_replies and reply_bytes < MAX_DEFERRED_REPLY_BYTES_PER_COMMIT:
            peer, reply, size_bytes = self._deferred_replies.popleft()
            transaction.replies.append((peer, reply))
            reply_bytes += size_bytes
        return transaction


def _count_rows(read: ReadPrompts | ReadResults) -> int:
    return len(read.references if isinstance(read, ReadPrompts) else read.result_ids)
