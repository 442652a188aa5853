"""Group commit for one shard: what must be stored, and what may be sent once it is."""

from collections.abc import Callable

import msgspec

from plas.protocol.calls import AnyReply, Call
from plas.protocol.engines import HostCommand
from plas.scheduler.records import PACKED_LOCATION, CallRecord, CallSummary
from plas.scheduler.state import Program
from plas.store.interface import MAX_READ_BYTES, Read, ReadResult

DEFAULT_READ_BYTES = 4096
MAX_SNAPSHOT_BYTES_PER_COMMIT = 8 << 20
# A result's ID holds its commit number above this many bits, and its index in the commit below.
RESULT_INDEX_BITS = 24

encode_record = msgspec.msgpack.Encoder().encode


class PendingRead(msgspec.Struct):
    tenant: str | None
    """None for the shard's own reads."""
    read: Read
    on_result: Callable[[ReadResult, float], None]
    expected_bytes: int


class Transaction(msgspec.Struct):
    """The changes since the last batch, and the messages that depend on them.

    Every reply waits for a commit, even one that changes nothing: the commit proves that this
    scheduler still owned the shard after the request arrived.
    """

    number: int
    programs: dict[str, Program] = {}
    admitted_keys: set[str] = set()
    """The programs whose first call is in this transaction."""
    prompts: list[bytes] = []
    prompt_bytes: int = 0
    results: list[tuple[int, Call]] = []
    summaries: dict[str, list[bytes]] = {}
    """The summaries of `results`, by program."""
    snapshot_bytes: int = 0
    """The size of the histories that `reserve_snapshot` has added to this commit."""
    reads: list[PendingRead] = []
    replies: list[tuple[int, AnyReply]] = []
    """Each reply with its peer."""
    commands: dict[int, list[HostCommand]] = {}
    """By the generation of the host's link. They are dropped if that generation has ended."""

    def is_empty(self) -> bool:
        return not (self.programs or self.replies or self.commands or self.reads)


class CommitQueue:
    """Holds the open transaction, which every part of the shard adds to."""

    def __init__(self, last_commit_number: int) -> None:
        self.transaction = Transaction(last_commit_number + 1)

    def mark_changed(self, program: Program) -> None:
        self.transaction.programs[program.key] = program

    def reserve_snapshot(self, program: Program) -> bool:
        """Return whether the next commit has room for the program's history, and count it if so."""
        snapshot_bytes = self.transaction.snapshot_bytes + program.history_bytes
        if snapshot_bytes > max(MAX_SNAPSHOT_BYTES_PER_COMMIT, program.history_bytes):
            return False
        self.transaction.snapshot_bytes = snapshot_bytes
        return True

    def add_prompt(self, program: Program, record: CallRecord, content: bytes) -> None:
        """Set `record.prompt_location` to where the commit stores `content`."""
        transaction = self.transaction
        record.prompt_location = (transaction.number, transaction.prompt_bytes, len(content))
        program.logged_prompts += PACKED_LOCATION.pack(*record.prompt_location)
        transaction.prompts.append(content)
        transaction.prompt_bytes += len(content)
        transaction.programs[program.key] = program
        if record.index == 1:
            transaction.admitted_keys.add(program.key)

    def add_result(self, program: Program, summary: CallSummary, result: Call) -> None:
        """Set `summary.result_id`, and add the summary to the program's history."""
        transaction = self.transaction
        summary.result_id = transaction.number << RESULT_INDEX_BITS | len(transaction.results)
        transaction.results.append((summary.result_id, result))
        program.history[summary.call_id] = encoded_summary = encode_record(summary)
        program.history_bytes += len(encoded_summary)
        transaction.summaries.setdefault(program.key, []).append(encoded_summary)
        transaction.programs[program.key] = program

    def add_reply(self, peer: int, reply: AnyReply) -> None:
        self.transaction.replies.append((peer, reply))

    def add_read(
        self,
        tenant: str | None,
        read: Read,
        on_result: Callable[[ReadResult, float], None],
        expected_bytes: int = DEFAULT_READ_BYTES,
    ) -> None:
        """The read joins the next commit that has room for it."""
        self.transaction.reads.append(PendingRead(tenant, read, on_result, expected_bytes))

    def requeue_reads(self, reads: list[PendingRead], performed_count: int) -> None:
        """Queue the rest of a commit's `reads` again, and move the first one's tenant to the end.

        One read can fill a commit, so without this round robin one tenant's backlog delays all.
        """
        if reads:
            pending_reads = self.transaction.reads
            pending_reads[:0] = reads[performed_count:]
            pending_reads.sort(key=lambda pending: pending.tenant == reads[0].tenant)

    def take_transaction(self) -> Transaction:
        transaction = self.transaction
        self.transaction = Transaction(transaction.number + 1)
        if len(transaction.reads) > 1:
            reads, transaction.reads = transaction.reads, []
            total_bytes = 0
            for pending in reads:
                if total_bytes and total_bytes + pending.expected_bytes > MAX_READ_BYTES:
                    self.transaction.reads.append(pending)
                else:
                    total_bytes += pending.expected_bytes
                    transaction.reads.append(pending)
        return transaction
