"""Group commit for one shard: what must be stored, and what may be sent once it is."""

from collections.abc import Callable

import msgspec

from plas.protocol.calls import AnyReply, Call
from plas.protocol.engines import HostCommand
from plas.scheduler.records import ProgramRecord
from plas.scheduler.state import Program
from plas.store.interface import Batch, ProgramStatus, Read, ReadResult

# Reads share the shard's commits, so a commit takes only this much of them. The rest wait.
MAX_READ_BYTES_PER_COMMIT = 4 << 20
DEFAULT_READ_BYTES = 4096

encode_record = msgspec.msgpack.Encoder().encode


class PendingRead(msgspec.Struct):
    read: Read
    on_result: Callable[[ReadResult, float], None]
    expected_bytes: int


class Transaction(msgspec.Struct):
    """The changes since the last batch, and the messages that depend on them.

    Every reply waits for a commit, even one that changes nothing: the commit proves that this
    scheduler still owned the shard after the request arrived.
    """

    programs: dict[str, Program] = {}
    prompts: list[tuple[str, int, bytes]] = []
    results: list[tuple[str, int, bytes, Call]] = []
    dropped_prompts: list[str] = []
    dropped_results: list[str] = []
    reads: list[PendingRead] = []
    replies: list[tuple[int, AnyReply]] = []
    """Each reply with its peer."""
    commands: dict[int, list[HostCommand]] = {}
    """By the generation of the host's link. They are dropped if that generation has ended."""

    def is_empty(self) -> bool:
        return not (self.programs or self.replies or self.commands or self.reads)

    def build_batch(self, shard: int, epoch: int, number: int) -> Batch:
        return Batch(
            shard,
            epoch,
            number,
            [_encode_program(program) for program in self.programs.values()],
            self.prompts,
            [
                (key, sequence, summary, encode_record(call))
                for key, sequence, summary, call in self.results
            ],
            self.dropped_prompts,
            self.dropped_results,
            [pending.read for pending in self.reads],
        )


class CommitQueue:
    """Holds the open transaction, which every part of the shard adds to."""

    def __init__(self) -> None:
        self.transaction = Transaction()

    def mark_changed(self, program: Program) -> None:
        self.transaction.programs[program.key] = program

    def add_reply(self, peer: int, reply: AnyReply) -> None:
        self.transaction.replies.append((peer, reply))

    def add_read(
        self,
        read: Read,
        on_result: Callable[[ReadResult, float], None],
        expected_bytes: int = DEFAULT_READ_BYTES,
    ) -> None:
        """The read joins the next commit that has room for it."""
        self.transaction.reads.append(PendingRead(read, on_result, expected_bytes))

    def take_transaction(self) -> Transaction:
        transaction, self.transaction = self.transaction, Transaction()
        if len(transaction.reads) > 1:
            reads, transaction.reads = transaction.reads, []
            total_bytes = 0
            for pending in reads:
                if total_bytes and total_bytes + pending.expected_bytes > MAX_READ_BYTES_PER_COMMIT:
                    self.transaction.reads.append(pending)
                else:
                    total_bytes += pending.expected_bytes
                    transaction.reads.append(pending)
        return transaction


def _encode_program(program: Program) -> tuple[str, ProgramStatus, bytes]:
    if program.is_deleted:
        return program.key, ProgramStatus.DELETED, b""
    for call in program.open_calls.values():
        call.record.wait_started_at = call.wait_started_at
    record = ProgramRecord(
        program.admitted_at,
        program.call_count,
        program.attained_service_us,
        program.settled_service_us,
        program.prefill_tokens,
        program.decode_tokens,
        program.delay_s,
        program.last_engine,
        program.is_finished,
        [call.record for call in program.open_calls.values()],
        [attempt.record for attempt in program.attempts.values()],
    )
    status = ProgramStatus.LIVE if program.is_live else ProgramStatus.DORMANT
    return program.key, status, encode_record(record)
