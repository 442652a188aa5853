"""Shares the reads that fit one commit between tenants, and between each tenant's programs."""

from collections.abc import Callable, Sequence
from functools import partial

import msgspec

from plas.protocol.calls import Error
from plas.protocol.fair_queue import FairQueue
from plas.scheduler.state.lost_data import needs_lost_value
from plas.store.interface import MAX_READ_BYTES, Read, ReadResult

MIN_READ_BYTES = 16 << 10
"""Each read counts as at least this size, which limits the number of reads in a commit."""
MAX_PENDING_READS = 200_000


def build_loss_error(request_id: int) -> Error:
    message = "the store has lost data of this program on a damaged disk; see the scheduler's log"
    return Error(request_id, "data_lost", message)


class PendingRead(msgspec.Struct):
    tenant: str
    program_id: str
    """Both are empty for the shard's own reads."""
    read: Read
    on_success: Callable[[ReadResult, float], None]
    expected_bytes: int = MIN_READ_BYTES
    on_loss: Callable[[float], None] | None = None
    """Replaces `on_success` if the store has lost data that the read needs."""
    accepts_loss: bool = False
    """Whether `on_success` also gets the result with an `error`, if its rows can be deleted."""

    def on_result(self, result: ReadResult, now: float) -> None:
        if needs_lost_value(self.read):
            result = ReadResult(error="an earlier shard has lost this value")
        if not result.error or (self.accepts_loss and not result.is_page_invalid):
            self.on_success(result, now)
        elif self.on_loss is not None:
            self.on_loss(now)


class ReadQueue:
    """A round robin over tenants, then over programs.

    One read can fill a commit, so in a FIFO queue one program's backlog would delay all others.
    Reads complete in any order: one that did not fit its commit follows the commits in flight.
    """

    def __init__(self) -> None:
        self._queue: FairQueue[PendingRead] = FairQueue()

    def __len__(self) -> int:
        return len(self._queue)

    def is_full(self, tenant: str) -> bool:
        """Return whether `tenant` must add no read. A tenant without pending reads always can."""
        return len(self._queue) >= MAX_PENDING_READS and self._queue.has_tenant(tenant)

    def add(self, pending: PendingRead) -> None:
        self._queue.add_item(pending.tenant, pending.program_id, pending)

    def gather_values(
        self,
        tenant: str,
        program_id: str,
        reads: Sequence[tuple[Read, int]],
        on_values: Callable[..., None],
        on_loss: Callable[[float], None] | None = None,
        accepts_loss: bool = False,
    ) -> None:
        """Pass each read's values to `on_values`. `reads` come with their expected sizes.

        With `accepts_loss`, the values of a read whose data is lost are None.
        """
        values: dict[int, list[bytes] | None] = {}

        def report_first_loss(now: float) -> None:
            nonlocal on_loss
            if on_loss is not None:
                on_loss(now)
            on_loss = None

        def keep_values(position: int, result: ReadResult, _now: float) -> None:
            values[position] = None if result.error else result.values
            if len(values) == len(reads):
                on_values(*(values[key] for key in sorted(values)))

        for position, (read, size_bytes) in enumerate(reads):
            on_result = partial(keep_values, position)
            pending = PendingRead(tenant, program_id, read, on_result, size_bytes)
            pending.on_loss, pending.accepts_loss = report_first_loss, accepts_loss
            self.add(pending)

    def requeue(self, reads: list[PendingRead]) -> None:
        """Put `reads`, which were taken but not performed, before all other reads."""
        for pending in reversed(reads):
            self._queue.add_first_item(pending.tenant, pending.program_id, pending)

    def take(self) -> list[PendingRead]:
        """Remove and return reads until their expected size reaches `MAX_READ_BYTES`."""
        reads, total_bytes = [], 0
        while self._queue and total_bytes < MAX_READ_BYTES:
            reads.append(pending := self._queue.take_item())
            total_bytes += max(pending.expected_bytes, MIN_READ_BYTES)
        return reads
