"""The state of a request that a gateway has accepted and not yet answered."""

import asyncio
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable

import msgspec

from plas.gateway.abandonments import RecentAbandonments
from plas.gateway.http.exchange import Exchange, HttpError
from plas.protocol import calls
from plas.protocol.calls import AnyReply, Request
from plas.protocol.rpc import Connection
from plas.protocol.wire import ShardRequest
from plas.runtime.directory import Owner

Resubmitter = Callable[[calls.Error], Callable[[], None] | None]
"""Returns a function that submits the call in a form that avoids the error, if there is one."""


class Operation(ABC):
    """One request to a shard, from its first send to `handle_reply` or `handle_error`."""

    __slots__ = (
        "buffered_bytes",
        "connection",
        "fallback_id",
        "is_admitted",
        "is_resent",
        "map_version",
        "model_usage",
        "owner_epoch",
        "previewed_attempt",
        "queue",
        "request",
        "resubmit",
        "retained_bytes",
        "retry_key",
        "tenant_usage",
        "timer_slot",
        "unconfirmed_since",
        "wait_deadline",
    )

    # `Owners.start` sets all of these.
    request: Request | ShardRequest
    buffered_bytes: int
    """The size of what is kept only for a resend."""
    retained_bytes: int
    """The size of what is kept for `encode_whole_prompt`."""
    resubmit: Resubmitter | None
    is_admitted: bool
    """Whether `request` is the `GetCall` that has replaced an admitted `Submit`."""
    is_resent: bool
    """Whether an owner can have accepted an earlier send of it."""
    fallback_id: str
    """The program ID to try if that of `request` is unknown, or ""."""
    retry_key: bytes
    """That of the admitted `Submit`, if `is_admitted`."""
    queue: "ShardQueue"
    owner_epoch: int
    """That of the shard when the request joined `queue`."""
    map_version: int
    """That of the slot map when the request started."""
    tenant_usage: "Usage | None"
    """None without API keys, since a client can then name any tenant."""
    model_usage: "Usage | None"
    """Set from the call's admission on, in a fleet with several models."""
    previewed_attempt: int | None
    """The `attempt` of its latest `TextDelta`."""
    connection: Connection | None
    unconfirmed_since: float | None
    """None while the current owner is known to hold the request."""
    wait_deadline: float
    timer_slot: set["Operation"]

    @abstractmethod
    def handle_reply(self, reply: AnyReply) -> None: ...

    @abstractmethod
    def handle_error(self, error: HttpError) -> None: ...

    def build_abandonment(self) -> calls.AbandonCall | None:
        """Return None unless this waits for an admitted call without a client's ID."""
        request = self.request
        if not (self.is_admitted and type(request) is calls.GetCall and request.claimant):
            return None
        ids = (request.tenant, request.program_id, request.call_id, request.claimant)
        return calls.AbandonCall(request.request_id, request.shard, *ids, self.retry_key)

    def get_exchange(self) -> Exchange | None:
        """Return the request that this operation answers, or None if a task awaits it."""
        return None

    def has_started_response(self) -> bool:
        return False

    def get_admission_timeout_s(self) -> float | None:
        """Return the rest of a batch program's wait for admission, or None for `wait_deadline`."""
        return None

    def encode_whole_prompt(self) -> bytes | None:
        """Return a `SupplyPrompt.content`, or None if the request does not have the prompt."""
        return None

    def shrink_body(self, has_output: bool) -> int:
        """Free or compress what `encode_whole_prompt` needs, and return its new size."""
        return self.retained_bytes

    def handle_progress(self, reply: calls.Admitted | calls.TextDelta) -> None:  # noqa: B027
        """Receive a reply that is not the last."""

    def handle_text(self, channel: int, offset: int, text: str) -> None:
        """Receive a preview whose `offset` is not 0."""
        self.handle_progress(calls.TextDelta(0, offset, text, channel))


class Usage(msgspec.Struct, gc=False):
    """Totals over pending operations."""

    request_count: int = 0
    buffered_bytes: int = 0


class ShardQueue:
    def __init__(self, owner: Owner, cell: int, cell_usage: Usage) -> None:
        self.cell = cell
        self.owner = owner
        self.cell_usage = cell_usage
        self.operations: dict[Operation, None] = {}
        """In order of arrival, so that a call is resent after its dependencies."""
        self.abandonments = RecentAbandonments()
        self.large_result_at = 0.0
        """When the shard's last large result has arrived."""
        self.deferred: deque[Operation] = deque()
        """Resends that an overloaded owner has rejected."""


class FutureOperation(Operation):
    def __init__(self, future: asyncio.Future[AnyReply]) -> None:
        self.future = future

    def handle_reply(self, reply: AnyReply) -> None:
        if not self.future.done():
            self.future.set_result(reply)

    def handle_error(self, error: HttpError) -> None:
        if not self.future.done():
            self.future.set_exception(error)
