"""The slots of a server that long streams must leave to other calls (P5).

A stream with output cannot be preempted, so its promotion does not open the reserve to it.
"""

import math
from collections import Counter
from collections.abc import Callable
from typing import Literal

from plas.engine.adapter.attempt import Attempt
from plas.engine.adapter.slots import SlotLimit
from plas.policy.batching import is_long_stream

MIN_RESERVING_SLOT_COUNT = 4
"""A smaller server would lose a third or more of its capacity to a reserved slot."""
RESERVED_SLOT_SHARE = 1 / 32

Measurement = Literal[
    "none",  # The server cannot be measured, so only a stated limit has a reserve.
    "partial",  # It has at least `measured_count` slots. Further long streams wait for more.
    "complete",  # It has queued a probe beyond `measured_count` requests.
]


def count_reserved_slots(slot_count: int) -> int:
    is_reserving = slot_count >= MIN_RESERVING_SLOT_COUNT
    return math.ceil(RESERVED_SLOT_SHARE * slot_count) if is_reserving else 0


def _is_long_stream(attempt: Attempt) -> bool:
    return is_long_stream(attempt.is_streaming, attempt.count_max_output_tokens())


class _LongStreams:
    def __init__(self) -> None:
        self.attempts: set[Attempt] = set()
        self.counts: Counter[str] = Counter()
        """By tenant. No count is 0."""

    def set_member(self, attempt: Attempt, is_member: bool) -> None:
        if is_member != (attempt in self.attempts):
            self.attempts ^= {attempt}
            self.counts[tenant := attempt.dispatch.tenant] += 1 if is_member else -1
            if not self.counts[tenant]:
                del self.counts[tenant]


class SlotReserve:
    """A tenant's long streams take reserved slots while it has fewer streams than the reserve has
    slots. The last of several reserved slots takes no long stream.
    """

    def __init__(self, slots: SlotLimit) -> None:
        self.measurement: Measurement = "none"
        self.measured_count = 0
        """The most requests that the server's load reports have shown running."""
        self.request_measurement: Callable[[], None] = lambda: None
        self._slots = slots
        self._open, self._waiting = _LongStreams(), _LongStreams()

    def update_attempt(self, attempt: Attempt, *, is_open: bool, is_waiting: bool) -> None:
        is_long = attempt.conversation is not None and _is_long_stream(attempt)
        self._open.set_member(attempt, is_long and is_open)
        self._waiting.set_member(attempt, is_long and is_waiting)
        if is_long and self.needs_measurement():
            self.request_measurement()

    def count_streams(self) -> int:
        """Count the long streams that are open or waiting."""
        return len(self._open.attempts) + len(self._waiting.attempts)

    def needs_measurement(self) -> bool:
        """Return whether more measured slots could let another long stream start."""
        # The shard sends no streams that a complete measurement excludes.
        stream_count = self.count_streams() + (self.measurement == "complete")
        return stream_count > self._count_unreserved_slots(self._get_measured_slot_count())

    def is_exhausted(self) -> bool:
        """Return whether the open and waiting long streams suffice to fill the unreserved slots."""
        slot_count = self._get_slot_count()
        limit = self._count_unreserved_slots(slot_count) if slot_count else math.inf
        return self.count_streams() >= min(limit, self._slots.count)

    def excludes_attempt(self, attempt: Attempt) -> bool:
        if not _is_long_stream(attempt):
            return False
        if self.measurement == "partial":
            limit = self._count_unreserved_slots(self._get_measured_slot_count())
            return len(self._open.attempts) >= limit
        return self._open.counts[attempt.dispatch.tenant] >= self._compute_tenant_limit()

    def list_excluded_tenants(self) -> list[str]:
        """A partial measurement excludes none, because it holds a stream for only a moment."""
        if (limit := self._compute_tenant_limit()) == math.inf:
            return []
        if not limit:
            return list(self._open.counts.keys() | self._waiting.counts.keys())
        return [tenant for tenant, count in self._open.counts.items() if count >= limit]

    def count_waiting_streams(self, tenants: list[str]) -> int:
        return sum(map(self._waiting.counts.get, tenants, [0] * len(tenants)))

    def _compute_tenant_limit(self) -> float:
        """Return the number of a tenant's open long streams at which it gets no further one."""
        slot_count, open_count = self._get_slot_count(), len(self._open.attempts)
        reserved_count = count_reserved_slots(slot_count)
        if not reserved_count or open_count < slot_count - reserved_count:
            return math.inf
        return 0 if reserved_count > 1 and open_count >= slot_count - 1 else reserved_count

    def _get_slot_count(self) -> int:
        """Return 0 if the server's limit is unknown."""
        if self._slots.max_count < math.inf:
            return int(self._slots.max_count)
        return self.measured_count if self.measurement == "complete" else 0

    def _get_measured_slot_count(self) -> int:
        """A server with fewer slots than this has no reserve that a stream could take."""
        return max(self.measured_count, MIN_RESERVING_SLOT_COUNT)

    @staticmethod
    def _count_unreserved_slots(slot_count: int) -> int:
        return slot_count - count_reserved_slots(slot_count)
