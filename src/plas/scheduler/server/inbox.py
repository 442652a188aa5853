"""The messages that a scheduler has received and not yet handled."""

from collections import deque
from collections.abc import Iterator

import msgspec

from plas.protocol.calls import CountTokens, GetCall, ProgramRequest, Submit, Unsubscribe
from plas.protocol.frames import ReportFrame
from plas.protocol.rpc import Connection
from plas.protocol.usage import GetUsage, GetUsageHistory
from plas.protocol.wire import Ping, ToScheduler

MAX_REQUESTS_PER_COMMIT = 128
"""Without a limit, a backlog passes each role as one batch while the other roles are idle, and the
throughput stays below the load. See journal/call-rate-limit.md."""
REQUEST_OVERHEAD_BYTES = 1024
USAGE_PAGE_BYTES = 512 << 10


class QueuedRequest(msgspec.Struct, gc=False):
    connection: Connection
    request: ProgramRequest | GetUsage
    size_bytes: int
    """The result of `measure_request`."""
    unsubscribe: Unsubscribe | None = None
    """That of `request`, if it has arrived meanwhile."""


def measure_request(request: ProgramRequest | GetUsage) -> int:
    """Return the approximate memory that `request` holds until its commit ends."""
    if type(request) is Submit:
        return REQUEST_OVERHEAD_BYTES + len(request.content) + len(request.sampling.options)
    if type(request) is CountTokens:
        return REQUEST_OVERHEAD_BYTES + len(request.content) + len(request.options)
    if type(request) is GetUsageHistory and (request.tenant is not None or request.counts_calls):
        return REQUEST_OVERHEAD_BYTES
    return USAGE_PAGE_BYTES if isinstance(request, GetUsage) else REQUEST_OVERHEAD_BYTES


def has_priority(request: ProgramRequest | GetUsage) -> bool:
    """Return whether `request` is no new work, and needs no earlier request."""
    if type(request) is GetCall:
        return bool(request.claimant or request.has_output)
    return isinstance(request, GetUsage)


class Inbox:
    """Other messages pass the requests, so a backlog delays no ping or host report.

    A *round* has the messages that waited at its start, and can take many events. A request follows
    the round that has all earlier messages, such as the `Unsubscribe` before a retry.
    """

    def __init__(self) -> None:
        self.pings: deque[tuple[Connection, Ping]] = deque()
        """These also pass the round."""
        self.requests: deque[QueuedRequest] = deque()
        self.request_bytes = 0
        self._priority_requests: deque[QueuedRequest] = deque()
        self._by_request_id: dict[tuple[Connection, int], QueuedRequest] = {}
        self._messages: dict[Connection, deque[ToScheduler]] = {}
        self._round: dict[Connection, deque[ToScheduler]] = {}
        self._due_request_count = 0
        """So many `requests` precede the round."""

    def has_backlog(self) -> bool:
        """Return whether the last event has left work that is due."""
        return bool(self.requests or self._priority_requests or self._round)

    def has_messages(self) -> bool:
        return bool(self._messages)

    def list_delayed_hosts(self) -> list[Connection]:
        """Return the connections whose frames wait for a round that takes several events."""
        if not self._round:
            return []
        queues = (*self._round.items(), *self._messages.items())
        return [key for key, messages in queues if ReportFrame in map(type, messages)]

    def add_request(self, connection: Connection, request: ProgramRequest | GetUsage) -> None:
        queued = QueuedRequest(connection, request, measure_request(request))
        self.request_bytes += queued.size_bytes
        self._by_request_id[connection, request.request_id] = queued
        (self._priority_requests if has_priority(request) else self.requests).append(queued)

    def add_unsubscribe(self, connection: Connection, unsubscribe: Unsubscribe) -> None:
        """It passes the backlog, but not its request, so no result can come between the two."""
        if queued := self._by_request_id.get((connection, unsubscribe.request_id)):
            queued.unsubscribe = unsubscribe
        self.add_message(connection, unsubscribe)

    def add_message(self, connection: Connection, message: ToScheduler) -> None:
        if type(message) is Ping:
            self.pings.append((connection, message))
        elif (messages := self._messages.get(connection)) is None:
            self._messages[connection] = deque([message])
        else:
            messages.append(message)

    def return_message(self, connection: Connection, message: ToScheduler) -> None:
        """Put the remainder of the last taken message first. The caller must stop taking."""
        self._round.setdefault(connection, deque()).appendleft(message)

    def take_round(self) -> Iterator[tuple[Connection, ToScheduler]]:
        """Continue the round, or start the next one. The caller can stop at any message."""
        if not self._round:
            self._round, self._messages = self._messages, {}
            self._due_request_count = len(self.requests)
        for connection in list(self._round):
            yield from _take_messages(self._round, connection)

    def take_early_messages(
        self, connection: Connection
    ) -> Iterator[tuple[Connection, ToScheduler]]:
        """Yield the messages of `connection` before their round."""
        yield from _take_messages(self._round, connection)
        yield from _take_messages(self._messages, connection)

    def take_requests(self, max_count: int) -> Iterator[QueuedRequest]:
        """The two queues take turns. The caller can stop at any request."""
        for index in range(0 if self._round else max_count):
            if self._priority_requests and not (index % 2 and self._due_request_count):
                queued = self._priority_requests.popleft()
            elif self._due_request_count:
                queued = self.requests.popleft()
                self._due_request_count -= 1
            else:
                return
            self.request_bytes -= queued.size_bytes
            self._by_request_id.pop((queued.connection, queued.request.request_id), None)
            yield queued

    def discard_messages(self, connection: Connection) -> None:
        self._round.pop(connection, None)
        self._messages.pop(connection, None)


def _take_messages(
    by_connection: dict[Connection, deque[ToScheduler]], connection: Connection
) -> Iterator[tuple[Connection, ToScheduler]]:
    while messages := by_connection.get(connection):
        if len(messages) == 1:
            del by_connection[connection]
        yield connection, messages.popleft()
