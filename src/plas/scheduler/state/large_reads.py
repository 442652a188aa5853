"""Reads large replies from the store no faster than their peer receives them."""

from collections import Counter
from collections.abc import Callable

import msgspec

from plas.protocol.fair_queue import FairQueue
from plas.protocol.message_sizes import MIN_BULK_BYTES

WINDOW_BYTES = 8 << 20
"""A peer gets no further large read while this much is being read for it."""


class _Backlog(msgspec.Struct):
    request_ids: FairQueue[int] = msgspec.field(default_factory=FairQueue)
    """Also those of requests that have left."""
    reads: dict[int, tuple[int, Callable[[bool], None]]] = {}
    """By request ID, the last two arguments of `add_read`."""


class LargeReads:
    def __init__(self) -> None:
        self.is_congested: Callable[[int], bool] = lambda _peer: False
        """The driver sets this."""
        self._backlogs: dict[int, _Backlog] = {}
        self._started_bytes: Counter[int] = Counter()

    def add_read(
        self,
        peer: int,
        request_id: int,
        owner: tuple[str, str],
        size_bytes: int,
        start_read: Callable[[bool], None],
    ) -> None:
        """`start_read` gets whether the read has waited. `end_read` must follow it."""
        if size_bytes < MIN_BULK_BYTES:
            start_read(False)
        elif peer not in self._backlogs and self._has_capacity(peer):
            self._started_bytes[peer] += size_bytes
            start_read(False)
        else:
            backlog = self._backlogs.setdefault(peer, _Backlog())
            backlog.request_ids.add_item(*owner, request_id)
            backlog.reads[request_id] = size_bytes, start_read

    def end_read(self, peer: int, size_bytes: int) -> None:
        if size_bytes >= MIN_BULK_BYTES:
            self._started_bytes[peer] -= size_bytes
            if not self._started_bytes[peer]:
                del self._started_bytes[peer]

    def can_start_read(self) -> bool:
        return any(map(self._has_capacity, self._backlogs))

    def start_reads(self) -> None:
        for peer, backlog in list(self._backlogs.items()):
            while backlog.reads and self._has_capacity(peer):
                if read := backlog.reads.pop(backlog.request_ids.take_item(), None):
                    size_bytes, start_read = read
                    self._started_bytes[peer] += size_bytes
                    start_read(True)
            if not backlog.reads:
                del self._backlogs[peer]

    def discard_request(self, peer: int, request_id: int) -> None:
        if backlog := self._backlogs.get(peer):
            backlog.reads.pop(request_id, None)

    def remove_peer(self, peer: int) -> None:
        self._backlogs.pop(peer, None)

    def _has_capacity(self, peer: int) -> bool:
        return self._started_bytes[peer] < WINDOW_BYTES and not self.is_congested(peer)
