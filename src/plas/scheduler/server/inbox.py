"""The messages that a scheduler has received and not yet handled."""

from collections import deque

from plas.protocol.calls import CountTokens, ProgramRequest, Submit
from plas.protocol.rpc import Connection
from plas.protocol.wire import ToScheduler

MAX_REQUESTS_PER_COMMIT = 128
"""Without a limit, a backlog passes each role as one batch while the other roles are idle, and the
throughput stays below the load. See journal/call-rate-limit.md."""
REQUEST_OVERHEAD_BYTES = 1024

QueuedRequest = tuple[Connection, ProgramRequest, int]
"""The last item is the result of `measure_request`."""


def measure_request(request: ProgramRequest) -> int:
    """Return the approximate memory that `request` holds until its commit ends."""
    if type(request) is Submit:
        return REQUEST_OVERHEAD_BYTES + len(request.content) + len(request.sampling.options)
    if type(request) is CountTokens:
        return REQUEST_OVERHEAD_BYTES + len(request.content) + len(request.options)
    return REQUEST_OVERHEAD_BYTES


class Inbox:
    """Other messages pass the requests for programs, so a backlog delays no ping or host report."""

    def __init__(self) -> None:
        self.requests: deque[QueuedRequest] = deque()
        self.request_bytes = 0
        self._messages: dict[Connection, list[ToScheduler]] = {}

    def add_request(self, connection: Connection, request: ProgramRequest) -> None:
        size_bytes = measure_request(request)
        self.request_bytes += size_bytes
        self.requests.append((connection, request, size_bytes))

    def add_message(self, connection: Connection, message: ToScheduler) -> None:
        self._messages.setdefault(connection, []).append(message)

    def take_requests(self, max_count: int) -> list[QueuedRequest]:
        taken = [self.requests.popleft() for _ in range(min(max_count, len(self.requests)))]
        self.request_bytes -= sum([size_bytes for _, _, size_bytes in taken])
        return taken

    def take_messages(
        self, only_connection: Connection | None = None
    ) -> dict[Connection, list[ToScheduler]]:
        if only_connection is not None:
            return {only_connection: self._messages.pop(only_connection, [])}
        messages, self._messages = self._messages, {}
        return messages
