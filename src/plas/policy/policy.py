"""`plas` in the shard: priority, placement, promotion and admission.

Engines keep their steps short enough to hold foreground programs at their slowdown target, and
defer background prefills to do so. The shard keeps that deferred work from overflowing the caches:
it holds calls in its own queue, and rejects new programs before their recomputes grow too costly.
"""

import math
from collections.abc import Iterable, Mapping

import msgspec

from plas.policy.batch_admission import BatchAdmission
from plas.policy.call_queue import CallQueue
from plas.policy.contexts import (
    ContextTracker,
    ProgramState,
    get_binding,
    get_program_state,
    leave_other_models,
)
from plas.policy.deadlines import DeadlinePlacement
from plas.policy.engines import ASSUMED_SPEC, CANDIDATE_COUNT, EngineLoad, EnginePool, Restriction
from plas.policy.interface import Dispatcher, Rejection
from plas.policy.load_monitor import LoadMonitor
from plas.policy.migration import plan_returns
from plas.policy.parameters import PlasParameters
from plas.policy.placement import Placement
from plas.policy.prefix_index import PrefixIndex
from plas.policy.priority import (
    compute_priority,
)
from plas.policy.promotion import (
    DISPATCH_WINDOW_S,
    PromotionCosts,
    PromotionQueue,
    compute_overdue_wait_s,
    estimate_overflow_us,
)
from plas.policy.slots import SLOT_TOKENS, ActiveSlots, count_slots
from plas.policy.spare_placement import SparePlacement
from plas.policy.store_model import find_tiers
from plas.policy.tiers import TieredPlacement
from plas.policy.views import EngineHandle, OpenCall, PoolMember, Program
from plas.protocol.engines import (
    WHOLE_ENGINE,
    EngineStatus,
    Finished,
    ReleaseContext,
    compute_fraction,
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
from plas.protocol.settings import Limits, PolicySettings, TenantSettings

SCHEDULE_INTERVAL_S = 0.4
MAX_CHANGE_COST = 32
"""A change of the engines visits all of them, so a larger pool applies several changes at once,
at the latest in the next `schedule`."""


class PlasPolicy:
    def __init__(self, settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> None:
        self._settings = settings
        self._limits = limits
        self._dispatcher = dispatcher
        self._engine_change_count = 0
        self._pool = EnginePool()
        self._contexts = ContextTracker(self._pool)
        self._slots = ActiveSlots(limits)
        self._promotions = PromotionQueue(
            self._build_costs(), self._slots, settings.promotion_threshold_s
        )
        self._queue = CallQueue(self._promotions)
        self._monitor = LoadMonitor(PlasParameters(), settings.get_drain_time_s())
        self._tenants, self._admission = self._monitor.tenants, self._monitor.admission
        self._batch_admission = BatchAdmission(
            self._monitor.batch_tenants, self._admission, self._slots
        )
        self._prefixes = PrefixIndex(self._pool)
        self._spare_placement = SparePlacement(
            self._pool, self._queue, self._monitor, self._prefixes
        )
        self._configure(Placement)
        self._overdue_wait_s = compute_overdue_wait_s(settings)
        self._next_schedule_at = -math.inf
        self._claimed_counts = 0.0, 0.0
        self._timed_out_call: OpenCall | None = None
        """A call that `release_call` found to be past the threshold. `enqueue_call` follows."""

    def add_engine(self, engine: EngineHandle, now: float) -> None:
        self._pool.add_engine(engine)
        self._pool.get_load(engine).apply_share(self._parameters.restore_watermark, now)
        self._record_engine_change(now)

    def remove_engine(self, engine: EngineHandle, now: float) -> None:
        self._pool.remove_engine(engine)
        self._record_engine_change(now)

    def update_engine(self, engine: EngineHandle, status: EngineStatus, now: float) -> None:
        load = self._pool.get_load(engine)
        if load.spec is not engine.spec:
            # Most changes are of measured tiers, on which no cost of the other engines depends.
            if msgspec.structs.replace(load.spec, tiers=engine.spec.tiers) == engine.spec:
                load.spec = engine.spec
                self._update_placement(now)
            else:
                load.apply_spec()
                load.apply_share(self._parameters.restore_watermark, now)
                self._record_engine_change(now)
        load.token_share = status.unshared_ratio / (load.spec.cache_tokens - status.output_tokens)
        load.blocked_s, load.output_tokens = status.blocked_s, status.output_tokens
        exclusion = status.excluded_tenants, status.excluded_count
        if exclusion != (load.excluded_tenants, load.excluded_count):
            load.excluded_tenants, load.excluded_count = exclusion
            self._next_schedule_at = now
        for owner in status.evicted_programs:
            self._contexts.record_eviction(load, owner)

    def update_shares(self, engines: Iterable[EngineHandle], now: float) -> None:
        self._apply_engine_changes(now)
        for load in map(self._pool.get_load, engines):
            previous_count = load.other_call_count + load.other_spare_call_count
            load.apply_share(self._parameters.restore_watermark, now)
            if load.other_call_count + load.other_spare_call_count < previous_count:
                self._next_schedule_at = now
        self._apply_shares()

    def claim_slots(self, now: float) -> tuple[float, float]:
        """A claim does not fall during promotions, whose rate the progress bound relies on."""
        is_promoting = self._promotions or any(x.promotions_end_at > now for x in self._pool.loads)
        interactive_count, batch_count = self._claimed_counts if is_promoting else (0.0, 0.0)
        self._claimed_counts = (
            max(self._slots.used_count - self._slots.batch_count, interactive_count),
            max(self._slots.batch_count, batch_count),
        )
        return self._claimed_counts

    def set_tenants(self, tenants: Mapping[str, TenantSettings]) -> None:
        self._tenants.replace_settings(tenants)
        self._monitor.batch_tenants.replace_settings(tenants)

    def apply_limits(self) -> None:
        self._promotions.costs = self._build_costs()
        self._apply_shares()

    def check_admission(
        self, tenant: str, is_retry: bool, now: float, is_batch: bool = False
    ) -> Rejection | None:
        if is_batch:
            return self._batch_admission.check_new_program(tenant)
        state = self._tenants.ensure_tenant(tenant)
        if self._promotions.costs.shard_count > 1:
            self._admission.total_speed = self._predict_speed()
        rejection = self._slots.check_new_program(state, now)
        is_above_share = self._monitor.shares.is_above_share(state, is_young=False)
        has_long_outputs = self._monitor.shares.has_long_outputs(state)
        rejection = rejection or self._admission.check_excess(
            state, is_above_share, has_long_outputs
        )
        rejection = rejection or self._admission.check_new_program(state, is_retry, now)
        if rejection is not None and not is_retry:
            self._monitor.demand.rejected_count += 1
        return rejection

    def record_admission(self, tenant: str, is_retry: bool, is_batch: bool = False) -> None:
        if is_batch:
            self._batch_admission.record_admission(tenant)
            return
        self._tenants.record_admission(self._tenants.ensure_tenant(tenant), is_retry)
        self._monitor.demand.admitted_count += 1

    def check_call(
        self, member: PoolMember, prompt_tokens: int, now: float, is_batch: bool = False
    ) -> float | None:
        state = None if member.policy_state is None else get_program_state(member)
        if state is None or not state.call_count:
            if state is not None and not member.open_call_count:
                state.max_slot_count = 1.0
            return self._slots.check_call(member.tenant, is_batch)
        slot_count = count_slots(min(prompt_tokens, self._limits.context_tokens))
        if slot_count <= state.max_slot_count:
            return None
        if (retry_after_s := self._slots.check_call(member.tenant, is_batch)) is None:
            self._raise_slots(member, slot_count)  # The call can wait for its dependencies.
        return retry_after_s

    def add_program(self, program: Program, member: PoolMember, now: float) -> None:
        tenants = self._monitor.batch_tenants if program.is_batch else self._tenants
        tenant = tenants.ensure_tenant(member.tenant)
        tenant.program_count += 1
        self._contexts.add_program(program, member, tenant)
        get_program_state(member).is_in_majority = tenants.has_majority(tenant)
        if program.is_batch:
            self._batch_admission.record_arrival(member.tenant)
        elif member.service_us and self._monitor.scale.scale_us == math.inf:
            self._monitor.scale.add_restored_program(program.attained_service_us)

    def remove_program(self, program: Program, member: PoolMember, now: float) -> None:
        state = get_program_state(member)
        state.tenant.program_count -= 1
        self._release_contexts(member, self._contexts.remove_program(program, member), state.prefix)

    def enqueue_call(self, call: OpenCall, now: float) -> None:
        member = call.member
        state = self._add_call(call)
        is_restart = len(call.record.depends_on) > 1 or not call.parent_tokens
        if is_restart and state.branches and member.open_call_count == 1:
            self._release_contexts(member, self._contexts.abandon_contexts(state), call.prompt)
        is_young = self._monitor.is_young(call, state)
        if is_young and not state.is_batch:
            self._monitor.shares.add_young_service(state.tenant, state.tenant.call_us)
        priority = self._compute_priority(call, state, is_young, now)
        priority_class = priority.get_class()
        load = cached = self._contexts.find_cached_engine(call, state)
        if has_timed_out := call is self._timed_out_call:
            load = self._timed_out_call = None
        elif priority_class in SPARE_CLASSES:
            load = self._spare_placement.place_arrival(call, cached, priority_class)
        elif cached is None or not self._placement.can_return(call, cached, priority_class):
            load = None
            if self._placement.passes_queue(call, priority) or not self._queue.has_calls(
                priority_class
            ):
                load = self._placement.select_engine(call, cached, priority, now)
            elif self._placement.has_store or self._queue.has_only_restricted_calls(priority_class):
                # It can be due first, or an engine that the others cannot use can be idle.
                self._next_schedule_at = now
        if load is not None:
            self._bind_call(call, load, cached, priority, now)
            return
        key, expires_at = self._placement.compute_queue_key(call, priority, now)
        if priority_class in SPARE_CLASSES:
            # A young program goes on while its context is cached, as it would in the foreground.
            is_cached = cached and priority_class is EXCESS and is_young
            key = self._spare_placement.compute_queue_key(call, priority_class, now)
            key = -math.inf if is_cached else key
        cost_us = self._placement.estimate_backlog_us(call, now)
        self._queue.add_call(call, priority_class, cost_us, key, is_young, expires_at)
        if priority_class is BATCH and cached is not None:
            self._queue.update_restriction(
                call, self._spare_placement.get_restriction(call, cached)
            )
        if has_timed_out:
            self._queue.require_promotion(call)
        elif cached is not None and priority_class is BACKGROUND and state.call_count == 1:
            # Its context would be evicted before it resumes, after displacing others.
            self._release_contexts(member, [cached], frees_host=False)

    def adopt_call(self, call: OpenCall, engine: EngineHandle, now: float) -> None:
        state = self._add_call(call)
        is_young = self._monitor.is_young(call, state)
        priority_class = self._compute_priority(call, state, is_young, now).get_class()
        self._contexts.bind_call(call, self._pool.get_load(engine), priority_class)

    def release_call(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished | None, now: float
    ) -> None:
        member = call.member
        state = get_program_state(member)
        state.call_count -= 1
        self._pool.count_call(call, -1)
        if not state.call_count:
            self._slots.remove_program(member.tenant, state.max_slot_count, state.is_batch)
        if engine is None:
            self._queue.remove_call(call)
            state.next_promotion_at = min(state.next_promotion_at, now)
            return
        self._monitor.count_service(call, state, get_binding(call).priority_class)
        if report is not None and report.cached_tokens < call.parent_tokens:
            self._discount_recompute(call, engine, report)
        has_store = self._placement.has_store
        parent = state.find_branch(call) if has_store else None
        load = self._contexts.release_call(call, state, report, now)
        self._placement.record_release(call, load, parent, now)
        if has_store:
            self._contexts.expire_idle(now)
        had_no_slot = load.call_count + load.spare_call_count + 1 >= load.slot_count
        if had_no_slot or (has_store and self._queue.call_count):
            self._next_schedule_at = now
        if report is None or report.outcome != "completed":
            self._handle_incomplete_attempt(call, report, now)
        else:
            tenants = self._monitor.batch_tenants if state.is_batch else self._tenants
            tenants.record_completion(state.tenant, call.record.output_tokens)

    def schedule(self, now: float) -> None:
        if now < self._next_schedule_at:
            return
        self._apply_engine_changes(now)
        self._next_schedule_at = now + SCHEDULE_INTERVAL_S
        self._contexts.expire_idle(now)
        self._pool.update_least_loaded()
        self._monitor.shares.update(now)
        had_calls = self._queue.call_count > 0
        if self._pool.loads:
            self._serve_promotions(now)
            self._queue.restore_skipped_calls(now)
            while (call := self._queue.get_expired_call(now)) is not None:
                self._requeue_call(call, self._update_priority(call, FOREGROUND, now), now)
            for priority_class in filter(self._queue.has_calls, PriorityClass):
                self._serve_queue(priority_class, now)
        if not had_calls:
            for engine, command in plan_returns(self._pool, self._parameters.restore_watermark):
                self._dispatcher.send_command(engine, command)
        if self._pool.call_count < len(self._pool.loads):
            # An engine is idle, so what remains of the new programs' estimates delays no retry.
            self._tenants.clear_pending_service()
        if now >= self._monitor.next_measure_at:
            self._measure_load(now)

    def get_worst_case_bound_s(self, prompt_tokens: int | None = None) -> float:
        prompt_tokens = prompt_tokens or self._limits.context_tokens
        bound_s = self._promotions.costs.compute_bound_s(self._settings, self._slots, prompt_tokens)
        return bound_s + self._pool.bound_slot_wait_s()

    def save_state(self) -> bytes:
        return self._monitor.save_state()

    def restore_state(self, state: bytes, now: float) -> None:
        self._monitor.restore_state(state, now)

    def get_desired_engine_count(self) -> float:
        total_speed = self._promotions.costs.total_speed
        desired_speed = self._monitor.demand.compute_desired_speed(
            self._parameters.slowdown_target, total_speed
        )
        return desired_speed / total_speed * self._count_engines()

    def add_demand(self, engine_count: float) -> None:
        mean_speed = self._promotions.costs.total_speed / self._count_engines()
        self._monitor.demand.add_desired_speed(
            self._parameters.slowdown_target, engine_count * mean_speed
        )

    def _configure(self, placement_type: type[Placement]) -> None:
        """Create the components whose default parameters depend on the kind of cache."""
        settings = self._settings
        values = placement_type.parameter_defaults | settings.parameters
        parameters = msgspec.convert(values, PlasParameters, strict=False)
        self._parameters = parameters
        self._contexts.idle_grace_s = parameters.idle_grace_s
        self._placement = placement_type(parameters, self._pool, self._prefixes, settings)
        self._monitor.set_parameters(parameters, placement_type.has_store)
        self._spare_placement.set_parameters(parameters, placement_type.has_store)

    def _build_costs(self) -> PromotionCosts:
        specs = [load.spec for load in self._pool.loads] or [ASSUMED_SPEC]
        return PromotionCosts(specs, self._limits.context_tokens, self._settings.parameters)

    def _record_engine_change(self, now: float) -> None:
        self._engine_change_count += 1
        self._next_schedule_at = now
        if self._engine_change_count > len(self._pool.loads) // MAX_CHANGE_COST:
            self._apply_engine_changes(now)

    def _apply_engine_changes(self, now: float) -> None:
        if self._engine_change_count:
            self._engine_change_count = 0
            self._pool.apply_changes()
            self._update_placement(now)
            self.apply_limits()

    def _update_placement(self, now: float) -> None:
        loads, placement_type = self._pool.loads, Placement
        if all(load.spec.host_tier and not load.spec.is_server for load in loads):
            placement_type = TieredPlacement
        elif find_tiers(loads) is not None:
            placement_type = DeadlinePlacement
        if loads and placement_type is not type(self._placement):
            self._configure(placement_type)
        self._placement.update_engines(now)
        self._next_schedule_at = now

    def _apply_shares(self) -> None:
        shares = [load.handle.share for load in self._pool.loads]
        self._slots.apply_shares(shares)
        self._promotions.costs.apply_shares(shares or [WHOLE_ENGINE])
        # The batch programs of other shards take nothing from interactive programs.
        speed = cache_tokens = 0.0
        for load in self._pool.loads:
            fraction = load.handle.share.select_class(is_batch=False).fraction
            speed += fraction * load.spec.speed
            cache_tokens += fraction * load.spec.cache_tokens
        self._admission.total_speed = self._monitor.shares.total_speed = speed or ASSUMED_SPEC.speed
        self._monitor.shares.cache_tokens = cache_tokens

    def _predict_speed(self) -> float:
        """Return the shard's speed once the hosts know its claim, which a burst can have raised."""
        slot_count, speed = self._slots.used_count - self._slots.batch_count, 0.0
        claim = slot_count / max(len(self._pool.loads), 1)
        for load in self._pool.loads:
            share = load.handle.share.select_class(is_batch=False)
            fraction = compute_fraction(claim, share.other_slot_count, share.shard_count)
            speed += load.spec.speed * max(fraction, share.fraction)
        return speed or self._admission.total_speed

    def _count_engines(self) -> float:
        return sum(load.fraction for load in self._pool.loads) or 1.0

    def _raise_slots(self, member: PoolMember, slot_count: float) -> None:
        """Make `member`, which has a queued or bound call, take at least `slot_count` slots."""
        state = get_program_state(member)
        if slot_count > state.max_slot_count:
            self._slots.add_slots(member.tenant, slot_count - state.max_slot_count, state.is_batch)
            state.max_slot_count = slot_count

    def _add_call(self, call: OpenCall) -> ProgramState:
        state = get_program_state(call.member)
        self._contexts.deactivate(state)
        if len(call.program.members) > 1:
            state.held_tokens = leave_other_models(call)
        if not state.call_count:
            if state.last_load is None and not call.parent_tokens:
                self._contexts.record_first_call(call, state)
            self._slots.add_program(call.member.tenant, state.max_slot_count, state.is_batch)
        state.call_count += 1
        if (token_count := call.prompt_tokens + call.record.output_tokens) > SLOT_TOKENS:
            self._raise_slots(call.member, count_slots(token_count))
        self._pool.count_call(call, 1)
        return state

    def _compute_priority(
        self, call: OpenCall, state: ProgramState, is_young: bool, now: float
    ) -> Priority:
        monitor, weight = self._monitor, state.tenant.relative_weight
        if state.is_batch:
            return self._spare_placement.build_priority(BATCH, state.tenant)
        if monitor.shares.is_above_share(state.tenant, is_young):
            return self._spare_placement.build_priority(EXCESS, state.tenant)
        target, scale_us = monitor.slowdown_target, monitor.get_scale_us(state)
        if self._placement.has_store:  # All calls are then ordered by deadline.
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

    def _discount_recompute(self, call: OpenCall, engine: EngineHandle, report: Finished) -> None:
        """A recompute is no part of a tenant's share, nor of the demand after a move to here."""
        if (tokens := min(call.parent_tokens - report.cached_tokens, report.prefill_tokens)) > 0:
            cost_us = engine.spec.cost_model.compute_prefill_us(report.cached_tokens, tokens)
            cost_us, state = min(cost_us, report.service_us), get_program_state(call.member)
            state.tenant.recent_us = max(state.tenant.recent_us - cost_us, 0.0)
            if not (state.branches or state.is_batch):
                self._monitor.demand.service_us -= cost_us

    def _handle_incomplete_attempt(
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

    def _release_contexts(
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

    def _serve_promotions(self, now: float) -> None:
        """Give each engine promoted calls as fast as it serves them in the worst case."""
        promotions = self._promotions
        threshold_s = self._settings.promotion_threshold_s
        self._queue.promote_calls(threshold_s, self._admission.delays_others, now)
        free_before = now + DISPATCH_WINDOW_S
        while promotions and any(load.promotions_end_at < free_before for load in self._pool.loads):
            call, cost_s = promotions.select_call(now)
            state = get_program_state(call.member)
            cached = self._contexts.find_cached_engine(call, state)
            load = self._placement.select_for_promotion(call, cached, free_before)
            reserved_s = cost_s / (load.spec.speed * load.fraction)
            load.promotions_end_at = max(load.promotions_end_at, now) + reserved_s
            state.promoted_at = now
            entry = self._queue.remove_call(call)
            priority = self._update_priority(call, entry.priority_class, now)
            overdue_in_s = max(call.wait_started_at + self._overdue_wait_s - now, 0.0)
            priority = msgspec.structs.replace(priority, overdue_in_s=overdue_in_s)
            # The grant covers a cold prefill, so that the call never waits for another one.
            self._bind_call(call, load, None, priority, now)

    def _serve_queue(self, priority_class: PriorityClass, now: float) -> None:
        blocked: set[Restriction] = set()
        while (() not in blocked or priority_class is BATCH) and (
            call := self._queue.get_first(priority_class, blocked)
        ) is not None:
            priority = self._update_priority(call, priority_class, now)
            if (new_class := priority.get_class()).value > priority_class.value:
                # Its siblings have added service, or its tenant has begun to flood.
                self._requeue_call(call, priority, now)
                continue
            state = get_program_state(call.member)
            cached = self._contexts.find_cached_engine(call, state)
            if new_class in SPARE_CLASSES:
                load = self._spare_placement.select_engine(call, cached, new_class)
            else:
                load = self._placement.select_engine(call, cached, priority, now)
            if load is None and new_class is not priority_class and not state.tenant.is_flooding:
                # Its tenant is within its share again.
                self._requeue_call(call, priority, now)
                continue
            if load is None and new_class is FOREGROUND and self._skip_call(call, priority, now):
                continue
            if load is None:
                restriction = self._spare_placement.get_restriction(call, cached)
                if not self._queue.update_restriction(call, restriction):
                    blocked.add(restriction)
                continue
            self._queue.remove_call(call)
            self._bind_call(call, load, cached, priority, now)

    def _requeue_call(self, call: OpenCall, priority: Priority, now: float) -> None:
        key, expires_at = self._placement.compute_queue_key(call, priority, now)
        if (priority_class := priority.get_class()) in SPARE_CLASSES:
            key = call.program.attained_service_us
        self._queue.move_call(call, priority_class, key, expires_at)

    def _skip_call(self, call: OpenCall, priority: Priority, now: float) -> bool:
        """Let later calls pass `call` for a moment, unless it needs the cache that they take."""
        max_count = max(CANDIDATE_COUNT, len(self._pool.loads))
        if self._queue.count_skipped_calls() >= max_count:
            return False
        if can_be_passed := self._placement.can_be_passed(call, priority, now):
            self._queue.skip_call(call)
        return can_be_passed

    def _measure_load(self, now: float) -> None:
        self._batch_admission.expire_admissions()
        self._monitor.measure_load(sum(map(estimate_overflow_us, self._pool.loads)), now)
        if not self._queue.call_count and self._admission.has_light_load():
            self._tenants.clear_pending_service()
        self._contexts.decay_counts(self._monitor.update_scale(now))
        self._placement.queued_count = self._queue.call_count
        self._placement.due_count = self._queue.count_foreground_calls(max_key=now)
        self._placement.update_engines(now)

    def _bind_call(
        self,
        call: OpenCall,
        load: EngineLoad,
        cached: EngineLoad | None,
        priority: Priority,
        now: float,
    ) -> None:
        costs = self._placement.record_binding(call, load, cached, priority, now)
        self._contexts.bind_call(
            call, load, costs.priority_class, costs.deadline_weight, costs.prefill_us
        )
        held_tokens = get_program_state(call.member).held_tokens
        if held_tokens and priority.get_class() is BACKGROUND:
            priority = msgspec.structs.replace(priority, held_tokens=held_tokens)
        self._dispatcher.start_attempt(call, load.handle, now, costs.prefill_us, priority)
