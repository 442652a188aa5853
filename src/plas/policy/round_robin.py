"""Keeps the progress bound for each program when the queue is too long to keep it for each call.

In order of arrival, all siblings of a fan-out precede the next program's first call. That order
minimizes the longest wait of a call, and shares the recompute of a parent. So a program gets a
turn out of order only when a later one could exceed the bound. See journal/progress-bound.md.
"""

import math
from collections.abc import Iterator

from plas.engine.simulated.policies.fcfs import PROMOTION_QUANTUM_TOKENS
from plas.policy.call_queue import CallQueue
from plas.policy.contexts import ContextTracker, ProgramContexts
from plas.policy.engines import EngineLoad, EnginePool
from plas.protocol.cost_model import PS_PER_S, compute_decode_ps, compute_prefill_ps
from plas.protocol.settings import PolicySettings
from plas.scheduler.state import OpenCall, Program

ENGINE_BACKLOG_SHARE = 0.5
"""The bound calls that fit the caches are assumed to take this share of the drain time."""
SCAN_INTERVAL_SHARE = 0.05
"""The queue is scanned at most once in this share of the drain time."""
MAX_SCANNED_BACKLOG_RATIO = 2
"""A queue whose cost is this multiple of the progress bound is too long in any order."""
TURN_WATERMARK = 1.5
"""An engine has room up to this occupancy. The calls beyond its cache keep it busy."""

_Work = tuple[float, int]
"""The wait so far in seconds, and the service to come in picoseconds."""


def _compute_quantum_ps(call: OpenCall, cached_tokens: int) -> int:
    """Return the service of the call's prefill and of one promotion's output."""
    prefill_ps = compute_prefill_ps(cached_tokens, call.prompt_tokens - cached_tokens)
    return prefill_ps + compute_decode_ps(call.prompt_tokens, PROMOTION_QUANTUM_TOKENS)


class RoundRobin:
    """Its methods need at least one engine."""

    def __init__(
        self, settings: PolicySettings, queue: CallQueue, pool: EnginePool, contexts: ContextTracker
    ) -> None:
        drain_time_s = settings.get_drain_time_s()
        self._threshold_s = settings.promotion_threshold_s
        self._bound_s = settings.get_progress_bound_s()
        self._max_turn_wait_s = self._bound_s - ENGINE_BACKLOG_SHARE * drain_time_s
        self._scan_interval_s = SCAN_INTERVAL_SHARE * drain_time_s
        self._queue = queue
        self._pool = pool
        self._contexts = contexts
        self._next_scan_at = -math.inf
        self._due_wait_s = math.inf
        """The wait of a program at which its turn is due. Infinite if no turns are needed."""

    def is_needed(self, now: float) -> bool:
        """Return whether a queued call could exceed the bound in order of arrival."""
        call = self._queue.get_longest_waiting()
        backlog_s = self._queue.cost_us / 1e6 / self._pool.total_speed
        if call is None or now - call.wait_started_at + backlog_s <= self._max_turn_wait_s:
            return False
        if now >= self._next_scan_at:
            self._next_scan_at = now + self._scan_interval_s
            self._queue.rebuild_program_order()
            is_too_long = (
                backlog_s > MAX_SCANNED_BACKLOG_RATIO * self._bound_s
                or self._project_call_wait_s(now) > self._max_turn_wait_s
            )
            self._due_wait_s = self._compute_due_wait_s(now) if is_too_long else math.inf
        return self._due_wait_s < math.inf

    def iterate_bindings(self, now: float) -> Iterator[tuple[OpenCall, EngineLoad]]:
        """Yield the due turns, and then promoted calls while engines have room.

        The caller binds each call to its engine before it takes the next.
        """
        yield from self._iterate_due_turns(now)
        while (call := self._queue.get_overdue(self._threshold_s, now)) is not None:
            load, has_room = self._choose_engine(call)
            if not has_room:
                return
            yield call, load

    def _iterate_due_turns(self, now: float) -> Iterator[tuple[OpenCall, EngineLoad]]:
        """A due turn waits for room on an engine only until the promotion threshold."""
        while (first := self._queue.find_least_recently_served()) is not None:
            call, wait_started_at = first
            if now - wait_started_at < self._due_wait_s:
                return
            load, has_room = self._choose_engine(call)
            if not has_room and now - wait_started_at < self._threshold_s:
                return
            contexts: ProgramContexts = call.program.policy_state
            if has_room or not contexts.bound_count:
                yield call, load
            else:
                contexts.served_at = now  # The engine promotes its bound call.

    def _choose_engine(self, call: OpenCall) -> tuple[EngineLoad, bool]:
        """Return an engine and whether it has room."""
        load = self._contexts.find_cached_engine(call)
        if load is None or load.get_occupancy() >= TURN_WATERMARK:
            load = min(self._pool.sample_candidates(), key=EngineLoad.get_occupancy)
        return load, load.get_occupancy() < TURN_WATERMARK

    def _project_call_wait_s(self, now: float) -> float:
        calls: list[_Work] = []
        programs: set[Program] = set()
        for call in self._queue:
            cached_tokens = call.parent_tokens if call.program in programs else 0
            programs.add(call.program)
            calls.append((now - call.wait_started_at, _compute_quantum_ps(call, cached_tokens)))
        promoted_us = sum(
            load.promoted_count * load.unshared_ratio * load.compute_mean_prefill_us()
            for load in self._pool.loads
        )
        return self._project_wait_s(calls, promoted_us)

    def _compute_due_wait_s(self, now: float) -> float:
        """Return how long the first program can wait if the rest of the round is to be in time."""
        first_calls = {call.program: call for call in reversed(self._queue)}
        turns: list[_Work] = []
        for program, call in first_calls.items():
            wait_s = now - max(call.wait_started_at, program.policy_state.served_at)
            turns.append((wait_s, _compute_quantum_ps(call, 0)))
        _, overflow_us = self._pool.measure_occupancy()
        return max(turns)[0] + self._max_turn_wait_s - self._project_wait_s(turns, overflow_us)

    def _project_wait_s(self, work: list[_Work], earlier_us: float) -> float:
        """Return the longest wait if `work` follows `earlier_us`, the longest waiting first."""
        total_speed = self._pool.total_speed
        elapsed_s, max_wait_s = earlier_us / 1e6 / total_speed, 0.0
        for wait_s, service_ps in sorted(work, reverse=True):
            elapsed_s += service_ps / PS_PER_S / total_speed
            max_wait_s = max(max_wait_s, wait_s + elapsed_s)
        return max_wait_s
