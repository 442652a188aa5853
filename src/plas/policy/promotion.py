"""Fair queuing of promoted calls between programs, and the progress bound that it proves.

docs/scheduling.md has the proof. Costs are seconds on an engine of speed 1.
"""

import math
from collections.abc import Sequence

import msgspec

from plas.policy.batching import MIN_ATTEMPT_S, PROMOTION_QUANTUM_TOKENS
from plas.policy.engines import EngineLoad, get_context_limit
from plas.policy.heap import KeyedHeap
from plas.policy.views import OpenCall, Program
from plas.protocol.cost_model import MAX_STEP_TOKENS, PS_PER_S
from plas.protocol.engines import TRANSFER_TIMEOUT_S, EngineSpec
from plas.protocol.settings import PolicySettings

ROUND_PROMPT_TOKENS = 65_536
"""In each round of the round robin, a program gets the cost of a call with this prompt."""
OVERTAKING_SHARE = 1 / 6
"""Cheap calls that overtake the round robin use at most this share of the engines' time."""
PACED_DRAIN_SHARE = 0.15
"""A promoted prefill is paced for this share of the drain time, and is overdue after it."""
DISPATCH_WINDOW_S = 2.0
"""An engine gets promoted calls this far ahead. It covers the time between scheduling passes."""


def compute_overdue_wait_s(settings: PolicySettings) -> float:
    return settings.promotion_threshold_s + PACED_DRAIN_SHARE * settings.get_drain_time_s()


def estimate_promotion_us(spec: EngineSpec, prompt_tokens: int, cached_tokens: int) -> float:
    """Return the expected engine time of a prefill and one quantum of output in a full batch."""
    model, new_tokens = spec.cost_model, prompt_tokens - cached_tokens
    service_s = model.compute_service_s(prompt_tokens, cached_tokens, PROMOTION_QUANTUM_TOKENS)
    step_count = PROMOTION_QUANTUM_TOKENS * (1 / spec.max_num_seqs + new_tokens / spec.cache_tokens)
    step_count += new_tokens / MAX_STEP_TOKENS
    return 1e6 * (service_s + step_count * model.step_overhead_s)


def estimate_overflow_us(load: EngineLoad) -> float:
    """Return the expected cost of promoting the bound calls that exceed the engine's cache."""
    if not load.call_count or (occupancy := load.context_tokens * load.token_share) <= 1:
        return 0.0
    call_us = estimate_promotion_us(load.spec, load.context_tokens // load.call_count, 0)
    return load.call_count * (1 - 1 / occupancy) * call_us


class PromotionCosts:
    """The worst-case costs and waits of promoted calls on the engines with `specs`."""

    def __init__(self, specs: Sequence[EngineSpec], context_tokens: int) -> None:
        self._shapes = {
            (
                s.cost_model,
                s.cache_tokens,
                s.max_num_seqs,
                min(context_tokens, get_context_limit(s)),
            )
            for s in specs
        }
        self._context_tokens = context_tokens
        self._min_speed = min(spec.speed for spec in specs)
        self.total_speed = sum(spec.speed for spec in specs)
        self.round_cost_s = self.compute_cost_s(ROUND_PROMPT_TOKENS)

    def compute_cost_s(self, prompt_tokens: int) -> float:
        """Return the most engine time that a cold prefill and one quantum of output can take."""
        cost_s = 0.0
        for cost_model, cache_tokens, slot_count, max_tokens in self._shapes:
            tokens = min(prompt_tokens, max_tokens)
            work_ps = cost_model.compute_prefill_ps(0, tokens)
            work_ps += cost_model.compute_decode_ps(tokens, PROMOTION_QUANTUM_TOKENS)
            # A step without a prefill has a full batch or a full cache, which share its overhead.
            held_tokens = tokens + 2 * PROMOTION_QUANTUM_TOKENS
            share = min(1 / slot_count + held_tokens / max(cache_tokens - max_tokens, 1), 1)
            step_count = math.ceil(tokens / max(MAX_STEP_TOKENS - slot_count, 1))
            step_count += math.ceil(share * PROMOTION_QUANTUM_TOKENS)
            cost_s = max(cost_s, work_ps / PS_PER_S + step_count * cost_model.step_overhead_s)
        return cost_s

    def compute_bound_s(
        self, settings: PolicySettings, program_count: int, prompt_tokens: int
    ) -> float:
        """Return the longest wait for a token among `program_count` programs with open calls."""
        threshold_s = settings.promotion_threshold_s
        cost_s = self.compute_cost_s(prompt_tokens)
        max_cost_s = self.compute_cost_s(self._context_tokens)
        round_work_s = (program_count + 1) * self.round_cost_s + max_cost_s
        round_s = round_work_s / self.total_speed / (1 - OVERTAKING_SHARE)
        if cost_s > self.round_cost_s:
            round_count = max_cost_s / self.round_cost_s * (1 + math.log(program_count)) + 1
            wait_s = threshold_s + round_count * round_s
        elif cost_s > OVERTAKING_SHARE * self.round_cost_s:
            wait_s = threshold_s + round_s
        else:
            shared_s = program_count * cost_s / self.total_speed
            eligible_s = max(threshold_s, shared_s / OVERTAKING_SHARE)
            wait_s = eligible_s + shared_s / (1 - OVERTAKING_SHARE)
        paced_s = max(compute_overdue_wait_s(settings) - threshold_s, TRANSFER_TIMEOUT_S)
        engine_s = (max_cost_s + self._compute_residual_s()) / self._min_speed
        return wait_s + MIN_ATTEMPT_S + 2 * DISPATCH_WINDOW_S + paced_s + engine_s

    def _compute_residual_s(self) -> float:
        """Return the longest time of one quantum of a full batch, and of two steps in progress."""
        residual_s = 0.0
        step_count = PROMOTION_QUANTUM_TOKENS + 2
        for cost_model, _, slot_count, tokens in self._shapes:
            work_ps = step_count * slot_count * cost_model.compute_decode_ps(tokens, 1)
            work_ps += 2 * cost_model.compute_prefill_ps(tokens, MAX_STEP_TOKENS)
            overhead_s = step_count * cost_model.step_overhead_s
            residual_s = max(residual_s, work_ps / PS_PER_S + overhead_s)
        return residual_s


class _Flow(msgspec.Struct, gc=False, eq=False):
    """The promoted calls of one program. Only the first competes with other programs' calls."""

    costs_s: dict[OpenCall, float]
    cost_s: float = 0.0
    started_at: float = 0.0
    deadline: float = 0.0


class PromotionQueue:
    """A deficit round robin over programs, which cheap calls overtake once they have waited enough.

    Calls that cost more than `round_cost_s` share one deficit and leave in order of arrival. With a
    deficit each, a burst of them would all become due in the same round.
    """

    def __init__(self, costs: PromotionCosts, program_count: int) -> None:
        self.costs = costs
        self.program_count = program_count
        """The most programs that can have an open call. The owner keeps both values current."""
        self._flows: dict[Program, _Flow] = {}
        self._round: KeyedHeap[_Flow] = KeyedHeap()
        self._expensive: KeyedHeap[_Flow] = KeyedHeap()
        self._not_eligible: KeyedHeap[_Flow] = KeyedHeap()
        self._overtaking: KeyedHeap[_Flow] = KeyedHeap()
        self._deficit_s = 0.0
        self._overtaking_credit_s = 0.0
        self._credited_at = -math.inf

    def __len__(self) -> int:
        return len(self._flows)

    def add_call(self, call: OpenCall, started_at: float) -> None:
        """`started_at` is the later of the start of its wait and its program's last promotion."""
        cost_s = self.costs.compute_cost_s(call.prompt_tokens + call.record.output_tokens)
        if (flow := self._flows.get(call.program)) is not None:
            flow.costs_s[call] = cost_s
        else:
            flow = self._flows[call.program] = _Flow({call: cost_s})
            self._enter_round(flow, started_at)

    def remove_call(self, call: OpenCall, promoted_at: float) -> None:
        """Remove `call` if it is in the queue. `promoted_at` is its program's last promotion."""
        flow = self._flows.get(call.program)
        if flow is None or call not in flow.costs_s:
            return
        was_first = call is next(iter(flow.costs_s))
        del flow.costs_s[call]
        if was_first:
            for heap in (self._round, self._expensive, self._not_eligible, self._overtaking):
                heap.discard(flow)
            if flow.costs_s:
                self._enter_round(flow, max(flow.started_at, promoted_at))
            else:
                del self._flows[call.program]

    def select_call(self, now: float) -> tuple[OpenCall, float]:
        """Return the next call, which the caller removes, and the engine time to reserve for it."""
        while (flow := self._not_eligible.peek(now)) is not None:
            self._not_eligible.discard(flow)
            self._overtaking.push(flow, flow.deadline)
        if (flow := self._overtaking.peek() or self._spend_credit()) is not None:
            return next(iter(flow.costs_s.items()))
        call, cost_s = next(iter(self._advance_round(now).costs_s.items()))
        # A call that resumes a long output takes more of its quantum, which leaves its engine time
        # to decode. Such calls would otherwise recompute their prompts for every few tokens.
        ratio = call.record.output_tokens / (4 * PROMOTION_QUANTUM_TOKENS)
        return call, max(cost_s, min(ratio * cost_s, self.costs.round_cost_s))

    def add_credit(self, now: float) -> None:
        """Collect the overtaking share of the programs whose calls cost too much to overtake."""
        costs = self.costs
        if donor_count := len(self._flows) - len(self._not_eligible) - len(self._overtaking):
            rate = OVERTAKING_SHARE * costs.total_speed * donor_count / self.program_count
            credit_s = self._overtaking_credit_s + rate * (now - self._credited_at)
            self._overtaking_credit_s = min(credit_s, costs.round_cost_s)
        self._credited_at = now

    def _spend_credit(self) -> _Flow | None:
        flow = self._not_eligible.peek()
        if flow is None or flow.cost_s > self._overtaking_credit_s:
            return None
        self._overtaking_credit_s -= flow.cost_s
        return flow

    def _enter_round(self, flow: _Flow, started_at: float) -> None:
        flow.cost_s = cost_s = next(iter(flow.costs_s.values()))
        flow.started_at = started_at
        self._round.push(flow, started_at)
        if cost_s > self.costs.round_cost_s:
            self._expensive.push(flow, started_at)
        elif cost_s <= OVERTAKING_SHARE * self.costs.round_cost_s:
            shared_s = self.program_count * cost_s / self.costs.total_speed
            eligible_at = started_at + shared_s / OVERTAKING_SHARE
            flow.deadline = eligible_at + shared_s / (1 - OVERTAKING_SHARE)
            self._not_eligible.push(flow, eligible_at)

    def _advance_round(self, now: float) -> _Flow:
        while True:
            flow, oldest = self._round.peek(), self._expensive.peek()
            assert flow is not None
            if oldest is None or flow not in self._expensive:
                return flow
            self._round.push(flow, now)
            self._deficit_s += self.costs.round_cost_s
            if self._deficit_s >= oldest.cost_s:
                self._deficit_s -= oldest.cost_s
                return oldest
