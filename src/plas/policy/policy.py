"""Placement, late binding, promotion and admission.

Engines keep their steps short enough to hold young programs at a slowdown target, and defer the
prefills of old ones to do so. The shard keeps that deferred work from overflowing the caches: it
holds calls in its own queue, and refuses new programs when promoting that queue costs too much.
"""

import math
from collections.abc import Mapping

from plas.engine.simulated.policies.fcfs import read_parameters
from plas.engine.simulated.policies.plas import compute_overdue_wait_s
from plas.policy.admission import QueueLoad, TenantDemand
from plas.policy.bounds import compute_max_queue_wait_s, compute_worst_case_bound_s
from plas.policy.call_queue import CallQueue
from plas.policy.contexts import ContextTracker
from plas.policy.engines import EngineLoad, EnginePool, get_step_s
from plas.policy.growth import GrowthForecast
from plas.policy.interface import Dispatcher, Rejection
from plas.policy.parameters import PlasParameters
from plas.policy.placement import Placement, follows_siblings
from plas.policy.round_robin import RoundRobin
from plas.policy.slack import compute_slack_s, compute_urgency
from plas.policy.slowdown_target import SlowdownTarget
from plas.protocol.cost_model import compute_prefill_us
from plas.protocol.engines import EngineStatus, Finished, ReleaseContext
from plas.protocol.priority import BACKGROUND_PRIORITY, Priority
from plas.protocol.settings import Limits, PolicySettings, TenantSettings
from plas.scheduler.state import EngineHandle, OpenCall, Program

SCHEDULE_INTERVAL_S = 0.4
IDLE_OCCUPANCY = 0.5
IDLE_INTERVAL_SHARE = 0.04
"""Below that mean occupancy, and with an empty queue, the engines' load is measured only once in
this share of the drain time."""
RETRY_AFTER_S = 15.0
AVERAGE_WEIGHT = 0.0005
"""Of one call in the moving averages of traffic."""
TINY_PROMPT_SHARE = 0.05
"""A young call below this share of the mean prompt never queues: that would save little cache."""


class PlasPolicy:
    def __init__(self, settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> None:
        self._parameters = parameters = read_parameters(settings, PlasParameters)
        self._settings = settings
        self._limits = limits
        self._dispatcher = dispatcher
        self._pool = EnginePool()
        self._contexts = ContextTracker(self._pool, parameters.idle_grace_s)
        self._queue = CallQueue()
        self._placement = Placement(parameters, self._pool)
        self._round_robin = RoundRobin(settings, self._queue, self._pool, self._contexts)
        self._demand = TenantDemand()
        # The averages start from a typical coding agent's call.
        self._mean_prompt_tokens = 20_000.0
        self._mean_service_us = 125_000.0
        self._next_schedule_at = -math.inf
        self._next_measure_at = -math.inf
        self._measured_at: float | None = None
        self._queue_wait_s = compute_overdue_wait_s(settings)
        self._queue_load = QueueLoad(settings.get_drain_time_s())
        self._growth = GrowthForecast(settings.get_drain_time_s())
        self._target = SlowdownTarget(parameters)

    def add_engine(self, engine: EngineHandle, now: float) -> None:
        self._pool.add_engine(engine)
        self._next_schedule_at = now

    def remove_engine(self, engine: EngineHandle, now: float) -> None:
        self._pool.remove_engine(engine)

    def update_engine(self, engine: EngineHandle, status: EngineStatus, now: float) -> None:
        load = self._pool.get_load(engine)
        load.apply_status(status)
        for owner in status.evicted_programs:
            self._contexts.record_eviction(load, owner)

    def check_admission(self, tenant: str, prompt_tokens: int, now: float) -> Rejection | None:
        parameters = self._parameters
        program_count, program_limit = len(self._contexts.programs), self._get_program_limit()
        total_speed = (
            self._pool.total_speed or program_count // self._limits.live_programs_per_engine + 1
        )
        if program_count < program_limit:
            # Other tenants' idle programs must not count towards this tenant's reduced limit.
            program_count = self._demand.program_counts[tenant]
        queue_load = self._queue_load.compute_with_admissions(total_speed)
        usage = max(
            queue_load / parameters.max_queue_load,
            queue_load + self._growth.compute_load(tenant, total_speed, now),
            program_count / program_limit,
        )
        headroom, share_range = 1 - usage, parameters.fair_share_range
        if headroom > share_range or headroom > share_range * self._demand.compute_excess(tenant):
            self._queue_load.add_admission(prompt_tokens)
            self._target.add_admission()
            return None
        self._demand.add_refusal(tenant, self._mean_service_us * parameters.young_call_count / 2)
        return Rejection("backlog", RETRY_AFTER_S)

    def check_return(self, program: Program, now: float) -> float | None:
        return None

    def set_tenants(self, tenants: Mapping[str, TenantSettings], shard_share: float) -> None:
        """Admission does not read the tenants' settings yet."""

    def get_desired_engine_count(self) -> float:
        return len(self._pool.loads)

    def add_program(self, program: Program, now: float) -> None:
        self._contexts.add_program(program)
        self._growth.add_program(program, now)
        self._demand.add_program(program.tenant)

    def remove_program(self, program: Program, now: float) -> None:
        self._release_contexts(program, self._contexts.remove_program(program))
        self._growth.remove_program(program)
        self._demand.remove_program(program.tenant)

    def enqueue_call(self, call: OpenCall, now: float) -> None:
        program = call.program
        self._contexts.deactivate(program.policy_state)
        self._mean_prompt_tokens += AVERAGE_WEIGHT * (call.prompt_tokens - self._mean_prompt_tokens)
        new_us = compute_prefill_us(call.parent_tokens, call.prompt_tokens - call.parent_tokens)
        is_first_call = not program.history and program.scheduled_count == 1
        self._growth.add_call(program, 0 if is_first_call else new_us, now)
        if program.history:
            self._release_abandoned_contexts(call)
        is_young = self._is_young(program)
        cached = self._contexts.find_cached_engine(call)
        if cached is None:
            self._place_uncached(call, is_young, now)
        elif self._placement.should_pause(call, cached, is_young, self._mean_prompt_tokens):
            self._queue_call(call, is_young)
            if not is_young and program.scheduled_count == 1:
                # Its context would be evicted before it resumes, after displacing others.
                self._release_contexts(program, [cached])
        else:
            self._bind(call, cached, cached, is_young, now)

    def adopt_call(self, call: OpenCall, engine: EngineHandle, now: float) -> None:
        self._growth.add_call(call.program, 0, now)
        is_young = self._is_young(call.program)
        self._contexts.bind_call(call, self._pool.get_load(engine), is_young, 0.0)

    def release_call(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished | None, now: float
    ) -> None:
        self._growth.remove_call(call.program, now)
        if engine is None:
            self._queue.remove_call(call)
            return
        was_young = call.policy_state.is_young
        self._contexts.release_call(call, now)
        # With any other outcome, the last output token can be much earlier than `now`.
        is_completed = report is not None and report.outcome == "completed"
        call.program.policy_state.served_at = now if is_completed else -math.inf
        if report is not None:
            self._target.add_service(report.service_us, was_young, now - call.program.admitted_at)
            self._demand.add_service(call.program.tenant, report.service_us)
            self._mean_service_us += AVERAGE_WEIGHT * (report.service_us - self._mean_service_us)

    def schedule(self, now: float) -> None:
        if now < self._next_schedule_at:
            return
        self._next_schedule_at = now + SCHEDULE_INTERVAL_S
        self._contexts.expire_idle(now)
        self._demand.advance(now)
        self._growth.update(len(self._pool.loads), self._queue_load.projected > 0, now)
        if self._queue and self._pool.loads:
            self._serve_queue(now)
        if self._queue or now >= self._next_measure_at:
            self._measure_load(now)

    def get_worst_case_bound_s(self, prompt_tokens: int | None = None) -> float:
        # Programs that return from idle, or whose engines have failed, can exceed the limit.
        program_count = max(self._get_program_limit(), len(self._contexts.programs))
        return compute_worst_case_bound_s(
            self._settings,
            self._limits,
            program_count,
            min((load.handle.spec.speed for load in self._pool.loads), default=1.0),
        )

    def _get_program_limit(self) -> int:
        return self._limits.live_programs_per_engine * max(len(self._pool.loads), 1)

    def _is_young(self, program: Program) -> bool:
        call_limit = self._parameters.young_call_count
        service_limit_us = self._parameters.young_service_ratio * call_limit * self._mean_service_us
        # `call_count` would include calls that were submitted ahead, which is future knowledge.
        return (
            len(program.history) + program.scheduled_count <= call_limit
            and program.attained_service_us < service_limit_us
        )

    def _release_abandoned_contexts(self, call: OpenCall) -> None:
        program = call.program
        is_join = len(call.record.depends_on) > 1
        if (is_join or not call.parent_tokens) and len(program.open_calls) == 1:
            self._release_contexts(program, self._contexts.abandon_contexts(program), call.prompt)

    def _release_contexts(
        self, program: Program, loads: list[EngineLoad], kept_prompt: bytes = b""
    ) -> None:
        for load in loads:
            if load.is_usable:
                command = ReleaseContext(
                    load.handle.spec.engine, program.tenant, program.program_id, kept_prompt
                )
                self._dispatcher.send_command(load.handle, command)

    def _place_uncached(self, call: OpenCall, is_young: bool, now: float) -> None:
        # A young program with slack for a whole wait in the queue is placed like an old one.
        has_priority = (
            is_young and compute_slack_s(call, self._target.value, now) < self._queue_wait_s
        )
        load = None
        if is_young and call.prompt_tokens < TINY_PROMPT_SHARE * self._mean_prompt_tokens:
            load = min(self._pool.sample_candidates(), key=get_step_s, default=None)
        elif self._queue.get_first(has_priority) is None:
            load = self._placement.find_room(call, has_priority)
        if load is None:
            self._queue_call(call, has_priority)
        else:
            self._bind(call, load, None, is_young, now)

    def _queue_call(self, call: OpenCall, is_young: bool) -> None:
        # The siblings of a fan-out share one recompute of their parent's context.
        shared_tokens = call.parent_tokens if call.program.scheduled_count > 1 else 0
        cost_us = compute_prefill_us(shared_tokens, call.prompt_tokens - shared_tokens)
        cost_us += int(self._mean_service_us)
        # Young programs queue only if they alone overload the fleet. Finishing the earliest first
        # then keeps the fewest contexts alive.
        key = call.program.admitted_at if is_young else call.wait_started_at
        self._queue.add_call(call, is_young, key, cost_us)

    def _serve_queue(self, now: float) -> None:
        if self._round_robin.is_needed(now):
            self._promote_overdue(compute_max_queue_wait_s(self._settings, self._limits), now)
            for call, load in self._round_robin.iterate_bindings(now):
                self._bind_queued(call, load, now)
        else:
            self._promote_overdue(self._settings.promotion_threshold_s, now)
        self._restore_queued(True, now)
        self._restore_queued(False, now)

    def _promote_overdue(self, threshold_s: float, now: float) -> None:
        """The engine sees from `Dispatch.waited_s` that the call is promoted."""
        while (call := self._queue.get_overdue(threshold_s, now)) is not None:
            load = self._placement.choose_for_promotion(self._contexts.find_cached_engine(call))
            self._bind_queued(call, load, now)

    def _restore_queued(self, is_young: bool, now: float) -> None:
        while (call := self._queue.get_first(is_young)) is not None:
            if is_young and not self._is_young(call.program):
                # It would not count towards `young_watermark`, so any number of them would bind.
                self._queue.move_to_old(call)
                continue
            if (load := self._placement.find_room(call, is_young)) is None:
                return
            cached = self._contexts.find_cached_engine(call)
            if cached is not None and (
                follows_siblings(call, cached) or self._placement.has_room(cached, is_young)
            ):
                load = cached
            self._bind_queued(call, load, now)

    def _measure_load(self, now: float) -> None:
        pool = self._pool
        elapsed_s = 0.0 if self._measured_at is None else now - self._measured_at
        self._measured_at = now
        pool.update_least_loaded()
        # The contexts that do not fit wait in their engine, and are promoted there.
        occupancy, overflow_us = pool.measure_occupancy()
        cost_us = self._queue.cost_us + overflow_us
        self._queue_load.update(elapsed_s, pool.total_speed, cost_us)
        if elapsed_s > 0 and pool.loads:
            self._target.update(elapsed_s, pool.total_speed, occupancy, self._queue_load.projected)
        is_idle = occupancy < IDLE_OCCUPANCY and not cost_us
        interval_s = IDLE_INTERVAL_SHARE * self._settings.get_drain_time_s() if is_idle else 0.0
        self._next_measure_at = now + interval_s

    def _bind_queued(self, call: OpenCall, load: EngineLoad, now: float) -> None:
        self._queue.remove_call(call)
        call.program.policy_state.served_at = now
        load.promoted_count += now - call.wait_started_at >= self._settings.promotion_threshold_s
        cached = self._contexts.find_cached_engine(call)
        self._bind(call, load, cached, self._is_young(call.program), now)

    def _bind(
        self,
        call: OpenCall,
        load: EngineLoad,
        cached: EngineLoad | None,
        is_young: bool,
        now: float,
    ) -> None:
        priority = BACKGROUND_PRIORITY
        urgency = 0.0
        if is_young:
            slack_s = compute_slack_s(call, self._target.value, now)
            priority, urgency = Priority(self._target.value, slack_s), compute_urgency(slack_s)
        self._contexts.bind_call(call, load, is_young, urgency)
        self._placement.record_binding(call, load)
        cached_tokens = call.parent_tokens if load is cached else 0
        prefill_us = compute_prefill_us(cached_tokens, call.prompt_tokens - cached_tokens)
        self._dispatcher.start_attempt(call, load.handle, now, prefill_us, priority)
