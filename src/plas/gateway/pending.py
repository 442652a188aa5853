"""The state of a request that a gateway has accepted and not yet answered."""

import asyncio
import math
from abc import ABC, abstractmethod
from collections.abc import Callable

import msgspec

from plas.cluster.directory import Owner
from plas.http.exchange import HttpError
from plas.protocol import calls
from plas.protocol.calls import AnyReply, GetStats, Request
from plas.protocol.rpc import Connection


class Operation(ABC):
    """One request to a shard, from its first send to `handle_reply` or `handle_error`."""

    request: Request | GetStats
    resubmissions: dict[str, Callable[[], None]] | None = None
    """By error code: submits the call in another form, which avoids that error."""
    buffered_bytes = 0
    """The size of what is kept only for a resend."""
    send_count = 0
    queue: "ShardQueue"
    connection: Connection | None = None
    unconfirmed_since: float | None = None
    """None while the current owner is known to hold the request."""
    wait_deadline = math.inf
    timer: asyncio.TimerHandle

    @abstractmethod
    def handle_reply(self, reply: AnyReply) -> None: ...

    @abstractmethod
    def handle_error(self, error: HttpError) -> None: ...

    def handle_progress(self, reply: calls.CallState | calls.TextDelta) -> None:  # noqa: B027
        """Receive a reply that is not the last: the call is admitted, or has more output."""


class Usage(msgspec.Struct, gc=False):
    """Totals over pending operations."""

    request_count: int = 0
    buffered_bytes: int = 0


class ShardQueue:
    def __init__(self, owner: Owner, cell_usage: Usage) -> None:
        self.owner = owner
        self.cell_usage = cell_usage
        self.operations: dict[Operation, None] = {}
        """In order of arrival, so that a call is resent after its dependencies."""


class FutureOperation(Operation):
    def __init__(self, future: asyncio.Future[AnyReply]) -> None:
        self.future = future

    def handle_reply(self, reply: AnyReply) -> None:
        if not self.future.done():
            self.future.set_result(reply)

    def handle_error(self, error: HttpError) -> None:
        if not self.future.done():
            self.future.set_exception(error)
