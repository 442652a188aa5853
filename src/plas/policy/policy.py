"""`plas` in the shard: priority, placement, promotion and admission.

Engines keep their steps short enough to hold foreground programs at their slowdown target, and
defer background prefills to do so. The shard keeps that deferred work from overflowing the caches:
it holds calls in its own queue, and rejects new programs before their recomputes grow too costly.
"""

import math
from collections.abc import Iterable, Mapping

import msgspec

from plas.policy.batch_admission import BatchAdmission
from plas.policy.binding import CallBinder
from plas.policy.call_queue import CallQueue
from plas.policy.contexts import (
    ContextTracker,
    ProgramState,
    get_binding,
    get_program_state,
    leave_other_models,
)
from plas.policy.deadlines import DeadlinePlacement
from plas.policy.engines import ASSUMED_SPEC, EngineLoad, EnginePool
from plas.policy.interface import Dispatcher, Rejection
from plas.policy.load_monitor import LoadMonitor
from plas.policy.migration import plan_returns
from plas.policy.parameters import PlasParameters
from plas.policy.placement import Placement
from plas.policy.prefix_index import PrefixIndex
from plas.policy.promotion import (
    PromotionCosts,
    PromotionQueue,
    estimate_overflow_us,
)
from plas.policy.restricted_slots import RestrictedSlots
from plas.policy.slots import FREE_SLOT_RATIO, RETRY_AFTER_S, SLOT_TOKENS, ActiveSlots, count_slots
from plas.policy.spare_placement import SparePlacement
from plas.policy.store_model import find_tiers
from plas.policy.tiers import TieredPlacement
from plas.policy.views import EngineHandle, OpenCall, PoolMember, Program
from plas.protocol.engines import (
    WHOLE_ENGINE,
    EngineStatus,
    Finished,
    compute_fraction,
)
from plas.protocol.priority import BATCH, EXCESS, PriorityClass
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
        self._restricted_slots = RestrictedSlots(self._pool, limits)
        self._promotions = PromotionQueue(
            self._build_costs(), self._pool, self._slots, settings.promotion_threshold_s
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
        self._binder = CallBinder(
            settings,
            dispatcher,
            self._pool,
            self._contexts,
            self._promotions,
            self._queue,
            self._monitor,
            self._spare_placement,
        )
        self._configure(Placement)
        self._next_schedule_at = self._next_returns_at = -math.inf
        self._claimed_counts = 0.0, 0.0
        self._held_calls: set[OpenCall] = set()
        self._claiming_call: OpenCall | None = None
        """A call that only an idle engine has admitted. `enqueue_call` follows."""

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
            self._pool.set_exclusion(load, *exclusion)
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
        self,
        tenant: str,
        is_retry: bool,
        now: float,
        is_batch: bool = False,
        call: OpenCall | None = None,
    ) -> Rejection | None:
        has_slots = call is None or self._restricted_slots.has_slots(call, FREE_SLOT_RATIO / 2)
        if is_batch:
            is_paused = self._spare_placement.has_interactive_backlog()
            rejection = self._batch_admission.check_new_program(
                tenant, is_paused or not has_slots, self._has_unclaimed_engine(call, BATCH)
            )
            pending_count = self._batch_admission.count_pending_programs()
            return None if rejection and self._claim_engine(call, pending_count) else rejection
        state = self._tenants.ensure_tenant(tenant)
        if self._promotions.costs.shard_count > 1:
            self._admission.total_speed = self._predict_speed()
        rejection = self._slots.check_new_program(state, now)
        if not has_slots:
            rejection = rejection or Rejection("active_programs", RETRY_AFTER_S)
        if rejection and self._claim_engine(call):
            return None
        if not (
            rejection or self._has_idle_engine(call) or self._has_unclaimed_engine(call, EXCESS)
        ):
            is_above_share = self._monitor.shares.is_above_share(state, is_young=False)
            has_long_outputs = self._monitor.shares.has_long_outputs(state)
            rejection = self._admission.check_excess(state, is_above_share, has_long_outputs)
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
        self,
        member: PoolMember,
        prompt_tokens: int,
        now: float,
        is_batch: bool = False,
        call: OpenCall | None = None,
    ) -> float | None:
        state = None if member.policy_state is None else get_program_state(member)
        has_slots = call is None or self._restricted_slots.has_slots(call, FREE_SLOT_RATIO)
        slot_count = 0.0
        if state is None or not state.has_slots():
            if state is not None and not member.open_call_count:
                state.max_slot_count = 1.0
            has_slots &= self._slots.check_call(member.tenant, is_batch) is None
        else:
            slot_count = count_slots(min(prompt_tokens, self._limits.context_tokens))
            if slot_count > state.max_slot_count:
                has_slots &= self._slots.check_call(member.tenant, is_batch) is None
        if not (has_slots or self._claim_engine(call)):
            return RETRY_AFTER_S
        if slot_count:
            self._raise_slots(member, slot_count)  # The call can wait for its dependencies.
        return None

    def add_program(self, program: Program, member: PoolMember, now: float) -> None:
        tenants = self._monitor.batch_tenants if program.record.is_batch else self._tenants
        tenant = tenants.ensure_tenant(member.tenant)
        tenant.program_count += 1
        self._contexts.add_program(program, member, tenant)
        get_program_state(member).is_in_majority = tenants.has_majority(tenant)
        if program.record.is_batch:
            self._batch_admission.record_arrival(member.tenant)
        elif member.service_us and self._monitor.scale.scale_us == math.inf:
            self._monitor.scale.add_restored_program(program.record.attained_service_us)

    def remove_program(self, program: Program, member: PoolMember, now: float) -> None:
        state = get_program_state(member)
        state.tenant.program_count -= 1
        self._binder.release_contexts(
            member, self._contexts.remove_program(program, member), state.prefix
        )

    def reserve_slots(self, call: OpenCall) -> None:
        state = get_program_state(call.member)
        self._take_slots(call, state)
        state.held_call_count += 1
        self._held_calls.add(call)

    def cancel_reservation(self, call: OpenCall) -> None:
        if call in self._held_calls:
            self._held_calls.remove(call)
            state = get_program_state(call.member)
            state.held_call_count -= 1
            self._free_slots(call.member, state)

    def enqueue_call(self, call: OpenCall, now: float) -> None:
        has_claim, self._claiming_call = call is self._claiming_call, None
        free_loads = self._list_free_engines(call) if has_claim else []
        if self._binder.place_arrival(call, self._add_call(call), free_loads, now):
            self._next_schedule_at = now

    def adopt_call(self, call: OpenCall, engine: EngineHandle, now: float) -> None:
        self._binder.adopt_call(call, self._add_call(call), self._pool.get_load(engine), now)

    def release_call(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished | None, now: float
    ) -> None:
        member = call.member
        state = get_program_state(member)
        state.call_count -= 1
        self._pool.count_call(call, -1)
        self._free_slots(member, state)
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
        if had_no_slot or (self._queue.call_count and (has_store or not load.calls)):
            self._next_schedule_at = now
        if report is None or report.outcome != "completed":
            self._binder.handle_incomplete_attempt(call, report, now)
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
        if self._pool.loads and not self._binder.serve_queues(now):
            self._next_schedule_at = now
        if not had_calls and now >= self._next_returns_at:
            self._next_returns_at = now + SCHEDULE_INTERVAL_S / 2
            for engine, command in plan_returns(self._pool, self._parameters.restore_watermark):
                self._dispatcher.send_command(engine, command)
        if self._pool.call_count < len(self._pool.loads):
            # An engine is idle, so what remains of the new programs' estimates delays no retry.
            self._tenants.clear_pending_service()
        if now >= self._monitor.next_measure_at:
            self._measure_load(now)
        else:
            next(self._monitor.measurement, None)

    def get_worst_case_bound_s(self, prompt_tokens: int | None = None) -> float:
        prompt_tokens = prompt_tokens or self._limits.context_tokens
        self._slots.restricted = self._restricted_slots.compute_load()
        bound_s = self._promotions.costs.compute_bound_s(self._settings, self._slots, prompt_tokens)
        return bound_s + self._pool.bound_slot_wait_s()

    def save_state(self) -> bytes:
        return self._monitor.save_state()

    def restore_state(self, state: bytes, now: float) -> None:
        if state:  # An owner with a baseline policy saves no measurements.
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
        self._binder.placement = self._placement
        self._monitor.set_parameters(parameters, placement_type.has_store)
        self._spare_placement.set_parameters(parameters, placement_type.has_store)

    def _build_costs(self) -> PromotionCosts:
        specs = [load.spec for load in self._pool.fast_index.all.engines] or [ASSUMED_SPEC]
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
        shares = [load.handle.share for load in self._pool.fast_index.all.engines]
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

    def _has_idle_engine(self, call: OpenCall | None) -> bool:
        """A reserved engine is often idle beside a backlog, so it counts only if it is free."""
        if call is None:
            return False
        pool = self._pool
        if any(load.is_idle() and pool.is_open_to(call, load) for load in pool.list_eligible(call)):
            return True
        return any(map(EngineLoad.is_idle, pool.reserved)) and bool(self._list_free_engines(call))

    def _claim_engine(self, call: OpenCall | None, pending_count: int = 0) -> bool:
        """Return whether `call` has a free engine, beside `pending_count` programs without a call.

        No limit rejects such a call. It must take that engine, which would otherwise admit any
        number of calls that placement sends elsewhere.
        """
        if call is None or len(self._list_free_engines(call)) <= pending_count:
            return False
        self._claiming_call = call
        return True

    def _list_free_engines(self, call: OpenCall) -> list[EngineLoad]:
        """Return the idle engines on which `call` could start now, and no queued call could."""
        record, pool = call.record, self._pool
        if self._held_calls or not (loads := pool.filter_usable(call, pool.list_idle())):
            return []
        if any(item in call.program.open_calls for item in (record.parent, *record.depends_on)):
            return []
        return self._filter_unclaimed(loads, BATCH)

    def _filter_unclaimed(
        self, loads: list[EngineLoad], last_class: PriorityClass
    ) -> list[EngineLoad]:
        """Return those of `loads` that no promoted call, and none up to `last_class`, waits for."""
        for requirement in self._queue.list_requirements(last_class):
            members = self._pool.index.get_group(requirement).members
            loads = [load for load in loads if load not in members]
        return loads

    def _has_unclaimed_engine(self, call: OpenCall | None, last_class: PriorityClass) -> bool:
        """Return whether calls up to `last_class` wait, but none for an engine that fits `call`."""
        pool = self._pool
        if call is None or pool.index.is_uniform(self._limits.context_tokens):
            return False
        if not self._queue.list_requirements(last_class):
            return False
        loads = self._filter_unclaimed(pool.list_eligible(call), last_class)
        return any(
            load.call_count < load.slot_count
            and load.context_tokens * load.token_share < self._parameters.pause_watermark
            and pool.is_open_to(call, load)
            for load in loads
        )

    def _count_engines(self) -> float:
        return sum(load.fraction for load in self._pool.fast_index.all.engines) or 1.0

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
        if not state.call_count and state.last_load is None and not call.parent_tokens:
            self._contexts.record_first_call(call, state)
        self._take_slots(call, state)
        state.call_count += 1
        self._pool.count_call(call, 1)
        return state

    def _take_slots(self, call: OpenCall, state: ProgramState) -> None:
        """`state` must not count `call` yet."""
        if not state.has_slots():
            self._slots.add_program(call.member.tenant, state.max_slot_count, state.is_batch)
        if (token_count := call.prompt_tokens + call.record.output_tokens) > SLOT_TOKENS:
            self._raise_slots(call.member, count_slots(token_count))
        self._restricted_slots.add_call(call, state)

    def _free_slots(self, member: PoolMember, state: ProgramState) -> None:
        if not state.has_slots():
            self._slots.remove_program(member.tenant, state.max_slot_count, state.is_batch)
            self._restricted_slots.remove_program(state)

    def _discount_recompute(self, call: OpenCall, engine: EngineHandle, report: Finished) -> None:
        """A recompute is no part of a tenant's share, nor of the demand after a move to here."""
        if (tokens := min(call.parent_tokens - report.cached_tokens, report.prefill_tokens)) > 0:
            cost_us = engine.spec.cost_model.compute_prefill_us(report.cached_tokens, tokens)
            cost_us, state = min(cost_us, report.service_us), get_program_state(call.member)
            state.tenant.recent_us = max(state.tenant.recent_us - cost_us, 0.0)
            if not (state.branches or state.is_batch):
                self._monitor.demand.service_us -= cost_us

    def _measure_load(self, now: float) -> None:
        self._batch_admission.expire_admissions()
        self._slots.restricted = self._restricted_slots.compute_load()
        self._monitor.measure_load(sum(map(estimate_overflow_us, self._pool.loads)), now)
        if not self._queue.call_count and self._admission.has_light_load():
            self._tenants.clear_pending_service()
        self._contexts.decay_counts(self._monitor.update_scale(now))
        self._spare_placement.update_engines()
        self._placement.queued_count = self._queue.call_count
        self._placement.due_count = self._queue.count_foreground_calls(max_key=now)
        self._placement.update_engines(now)
