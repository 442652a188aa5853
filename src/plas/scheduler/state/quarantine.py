"""The requests, calls, programs and engines that have stopped a shard repeatedly."""

from typing import Literal

from plas.protocol.calls import Request, Submit
from plas.protocol.routing import build_program_key

QUARANTINE_CAUSE = "an internal error has stopped the shard twice while it handled this call"
"""The `Call.error` of a quarantined call."""

Suspect = tuple[Literal["request", "call", "program", "engine"], *tuple[str, ...]]
"""The kind of an exception's probable cause, and the IDs that outlast the shard's epoch."""


def identify_request(request: object) -> Suspect:
    """A request that names no program is identified by its type alone."""
    kind = type(request).__name__
    if type(request) is Submit and request.retry_key:  # Each retry has another call ID.
        return "request", kind, request.tenant, request.retry_key.hex()
    if isinstance(request, Request):
        return "request", kind, request.tenant, request.program_id, getattr(request, "call_id", "")
    return "request", kind


class Quarantine:
    """The driver changes `suspects`, and passes the same object to each epoch of the shard."""

    def __init__(self) -> None:
        self.suspects: set[Suspect] = set()

    def has_request(self, request: object) -> bool:
        return identify_request(request) in self.suspects or (
            isinstance(request, Request)
            and ("program", build_program_key(request.tenant, request.program_id)) in self.suspects
        )

    def has_call(self, program_key: str, call_id: str) -> bool:
        return bool(self.suspects) and not self.suspects.isdisjoint(
            [("call", program_key, call_id), ("program", program_key)]
        )

    def has_engine(self, name: str) -> bool:
        return ("engine", name) in self.suspects
