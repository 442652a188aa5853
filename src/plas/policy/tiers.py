"""Placement on engines with a host tier, where moving or pausing a context costs only a load."""

import math

from plas.policy.batching import SLACK_HORIZON_STEPS
from plas.policy.contexts import Branch, get_program_state
from plas.policy.engines import EngineLoad
from plas.policy.parameters import TIERED_DEFAULTS
from plas.policy.placement import (
    BORROWED_LOAD,
    DEADLINE_LOAD,
    DEADLINE_SLACK_S,
    Placement,
    expect_return,
)
from plas.policy.prefix_index import Copies
from plas.policy.views import OpenCall
from plas.protocol.cost_model import PS_PER_S
from plas.protocol.priority import BACKGROUND, FOREGROUND, Priority, PriorityClass

LOW_LATENCY_FILL = 0.6
"""A low-latency engine is full once decoding takes this share of the target's allowed delay."""
LOW_LATENCY_BACKGROUND_CALLS = 3
"""A low-latency engine takes this many background calls, which fill its spare step time."""


class TieredPlacement(Placement):
    """Every foreground call compares waiting on its engine with loading its context elsewhere.

    While background calls wait, calls without slack share as few engines as keep them on target.
    Calls with slack avoid that low-latency pool, so the other engines run long, efficient steps.
    """

    parameter_defaults = TIERED_DEFAULTS

    def can_return(self, call: OpenCall, load: EngineLoad, priority_class: PriorityClass) -> bool:
        if priority_class is FOREGROUND or (
            self.queued_count and not self._accepts_background(load)
        ):
            return False
        return super().can_return(call, load, priority_class)

    def select_engine(
        self, call: OpenCall, cached: EngineLoad | None, priority: Priority, now: float
    ) -> EngineLoad | None:
        priority_class = priority.get_class()
        has_slack = priority_class is BACKGROUND or priority.slack_s > DEADLINE_SLACK_S
        copies = self._match_context(call, cached, now)
        matches = {load: copy.token_count for load, copy in copies.items()}
        stored_tokens = call.parent_tokens or max(matches.values(), default=0)
        new_tokens = call.prompt_tokens - stored_tokens
        best, best_cost_s, best_load_s, best_prefill_s = None, math.inf, 0.0, 0.0
        pool = None if has_slack else self._list_low_latency_pool(call, priority.slowdown_target)
        for load in pool or self._list_candidates(call, copies, priority_class):
            if not (priority_class is FOREGROUND or self._accepts_background(load)):
                continue
            spec = load.spec
            step_s = (
                _compute_foreground_step_s(load) if priority_class is FOREGROUND else load.step_s
            )
            if has_slack:
                step_s += DEADLINE_LOAD * load.deadline_weight * spec.cost_model.step_overhead_s
            if load.handle.share.is_borrowed and load not in matches:
                step_s += BORROWED_LOAD * spec.cost_model.step_overhead_s
            prefill_s = spec.cost_model.compute_prefill_ps(stored_tokens, new_tokens) / PS_PER_S
            weight = DEADLINE_LOAD * load.deadline_weight + load.slack.compute_return_weight(now)
            cost_s = SLACK_HORIZON_STEPS * step_s + weight * prefill_s
            # A prefill or a load delays both this call and the next one, so each counts twice.
            if load.prefills_end_at > now:
                cost_s += 2 * (load.prefills_end_at - now)
            if cost_s >= best_cost_s:
                continue
            load_s = 0.0
            if spec.host_tier and (missing_tokens := stored_tokens - matches.get(load, 0)) > 0:
                load_s = spec.host_tier.compute_load_s(missing_tokens, is_remote=True)
                cost_s += 2 * load_s + max(load.loads_end_at - now, 0.0)
            if cost_s < best_cost_s and self._has_capacity(call, load, priority_class):
                best, best_cost_s, best_load_s, best_prefill_s = load, cost_s, load_s, prefill_s
        if best is not None and priority_class is FOREGROUND:
            best.prefills_end_at = max(best.prefills_end_at, now) + best_prefill_s / best.spec.speed
            best.loads_end_at = max(best.loads_end_at, now) + best_load_s
        return best

    def record_release(
        self, call: OpenCall, load: EngineLoad, parent: Branch | None, now: float
    ) -> None:
        expect_return(call, load, load.overhead_s, now)

    def _match_context(self, call: OpenCall, cached: EngineLoad | None, now: float) -> Copies:
        """Return only the longest copies, because a transfer releases the copy at its source."""
        copies = super()._match_context(call, cached, now)
        if cached in copies and not (
            call.parent_tokens or get_program_state(call.member).extends_predecessor
        ):
            # The predecessor's engine can lack most of the prompt, as after a compaction.
            copies = self._prefixes.match_prompt(call.prompt)[0] or copies
        max_tokens = max((copy.token_count for copy in copies.values()), default=0)
        return {load: copy for load, copy in copies.items() if copy.token_count == max_tokens}

    def _list_spare_engines(
        self, call: OpenCall, priority_class: PriorityClass
    ) -> list[EngineLoad]:
        loads = super()._list_spare_engines(call, priority_class)
        return [x for x in loads if priority_class is FOREGROUND or self._accepts_background(x)]

    @staticmethod
    def _accepts_background(load: EngineLoad) -> bool:
        """Return whether a further background call would find step time on `load`."""
        background_count = load.call_count - load.foreground_call_count
        return min(background_count, load.deadline_weight) <= LOW_LATENCY_BACKGROUND_CALLS

    def _list_low_latency_pool(self, call: OpenCall, target: float) -> list[EngineLoad] | None:
        """Return the engines up to the first that is not full, or None if no pool is needed."""
        loads = self._pool.list_eligible(call)
        if self.queued_count < len(loads):
            return None
        max_slowdown = 1 + LOW_LATENCY_FILL * (target - 1)
        for index, load in enumerate(loads):
            max_step_s = max_slowdown * load.spec.cost_model.step_overhead_s
            if _compute_foreground_step_s(load) < max_step_s and self._has_capacity(
                call, load, FOREGROUND
            ):
                return loads[: index + 1]
        return None


def _compute_foreground_step_s(load: EngineLoad) -> float:
    model = load.spec.cost_model
    work_ps = load.foreground_call_count * model.decode_sequence_ps
    work_ps += load.foreground_tokens * model.decode_context_ps
    return (model.step_overhead_s + work_ps / PS_PER_S) / load.spec.speed
