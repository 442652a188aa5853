"""Gives each runnable call its priority, and binds it to an engine at once or from the queue."""

import math
from functools import cache

import msgspec

from plas.policy.call_queue import CallQueue
from plas.policy.contexts import (
    ContextTracker,
    ProgramState,
    get_program_state,
)
from plas.policy.engines import CANDIDATE_COUNT, UNRESTRICTED, EngineLoad, EnginePool, Restriction
from plas.policy.interface import Dispatcher
from plas.policy.load_monitor import LoadMonitor
from plas.policy.placement import Placement, choose_idle_engine
from plas.policy.priority import (
    compute_priority,
)
from plas.policy.promotion import (
    DISPATCH_WINDOW_S,
    PromotionQueue,
    compute_overdue_wait_s,
)
from plas.policy.spare_placement import SparePlacement
from plas.policy.tenants import RECENT_S
from plas.policy.views import OpenCall, PoolMember
from plas.protocol.engines import (
    Finished,
    ReleaseContext,
)
from plas.protocol.priority import (
    BACKGROUND,
    BATCH,
    EXCESS,
    FOREGROUND,
    SPARE_CLASSES,
    WAIT_TIMEOUT_CAUSE,
    Priority,
    PriorityClass,
)
from plas.protocol.settings import PolicySettings

MAX_BINDINGS_PER_ROUND = 256
"""This bounds the event in which new engines take a backlog. The next round follows at once."""
MAX_MOVES_PER_ROUND = 4096
"""The same for an event in which a backlog changes its class or its order."""


class CallBinder:
    placement: Placement
    """The owner sets this, and replaces it when the engines' kind of cache changes."""

    def __init__(
        self,
        settings: PolicySettings,
        dispatcher: Dispatcher,
        pool: EnginePool,
        contexts: ContextTracker,
        promotions: PromotionQueue,
        queue: CallQueue,
        monitor: LoadMonitor,
        spare_placement: SparePlacement,
    ) -> None:
        self._settings = settings
        self._dispatcher = dispatcher
        self._pool = pool
        self._contexts = contexts
        self._promotions = promotions
        self._queue = queue
        self._monitor = monitor
        self._spare_placement = spare_placement
        self._overdue_wait_s = compute_overdue_wait_s(settings)
        self._index = pool.index
        """That of the last pass."""
        self._move_count = 0
        """The calls that the current round has moved within the queue."""
        self._timed_out_call: OpenCall | None = None
        """A call whose attempt has ended past the threshold. `place_arrival` follows."""

    def place_arrival(
        self, call: OpenCall, state: ProgramState, idle_loads: list[EngineLoad], now: float
    ) -> bool:
        """Bind or queue the runnable `call`. Return whether `serve_queues` is due at once.

        It takes one of `idle_loads`, unless that is empty.
        """
        member, needs_pass = call.member, False
        is_restart = len(call.record.depends_on) > 1 or not call.parent_tokens
        if is_restart and state.branches and member.open_call_count == 1:
            self.release_contexts(member, self._contexts.abandon_contexts(state), call.prompt)
        is_young = self._monitor.is_young(call, state)
        if is_young and not state.is_batch:
            if now >= state.young_counted_at + RECENT_S:
                state.young_counted_at = now
                state.tenant.young_program_count += 1
            self._monitor.shares.add_young_service(state.tenant, state.tenant.call_us)
        priority = self._compute_priority(call, state, is_young, now)
        priority_class = priority.get_class()
        load = cached = self._contexts.find_cached_engine(call, state)
        if has_timed_out := call is self._timed_out_call:
            load = self._timed_out_call = None
        elif idle_loads:
            load = choose_idle_engine(cached, idle_loads)
        elif priority_class in SPARE_CLASSES:
            load = self._spare_placement.place_arrival(call, cached, priority_class)
        elif cached is None or not self.placement.can_return(call, cached, priority_class):
            load = None
            if self.placement.passes_queue(call, priority) or not self._queue.has_calls(
                priority_class
            ):
                load = self.placement.select_engine(call, cached, priority, now)
            elif self.placement.has_store or not self._queue.has_unrestricted_calls(priority_class):
                # It can be due first, or an engine that the others cannot use can be idle.
                needs_pass = True
        if load is not None:
            self._bind_call(call, load, cached, priority, now)
            return False
        key, expires_at = self.placement.compute_queue_key(call, priority, now)
        if priority_class in SPARE_CLASSES:
            # A young program goes on while its context is cached, as it would in the foreground.
            is_cached = cached and priority_class is EXCESS and is_young
            key = self._spare_placement.compute_queue_key(call, priority_class, now)
            key = -math.inf if is_cached else key
        cost_us = self.placement.estimate_backlog_us(call, now)
        restriction = self._spare_placement.get_restriction(call, cached)
        self._queue.add_call(call, priority_class, cost_us, key, is_young, restriction, expires_at)
        if has_timed_out:
            self._queue.require_promotion(call)
        elif cached is not None and priority_class is BACKGROUND and state.call_count == 1:
            # Its context would be evicted before it resumes, after displacing others.
            self.release_contexts(member, [cached], frees_host=False)
        return needs_pass

    def adopt_call(self, call: OpenCall, state: ProgramState, load: EngineLoad, now: float) -> None:
        is_young = self._monitor.is_young(call, state)
        priority_class = self._compute_priority(call, state, is_young, now).get_class()
        self._contexts.bind_call(call, load, priority_class)

    def serve_queues(self, now: float) -> bool:
        """Return false if it has stopped at `MAX_BINDINGS_PER_ROUND` or `MAX_MOVES_PER_ROUND`."""
        self._move_count = 0
        self._queue.restore_skipped_calls(now)
        if self._index is not self._pool.index:
            self._apply_index()
        self._serve_promotions(now)
        while self._can_move() and (call := self._queue.get_expired_call(now)) is not None:
            self._requeue_call(call, self._update_priority(call, FOREGROUND, now), now)
        max_count = MAX_BINDINGS_PER_ROUND
        for priority_class in filter(self._queue.has_calls, PriorityClass):
            if not (max_count := max_count - self._serve_queue(priority_class, max_count, now)):
                return False
        return self._fill_idle_engines(max_count, now) and self._can_move()

    def handle_incomplete_attempt(
        self, call: OpenCall, report: Finished | None, now: float
    ) -> None:
        state = get_program_state(call.member)
        timed_out_from = now - self._settings.promotion_threshold_s
        if report is not None and report.finish_reason == WAIT_TIMEOUT_CAUSE:
            # The engine's clock can run at another rate than the shard's.
            call.wait_started_at = min(call.wait_started_at, timed_out_from)
        elif call.record.call_id not in call.program.open_calls:
            return  # A promotion counts even if its call is cancelled before its first token.
        else:
            # The program keeps its position in the promotion queue if its promoted call is lost.
            state.promoted_at = -math.inf
        if report is None or not report.decode_tokens:
            state.next_promotion_at = min(state.next_promotion_at, now)
        if call.wait_started_at <= timed_out_from:
            self._timed_out_call = call

    def release_contexts(
        self,
        member: PoolMember,
        loads: list[EngineLoad],
        kept_prompt: bytes = b"",
        frees_host: bool = True,
    ) -> None:
        for load in loads:
            if load.is_usable:
                command = ReleaseContext(
                    load.spec.engine, member.tenant, member.program_id, kept_prompt, frees_host
                )
                self._dispatcher.send_command(load.handle, command)

    def _compute_priority(
        self, call: OpenCall, state: ProgramState, is_young: bool, now: float
    ) -> Priority:
        monitor, weight = self._monitor, state.tenant.relative_weight
        if state.is_batch:
            return self._spare_placement.build_priority(BATCH, state.tenant)
        if monitor.shares.is_above_share(state.tenant, is_young):
            return self._spare_placement.build_priority(EXCESS, state.tenant)
        target, scale_us = monitor.slowdown_target, monitor.get_scale_us(state)
        if self.placement.has_store:  # All calls are then ordered by deadline.
            branch_times, open_us = state.measure_branch(call, now), state.predict_open_service_us()
            return compute_priority(
                call, target, scale_us, math.inf, now, weight, branch_times, open_us
            )
        return compute_priority(call, target, scale_us, self._overdue_wait_s, now, weight)

    def _update_priority(self, call: OpenCall, queued_class: PriorityClass, now: float) -> Priority:
        """Return the priority of a queued call. A background call stays out of the foreground."""
        state = get_program_state(call.member)
        priority = self._compute_priority(call, state, self._monitor.is_young(call, state), now)
        if queued_class is BACKGROUND and priority.get_class() is FOREGROUND:
            return Priority(weight=priority.weight)
        return priority

    def _can_move(self) -> bool:
        return self._move_count < MAX_MOVES_PER_ROUND

    def _apply_index(self) -> None:
        """A call that a new context length suffices for must not wait behind longer calls."""
        earlier, self._index = self._index, self._pool.index
        if self._index.has_new_context_length(earlier):
            self._promotions.update_requirements()
            for call in self._queue.list_calls():
                cached = self._contexts.find_cached_engine(call, get_program_state(call.member))
                restriction = self._spare_placement.get_restriction(call, cached)
                self._queue.update_restriction(call, restriction)

    def _promote_calls(self, threshold_s: float, now: float) -> None:
        """A call of a flooding tenant delays nobody if it has an idle engine to itself."""
        pool, claimed_loads = self._pool, set[EngineLoad]()
        list_idle = cache(pool.list_idle)

        def delays_others(call: OpenCall) -> bool:
            if not self._monitor.admission.delays_others(get_program_state(call.member).tenant):
                return False
            members = pool.find_promotion_group(pool.index.get_requirement(call)).members
            loads = [x for x in list_idle() if x in members and x not in claimed_loads]
            claimed_loads.update(loads[:1])
            return not loads

        self._queue.promote_calls(threshold_s, delays_others, now)

    def _fill_idle_engines(self, max_count: int, now: float) -> bool:
        """Give each idle engine a queued call, whichever rule of placement has kept them apart.

        Return false if it has stopped after `max_count` calls.
        """
        if self._queue.is_empty():
            return True
        idle_loads = self._pool.list_idle()
        for _ in range(max_count):
            if not idle_loads or (match := self._match_idle_engine(idle_loads, now)) is None:
                return True
            call, load, cached = match
            idle_loads.remove(load)
            entry = self._queue.remove_call(call)
            priority = self._update_priority(call, entry.priority_class, now)
            self._bind_call(call, load, cached, priority, now)
        return False

    def _match_idle_engine(
        self, idle_loads: list[EngineLoad], now: float
    ) -> tuple[OpenCall, EngineLoad, EngineLoad | None] | None:
        """Return the first call for one of `idle_loads`, that engine, and the call's cached one."""
        for call in self._queue.iterate_first_calls():
            if loads := self._pool.filter_usable(call, idle_loads):
                cached = self._contexts.find_cached_engine(call, get_program_state(call.member))
                if (load := self.placement.select_idle(call, cached, loads, now)) is not None:
                    return call, load, cached
        return None

    def _serve_promotions(self, now: float) -> None:
        """Give each engine promoted calls as fast as it serves them in the worst case."""
        promotions, waits = self._promotions, self._promotions.compute_waits()
        self._promote_calls(waits.threshold_s, now)
        if not promotions:
            return
        paced_s = self._overdue_wait_s - self._settings.promotion_threshold_s
        free_before = now + DISPATCH_WINDOW_S
        for load in self._pool.list_idle():
            if (
                load.handle.share.shard_count == 1
            ):  # Its promoted calls have cost less than assumed.
                load.promotions_end_at = now
        free_loads = {load for load in self._pool.loads if load.promotions_end_at < free_before}
        while (selection := promotions.select_call(free_loads, waits, now)) is not None:
            call, cost_s = selection
            state = get_program_state(call.member)
            cached = self._contexts.find_cached_engine(call, state)
            load = self.placement.select_for_promotion(call, cached, free_loads)
            reserved_s = cost_s / (load.spec.speed * load.fraction)
            load.promotions_end_at = max(load.promotions_end_at, now) + reserved_s
            if load.promotions_end_at >= free_before:
                free_loads.remove(load)
            state.promoted_at = now
            entry = self._queue.remove_call(call)
            priority = self._update_priority(call, entry.priority_class, now)
            late_s = max(now - call.wait_started_at - waits.threshold_s, 0.0)
            overdue_in_s = max(paced_s - late_s, 0.0)
            priority = msgspec.structs.replace(priority, overdue_in_s=overdue_in_s)
            # The grant covers a cold prefill, so that the call never waits for another one.
            self._bind_call(call, load, None, priority, now)

    def _serve_queue(self, priority_class: PriorityClass, max_count: int, now: float) -> int:
        """Bind up to `max_count` calls in order, and return their number.

        One without an engine blocks those that have the same engines.
        """
        bound_count = 0
        blocked: set[Restriction] = set()
        other_loads = self._pool.loads  # No blocked call can use these.
        while other_loads and (call := self._queue.get_first(priority_class, blocked)) is not None:
            if not self._can_move():
                break
            state = get_program_state(call.member)
            cached = self._contexts.find_cached_engine(call, state)
            if blocked and (key := self._spare_placement.get_restriction(call, cached)) in blocked:
                self._queue.update_restriction(call, key)
                self._move_count += 1
                continue
            priority = self._update_priority(call, priority_class, now)
            if (new_class := priority.get_class()).value > priority_class.value:
                # Its siblings have added service, or its tenant has begun to flood.
                self._requeue_call(call, priority, now)
                continue
            if new_class in SPARE_CLASSES:
                load = self._spare_placement.select_engine(call, cached, new_class)
            else:
                load = self.placement.select_engine(call, cached, priority, now)
            if load is None and new_class is not priority_class and not state.tenant.is_flooding:
                # Its tenant is within its share again.
                self._requeue_call(call, priority, now)
                continue
            is_foreground = priority_class is new_class is FOREGROUND
            if load is None and is_foreground and self._skip_call(call, cached, priority, now):
                continue
            if load is None:
                restriction = self._spare_placement.get_restriction(call, cached)
                self._queue.update_restriction(call, restriction)
                blocked.add(restriction)
                if priority_class is not BATCH:  # A cached batch call can fit where no other does.
                    other_loads = self._list_other_loads(call, restriction, other_loads)
                continue
            self._queue.remove_call(call)
            self._bind_call(call, load, cached, priority, now)
            if (bound_count := bound_count + 1) == max_count:
                break
        return bound_count

    def _list_other_loads(
        self, call: OpenCall, restriction: Restriction, loads: list[EngineLoad]
    ) -> list[EngineLoad]:
        """Return those of `loads` that have a free slot which `call` cannot use."""
        if restriction == UNRESTRICTED:
            return []
        members = self._pool.index.find_group(call).members
        return [
            x for x in loads if x.has_free_slot() and (x not in members or x.excludes_call(call))
        ]

    def _requeue_call(self, call: OpenCall, priority: Priority, now: float) -> None:
        key, expires_at = self.placement.compute_queue_key(call, priority, now)
        if (priority_class := priority.get_class()) in SPARE_CLASSES:
            key = call.program.record.attained_service_us
        self._queue.move_call(call, priority_class, key, expires_at)
        self._move_count += 1

    def _skip_call(
        self, call: OpenCall, cached: EngineLoad | None, priority: Priority, now: float
    ) -> bool:
        """Let later calls pass `call` for a moment, unless it needs the cache that they take."""
        max_count = max(CANDIDATE_COUNT, len(self._pool.loads))
        if self._queue.count_skipped_calls() >= max_count:
            return False
        if can_be_passed := self.placement.can_be_passed(call, priority, now):
            is_awaited = (
                cached is not None and cached.calls and self._pool.is_eligible(call, cached)
            )
            self._queue.skip_call(call, cached if is_awaited else None)
        return can_be_passed

    def _bind_call(
        self,
        call: OpenCall,
        load: EngineLoad,
        cached: EngineLoad | None,
        priority: Priority,
        now: float,
    ) -> None:
        costs = self.placement.record_binding(call, load, cached, priority, now)
        self._contexts.bind_call(
            call, load, costs.priority_class, costs.deadline_weight, costs.prefill_us
        )
        held_tokens = get_program_state(call.member).held_tokens
        if held_tokens and priority.get_class() is BACKGROUND:
            priority = msgspec.structs.replace(priority, held_tokens=held_tokens)
        self._dispatcher.start_attempt(call, load.handle, now, costs.prefill_us, priority)
