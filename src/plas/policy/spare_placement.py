"""Places excess and batch calls in the cache, slots and step time that other calls leave.

journal/spare-capacity.md has what each rule gains.
"""

import math

from plas.policy.batching import SLACK_HORIZON_STEPS
from plas.policy.call_queue import CallQueue
from plas.policy.contexts import get_program_state, predict_output_tokens
from plas.policy.engines import EngineLoad, EnginePool
from plas.policy.load_monitor import LoadMonitor
from plas.policy.parameters import PlasParameters
from plas.policy.prefix_index import PrefixIndex
from plas.policy.views import OpenCall
from plas.protocol.priority import BATCH, EXCESS, Priority, PriorityClass

RESERVED_SLOT_SHARE = 1 / 16
"""Streams leave this share of a real server's slots free, because they cannot be aborted."""
BATCH_MARGINS = (0.15, 0.47)
STORE_BATCH_MARGIN = -0.6
EXCESS_MARGIN = 1.42
"""These calls may lengthen steps by this many overheads beyond `slowdown_target`."""
BATCH_LOADS = (0.17, 0.25)
"""The margin rises within this range of the batch programs' long-term load. A small load finds
enough capacity in the troughs, whereas the backlog of a large one would outlast them."""
HELD_MARGIN = 0.4
"""A first or cached batch call binds up to this far beyond its step limit, and its engine holds it
until a step has room. An engine knows its steps better, and keeps the context meanwhile."""
MIN_STEP_RATIO = 1.2
MAX_WATERMARK = 1.0
"""A first call has no context to lose, and a cached one would lose its context by waiting."""
RESTORE_MARGIN = 0.12
"""Any other call binds up to this far above `restore_watermark`."""
MAX_OUTPUT_SHARE = 0.4
"""Expected outputs take at most this share of the cache, because they can be twice as long."""
STORE_HEADROOM = 0.2
"""Over a store, these calls stay this far below `restore_watermark`."""
MAX_DEADLINE_WEIGHT = 0.25
"""Over a store, they avoid an engine above this, whose calls have little slack."""


def _interpolate(value: float, inputs: tuple[float, float], outputs: tuple[float, float]) -> float:
    share = min(max((value - inputs[0]) / (inputs[1] - inputs[0]), 0.0), 1.0)
    return outputs[0] + share * (outputs[1] - outputs[0])


class SparePlacement:
    """Counts an engine's whole load, whereas the placement of other calls ignores these calls."""

    def __init__(
        self, pool: EnginePool, queue: CallQueue, monitor: LoadMonitor, prefixes: PrefixIndex
    ) -> None:
        self._pool = pool
        self._queue = queue
        self._monitor = monitor
        self._prefixes = prefixes
        self.set_parameters(PlasParameters(), has_store=False)

    def set_parameters(self, parameters: PlasParameters, has_store: bool) -> None:
        self._parameters, self._has_store = parameters, has_store

    def build_priority(self, priority_class: PriorityClass, weight: float) -> Priority:
        step_ratio = self._get_step_ratio(priority_class)
        return Priority(deferred_class=priority_class, weight=weight, step_ratio=step_ratio)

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
        pool = self._pool
        matches = {} if call.parent_tokens else self._prefixes.match_prompt(call.prompt)[0]
        holders = [load for load in matches if load.is_usable and pool.is_eligible(call, load)]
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
        return (self._has_store and self._queue.has_unrestricted_calls()) or (
            priority_class is BATCH and self._queue.has_calls(EXCESS)
        )

    def _get_step_ratio(self, priority_class: PriorityClass) -> float:
        if priority_class is EXCESS:
            margin = EXCESS_MARGIN
        elif self._has_store:
            margin = STORE_BATCH_MARGIN
        else:
            margin = _interpolate(self._monitor.compute_batch_load(), BATCH_LOADS, BATCH_MARGINS)
        return max(self._parameters.slowdown_target + margin, MIN_STEP_RATIO)

    def _compute_watermark(self, recomputes: bool) -> float:
        """Return the share of the cache that all contexts of an engine may take with a call."""
        restore_watermark = self._parameters.restore_watermark
        if self._has_store:
            return restore_watermark - STORE_HEADROOM
        return (
            min(restore_watermark + RESTORE_MARGIN, MAX_WATERMARK) if recomputes else MAX_WATERMARK
        )

    def _has_step_time(
        self, load: EngineLoad, priority_class: PriorityClass, recomputes: bool
    ) -> bool:
        max_step_s = self._get_step_ratio(priority_class) * load.overhead_s
        growth_s = load.spare_output_tokens * load.context_token_s
        if priority_class is BATCH and not (recomputes or self._has_store):
            # An engine holds calls by its present steps, which long outputs still lengthen.
            max_step_s += max(HELD_MARGIN * load.overhead_s - growth_s, 0.0)
        return load.compute_total_step_s() + growth_s < max_step_s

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
        if load.is_reserved or (self._has_store and load.deadline_weight > MAX_DEADLINE_WEIGHT):
            return False
        share = load.handle.share
        expects_others = bool(self._monitor.tenants.by_name) or share.shard_count > 1
        call_count = load.call_count + load.spare_call_count
        # Other requests, and streams on a small server, leave one slot if anybody can need it.
        reserved_count = max(
            int(RESERVED_SLOT_SHARE * load.slot_count) * call.is_streaming, expects_others
        )
        reserved_count *= not load.spec.can_preempt
        if call_count >= max(load.slot_count - reserved_count, 1) or load.excludes_call(call):
            return False
        if call_count == load.other_call_count + load.other_spare_call_count:
            return True
        if expects_others and load.spare_output_tokens * load.token_share > MAX_OUTPUT_SHARE:
            return False
        tokens = load.context_tokens + load.spare_tokens + call.prompt_tokens
        tokens += load.spare_output_tokens + predict_output_tokens(call)
        recomputes = call.program.attained_service_us > 0 and not is_cached
        return tokens * load.token_share < self._compute_watermark(recomputes) and (
            not expects_others or self._has_step_time(load, priority_class, recomputes)
        )
