"""Placement, late binding, promotion and admission.

Engines keep their steps short enough to hold young programs at a slowdown target, and defer the
prefills of old ones to do so. The shard keeps that deferred work from overflowing the caches: it
holds calls in its own queue, and refuses new programs when promoting that queue costs too much.
"""

import math

from plas.engine.cost_model import compute_prefill_us
from plas.engine.policies.fcfs import read_parameters
from plas.protocol.engines import EngineStatus, Finished, ReleaseContext
from plas.protocol.settings import Limits, PolicySettings
from plas.scheduler.policies.interface import Dispatcher
from plas.scheduler.policies.plas.admission import QueueLoad, TenantDemand, interpolate
from plas.scheduler.policies.plas.bounds import compute_worst_case_bound_s
from plas.scheduler.policies.plas.call_queue import CallQueue
from plas.scheduler.policies.plas.contexts import ContextTracker
from plas.scheduler.policies.plas.engines import EngineLoad, EnginePool, get_step_s
from plas.scheduler.policies.plas.parameters import PlasParameters
from plas.scheduler.policies.plas.placement import Placement
from plas.scheduler.state import EngineHandle, OpenCall, Program

SCHEDULE_INTERVAL_S = 0.4
RETRY_AFTER_S = 15.0
AVERAGE_WEIGHT = 0.0005
"""Of one call in the moving averages of traffic."""
TINY_PROMPT_SHARE = 0.05
"""A young call below this share of the mean prompt never queues: that would save little cache."""
TARGET_OCCUPANCY_RANGE = (0.3, 0.65)
"""Mean occupancies over which the target rises from its minimum to `slowdown_target`."""
TARGET_QUEUE_LOAD_RANGE = (0.21, 0.25)
"""Queue loads over which it rises further, to `overload_slowdown_target`."""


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
        self._demand = TenantDemand()
        # The averages start from a typical coding agent's call.
        self._mean_prompt_tokens = 20_000.0
        self._mean_service_us = 125_000.0
        self._next_schedule_at = -math.inf
        self.queue_load = QueueLoad(settings.get_drain_time_s())
        self.slowdown_target = parameters.min_slowdown_target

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

    def check_admission(self, tenant: str, prompt_tokens: int, now: float) -> float | None:
        parameters = self._parameters
        program_count = len(self._contexts.programs)
        min_engine_count = program_count // self._limits.live_programs_per_engine + 1
        usage = max(
            self.queue_load.compute_with_admissions(min_engine_count) / parameters.max_queue_load,
            program_count / self._get_program_limit(),
        )
        if usage < 1 - parameters.fair_share_range * self._demand.compute_excess(tenant):
            self.queue_load.add_admission(prompt_tokens)
            return None
        self._demand.add_refusal(tenant, self._mean_service_us * parameters.young_call_count / 2)
        return RETRY_AFTER_S

    def add_program(self, program: Program, now: float) -> None:
        self._contexts.add_program(program)

    def remove_program(self, program: Program, now: float) -> None:
        for load in self._contexts.remove_program(program):
            if load.is_usable:
                command = ReleaseContext(
                    load.handle.spec.engine, program.tenant, program.program_id
                )
                self._dispatcher.send_command(load.handle, command)

    def enqueue_call(self, call: OpenCall, now: float) -> None:
        program = call.program
        self._contexts.deactivate(program.policy_state)
        self._mean_prompt_tokens += AVERAGE_WEIGHT * (call.prompt_tokens - self._mean_prompt_tokens)
        is_young = self._is_young(program)
        load = cached = self._contexts.find_cached_engine(call)
        if cached is None:
            if is_young and call.prompt_tokens < TINY_PROMPT_SHARE * self._mean_prompt_tokens:
                load = min(self._pool.sample_candidates(), key=get_step_s, default=None)
            elif self._queue.get_first(is_young) is None:
                load = self._placement.find_room(call, is_young)
        elif self._placement.should_pause(call, cached, is_young, self._mean_prompt_tokens):
            load = None
        if load is not None:
            self._bind(call, load, cached, is_young, now)
            return
        # The siblings of a fan-out share one recompute of their parent's context.
        shared_tokens = call.parent_tokens if program.scheduled_count > 1 else 0
        cost_us = compute_prefill_us(shared_tokens, call.prompt_tokens - shared_tokens)
        cost_us += int(self._mean_service_us)
        # Young programs queue only if they alone overload the fleet. Finishing the earliest first
        # then keeps the fewest contexts alive.
        key = program.admitted_at if is_young else call.wait_started_at
        self._queue.add_call(call, is_young, key, cost_us)
        if cached is not None:
            cached.paused_calls[call] = None
            call.policy_state = cached

    def adopt_call(self, call: OpenCall, engine: EngineHandle, now: float) -> None:
        self._contexts.bind_call(call, self._pool.get_load(engine), self._is_young(call.program))

    def release_call(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished | None, now: float
    ) -> None:
        if engine is None:
            self._dequeue(call)
            return
        self._contexts.release_call(call, now)
        if report is not None:
            self._demand.add_service(call.program.tenant, report.service_us)
            self._mean_service_us += AVERAGE_WEIGHT * (report.service_us - self._mean_service_us)

    def schedule(self, now: float) -> None:
        if now < self._next_schedule_at:
            return
        self._next_schedule_at = now + SCHEDULE_INTERVAL_S
        self._contexts.expire_idle(now)
        self._demand.advance(now)
        if self._queue and self._pool.loads:
            self._promote_overdue(now)
            self._restore_queued(True, now)
            for load in self._pool.loads:
                self._resume_paused(load, now)
            self._restore_queued(False, now)
        self._pool.update_least_loaded()
        self.queue_load.update(self._queue.cost_us, self._pool.loads, now)
        self._update_slowdown_target()

    def get_worst_case_bound_s(self) -> float:
        # Programs that return from idle, or whose engines have failed, can exceed the limit.
        program_count = max(self._get_program_limit(), len(self._contexts.programs))
        return compute_worst_case_bound_s(
            self._settings,
            program_count * self._limits.concurrent_calls_per_program,
            self._limits.context_tokens,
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

    def _promote_overdue(self, now: float) -> None:
        """The engine sees from `Dispatch.waited_s` that the call is promoted."""
        while (call := self._queue.get_longest_waiting()) is not None:
            if now - call.wait_started_at < self._settings.promotion_threshold_s:
                return
            load = self._contexts.find_cached_engine(call)
            load = load or min(self._pool.sample_candidates(), key=EngineLoad.get_occupancy)
            self._bind_queued(call, load, now)

    def _resume_paused(self, load: EngineLoad, now: float) -> None:
        while load.paused_calls:
            call = next(iter(load.paused_calls))
            if self._contexts.find_cached_engine(call) is not load:
                del load.paused_calls[call]
            elif (
                load.get_occupancy(self._is_young(call.program)) < self._parameters.pause_watermark
            ):
                self._bind_queued(call, load, now)
            else:
                return

    def _restore_queued(self, is_young: bool, now: float) -> None:
        while (call := self._queue.get_first(is_young)) is not None:
            if (load := self._placement.find_room(call, is_young)) is None:
                return
            cached = self._contexts.find_cached_engine(call)
            if cached is not None and (
                call.program.policy_state.bound_count or self._placement.has_room(cached, is_young)
            ):
                load = cached
            self._bind_queued(call, load, now)

    def _update_slowdown_target(self) -> None:
        """Short steps cost throughput, so the target rises with the price of deferring work."""
        parameters, loads = self._parameters, self._pool.loads
        occupancy = sum(map(EngineLoad.get_occupancy, loads)) / max(len(loads), 1)
        self.slowdown_target = (
            parameters.min_slowdown_target
            + (parameters.slowdown_target - parameters.min_slowdown_target)
            * interpolate(occupancy, *TARGET_OCCUPANCY_RANGE)
            + (parameters.overload_slowdown_target - parameters.slowdown_target)
            * interpolate(self.queue_load.projected, *TARGET_QUEUE_LOAD_RANGE)
        )

    def _dequeue(self, call: OpenCall) -> None:
        self._queue.remove_call(call)
        if call.policy_state is not None:
            call.policy_state.paused_calls.pop(call, None)
            call.policy_state = None

    def _bind_queued(self, call: OpenCall, load: EngineLoad, now: float) -> None:
        self._dequeue(call)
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
        program = call.program
        self._contexts.bind_call(call, load, is_young)
        self._placement.record_binding(call, load)
        cached_tokens = call.parent_tokens if load is cached else 0
        hints: tuple[float, ...] = ()
        if is_young:
            delay_s = program.delay_s + now - max(call.runnable_at, program.last_active_at)
            alone_s = now - program.admitted_at - delay_s
            hints = (self.slowdown_target, (self.slowdown_target - 1) * alone_s - delay_s)
        prefill_us = compute_prefill_us(cached_tokens, call.prompt_tokens - cached_tokens)
        self._dispatcher.start_attempt(call, load.handle, now, prefill_us, hints)
