"""Places excess and batch calls in the cache, slots and step time that other calls leave.

journal/spare-capacity.md has what each rule gains.
"""

import math

from plas.policy.batch_engines import BatchEngines
from plas.policy.batching import SLACK_HORIZON_STEPS, compute_size_delay_s
from plas.policy.call_queue import CallQueue
from plas.policy.contexts import get_program_state, predict_output_tokens
from plas.policy.engines import EngineLoad, EnginePool, Restriction
from plas.policy.load_monitor import LoadMonitor
from plas.policy.parameters import PlasParameters
from plas.policy.prefix_index import PrefixIndex
from plas.policy.tenants import RECENT_S, Tenant
from plas.policy.views import OpenCall
from plas.protocol.priority import BACKGROUND, BATCH, EXCESS, FOREGROUND, Priority, PriorityClass

RESERVED_SLOT_SHARE = 1 / 16
"""Streams leave this share of a real server's slots free, because they cannot be aborted."""
STEP_MARGINS = {BATCH: (0.0, 0.42), EXCESS: (0.15, 1.42)}
STORE_BATCH_MARGIN = -0.6
"""These calls may lengthen steps by this many overheads beyond `slowdown_target`. The margin rises
with the class's intensity, which goes from 0 to 1 within one of the next two ranges."""
BATCH_LOADS = (0.17, 0.25)
"""The batch programs' long-term share of the engines' time. A small load finds enough capacity in
the troughs, whereas the backlog of a large one would outlast them."""
EXCESS_SHARES = (0.6, 0.85)
"""The tenant's share of all service. Short steps for a small rest would idle most of the fleet."""
HELD_MARGIN = 0.4
"""A first or cached batch call binds up to this far beyond its step limit, and its engine holds it
until a step has room. An engine knows its steps better, and keeps the context meanwhile."""
LONG_STEP_MARGIN = 2.0
"""The same on a batch engine. Without a call that lacks slack, it starts these calls at once."""
UNPACED_MARGIN = 1.2
FREE_FOREGROUND_LOAD = 0.15
"""The batch's highest margin falls by the first value times the foreground load above the second,
because no step limit paces foreground prefills."""
MIN_STEP_RATIO = 1.2
MAX_WATERMARK = 1.0
"""A program's first call can fill the cache. It is often the last, and has nothing to lose."""
CACHED_CONTEXT_WEIGHT = 12
"""A cached call can exceed `restore_watermark` by this multiple of its own share of the cache.
Small contexts are thus paused first, and large ones seldom need a recompute."""
CACHED_MARGIN = 0.5
RESTORE_MARGIN = 0.22
MAX_QUEUED_COUNT = 4
"""At full intensity, the watermarks of cached and uncached batch calls are higher by these shares.
They fall again as up to this many interactive calls per engine wait."""
BACKLOG_QUEUED_COUNT = 6
"""With more interactive calls queued per engine, only cached batch calls bind, and no batch program
is admitted."""
FIRST_CALL_KEY = -1e11
"""Its sum with any time is below every attained service."""
MAX_OUTPUT_SHARE = 0.4
"""Expected outputs take at most this share of the cache, because they can be twice as long."""
STORE_HEADROOM = 0.34
"""Over a store, these calls stay this far below `restore_watermark`."""
MAX_DEADLINE_WEIGHT = 0.25
"""Over a store, they avoid an engine above this, whose calls have little slack."""


def _compute_intensity(share: float, share_range: tuple[float, float]) -> float:
    low, high = share_range
    return min(max((share - low) / (high - low), 0.0), 1.0)


class SparePlacement:
    """Counts an engine's whole load, whereas the placement of other calls ignores these calls."""

    def __init__(
        self, pool: EnginePool, queue: CallQueue, monitor: LoadMonitor, prefixes: PrefixIndex
    ) -> None:
        self._pool = pool
        self._queue = queue
        self._monitor = monitor
        self._prefixes = prefixes
        self._batch_engines = BatchEngines(pool)
        self.set_parameters(PlasParameters(), has_store=False)

    def set_parameters(self, parameters: PlasParameters, has_store: bool) -> None:
        self._parameters, self._has_store = parameters, has_store

    def update_engines(self) -> None:
        monitor, intensity = self._monitor, 0.0
        if self._pool.batch_call_count and not self._has_store:
            intensity = _compute_intensity(monitor.compute_batch_load(), BATCH_LOADS)
        foreground_rate = monitor.tenants.total.foreground_us / 1e6 / RECENT_S
        self._batch_engines.update_engines(
            intensity,
            foreground_rate / monitor.admission.total_speed,
            self._parameters.slowdown_target + STEP_MARGINS[BATCH][1],
        )

    def has_interactive_backlog(self) -> bool:
        """Return whether the engine time of a new batch program would delay interactive calls."""
        is_long = self._queue.call_count > BACKLOG_QUEUED_COUNT * len(self._pool.loads)
        return is_long and (self._has_unrestricted_calls() or self._queue.count_skipped_calls() > 0)

    def build_priority(self, priority_class: PriorityClass, tenant: Tenant) -> Priority:
        step_ratio, weight = (
            self._compute_step_ratio(priority_class, tenant),
            tenant.relative_weight,
        )
        return Priority(deferred_class=priority_class, weight=weight, step_ratio=step_ratio)

    @staticmethod
    def compute_queue_key(call: OpenCall, priority_class: PriorityClass, now: float) -> float:
        """Order calls by attained service, and batch calls without any by arrival and size."""
        if call.program.record.attained_service_us or priority_class is EXCESS:
            return call.program.record.attained_service_us
        return FIRST_CALL_KEY + now + compute_size_delay_s(call.prompt_tokens)

    def get_restriction(self, call: OpenCall, cached: EngineLoad | None) -> Restriction:
        """A cached batch call queues for its engine, which can have room for it and no other."""
        restriction = self._pool.get_restriction(call)
        if call.program.record.is_batch and cached and self._pool.is_eligible(call, cached):
            return restriction._replace(engine_name=cached.spec.name)
        return restriction

    def place_arrival(
        self, call: OpenCall, cached: EngineLoad | None, priority_class: PriorityClass
    ) -> EngineLoad | None:
        """While calls of its class wait, a new call can only return to its cached context."""
        if not self._queue.has_calls(priority_class):
            return self.select_engine(call, cached, priority_class)
        tenant = get_program_state(call.member).tenant
        if self._queue.has_less_served_tenant(priority_class, tenant):
            return None
        return cached if self._can_return(call, cached, priority_class) else None

    def select_engine(
        self, call: OpenCall, cached: EngineLoad | None, priority_class: PriorityClass
    ) -> EngineLoad | None:
        if self._must_yield(priority_class):
            return None
        if self._can_return(call, cached, priority_class):
            return cached
        if priority_class is BATCH and self.has_interactive_backlog():
            return None
        pool = self._pool
        matches = {} if call.parent_tokens else self._prefixes.match_prompt(call.prompt)[0]
        holders = [load for load in matches if pool.is_eligible(call, load)]
        best, best_cost_s = None, math.inf
        for load in holders + pool.sample_candidates(call):
            cost_s = load.compute_total_step_s()
            if load in matches:
                cost_s -= load.compute_recompute_s(matches[load].token_count) / SLACK_HORIZON_STEPS
            if cost_s < best_cost_s and self._has_capacity(
                call, load, priority_class, is_cached=False
            ):
                best, best_cost_s = load, cost_s
        return best

    def _must_yield(self, priority_class: PriorityClass) -> bool:
        """Over a store, other calls wait for the cache that these calls hold."""
        return (self._has_store and self._has_unrestricted_calls()) or (
            priority_class is BATCH and self._queue.has_unrestricted_calls(EXCESS)
        )

    def _has_unrestricted_calls(self) -> bool:
        return any(map(self._queue.has_unrestricted_calls, (FOREGROUND, BACKGROUND)))

    def _compute_intensity(self, priority_class: PriorityClass, tenant: Tenant) -> float:
        if priority_class is BATCH:
            return _compute_intensity(self._monitor.compute_batch_load(), BATCH_LOADS)
        return _compute_intensity(tenant.usage_share, EXCESS_SHARES)

    def _compute_step_ratio(self, priority_class: PriorityClass, tenant: Tenant) -> float:
        low, high = STEP_MARGINS[priority_class]
        if priority_class is BATCH:
            foreground_load = self._batch_engines.foreground_load
            high -= UNPACED_MARGIN * max(foreground_load - FREE_FOREGROUND_LOAD, 0.0)
        margin = low + max(high - low, 0.0) * self._compute_intensity(priority_class, tenant)
        if self._has_store and priority_class is BATCH:
            margin = STORE_BATCH_MARGIN
        return max(self._parameters.slowdown_target + margin, MIN_STEP_RATIO)

    def _compute_limits(
        self, call: OpenCall, load: EngineLoad, priority_class: PriorityClass, is_cached: bool
    ) -> tuple[float, float]:
        """Return the step time and the share of the cache that `load` may reach with `call`."""
        tenant, watermark = (
            get_program_state(call.member).tenant,
            self._parameters.restore_watermark,
        )
        growth_s = load.spare_output_tokens * load.context_token_s
        step_s = self._compute_step_ratio(priority_class, tenant) * load.overhead_s - growth_s
        if self._has_store:
            return step_s, watermark - STORE_HEADROOM
        intensity = self._compute_intensity(BATCH, tenant) if priority_class is BATCH else 0.0
        # An engine holds calls by its present steps, which long outputs still lengthen.
        margin = LONG_STEP_MARGIN if self._batch_engines.allows_long_steps(load) else HELD_MARGIN
        held_s = intensity * max(margin * load.overhead_s - growth_s, 0.0)
        if not call.program.record.attained_service_us:
            return step_s + held_s, MAX_WATERMARK
        intensity *= max(1 - self._queue.call_count / len(self._pool.loads) / MAX_QUEUED_COUNT, 0.0)
        if not is_cached:
            return step_s, min(watermark + intensity * RESTORE_MARGIN, MAX_WATERMARK)
        watermark += CACHED_CONTEXT_WEIGHT * call.prompt_tokens * load.token_share
        return step_s + held_s, min(watermark + intensity * CACHED_MARGIN, MAX_WATERMARK)

    def _can_return(
        self, call: OpenCall, load: EngineLoad | None, priority_class: PriorityClass
    ) -> bool:
        return (
            load is not None
            and not self._must_yield(priority_class)
            and self._pool.is_eligible(call, load)
            and self._has_capacity(call, load, priority_class, is_cached=True)
        )

    def _has_capacity(
        self, call: OpenCall, load: EngineLoad, priority_class: PriorityClass, *, is_cached: bool
    ) -> bool:
        if not self._pool.is_open_to(call, load) or self._queue.has_skipped_calls(load):
            return False
        if self._has_store and load.deadline_weight > MAX_DEADLINE_WEIGHT:
            return False
        share = load.handle.share
        expects_others = bool(self._monitor.tenants.by_name) or share.shard_count > 1
        call_count = load.call_count + load.spare_call_count
        # Other requests, and streams on a small server, leave one slot if anybody can need it.
        reserved_count = max(
            int(RESERVED_SLOT_SHARE * load.slot_count) * call.is_streaming, expects_others
        )
        reserved_count *= not load.spec.can_preempt
        if call_count >= max(load.slot_count - reserved_count, 1):
            return False
        if call_count == load.other_call_count + load.other_spare_call_count:
            return True
        if expects_others and load.spare_output_tokens * load.token_share > MAX_OUTPUT_SHARE:
            return False
        tokens = load.context_tokens + load.spare_tokens + call.prompt_tokens
        tokens += load.spare_output_tokens + predict_output_tokens(call)
        max_step_s, watermark = self._compute_limits(call, load, priority_class, is_cached)
        return tokens * load.token_share < watermark and (
            not expects_others or load.compute_total_step_s() < max_step_s
        )
