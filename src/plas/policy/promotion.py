"""Fair queuing of promoted calls between programs, and the progress bound that it proves.

docs/scheduling.md has the proof. Costs are seconds on an engine of speed 1.
"""

import math
from collections.abc import Mapping, Sequence, Set
from operator import attrgetter
from typing import NamedTuple

import msgspec

from plas.policy.batching import MIN_ATTEMPT_S, PROMOTION_QUANTUM_TOKENS, BatchParameters
from plas.policy.contexts import get_program_state
from plas.policy.eligibility import Requirement
from plas.policy.engines import EngineLoad, EnginePool, get_context_limit
from plas.policy.heap import KeyedHeap
from plas.policy.slots import OUTPUT_ALLOWANCE, SLOT_TOKENS, ActiveSlots, count_slots
from plas.policy.views import OpenCall
from plas.protocol.cost_model import MAX_STEP_TOKENS, PS_PER_S, CostModel
from plas.protocol.engines import TRANSFER_TIMEOUT_S, WHOLE_ENGINE, EngineShare, EngineSpec
from plas.protocol.settings import PolicySettings

SMALL_CALL_TOKENS = 2048 + 2 * PROMOTION_QUANTUM_TOKENS
"""A promoted call with a context up to this size overtakes larger ones."""
MAX_OVERTAKING_SHARE = 0.4
"""Small calls that overtake larger ones use at most this share of the engines' time."""
LONG_OUTPUT_TOKENS = 4 * PROMOTION_QUANTUM_TOKENS
RESUMED_TIME_RATIO = 2.75
"""A promoted call that resumes a long output reserves up to this multiple of its cost. Its engine
can then decode, instead of recomputing every waiting context for each quantum of output."""
PACED_DRAIN_SHARE = 0.15
MAX_PACED_S = 18.0
"""A promoted prefill is paced for `PACED_DRAIN_SHARE` of the drain time, but at most this long."""
DISPATCH_WINDOW_S = 2.0
"""An engine gets promoted calls this far ahead. It covers the time between scheduling passes."""
MIN_THRESHOLD_SHARE = 0.25
"""Slots beyond those of the bound lower the threshold to no less than this share of its value."""


class PromotionWaits(NamedTuple):
    threshold_s: float
    """The wait after which a call is promoted."""
    overtaking_s: float
    """The wait after which a small call overtakes."""
    small_call_s: float
    any_call_s: float
    """The longest waits until a call leaves the promotion queue."""


def compute_overdue_wait_s(settings: PolicySettings) -> float:
    paced_s = min(PACED_DRAIN_SHARE * settings.get_drain_time_s(), MAX_PACED_S)
    return settings.promotion_threshold_s + paced_s


def estimate_promotion_us(spec: EngineSpec, prompt_tokens: int, cached_tokens: int) -> float:
    """Return the expected engine time of a prefill and one quantum of output in a full batch."""
    model, new_tokens = spec.cost_model, prompt_tokens - cached_tokens
    service_s = model.compute_service_s(prompt_tokens, cached_tokens, PROMOTION_QUANTUM_TOKENS)
    step_count = PROMOTION_QUANTUM_TOKENS * (1 / spec.max_num_seqs + new_tokens / spec.cache_tokens)
    step_count += new_tokens / MAX_STEP_TOKENS
    return 1e6 * (service_s + step_count * model.step_overhead_s)


def estimate_overflow_us(load: EngineLoad) -> float:
    """Return the expected cost of promoting the bound calls that exceed the engine's cache."""
    call_count, tokens = load.count_own_calls(), load.context_tokens - load.other_tokens
    share = load.handle.share
    occupancy = (tokens + share.other_tokens - share.other_spare_tokens) * load.token_share
    if not call_count or occupancy <= 1:
        return 0.0
    # The tokens include idle contexts, which no bound call has to recompute.
    max_tokens = max((call.prompt_tokens for call in load.calls), default=0)
    call_tokens = min(tokens // call_count, max_tokens, get_context_limit(load.spec))
    call_us = estimate_promotion_us(load.spec, call_tokens, 0)
    return call_count * (1 - 1 / occupancy) * call_us


def _get_batch_limits(spec: EngineSpec, parameters: BatchParameters) -> tuple[int, int]:
    """Return the most sequences and the most tokens in one step of the engine."""
    if spec.is_server:
        return spec.max_num_seqs, MAX_STEP_TOKENS
    return min(spec.max_num_seqs, parameters.max_num_seqs), parameters.token_budget


class _EngineShape(NamedTuple):
    """What decides the worst-case costs on an engine, apart from its speed."""

    cost_model: CostModel
    cache_tokens: int
    slot_count: int
    token_budget: int
    max_tokens: int

    def compute_cost_s(self, prompt_tokens: int) -> float:
        cost_model, cache_tokens, slot_count, token_budget, max_tokens = self
        tokens = min(prompt_tokens, max_tokens)
        work_ps = cost_model.compute_prefill_ps(0, tokens)
        work_ps += cost_model.compute_decode_ps(tokens, PROMOTION_QUANTUM_TOKENS)
        # A step without a prefill has a full batch or a full cache, which share its overhead.
        # The cache is full except for the next call. That call is at most `max_tokens`, and it
        # waits for at most one quantum, so it can also pay its share twice instead.
        held_tokens = tokens + 2 * PROMOTION_QUANTUM_TOKENS
        # A step that spends its token budget has a full batch, or prefills with the rest.
        batch_size = min(slot_count, token_budget // 2)
        share = 1 / batch_size + held_tokens / max(cache_tokens - max_tokens, cache_tokens / 2)
        step_count = math.ceil(tokens / (token_budget - batch_size))
        step_count += math.ceil(share * PROMOTION_QUANTUM_TOKENS)
        return work_ps / PS_PER_S + step_count * cost_model.step_overhead_s

    def compute_delay_s(self, shard_count: int) -> float:
        """Return the time of a largest call per shard, a full batch's quantum, and two steps."""
        cost_model, tokens = self.cost_model, self.max_tokens
        step_count = PROMOTION_QUANTUM_TOKENS + 2
        work_ps = step_count * self.slot_count * cost_model.compute_decode_ps(tokens, 1)
        work_ps += 2 * cost_model.compute_prefill_ps(tokens, MAX_STEP_TOKENS)
        residual_s = work_ps / PS_PER_S + step_count * cost_model.step_overhead_s
        return shard_count * self.compute_cost_s(tokens) + residual_s


class PromotionCosts:
    """The worst-case costs and waits of promoted calls on the engines with `specs`."""

    def __init__(
        self,
        specs: Sequence[EngineSpec],
        context_tokens: int,
        parameters: Mapping[str, float | str],
    ) -> None:
        """`parameters` are those of the `PolicySettings`."""
        batch_parameters = msgspec.convert(parameters, BatchParameters, strict=False)
        self._shapes = {
            _EngineShape(
                s.cost_model,
                s.cache_tokens,
                *_get_batch_limits(s, batch_parameters),
                min(context_tokens, get_context_limit(s)),
            ): s.speed
            for s in sorted(specs, key=attrgetter("speed"), reverse=True)
        }
        """The lowest speed of an engine with each shape."""
        self._last_call_slot_count = count_slots(context_tokens)
        self._specs = specs
        self.apply_shares([WHOLE_ENGINE] * len(specs))
        self._small_cost_s = self.compute_cost_s(SMALL_CALL_TOKENS)
        # The cost per slot is highest at one end of the range of sizes, except that
        # `compute_cost_s` rounds two step counts up.
        sizes = {SLOT_TOKENS, *(shape.max_tokens for shape in self._shapes)}
        self.slot_cost_s = max(self.compute_cost_s(size) / count_slots(size) for size in sizes)
        """No call costs more than this per slot."""
        self.slot_cost_s += 2 * max(spec.cost_model.step_overhead_s for spec in specs)

    def apply_shares(self, shares: Sequence[EngineShare]) -> None:
        """`shares` are in the order of the engines."""
        self.shard_count = max(share.shard_count for share in shares)
        """The most shards that share one of the engines."""
        self._equal_engine_count = sum(1 / share.shard_count for share in shares)
        self._other_batch_count = sum(s.other_batch_slot_count / s.shard_count for s in shares)
        pairs = list(zip(self._specs, shares, strict=True))
        self.total_speed = sum(spec.speed * share.fraction for spec, share in pairs)
        self._equal_speed = sum(spec.speed / share.shard_count for spec, share in pairs)
        """The shard's speed with equal fractions."""

    def compute_cost_s(self, prompt_tokens: int) -> float:
        """Return the most engine time that a cold prefill and one quantum of output can take."""
        return max(shape.compute_cost_s(prompt_tokens) for shape in self._shapes)

    def compute_waits(self, threshold_s: float, slots: ActiveSlots) -> PromotionWaits:
        """Keep the waits of full interactive slots while more slots than those are in use.

        Promotions then start earlier, by the engine time that the further slots can take.
        """
        if self.shard_count > 1:
            return self._compute_shared_waits(threshold_s, slots)
        speed, allowed = self.total_speed, slots.restricted.allowed_per_speed
        all_calls_s = (self._count_allowed_slots(slots) / speed + allowed) * self.slot_cost_s
        small_calls_s = (slots.get_limit() / speed + allowed) * self._small_cost_s
        overtaking_s = max(threshold_s, small_calls_s / MAX_OVERTAKING_SHARE)
        small_call_s = overtaking_s + small_calls_s
        any_call_s = (threshold_s + all_calls_s) / (1 - small_calls_s / overtaking_s)
        # The allowance for outputs must remain beside the slots of batch programs.
        used_count = slots.used_count + min(slots.batch_count, OUTPUT_ALLOWANCE * slots.get_limit())
        used = slots.restricted.used_per_speed
        used_all_s = max((used_count / speed + used) * self.slot_cost_s, all_calls_s)
        used_small_s = max((slots.program_count / speed + used) * self._small_cost_s, small_calls_s)
        if used_all_s == all_calls_s and used_small_s == small_calls_s:
            return PromotionWaits(threshold_s, overtaking_s, small_call_s, any_call_s)
        overtaking_s = small_call_s - used_small_s
        if overtaking_s < used_small_s / MAX_OVERTAKING_SHARE:
            overtaking_s = used_small_s / MAX_OVERTAKING_SHARE
            small_call_s = overtaking_s + used_small_s
        free_share = 1 - used_small_s / overtaking_s
        lowered_s = min(any_call_s * free_share - used_all_s, overtaking_s, threshold_s)
        if lowered_s < MIN_THRESHOLD_SHARE * threshold_s:
            lowered_s = MIN_THRESHOLD_SHARE * threshold_s
            any_call_s = (lowered_s + used_all_s) / free_share
        return PromotionWaits(lowered_s, overtaking_s, small_call_s, any_call_s)

    def compute_bound_s(
        self, settings: PolicySettings, slots: ActiveSlots, prompt_tokens: int
    ) -> float:
        """Return the longest wait for a token of a program with calls up to `prompt_tokens`."""
        threshold_s = settings.promotion_threshold_s
        waits = self.compute_waits(threshold_s, slots)
        wait_s = waits.any_call_s
        if prompt_tokens <= SMALL_CALL_TOKENS:
            wait_s = min(wait_s, waits.small_call_s)
        paced_s = max(compute_overdue_wait_s(settings) - threshold_s, TRANSFER_TIMEOUT_S)
        engine_s = max(
            shape.compute_delay_s(self.shard_count) / speed for shape, speed in self._shapes.items()
        )
        return wait_s + MIN_ATTEMPT_S + 2 * DISPATCH_WINDOW_S + paced_s + engine_s

    def _count_allowed_slots(self, slots: ActiveSlots) -> float:
        """Return the most interactive slots in use, if each shared engine is divided equally."""
        slot_count = (1 + OUTPUT_ALLOWANCE) * slots.get_engine_limit() * self._equal_engine_count
        return slot_count + self._last_call_slot_count + (self.shard_count > 1)

    def _compute_shared_waits(self, threshold_s: float, slots: ActiveSlots) -> PromotionWaits:
        """On a fraction of an engine, one earlier call can take as long as all calls do.

        A lower threshold therefore gains nothing. A fraction follows its shard's slots, so the
        worst case is that all shards of an engine are full, and have equal fractions.
        """
        slot_count = self._count_allowed_slots(slots) + slots.batch_count + self._other_batch_count
        slots_per_speed = max(slot_count / self._equal_speed, slots.used_count / self.total_speed)
        slots_per_speed += max(slots.restricted)
        all_calls_s = slots_per_speed * self.slot_cost_s
        small_calls_s = slots_per_speed * self._small_cost_s
        overtaking_s = max(threshold_s, small_calls_s / MAX_OVERTAKING_SHARE)
        return PromotionWaits(
            threshold_s,
            overtaking_s,
            overtaking_s + all_calls_s + small_calls_s,
            (max(threshold_s, all_calls_s) + all_calls_s) / (1 - small_calls_s / overtaking_s),
        )


def _get_program_wait_start(call: OpenCall) -> float:
    promoted_at = get_program_state(call.member).promoted_at
    return max(call.wait_started_at, promoted_at)


class _WaitingCalls:
    """The promoted calls with one `Requirement`."""

    def __init__(self) -> None:
        self.by_call_wait: KeyedHeap[OpenCall] = KeyedHeap()
        self._by_program_wait: KeyedHeap[OpenCall] = KeyedHeap()
        self._small_calls: KeyedHeap[OpenCall] = KeyedHeap()

    def add_call(self, call: OpenCall) -> None:
        self.by_call_wait.push(call, call.wait_started_at)
        self._by_program_wait.push(call, _get_program_wait_start(call))
        if call.prompt_tokens + call.record.output_tokens <= SMALL_CALL_TOKENS:
            self._small_calls.push(call, _get_program_wait_start(call))

    def remove_call(self, call: OpenCall) -> None:
        for heap in (self.by_call_wait, self._by_program_wait, self._small_calls):
            heap.discard(call)

    def get_first(self, small_before: float, due_before: float) -> tuple[int, float, OpenCall]:
        """Return the rank of the first call, which is 0 if it overtakes, its key, and the call."""
        heaps = (self._small_calls, small_before), (self._by_program_wait, due_before)
        for rank, (heap, max_key) in enumerate(heaps):
            if (call := heap.peek_current(_get_program_wait_start, max_key)) is not None:
                return rank, heap.get_key(call), call
        call = self.by_call_wait.peek()
        assert call is not None
        return len(heaps), self.by_call_wait.get_key(call), call


class PromotionQueue:
    """Serves the programs that have waited for the threshold, and then the calls, longest first.

    A program's wait restarts at each of its promotions. It therefore passes another waiting program
    at most once, however many calls it has. A call keeps its position while its engines are busy.
    """

    def __init__(
        self, costs: PromotionCosts, pool: EnginePool, slots: ActiveSlots, threshold_s: float
    ) -> None:
        self.costs = costs
        """The owner keeps this current."""
        self._pool = pool
        self._slots = slots
        self._threshold_s = threshold_s
        self._peak_slot_count = 0.0
        """The most slots in use since the queue was last empty."""
        self._waiting: dict[Requirement, _WaitingCalls] = {}
        self._requirements: dict[OpenCall, Requirement] = {}

    def __len__(self) -> int:
        return len(self._requirements)

    def list_requirements(self) -> list[Requirement]:
        return list(self._waiting)

    def add_call(self, call: OpenCall) -> None:
        earlier_peak = self._peak_slot_count if self else 0.0
        self._peak_slot_count = max(earlier_peak, self._slots.used_count)
        self._requirements[call] = requirement = self._pool.index.get_requirement(call)
        self._waiting.setdefault(requirement, _WaitingCalls()).add_call(call)

    def remove_call(self, call: OpenCall) -> None:
        if (requirement := self._requirements.pop(call, None)) is not None:
            self._waiting[requirement].remove_call(call)
            if not self._waiting[requirement].by_call_wait:
                del self._waiting[requirement]

    def update_requirement(self, call: OpenCall) -> bool:
        """Return whether `call` has moved, because the engines' context lengths have changed."""
        if self._requirements[call] == self._pool.index.get_requirement(call):
            return False
        self.remove_call(call)
        self.add_call(call)
        return True

    def update_requirements(self) -> None:
        for call in list(self._requirements):
            self.update_requirement(call)

    def compute_waits(self) -> PromotionWaits:
        return self.costs.compute_waits(self._threshold_s, self._slots)

    def select_call(
        self, free_loads: Set[EngineLoad], waits: PromotionWaits, now: float
    ) -> tuple[OpenCall, float] | None:
        """Return the next call for one of `free_loads`, and the engine time to reserve for it.

        The caller removes the call.
        """
        slots, costs, pool = self._slots, self.costs, self._pool
        while True:
            firsts = [
                calls.get_first(now - waits.overtaking_s, now - waits.threshold_s)
                for requirement, calls in self._waiting.items()
                if not free_loads.isdisjoint(pool.find_promotion_group(requirement).members)
            ]
            if not firsts:
                return None
            rank, _, call = min(firsts, key=lambda first: first[:2])
            if not self.update_requirement(call):
                break
        context_tokens = call.prompt_tokens + call.record.output_tokens
        cost_s = costs.compute_cost_s(context_tokens)
        is_resumed = rank > 0 and call.record.output_tokens >= LONG_OUTPUT_TOKENS
        # Other shards can take the unused slots, and those of other engines give this call no time.
        is_restricted = (
            pool.find_promotion_group(self._requirements[call]) is not pool.fast_index.all
        )
        if not is_resumed or costs.shard_count > 1 or is_restricted:
            return call, cost_s
        # The bound allows time for all slots, so the calls can share that of the unused ones.
        spare_ratio = max(slots.get_limit() / self._peak_slot_count, 1)
        allowed_s = spare_ratio * count_slots(context_tokens) * costs.slot_cost_s
        return call, min(RESUMED_TIME_RATIO * cost_s, allowed_s)
