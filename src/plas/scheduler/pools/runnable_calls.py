"""Passes a runnable call to its pool's policy, or keeps it until it may run."""

import math
from collections.abc import Callable, Mapping
from functools import cache
from operator import attrgetter

from plas.policy.heap import KeyedHeap
from plas.policy.interface import Policy
from plas.protocol.segments import clip_segments, count_tokens
from plas.protocol.settings import Limits
from plas.scheduler.pools.attempts import Attempts
from plas.scheduler.pools.engines import PoolEngines
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import (
    Attempt,
    CallPhase,
    OpenCall,
    PoolMember,
    Program,
)
from plas.scheduler.state.history import build_parent_context
from plas.scheduler.state.retries import (
    ISOLATION_LOSS_COUNT,
    needs_isolation,
    record_loss,
)
from plas.scheduler.state.streams import count_previewed_tokens

DEFERRAL_TICKS = 20
"""Outlasts the interval between a resize's requests for an export, but not its coordinator."""
MAX_QUEUED_CALLS_PER_ROUND = 256
"""A round starts before each commit. Placing and dispatching a call takes about 50 microseconds."""


class RunnableCalls:
    def __init__(
        self,
        limits: Limits,
        commits: CommitQueue,
        policy: Policy,
        attempts: Attempts,
        engines: PoolEngines,
        promotion_threshold_s: float,
    ) -> None:
        self.held_calls: KeyedHeap[OpenCall] | None = None
        """Runnable calls that the policy gets once the hosts have attached after a takeover, or
        with the next commit after a burst. Their keys are their programs' service."""
        self._held_calls_by_age: KeyedHeap[OpenCall] = KeyedHeap()
        """The same calls, keyed by `wait_started_at`."""
        self._queued_count = 0
        """The calls that the policy has received since `release_held_calls`."""
        self.isolated_calls: dict[OpenCall, None] = {}
        """The calls for which `needs_isolation` holds. Only the first one is scheduled."""
        self.suspended_calls: dict[OpenCall, None] = {}
        self._deferral_ticks: dict[Program, int] = {}
        """The remaining ticks of each program that queues only overdue calls before its export."""
        self._isolation_ended_at = -math.inf
        """When a call with `ISOLATION_LOSS_COUNT` losses was last queued without isolation."""
        self._limits = limits
        self._commits = commits
        self._policy = policy
        self._attempts = attempts
        self._engines = engines
        self._promotion_threshold_s = promotion_threshold_s

    def resolve_prompt(self, call: OpenCall) -> str | None:
        """Set the call's prompt. Return an error message if it is far too long for every server."""
        parent_context = build_parent_context(call.program, call.record)
        context, call.parent_tokens, call.parent_text_bytes = parent_context
        call.prompt = context + call.record.segments
        call.prompt_tokens = call.parent_tokens + count_tokens(call.record.segments)
        max_tokens = call.record.sampling.get_context_limit(self._limits.context_tokens) - 1
        error = None
        if self._engines.has_servers():
            can_truncate = call.record.sampling.truncates_prompt
            error = self._engines.find_certain_overflow(call.prompt_tokens, can_truncate)
        if call.prompt_tokens > max_tokens and self.accepts_any_estimate(call):
            # The policy must see no prompt above the limit.
            call.prompt, call.prompt_tokens = clip_segments(call.prompt, max_tokens), max_tokens
            call.parent_tokens = min(call.parent_tokens, max_tokens)
        return error

    def accepts_any_estimate(self, call: OpenCall) -> bool:
        """Return whether the engine, not the estimate, decides if the prompt of `call` fits."""
        return call.record.sampling.truncates_prompt or self._engines.has_servers()

    def enqueue_call(self, call: OpenCall, now: float) -> None:
        member = call.member
        if call.record.model_name in self._engines.variants:
            call.record.variant = call.record.model_name
        if self._is_suspended(call, now) or self._is_awaiting_engine(
            call, self._engines.is_context_absent, now
        ):
            call.phase, call.prompt = CallPhase.SUSPENDED, b""
            self.isolated_calls.pop(call, None)
            self.suspended_calls[call] = None
            return
        is_isolated = call.loss_count and needs_isolation(call, self._promotion_threshold_s, now)
        if is_isolated:
            self.isolated_calls[call] = None
        elif call.loss_count >= ISOLATION_LOSS_COUNT:
            self.isolated_calls.pop(call, None)
            self._isolation_ended_at = now
        if self._queued_count >= MAX_QUEUED_CALLS_PER_ROUND and self.held_calls is None:
            self.held_calls = KeyedHeap()
            self._commits.mark_changed(call.program)  # The next commit releases it.
        if self.held_calls is not None:
            call.phase, call.prompt = CallPhase.HELD, b""
            self.held_calls.push(call, call.program.record.attained_service_us)
            self._held_calls_by_age.push(call, call.wait_started_at)
            # After a takeover, the limit on slots is too low until the engines have attached.
            if self._queued_count >= MAX_QUEUED_CALLS_PER_ROUND:
                self._policy.reserve_slots(call)
        elif is_isolated and call is not next(iter(self.isolated_calls)):
            call.phase, call.prompt = CallPhase.ISOLATED, b""
        elif member.scheduled_count >= self._limits.concurrent_calls_per_program:
            # Each whole prompt is a copy, so only the scheduled calls of a fan-out hold one.
            call.phase, call.prompt = CallPhase.DEFERRED, b""
            if member.deferred_calls is None:
                member.deferred_calls = {}
            member.deferred_calls[call] = None
        else:
            if not call.prompt:
                self.resolve_prompt(call)
            call.phase = CallPhase.QUEUED
            member.scheduled_count += 1
            self._queued_count += 1
            self._policy.enqueue_call(call, now)

    def enqueue_deferred_calls(self, member: PoolMember, now: float) -> None:
        limit = self._limits.concurrent_calls_per_program
        while member.deferred_calls and member.scheduled_count < limit:
            call = next(iter(member.deferred_calls))
            del member.deferred_calls[call]
            # The wait clock starts now: a wait behind the program's own calls earns no promotion.
            call.wait_started_at = now
            self.enqueue_call(call, now)
            if call.phase is CallPhase.HELD:
                # It does not raise `scheduled_count` yet. If all deferred calls followed it at each
                # end of a call, `held_calls` would never drain.
                return

    def withdraw_call(self, call: OpenCall, now: float) -> None:
        """Remove the call from the queue or engine that its phase names."""
        member, attempt = call.member, call.attempt
        self.isolated_calls.pop(call, None)
        self.suspended_calls.pop(call, None)
        if attempt is not None:
            count_previewed_tokens(call)
            attempt.call = call.attempt = None
            self._attempts.abort_attempt(attempt)
        elif call.phase is CallPhase.QUEUED:
            member.scheduled_count -= 1
            self._policy.release_call(call, None, None, now)
        elif call.phase is CallPhase.HELD and self.held_calls:
            self.held_calls.discard(call)
            self._held_calls_by_age.discard(call)
            self._policy.cancel_reservation(call)
        elif call.phase is CallPhase.DEFERRED and member.deferred_calls:
            del member.deferred_calls[call]

    def suspend_oversized_calls(self, members: Mapping[PoolMember, Program], now: float) -> None:
        """Take those calls from the policy that it would now bind to too short a server."""
        engines = self._engines
        if not engines.has_new_context_shortage:
            return
        engines.has_new_context_shortage = False
        calls = [
            call
            for member, program in members.items()
            for call in program.open_calls.values()
            if call.phase is CallPhase.QUEUED
            and call.member is member
            and engines.needs_absent_context(call)
        ]
        for call in calls:
            self.withdraw_call(call, now)
        for call in calls:
            self.enqueue_call(call, now)
            self.enqueue_deferred_calls(call.member, now)

    def release_held_calls(self, now: float) -> None:
        """Call this before each commit. Short programs get the first choice of the engines.

        Overdue calls go before them, because only the policy can promote a call.
        """
        held_calls, self.held_calls, self._queued_count = self.held_calls, None, 0
        if not held_calls:
            self._held_calls_by_age.peek()  # This frees the discarded entries.
            return
        unscheduled_calls, max_started_at = [], now - self._promotion_threshold_s
        for _ in range(MAX_QUEUED_CALLS_PER_ROUND):
            if (call := self._held_calls_by_age.peek(max_started_at) or held_calls.peek()) is None:
                break
            held_calls.discard(call)
            self._held_calls_by_age.discard(call)
            self._policy.cancel_reservation(call)
            self.enqueue_call(call, now)
            if call.phase in (CallPhase.SUSPENDED, CallPhase.ISOLATED):
                unscheduled_calls.append(call)
        if (call := held_calls.peek()) is not None:
            self.held_calls = held_calls
            self._commits.mark_changed(call.program)
        for call in unscheduled_calls:
            self.enqueue_deferred_calls(call.member, now)

    def tick(self, now: float) -> None:
        for program in list(self._deferral_ticks):
            self._deferral_ticks[program] -= 1
            if not self._deferral_ticks[program]:
                del self._deferral_ticks[program]
        self._resume_suspended_calls(now)
        # Queue the first isolated call, and those whose isolation has ended.
        for call in list(self.isolated_calls):
            if call.phase is CallPhase.ISOLATED:
                self.enqueue_call(call, now)

    def record_loss(self, attempt: Attempt, now: float) -> None:
        """Count a crash of the engine against the call. `Lifecycle.end_attempt` must follow."""
        if (call := attempt.call) is not None:
            is_exclusive = attempt.started_at > self._isolation_ended_at
            record_loss(call, is_exclusive and call in self.isolated_calls, now)

    def defer_calls(self, program: Program) -> None:
        self._deferral_ticks[program] = DEFERRAL_TICKS

    def _resume_suspended_calls(self, now: float) -> None:
        """Queue the calls that no longer wait for an engine, a prompt, a retry or an export."""
        if not self.suspended_calls:
            return
        is_context_absent = cache(self._engines.is_context_absent)
        for call in sorted(self.suspended_calls, key=attrgetter("wait_started_at")):
            if self._is_suspended(call, now):
                continue
            # If each call waited for its own threshold, they would overlap as before.
            self._deferral_ticks.pop(call.program, None)
            if not self._is_awaiting_engine(call, is_context_absent, now):
                del self.suspended_calls[call]
                self.enqueue_call(call, now)

    def _is_awaiting_engine(
        self, call: OpenCall, is_context_absent: Callable[[int, str], bool], now: float
    ) -> bool:
        if (variant := call.record.variant) and self._engines.variants.is_absent(variant, now):
            return True
        if self._engines.needs_absent_context(call):
            return True
        return call.min_context_tokens > 0 and is_context_absent(call.min_context_tokens, variant)

    def _is_overdue(self, call: OpenCall, now: float) -> bool:
        return now - call.wait_started_at >= self._promotion_threshold_s

    def _is_suspended(self, call: OpenCall, now: float) -> bool:
        is_deferred = call.program in self._deferral_ticks and not self._is_overdue(call, now)
        if is_deferred or call.awaits_prompt or now < call.retry_at:
            return True
        # Otherwise a server that lacks a new adapter would answer with its base model.
        name, variants = call.record.model_name, self._engines.variants
        return name not in ("", call.member.model) and variants.can_be_new(name, now)
