"""Placement on engines with a host tier, where moving or pausing a context costs only a load."""

import math

from plas.policy.batching import SLACK_HORIZON_STEPS
from plas.policy.engines import EngineLoad
from plas.policy.placement import DEADLINE_LOAD, Placement
from plas.policy.views import OpenCall
from plas.protocol.cost_model import PS_PER_S
from plas.protocol.priority import Priority

LOW_LATENCY_SLACK_S = 2.0
"""A call with more slack than this avoids the engines on which calls without slack run."""


class TieredPlacement(Placement):
    """Every foreground call compares waiting on its engine with loading its context elsewhere.

    Calls with slack gather on the engines that can run long steps, so the fleet divides itself into
    low-latency and batch engines.
    """

    def can_return(self, call: OpenCall, load: EngineLoad, is_foreground: bool) -> bool:
        return not is_foreground and super().can_return(call, load, is_foreground)

    def select_engine(
        self, call: OpenCall, cached: EngineLoad | None, priority: Priority, now: float
    ) -> EngineLoad | None:
        is_foreground = priority.slowdown_target < math.inf
        has_slack = not is_foreground or priority.slack_s > LOW_LATENCY_SLACK_S
        matches = self._match_context(call, cached)
        stored_tokens = call.parent_tokens or max(matches.values(), default=0)
        new_tokens = call.prompt_tokens - stored_tokens
        best, best_cost_s, best_load_s, best_prefill_s = None, math.inf, 0.0, 0.0
        for load in self._list_candidates(call, matches):
            spec = load.spec
            step_s = _compute_foreground_step_s(load) if is_foreground else load.step_s
            if has_slack:
                step_s += load.deadline_weight * spec.cost_model.step_overhead_s
            prefill_s = spec.cost_model.compute_prefill_ps(stored_tokens, new_tokens) / PS_PER_S
            cost_s = SLACK_HORIZON_STEPS * step_s + DEADLINE_LOAD * load.deadline_weight * prefill_s
            # A prefill or a load delays both this call and the next one, so each counts twice.
            if load.prefills_end_at > now:
                cost_s += 2 * (load.prefills_end_at - now)
            if cost_s >= best_cost_s:
                continue
            load_s = 0.0
            if spec.host_tier and (missing_tokens := stored_tokens - matches.get(load, 0)) > 0:
                load_s = spec.host_tier.compute_load_s(missing_tokens, is_remote=True)
                cost_s += 2 * load_s + max(load.loads_end_at - now, 0.0)
            if cost_s < best_cost_s and self._has_capacity(call, load, is_foreground):
                best, best_cost_s, best_load_s, best_prefill_s = load, cost_s, load_s, prefill_s
        if best is not None and is_foreground:
            best.prefills_end_at = max(best.prefills_end_at, now) + best_prefill_s / best.spec.speed
            best.loads_end_at = max(best.loads_end_at, now) + best_load_s
        return best


def _compute_foreground_step_s(load: EngineLoad) -> float:
    model = load.spec.cost_model
    work_ps = load.foreground_call_count * model.decode_sequence_ps
    work_ps += load.foreground_tokens * model.decode_context_ps
    return (model.step_overhead_s + work_ps / PS_PER_S) / load.spec.speed
