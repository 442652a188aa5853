"""The queue in front of a real server, as an `Engine`. A sans-I/O state machine.

An attempt loads its prompt, gets a grant for the most that its request could cost, because a server
cannot stop at a ceiling (P3), and waits for a slot. Until it is sent, its order can still change,
and it can move to another engine at no cost.
"""

import math
from itertools import chain
from operator import attrgetter
from typing import Protocol

from plas.engine.adapter.attempt import Attempt, WorkExtent
from plas.engine.adapter.chunks import Chunk
from plas.engine.adapter.conversation import Conversation
from plas.engine.adapter.kv_events import BlockStored, KvEvent
from plas.engine.adapter.moves import (
    is_blocked,
    select_displaced_attempts,
    select_moved_attempts,
    select_overdue_attempts,
    select_preempted_attempts,
)
from plas.engine.adapter.open_requests import OpenRequest, OpenRequests
from plas.engine.adapter.overdue import OverdueRequests
from plas.engine.adapter.pacing import Pacer
from plas.engine.adapter.recomputes import RecomputeTracker
from plas.engine.adapter.requests import Request, select_max_tokens
from plas.engine.adapter.reserve import SlotReserve
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.status import StatusReporter
from plas.engine.adapter.timeouts import (
    TOKEN_TIMEOUT_S,
    get_queue_timeout_s,
    list_silent_requests,
    list_unconfirmed_requests,
    take_queued_streams,
)
from plas.engine.adapter.waiting import LAST_RANK, Rank, WaitingAttempts
from plas.policy import batching
from plas.protocol.engines import (
    SERVER_QUEUE_CAUSE,
    Abort,
    CountPrompt,
    Dispatch,
    EngineCommand,
    EngineReport,
    EngineSpec,
    Grant,
    Outcome,
    Previews,
    Progress,
    ReleaseContext,
    ReturnCalls,
    SetService,
    Stream,
    Work,
)
from plas.protocol.priority import ABORT_CAUSE, PREEMPTED_CAUSE, WAIT_TIMEOUT_CAUSE
from plas.protocol.segments import build_namespace_segment
from plas.protocol.settings import Limits, PolicySettings

PACING_INTERVAL_S = 0.1
"""Model seconds between the decisions about a request that pacing holds."""
REVIEW_INTERVAL_S = 1.0
"""Wall seconds between the checks of timeouts."""

_get_allowed_step_s = attrgetter("scheduling.allowed_step_s")


class Server(Protocol):
    """The I/O of a `ServerEngine`. No method calls back into the engine before it returns."""

    def load_conversation(self, dispatch: Dispatch) -> None:
        """Answer with `accept_conversation` or `end_attempt`."""

    def send_request(self, dispatch: Dispatch, request: Request) -> None:
        """Answer with `accept_chunk` and `report_previews`, then complete or fail the request."""

    def count_prompt(self, command: CountPrompt) -> None:
        """Append a `PromptCounted` to the engine's reports."""

    def cancel_operation(self, attempt_id: int) -> None:
        """Stop the attempt's operation, if it has one, and send no more answers for it.

        Unlike other methods, this first passes on the output that has arrived but is unread.
        """


class ServerEngine:
    """An attempt is waiting, has an open request, or has a failed one whose cause is unknown."""

    def __init__(
        self,
        spec: EngineSpec,
        info: ServerInfo,
        server: Server,
        *,
        settings: PolicySettings,
        limits: Limits,
        time_scale: float = 1.0,
    ) -> None:
        self.spec = info.build_spec(spec)
        self.reports: list[EngineReport] = []
        self.next_event_at = math.inf
        self.limits = limits
        """A reload replaces them."""
        self.requests = OpenRequests(self.spec, info, time_scale)
        # llama.cpp fails its requests if its cache is full.
        self.recomputes = RecomputeTracker(self.requests, can_recompute=info.kind != "llama.cpp")
        self.reserve = SlotReserve(self.requests.slots)
        self._overdue = OverdueRequests(self.requests, settings.promotion_threshold_s)
        self._pacer = Pacer(self.requests, self.spec.cache_tokens)
        self._server = server
        self._settings = settings
        self._time_scale = time_scale
        self._info = info
        self._is_generic = info.kind == "generic"
        self._attempts: dict[int, Attempt] = {}
        self._waiting = WaitingAttempts()
        self._held_rank = self._blocked_rank = LAST_RANK
        """Those of the first attempt that pacing holds, and of the first without a slot."""
        self._offered_slot_count: int | None = None
        """The slots at the latest `_send_requests`, or None if that has to be repeated."""
        self._unstreamed: dict[int, Attempt] = {}
        """The streaming attempts with chunks that no report has followed."""
        self._suspended_ids: set[int] = set()
        self.is_suspended = self.is_suspected = self._is_backing_off = False
        self.backs_off_until = -math.inf
        self._next_review_at = math.inf
        self._status_reporter = StatusReporter(self.spec, self.requests, self.reserve)

    def count_prompt(self, command: CountPrompt) -> None:
        self._server.count_prompt(command)

    def handle_command(self, command: EngineCommand, now: float) -> None:
        if isinstance(command, ReleaseContext):
            return  # A server has no way to release a context.
        if isinstance(command, ReturnCalls):
            attempts = self._attempts.values()
            for moved in select_moved_attempts(attempts, self.requests, command, now):
                self._finish_attempt(moved, "aborted", "another engine is faster", now)
            self.advance(now)
            return
        if isinstance(command, Dispatch):
            self._add_attempt(command, now)
        if (attempt := self._attempts.get(command.attempt_id)) is None:
            return
        if isinstance(command, Abort):
            self._finish_attempt(attempt, "aborted", ABORT_CAUSE, now)
        elif isinstance(command, Grant):
            attempt.ceiling_us = max(attempt.ceiling_us, command.ceiling_us)
        elif isinstance(command, SetService):
            attempt.attained_service_us = command.attained_service_us
            attempt.update_level()
        elif isinstance(command, Stream):
            attempt.is_streaming = True
            attempt.dispatch.stream_routes = command.stream_routes
            self._update_reserve(attempt)
            self.reports.append(attempt.build_progress(now, from_start=True))
        self._advance_attempt(attempt, now)

    def accept_conversation(self, attempt_id: int, conversation: Conversation, now: float) -> None:
        attempt = self._attempts[attempt_id]
        if variant := attempt.dispatch.variant:  # The server caches its contexts separately.
            attempt.dispatch.prompt = build_namespace_segment(variant) + attempt.dispatch.prompt
        attempt.conversation, max_tokens = conversation, attempt.dispatch.sampling.max_tokens
        limit_tokens = attempt.dispatch.sampling.get_context_limit(self.limits.context_tokens)
        attempt.has_requested_limit = max_tokens < limit_tokens
        is_sent = (
            attempt.has_requested_limit or not attempt.dispatch.sampling.has_default_max_tokens
        )
        requested_tokens = max_tokens if is_sent else None
        attempt.max_tokens = select_max_tokens(requested_tokens, conversation, self._info)
        self._enqueue_attempt(attempt, now)
        self._advance_attempt(attempt, now)

    def accept_chunk(self, attempt_id: int, chunk: Chunk, now: float) -> bool:
        """Return whether `reports` or `next_event_at` can have changed."""
        request = self.requests.by_attempt[attempt_id]
        attempt = request.attempt
        completion = attempt.output.completion
        earlier_tokens, had_output = completion.token_count, completion.has_output
        attempt.output.add_chunk(chunk)
        if attempt.is_streaming and had_output:
            self._unstreamed[attempt_id] = attempt
        # The known servers send their first chunk at the first token, even if a parser holds that.
        is_start = request.first_step is None and bool(chunk.choices) and not self._is_generic
        if completion.token_count > earlier_tokens or is_start:
            self.requests.record_tokens(request, now)
            if not attempt.is_streamed:
                attempt.record_progress(self.requests.estimate_first_token_time(request, now))
                attempt.clock.progressed_at = now
            attempt.record_progress(now)
        if had_output or not completion.has_output:
            return False
        self._overdue.record_output(request, now)
        if attempt.is_streaming:  # The first token does not wait for the host's stream interval.
            self.reports.append(attempt.build_progress(now))
        # After a `finish_reason`, `complete_request` frees the slot without a preemption.
        if can_send := bool(self._waiting.by_id) and completion.finish_reason is None:
            self.next_event_at = now
        return attempt.is_streaming or can_send

    def report_previews(self, previews: Previews, now: float) -> None:
        """Report the `previews` of runs, and then the other new output of streams."""
        if previews.token_counts:
            self.reports.append(previews)
        self.report_progress(now, 0.0, streaming_only=True)

    def accept_kv_events(self, events: list[KvEvent] | None, now: float) -> None:
        """`events` is None if some have been lost."""
        if events is None:
            self.requests.cache.reset_events()
        else:
            self.requests.cache.apply_events(events)
            if any(isinstance(event, BlockStored) for event in events):
                self.requests.block_stored_at = now
        if self.requests.cache.has_evictions():
            self._report_status()

    def accept_step_time(self, step_s: float, now: float) -> None:
        """A canary or the server's load reports have shown tokens `step_s` apart."""
        self.requests.record_step_time(step_s, now)
        self.advance(now)

    def complete_request(self, attempt_id: int, now: float) -> None:
        request = self.requests.by_attempt[attempt_id]
        completion = request.attempt.output.completion
        attempt = self._attempts.pop(attempt_id)
        # Unlike the result, a preview does not wait for the store.
        if attempt.is_streaming and (progress := attempt.build_progress(now)).deltas:
            self.reports.append(progress)
        self._settle_request(request, "complete", now)
        self.requests.record_completion(request, now)
        finished = attempt.build_finished("completed", completion.finish_reason or "stop", now)
        finished.shared_tokens = request.shared_tokens
        if attempt.was_overdue and finished.max_wait_s >= self._settings.promotion_threshold_s:
            finished.was_promoted = True
        self._remove_request(request, finished.output_segment, now)
        if finished.prompt_tokens is not None:
            self.requests.cache.record_prompt_tokens(attempt.dispatch, finished.prompt_tokens)
        self.reports.append(finished)
        self.advance(now)

    def fail_request(self, attempt_id: int, extent: WorkExtent, now: float) -> None:
        """Free the slot of a request. `retry_request` or `end_attempt` must follow."""
        self._close_request(self.requests.by_attempt[attempt_id], extent, now)

    def set_refused(self, attempt_id: int, is_refused: bool) -> None:
        self._attempts[attempt_id].was_refused = is_refused

    def retry_request(self, attempt_id: int, now: float, *, is_overload: bool = False) -> None:
        attempt = self._attempts[attempt_id]
        attempt.was_rejected |= is_overload
        self._enqueue_attempt(attempt, now)
        self.advance(now)

    def replace_request(self, attempt_id: int, max_tokens: int | None, now: float) -> None:
        """Repeat a rejected request, before an attempt of a later rank can take its slot."""
        self.fail_request(attempt_id, "rejected", now)
        self._attempts[attempt_id].max_tokens = max_tokens
        self.retry_request(attempt_id, now)

    def end_attempt(
        self, attempt_id: int, outcome: Outcome, reason: str, now: float, status: int | None = None
    ) -> None:
        """End an attempt without a result. `status` is that of the server's error."""
        self._finish_attempt(self._attempts[attempt_id], outcome, reason, now, status)
        self.advance(now)

    def set_suspected(self, is_suspected: bool, now: float) -> None:
        """A suspected server gets no new requests, and its open ones go on."""
        self.is_suspected, self._next_review_at = is_suspected, now
        self.advance(now)

    def set_variants(self, variants: tuple[str, ...], now: float) -> None:
        self._status_reporter.variants = variants
        self._report_status()

    def back_off(self, duration_s: float, now: float) -> None:
        """Treat the server as full for `duration_s`."""
        self.backs_off_until = max(self.backs_off_until, now + duration_s)
        self.advance(now)

    def abandon_attempts(self, reason: str, now: float, *, keeps_streams: bool = False) -> None:
        """End every attempt. Only one on which the server can still be working is lost."""
        for attempt_id, attempt in list(self._attempts.items()):
            if keeps_streams and attempt.has_started_stream():
                continue
            outcome: Outcome = "aborted"
            last_extent = "none" if attempt.was_refused else attempt.last_extent
            if attempt_id in self.requests.by_attempt or last_extent == "unknown":
                outcome = "lost"
            elif last_extent == "elapsed":
                outcome = "interrupted"
            self._finish_attempt(attempt, outcome, reason, now)

    def advance(self, now: float) -> None:
        self.next_event_at, self._offered_slot_count = math.inf, None
        if self.is_suspended:
            return
        self.requests.update_predictions(now)
        if is_review_due := now >= self._next_review_at:
            self._review_timeouts(now)
        self._is_backing_off = now < self.backs_off_until
        if self._is_backing_off:
            self.next_event_at = self.backs_off_until
        elif not self.is_suspected:
            self._send_requests(now)
        self.next_event_at = min(self.next_event_at, self._next_review_at)
        self._report_status(is_due=is_review_due)

    def report_progress(self, now: float, min_interval_s: float, streaming_only: bool) -> None:
        if self._unstreamed:
            self.reports += [attempt.build_progress(now) for attempt in self._unstreamed.values()]
            self._unstreamed.clear()
        for attempt in () if streaming_only else self._attempts.values():
            if now - attempt.reported_at >= min_interval_s and attempt.has_unreported_output():
                self.reports.append(attempt.build_progress(now))

    def snapshot_attempts(self, now: float) -> list[Progress]:
        self._status_reporter.forget_reports()
        self._report_status()
        return [item.build_progress(now) for item in self._attempts.values()]

    def get_work(self, now: float) -> list[Work]:
        return [attempt.build_work(now) for attempt in self._attempts.values()]

    def suspend(self, now: float) -> None:
        """Send no requests. Open ones cannot be paused, and their grants cover them."""
        self.is_suspended = True
        self.advance(now)

    def resume(self, now: float) -> None:
        self.is_suspended = False
        self.advance(now)

    def set_suspended_attempts(self, attempt_ids: set[int], now: float) -> None:
        self._suspended_ids = attempt_ids
        self.advance(now)

    def _add_attempt(self, dispatch: Dispatch, now: float) -> None:
        limit_tokens = dispatch.sampling.get_context_limit(self.limits.context_tokens)
        context_tokens = self._info.context_tokens or limit_tokens
        attempt = Attempt(dispatch, self.requests.calibration.timing_model, context_tokens, now)
        self._attempts[dispatch.attempt_id] = attempt
        self._waiting.add_attempt(attempt)
        self._next_review_at = min(self._next_review_at, now + REVIEW_INTERVAL_S * self._time_scale)
        self._server.load_conversation(dispatch)

    def _enqueue_attempt(self, attempt: Attempt, now: float) -> None:
        self._waiting.add_attempt(attempt)
        self._update_reserve(attempt)
        attempt.prepare_request()
        if self._waiting.update_rank(attempt) is None:
            self.reports.append(attempt.build_progress(now))  # It asks for a grant.

    def _update_reserve(self, attempt: Attempt) -> None:
        attempt_id = attempt.dispatch.attempt_id
        is_open = attempt_id in self.requests.by_attempt
        is_waiting = attempt_id in self._waiting.by_id
        self.reserve.update_attempt(attempt, is_open=is_open, is_waiting=is_waiting)

    def _advance_attempt(self, attempt: Attempt, now: float) -> None:
        """Like `advance` after a change of only `attempt`, without a visit of the others."""
        rank = self._waiting.update_rank(attempt)
        is_due = now >= min(self.next_event_at, self._next_review_at)
        if is_due or self._offered_slot_count != self.requests.slots.count:
            self.advance(now)
            return
        self.requests.update_predictions(now)
        if attempt.dispatch.attempt_id in self._waiting.by_id:
            step_s = max(self._pacer.allowed_step_s, attempt.scheduling.allowed_step_s)
            self._pacer.allowed_step_s = step_s
        if rank is not None and rank < self._blocked_rank:
            self._offer_attempt(attempt, rank, now)
        if self._offered_slot_count is None or (
            self._blocked_rank < LAST_RANK and self.requests.has_free_slot()
        ):
            self.next_event_at = now
        self.next_event_at = min(self.next_event_at, self._next_review_at)
        self._report_status()

    def _send_requests(self, now: float) -> None:
        self._held_rank = self._blocked_rank = LAST_RANK
        spare = map(attrgetter("attempt"), self.requests.spare.values())
        steps_s = map(_get_allowed_step_s, chain(self._waiting.by_id.values(), spare))
        self._pacer.allowed_step_s = max(steps_s, default=0.0)
        for rank, attempt in self._waiting.iterate_ready():
            self._offer_attempt(attempt, rank, now)
            if self._blocked_rank < LAST_RANK:
                break
        self._offered_slot_count = self.requests.slots.count

    def _offer_attempt(self, attempt: Attempt, rank: Rank, now: float) -> None:
        """Send the request of a ready `attempt`, or record what holds it."""
        requests, attempt_id = self.requests, attempt.dispatch.attempt_id
        if attempt_id in self._suspended_ids or self.reserve.excludes_attempt(attempt):
            return
        is_returned = attempt_id not in self._attempts
        if attempt.scheduling.token_interval_s < math.inf and not is_returned:
            for victim in select_displaced_attempts(requests, attempt, self.spec.cache_tokens, now):
                self._finish_attempt(victim, "aborted", "a call of a higher class arrived", now)
        if is_returned or not (requests.has_free_slot() or self._preempt_request(attempt, now)):
            self._blocked_rank = rank
        elif self._pacer.admit_request(attempt, now, is_behind_held=self._held_rank < rank):
            self._send_request(attempt, now)
        else:
            self._held_rank = min(self._held_rank, rank)
            self.next_event_at = min(self.next_event_at, now + PACING_INTERVAL_S)

    def _preempt_request(self, attempt: Attempt, now: float) -> bool:
        """Return whether a slot has been freed for `attempt`, which requires a promotion (P5)."""
        if attempt.scheduling.level != batching.PROMOTED_LEVEL:
            return False
        victims = select_preempted_attempts(
            self.requests, self._settings.promotion_threshold_s, now
        )
        for victim in victims:
            self._finish_attempt(victim, "aborted", PREEMPTED_CAUSE, now)
        return bool(victims)

    def _send_request(self, attempt: Attempt, now: float) -> None:
        dispatch, conversation = attempt.dispatch, attempt.conversation
        assert conversation is not None
        self._waiting.record_request(attempt, now)
        attempt.start_request(now)
        # An unknown server can withhold a tool call without a chunk that shows its start.
        is_opaque = not attempt.is_streamed or (self._is_generic and conversation.tools is not None)
        self.requests.add_request(attempt, now, is_opaque=is_opaque)
        self._update_reserve(attempt)
        request = Request(
            conversation=conversation,
            max_tokens=attempt.max_tokens,
            ignore_eos=dispatch.sampling.ignore_eos,
            rank=self._overdue.select_rank(attempt),
            session_id=self.requests.cache.open_session(dispatch),
            is_streamed=attempt.is_streamed,
        )
        self._server.send_request(dispatch, request)

    def _review_timeouts(self, now: float) -> None:
        requests = self.requests
        requests.slots.recover(len(requests.by_attempt), now)
        for request in take_queued_streams(requests, now):
            self._finish_attempt(request.attempt, "aborted", SERVER_QUEUE_CAUSE, now)
        for request in list_silent_requests(requests, now):
            reason = f"the server sent no token for {TOKEN_TIMEOUT_S:g} s"
            self._finish_attempt(request.attempt, "errored", reason, now)
        for request in list_unconfirmed_requests(requests, now):
            self._finish_attempt(request.attempt, "aborted", "the request can have hung", now)
        for attempt in select_overdue_attempts(requests, self._settings.promotion_threshold_s, now):
            self._finish_attempt(attempt, "aborted", WAIT_TIMEOUT_CAUSE, now)
        for attempt in () if self._is_generic else self._overdue.list_passed_streams(now):
            self._finish_attempt(attempt, "aborted", WAIT_TIMEOUT_CAUSE, now)
        if self._info.priority_sign:
            self._overdue.review_requests(now)
        self.recomputes.charge_open_requests()
        for attempt in (request.attempt for request in requests.by_attempt.values()):
            if attempt.needs_grant():  # For its recomputes, in case this host is lost.
                self.reports.append(attempt.build_progress(now))
        self._status_reporter.blocked_s = 0.0
        if is_blocked(requests):
            self._status_reporter.blocked_s = requests.bound_output_s(self._attempts.values())
        self._waiting.release_positions()
        for attempt in list(self._waiting.by_id.values()):
            if cause := self._find_return_cause(attempt, now):
                self._finish_attempt(attempt, "aborted", cause, now)
                if attempt.scheduling.level == batching.PROMOTED_LEVEL:
                    self._waiting.hold_position(attempt)
        if not self._attempts:
            requests.calibration.record_idleness(now)
        has_estimates = requests.calibration.get_confidence() or requests.slots.is_lowered()
        has_timeouts = self._attempts or self._waiting.returned or has_estimates
        interval_s = REVIEW_INTERVAL_S * self._time_scale
        self._next_review_at = now + interval_s if has_timeouts else math.inf

    def _find_return_cause(self, attempt: Attempt, now: float) -> str | None:
        """Return why the waiting `attempt` must return to its shard, if it must."""
        if self.is_suspected:
            return "the server is suspected"
        return_at = batching.compute_return_time(
            attempt.clock.progressed_at, attempt.arrived_at, self._settings.promotion_threshold_s
        )
        if now >= return_at and attempt.scheduling.level != batching.PROMOTED_LEVEL:
            return WAIT_TIMEOUT_CAUSE
        requests = self.requests
        if now - attempt.queued_at < get_queue_timeout_s(requests, attempt):
            return None
        has_slot = requests.has_free_slot() and not self.reserve.excludes_attempt(attempt)
        return None if has_slot and now >= self.backs_off_until else "the server has no free slot"

    def _settle_request(self, request: OpenRequest, extent: WorkExtent, now: float) -> None:
        elapsed_us = math.ceil((now - request.sent_at) * max(self.spec.speed, 1.0) * 1e6)
        request.attempt.output.close_run()
        if extent not in ("none", "oversized"):
            self.recomputes.record_end(request, now)
        confirmed_tokens = self.requests.count_confirmed_tokens(request)
        request.attempt.settle_request(extent, elapsed_us, confirmed_tokens)
        self._unstreamed.pop(request.attempt.dispatch.attempt_id, None)

    def _remove_request(self, request: OpenRequest, output_segment: bytes, now: float) -> None:
        self.requests.remove_request(request, output_segment, now)
        self._overdue.remove_request(request)
        self._update_reserve(request.attempt)
        self._offered_slot_count = None

    def _close_request(self, request: OpenRequest, extent: WorkExtent, now: float) -> None:
        """End an incomplete request."""
        self._settle_request(request, extent, now)
        self._remove_request(request, b"", now)
        request.attempt.output.discard_completion()
        request.attempt.queued_at = now

    def _cancel_operation(self, attempt: Attempt, now: float) -> None:
        attempt_id = attempt.dispatch.attempt_id
        self._server.cancel_operation(attempt_id)
        if (request := self.requests.by_attempt.get(attempt_id)) is not None:
            self._close_request(request, "unknown", now)

    def _finish_attempt(
        self, attempt: Attempt, outcome: Outcome, reason: str, now: float, status: int | None = None
    ) -> None:
        self._cancel_operation(attempt, now)
        del self._attempts[attempt.dispatch.attempt_id]
        self._waiting.remove_attempt(attempt)
        self._update_reserve(attempt)
        finished = attempt.build_finished(outcome, reason, now)
        finished.error_status = status
        self.reports.append(finished)

    def _report_status(self, *, is_due: bool = False) -> None:
        """Report a change that placement needs at once. Others wait for a frame or a review."""
        reporter = self._status_reporter
        if not reporter.blocked_s and self._attempts and self.reserve.is_exhausted():
            reporter.blocked_s = self.requests.bound_output_s(self._attempts.values())
        status = reporter.take_status(
            len(self._waiting.by_id),
            1 if self._is_backing_off else self.requests.slots.count,
            only_if_urgent=not (is_due or self.reports),
        )
        if status is not None:
            self.spec = status.spec or self.spec
            self.reports.append(status)
