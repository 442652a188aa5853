"""Placement, late binding, promotion and admission.

Engines keep their steps short enough to hold young programs at a slowdown target, and defer the
prefills of old ones to do so. The shard keeps that deferred work from overflowing the caches: it
holds calls in its own queue, and refuses new programs when promoting that queue costs too much.
"""

import math

from plas.engine.cost_model import (
    MAX_NUM_SEQS,
    MAX_STEP_TOKENS,
    PS_PER_S,
    STEP_OVERHEAD_S,
    compute_decode_ps,
    compute_prefill_ps,
    compute_prefill_us,
)
from plas.engine.policies.fcfs import PROMOTION_QUANTUM_TOKENS, read_parameters
from plas.engine.policies.plas import OVERDUE_RATIO
from plas.protocol.engines import EngineStatus, Finished, ReleaseContext
from plas.protocol.settings import Limits, PolicySettings
from plas.scheduler.policies.interface import Dispatcher
from plas.scheduler.policies.plas.call_queue import CallQueue
from plas.scheduler.policies.plas.contexts import ContextTracker
from plas.scheduler.policies.plas.engines import EngineLoad, EnginePool, get_step_s
from plas.scheduler.policies.plas.fair_share import TenantDemand
from plas.scheduler.policies.plas.parameters import PlasParameters
from plas.scheduler.state import EngineHandle, OpenCall, Program

SCHEDULE_INTERVAL_S = 0.4
RETRY_AFTER_S = 15.0
AVERAGE_WEIGHT = 0.0005
"""Of one call in the moving averages of traffic."""
MIN_MOVE_GAIN_S = 0.004
"""A smaller difference between two engines' step times is noise."""
TARGET_OCCUPANCY_RANGE = (0.35, 0.7)
"""Mean occupancies over which the target rises from its minimum to `slowdown_target`."""
TARGET_QUEUE_LOAD_RANGE = (0.15, 0.3)
"""Queue loads over which it rises further, to `overload_slowdown_target`."""


def _interpolate(value: float, low: float, high: float) -> float:
    return min(max((value - low) / (high - low), 0.0), 1.0)


class PlasPolicy:
    def __init__(self, settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> None:
        self._parameters = parameters = read_parameters(settings, PlasParameters)
        self._promotion_threshold_s = settings.promotion_threshold_s
        self._limits = limits
        self._dispatcher = dispatcher
        self._pool = EnginePool()
        self._contexts = ContextTracker(self._pool, parameters.idle_grace_s)
        self._queue = CallQueue()
        self._demand = TenantDemand()
        self._mean_prompt_tokens = 20_000.0
        self._mean_service_us = settings.grant_us / 2
        self._next_schedule_at = -math.inf
        self._least_loaded: EngineLoad | None = None
        self.queue_load = 0.0
        """The share of the engines' time that it takes to keep promoting the waiting calls."""
        self.slowdown_target = parameters.min_slowdown_target

    def add_engine(self, engine: EngineHandle, now: float) -> None:
        self._pool.add_engine(engine)
        self._next_schedule_at = now

    def remove_engine(self, engine: EngineHandle, now: float) -> None:
        self._pool.remove_engine(engine)
        self._least_loaded = None

    def update_engine(self, engine: EngineHandle, status: EngineStatus, now: float) -> None:
        load = self._pool.get_load(engine)
        load.apply_status(status)
        for owner in status.evicted_programs:
            self._contexts.record_eviction(load, owner)

    def check_admission(self, tenant: str, prompt_tokens: int, now: float) -> float | None:
        parameters = self._parameters
        usage = max(
            self.queue_load / parameters.max_queue_load,
            len(self._contexts.programs) / self._get_program_limit(),
        )
        if usage < 1 - parameters.fair_share_range * self._demand.compute_excess(tenant):
            return None
        # A refused tenant would otherwise seem to ask for less, and shift refusals to the others.
        self._demand.add_demand(tenant, self._mean_service_us * parameters.young_call_count / 2)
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
            if self._queue.get_first(is_young) is None:
                load = self._find_room(is_young)
        elif self._should_pause(call, cached, is_young):
            load = None
        elif self._should_move(call, cached):
            load = self._least_loaded
        if load is not None:
            self._bind(call, load, cached, is_young, now)
            return
        cost_us = compute_prefill_us(0, call.prompt_tokens) + int(self._mean_service_us)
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
            self._demand.add_demand(call.program.tenant, report.service_us)
            self._mean_service_us += AVERAGE_WEIGHT * (report.service_us - self._mean_service_us)

    def schedule(self, now: float) -> None:
        if now < self._next_schedule_at:
            return
        self._next_schedule_at = now + SCHEDULE_INTERVAL_S
        self._contexts.expire_idle(now)
        self._demand.advance(now)
        if not self._pool.loads:
            self.queue_load = 0.0
            return
        if self._queue:
            self._promote_overdue(now)
            self._restore_queued(True, now)
            for load in self._pool.loads:
                self._resume_paused(load, now)
            self._restore_queued(False, now)
        self._measure_load()

    def get_worst_case_bound_s(self) -> float:
        """All of the shard's calls are promoted first, on one engine, in the longest steps."""
        context_tokens = self._limits.context_tokens
        program_count = max(self._get_program_limit(), len(self._contexts.programs))
        call_count = program_count * self._limits.concurrent_calls_per_program
        step_count = math.ceil(context_tokens / (MAX_STEP_TOKENS - MAX_NUM_SEQS))
        step_ps = compute_prefill_ps(context_tokens, MAX_STEP_TOKENS)
        step_ps += MAX_NUM_SEQS * compute_decode_ps(context_tokens, 1)
        speed = min((load.handle.spec.speed for load in self._pool.loads), default=1.0)
        step_s = (STEP_OVERHEAD_S + step_ps / PS_PER_S) / speed
        quantum_s = (step_count + PROMOTION_QUANTUM_TOKENS) * step_s
        return OVERDUE_RATIO * self._promotion_threshold_s + call_count * quantum_s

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

    def _has_room(self, load: EngineLoad, is_young: bool) -> bool:
        """A young call takes the room of old ones, which the engine then pauses or preempts."""
        return load.get_occupancy(is_young) < self._parameters.restore_watermark

    def _find_room(self, is_young: bool) -> EngineLoad | None:
        for load in sorted(self._pool.sample_candidates(), key=get_step_s):
            if self._has_room(load, is_young):
                return load
        return None

    def _should_pause(self, call: OpenCall, load: EngineLoad, is_young: bool) -> bool:
        """A paused context is recomputed at each promotion, so the small ones are paused first."""
        parameters = self._parameters
        excess = load.get_occupancy(is_young) - parameters.pause_watermark
        return (
            excess > 0
            and excess * self._mean_prompt_tokens > parameters.pause_range * call.prompt_tokens
            and not call.program.policy_state.bound_count
        )

    def _should_move(self, call: OpenCall, load: EngineLoad) -> bool:
        target = self._least_loaded
        if target is None or (gain_s := load.step_s - target.step_s) < MIN_MOVE_GAIN_S:
            return False
        recompute_s = compute_prefill_ps(0, call.parent_tokens) / PS_PER_S
        return gain_s * self._parameters.move_horizon_steps > recompute_s and self._has_room(
            target, False
        )

    def _promote_overdue(self, now: float) -> None:
        """The engine sees from `Dispatch.waited_s` that the call is promoted."""
        while (call := self._queue.get_longest_waiting()) is not None:
            if now - call.wait_started_at < self._promotion_threshold_s:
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
            if (load := self._find_room(is_young)) is None:
                return
            cached = self._contexts.find_cached_engine(call)
            if cached is not None and (
                call.program.policy_state.bound_count or self._has_room(cached, is_young)
            ):
                load = cached
            self._bind_queued(call, load, now)

    def _measure_load(self) -> None:
        parameters, loads = self._parameters, self._pool.loads
        self._least_loaded = min(loads, key=get_step_s)
        cost_us = self._queue.cost_us
        occupancy = total_speed = 0.0
        for load in loads:
            engine_occupancy = load.get_occupancy()
            occupancy += engine_occupancy / len(loads)
            total_speed += load.handle.spec.speed
            if engine_occupancy > 1:
                # The contexts that do not fit wait in the engine, and are promoted there.
                call_us = compute_prefill_us(0, load.context_tokens // load.context_count)
                cost_us += int(load.context_count * (1 - 1 / engine_occupancy) * call_us)
        self.queue_load = cost_us / 1e6 / self._promotion_threshold_s / total_speed
        low, middle = parameters.min_slowdown_target, parameters.slowdown_target
        self.slowdown_target = (
            low
            + (middle - low) * _interpolate(occupancy, *TARGET_OCCUPANCY_RANGE)
            + (parameters.overload_slowdown_target - middle)
            * _interpolate(self.queue_load, *TARGET_QUEUE_LOAD_RANGE)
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
        cached_tokens = call.parent_tokens if load is cached else 0
        hints: tuple[float, ...] = ()
        if is_young:
            delay_s = program.delay_s + now - max(call.runnable_at, program.last_active_at)
            alone_s = now - program.admitted_at - delay_s
            hints = (self.slowdown_target, (self.slowdown_target - 1) * alone_s - delay_s)
        prefill_us = compute_prefill_us(cached_tokens, call.prompt_tokens - cached_tokens)
        self._dispatcher.start_attempt(call, load.handle, now, prefill_us, hints)
