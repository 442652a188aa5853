"""The queue in front of a real server, as an `Engine`. A sans-I/O state machine.

At most `concurrency` attempts hold a slot; the others wait here, where their order can still
change. An attempt with a slot loads its prompt, gets a grant for the most that its request could
cost, and only then is sent, because a server cannot stop at a ceiling (P3).
"""

import math
from collections.abc import Callable
from typing import Any, Protocol

from plas.engine.adapter.attempt import Attempt, Outcome, Request
from plas.engine.adapter.chunks import Chunk
from plas.engine.adapter.requests import Conversation, RequestBuilder, bound_prompt_tokens
from plas.protocol.engines import (
    Abort,
    Dispatch,
    EngineCommand,
    EngineReport,
    EngineSpec,
    EngineStatus,
    Grant,
    Progress,
    ReleaseContext,
    SetService,
    Work,
)

QUANTUM_TOKENS = 256
"""A request is not preempted before it has generated this many tokens."""


class Server(Protocol):
    """The I/O of a `ServerEngine`. No method calls back into the engine before it returns."""

    def load_conversation(self, dispatch: Dispatch) -> None:
        """Answer with `accept_conversation`."""

    def send_request(self, dispatch: Dispatch, body: dict[str, Any]) -> None:
        """Answer with any number of `accept_chunk`, then `end_attempt`."""

    def cancel_operation(self, attempt_id: int) -> None:
        """Stop the attempt's operation, if it has one, and send no more answers for it."""


class ServerEngine:
    def __init__(
        self,
        spec: EngineSpec,
        server: Server,
        builder: RequestBuilder,
        concurrency: int,
        context_tokens: int,
        promotion_threshold_s: float,
        get_cache_salt: Callable[[str], str | None],
    ) -> None:
        self.spec = spec
        self.reports: list[EngineReport] = []
        self.next_event_at = math.inf
        self._server = server
        self._builder = builder
        self._concurrency = concurrency
        self._context_tokens = context_tokens
        self._promotion_threshold_s = promotion_threshold_s
        self._get_cache_salt = get_cache_salt
        self._waiting: dict[int, Attempt] = {}
        self._running: dict[int, Attempt] = {}
        self._is_suspended = False
        self._status: EngineStatus | None = None

    def handle_command(self, command: EngineCommand, now: float) -> None:
        if isinstance(command, ReleaseContext):
            return  # The server manages its own cache.
        if isinstance(command, Dispatch):
            can_continue = self._builder.can_continue(command.sampling)
            self._waiting[command.attempt_id] = Attempt(command, can_continue, now)
        attempt = self._waiting.get(command.attempt_id) or self._running.get(command.attempt_id)
        if attempt is None:
            return
        if isinstance(command, Abort):
            self._finish_attempt(attempt, "aborted", "aborted", now)
        elif isinstance(command, Grant):
            attempt.ceiling_us = max(attempt.ceiling_us, command.ceiling_us)
        elif isinstance(command, SetService):
            attempt.attained_service_us = command.attained_service_us
        elif not isinstance(command, Dispatch):
            attempt.is_streaming = True
        self.advance(now)

    def accept_conversation(self, attempt_id: int, conversation: Conversation, now: float) -> None:
        attempt = self._running[attempt_id]
        attempt.conversation = conversation
        self._prepare_request(attempt, now)
        self.advance(now)

    def accept_chunk(self, attempt_id: int, chunk: Chunk, now: float) -> None:
        attempt = self._running[attempt_id]
        completion = attempt.completion
        assert completion is not None
        earlier_token_count = completion.count_tokens()
        attempt.add_chunk(chunk)
        if completion.count_tokens() > earlier_token_count:
            attempt.record_progress(now)
            if earlier_token_count < QUANTUM_TOKENS <= completion.count_tokens():
                self.advance(now)

    def end_attempt(self, attempt_id: int, outcome: Outcome, reason: str, now: float) -> None:
        """For the outcome `completed`, the response has ended, and `reason` is not used."""
        attempt = self._running[attempt_id]
        if outcome == "completed":
            assert attempt.completion is not None
            reason = attempt.completion.finish_reason or "stop"
            if reason not in ("length", "content_filter"):
                reason = "stop"
        self._finish_attempt(attempt, outcome, reason, now)
        self.advance(now)

    def abandon_attempts(self, reason: str, now: float) -> None:
        """End every attempt. One that has sent no request is retried at no charge."""
        for attempt in self._list_attempts():
            outcome: Outcome = "aborted" if attempt.completion is None else "lost"
            self._finish_attempt(attempt, outcome, reason, now)

    def advance(self, now: float) -> None:
        self.next_event_at = math.inf
        if self._is_suspended:
            return
        while self._waiting:
            attempt = min(self._waiting.values(), key=lambda item: self._get_order(item, now))
            is_promoted = self._is_promoted(attempt, now)
            if len(self._running) >= self._concurrency and not (
                is_promoted and self._preempt_attempt(now)
            ):
                break
            attempt.was_promoted |= is_promoted
            self._assign_slot(attempt, now)
        for attempt in self._running.values():
            request = attempt.request
            if request and request.completion is None and not attempt.compute_missing_grant_us():
                attempt.start_request(now)
                self._server.send_request(attempt.dispatch, request.body)
        for attempt in self._waiting.values():
            if not self._is_promoted(attempt, now):
                promotion_at = attempt.progressed_at + self._promotion_threshold_s
                self.next_event_at = min(self.next_event_at, promotion_at)
        self._report_status(now)

    def report_progress(self, now: float, min_interval_s: float, streaming_only: bool) -> None:
        self.reports += [
            attempt.build_progress(now)
            for attempt in self._list_attempts()
            if (attempt.is_streaming or not streaming_only)
            and now - attempt.reported_at >= min_interval_s
            and attempt.has_unreported_text()
        ]

    def snapshot_attempts(self, now: float) -> list[Progress]:
        self._status = None  # A new owner has not seen it.
        self._report_status(now)
        return [
            attempt.build_progress(now, has_whole_text=True) for attempt in self._list_attempts()
        ]

    def get_work(self, now: float) -> list[Work]:
        return [attempt.build_work() for attempt in self._list_attempts()]

    def suspend(self, now: float) -> None:
        """Send no more requests. Open ones cannot be paused, and their grants cover them."""
        self._is_suspended = True
        self.advance(now)

    def resume(self, now: float) -> None:
        self._is_suspended = False
        self.advance(now)

    def _list_attempts(self) -> list[Attempt]:
        return [*self._running.values(), *self._waiting.values()]

    def _is_promoted(self, attempt: Attempt, now: float) -> bool:
        return now >= attempt.progressed_at + self._promotion_threshold_s

    def _get_order(self, attempt: Attempt, now: float) -> tuple[int, float]:
        """Rank 0 is promoted. Each further rank holds twice the service of the one before."""
        if self._is_promoted(attempt, now):
            # A wait in the shard's queue beyond the threshold must not starve earlier arrivals.
            return 0, max(attempt.progressed_at, attempt.arrived_at - self._promotion_threshold_s)
        service_ms = (attempt.attained_service_us + attempt.service_us) // 1000
        return 1 + service_ms.bit_length(), attempt.progressed_at

    def _assign_slot(self, attempt: Attempt, now: float) -> None:
        attempt_id = attempt.dispatch.attempt_id
        self._running[attempt_id] = self._waiting.pop(attempt_id)
        if attempt.count_remaining_tokens() <= 0:
            self._finish_attempt(attempt, "completed", "length", now)
        elif attempt.conversation is None:
            self._server.load_conversation(attempt.dispatch)
        else:
            self._prepare_request(attempt, now)

    def _prepare_request(self, attempt: Attempt, now: float) -> None:
        assert attempt.conversation is not None
        dispatch = attempt.dispatch
        max_tokens = min(attempt.count_remaining_tokens(), self._context_tokens)
        rank, _ = self._get_order(attempt, now)
        body = self._builder.build_body(
            attempt.conversation,
            dispatch.sampling,
            max_tokens,
            attempt.text,
            rank,
            self._get_cache_salt(dispatch.tenant),
        )
        attempt.request = Request(body, bound_prompt_tokens(body, self._context_tokens), max_tokens)
        if attempt.compute_missing_grant_us():
            self.reports.append(attempt.build_progress(now))

    def _preempt_attempt(self, now: float) -> bool:
        """Free the slot of the most-served attempt whose output can be continued later."""
        candidates = [
            attempt
            for attempt in self._running.values()
            if attempt.can_continue
            and (completion := attempt.completion) is not None
            and completion.count_tokens() >= QUANTUM_TOKENS
            and completion.text
            and not completion.tool_calls
            and completion.finish_reason is None
        ]
        if not candidates:
            return False
        victim = max(candidates, key=lambda item: item.attained_service_us + item.service_us)
        attempt_id = victim.dispatch.attempt_id
        self._server.cancel_operation(attempt_id)
        victim.settle_request(is_complete=False, now=now)
        self._waiting[attempt_id] = self._running.pop(attempt_id)
        return True

    def _finish_attempt(self, attempt: Attempt, outcome: Outcome, reason: str, now: float) -> None:
        attempt_id = attempt.dispatch.attempt_id
        self._server.cancel_operation(attempt_id)
        self._waiting.pop(attempt_id, None)
        self._running.pop(attempt_id, None)
        self.reports.append(attempt.build_finished(outcome, reason, now))

    def _report_status(self, now: float) -> None:
        used_cache_tokens = sum(item.dispatch.prompt_tokens for item in self._running.values())
        status = EngineStatus(
            self.spec.engine, used_cache_tokens, len(self._running), len(self._waiting)
        )
        status.promoted_count = sum(self._is_promoted(item, now) for item in self._waiting.values())
        if status != self._status:
            self._status = status
            self.reports.append(status)
