"""Places excess and batch calls in the cache, slots and step time that other calls leave."""

import math

from plas.policy.batching import EXCESS_SLOWDOWN, SLACK_HORIZON_STEPS
from plas.policy.call_queue import CallQueue
from plas.policy.contexts import get_program_state
from plas.policy.engines import EngineLoad, EnginePool
from plas.policy.load_monitor import LoadMonitor
from plas.policy.prefix_index import PrefixIndex
from plas.policy.views import OpenCall
from plas.protocol.priority import BATCH, EXCESS, PriorityClass

RESERVED_SLOT_SHARE = 1 / 16
"""This share of a real server's slots stays free, because a stream cannot be preempted."""
RESTORE_WATERMARK = 0.66
PAUSE_WATERMARK = 0.84
"""The share of an engine's cache up to which it takes an uncached call, and a cached one."""


class SparePlacement:
    """Counts an engine's whole load, whereas the placement of other calls ignores these calls."""

    def __init__(
        self, pool: EnginePool, queue: CallQueue, monitor: LoadMonitor, prefixes: PrefixIndex
    ) -> None:
        self._pool = pool
        self._queue = queue
        self._monitor = monitor
        self._prefixes = prefixes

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
                call, load, priority_class, RESTORE_WATERMARK
            ):
                best, best_cost_s = load, cost_s
        return best

    def _must_yield(self, priority_class: PriorityClass) -> bool:
        queue = self._queue
        return queue.has_unrestricted_calls() or (
            priority_class is BATCH and queue.has_calls(EXCESS)
        )

    def _can_return(
        self, call: OpenCall, load: EngineLoad | None, priority_class: PriorityClass
    ) -> bool:
        return (
            load is not None
            and not self._must_yield(priority_class)
            and self._pool.is_eligible(call, load)
            and self._has_capacity(call, load, priority_class, PAUSE_WATERMARK)
        )

    def _has_capacity(
        self, call: OpenCall, load: EngineLoad, priority_class: PriorityClass, watermark: float
    ) -> bool:
        if load.is_reserved:
            return False
        expects_others = bool(self._monitor.tenants.by_name)
        call_count = load.call_count + load.spare_call_count
        reserved_count = 0.0 if load.spec.can_preempt else RESERVED_SLOT_SHARE * load.slot_count
        # A small server keeps a slot free only while the shard has interactive tenants.
        reserved_count = math.ceil(reserved_count) if expects_others else int(reserved_count)
        if call_count >= max(load.slot_count - reserved_count, 1) or load.excludes_call(call):
            return False
        if call_count == load.other_call_count:
            return True
        tokens = load.context_tokens + load.spare_tokens + call.prompt_tokens
        slowdown = EXCESS_SLOWDOWN if priority_class is EXCESS else self._monitor.slowdown_target
        return tokens * load.token_share < watermark and (
            not expects_others or load.compute_total_step_s() < slowdown * load.overhead_s
        )
