"""What the clients sent and received. Times are those of the simulation."""

import math
from dataclasses import dataclass, field


@dataclass
class Request:
    method: str
    path: str
    headers: dict = field(default_factory=dict)
    body: dict | None = None


@dataclass
class Reply:
    """A result, or 410 if `text` is None."""

    sent_at: float
    received_at: float
    program_id: str | None
    text: str | None
    model: str | None = None


@dataclass
class CallHistory:
    request: Request
    call_id: str | None
    """None until a reply names the ID that the gateway has generated."""
    output_tokens: int
    first_sent_at: float
    is_generated: bool = False
    is_admitted: bool = False
    program_id: str | None = None
    replies: list = field(default_factory=list)
    cancelled_at: float = math.inf
    """When a reply first said that the retirement of its model has cancelled it."""

    def find_result(self, before=math.inf):
        return next((r for r in self.replies if r.text and r.received_at < before), None)


@dataclass
class ProgramHistory:
    finish_sent_at: float = math.inf
    is_finished: bool = False
    deletion_sent_at: float = math.inf
    deletions: list = field(default_factory=list)
    """When each reply that reported the program as deleted arrived."""
    confirmed_deletions: list = field(default_factory=list)
    """When each deletion that has succeeded was sent, and when its reply arrived."""

    def get_deleted_at(self):
        return min(self.deletions, default=math.inf)


@dataclass
class AgentHistory:
    name: str
    tenant: str
    kind: str
    calls: list = field(default_factory=list)
    programs: dict = field(default_factory=dict)
    has_unknown_calls: bool = False
    """A request without a call ID had no reply, so an unknown program can hold the agent's text."""

    tenant_deleted_at: float = math.inf
    retention_s: float | None = None

    @property
    def marker(self):
        """Every prompt of the agent contains this text."""
        return f"<private text of {self.name}>"

    def get_program(self, program_id):
        return self.programs.setdefault(program_id, ProgramHistory())

    def list_calls(self, program_id):
        return [call for call in self.calls if call.program_id == program_id]

    def can_forget(self, calls):
        """Return whether the tombstone of a program with only `calls` expires."""
        is_inferred = self.kind not in ("native", "explicit")
        return bool(self.retention_s) and is_inferred and all(call.is_generated for call in calls)

    def can_be_absent(self, calls, response):
        """Return whether that tombstone can have expired before `response` arrived."""
        if not self.can_forget(calls):
            return False
        last_sent_at = max(call.first_sent_at for call in calls)
        return last_sent_at + self.retention_s <= response.received_at

    def can_reuse(self, program_id):
        """Return whether a later program can have got the ID of an expired one."""
        return self.can_forget(self.list_calls(program_id)[:1])

    def get_deleted_at(self, call):
        """Return when the client learned that the program of `call` was deleted."""
        program = self.get_program(call.program_id)
        if not self.can_reuse(call.program_id):
            return program.get_deleted_at()
        admitted_at = result.received_at if (result := call.find_result()) else math.inf
        times = [reply.received_at for reply in call.replies if reply.text is None]
        times += [end for start, end in program.confirmed_deletions if start >= admitted_at]
        return min(times, default=math.inf)
