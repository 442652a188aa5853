"""The engine side of `plas`: least attained service, with steps paced by young programs' slack.

Every decoding sequence waits for the whole step, so queue order alone cannot keep a short program
fast. The shard marks the call of a young program with its `Priority`: a slowdown target, and the
program's slack, which is how much more delay it can take before it exceeds that target. Old
programs' prefills get only the step time that leaves every young program within its target. As
each call starts with a prefill, that also limits how many old calls decode.
"""

import math
import sys
from bisect import bisect_left, insort
from typing import Annotated

import msgspec

from plas.engine.simulated.batch import Batch
from plas.engine.simulated.policies.fcfs import (
    PROMOTION_QUANTUM_TOKENS,
    BatchParameters,
    FcfsPolicy,
    read_parameters,
)
from plas.engine.simulated.sequence import Sequence
from plas.protocol.cost_model import (
    PS_PER_S,
    PS_PER_US,
    STEP_OVERHEAD_S,
    compute_decode_ps,
    compute_prefill_ps,
)
from plas.protocol.engines import EngineSpec
from plas.protocol.settings import PolicySettings

PROMOTED_LEVEL = -1
OLD_LEVEL = 64
FIRST_LEVEL_US = 250_000
"""Each further level of attained service is twice as wide."""
OLD_LEVELS_PER_DOUBLING = 4
WEIGHT_TOKENS = 8192
"""An old call's attained service is divided by the square of its prompt in these units, if above 1.
A waiting call holds its context or must recompute it, so the small contexts should wait."""
QUANTUM_TOKENS = 4096
"""A call keeps its level for this much output. If its own prefill demoted it, large prompts would
evict each other before their first token."""
PACED_DRAIN_SHARE = 0.15
"""A promoted prefill is paced for this share of the drain time, and then runs at full speed."""
YOUNG_STEP_RATIO = 2
"""A young prefill takes at most this many paced steps' time per step."""
PACING_STEPS = 16
"""A paced plan is revised after this many steps."""
SLACK_HORIZON_STEPS = 80
"""Slack is spent, and delay beyond the target is made up, over this many steps."""


def compute_overdue_wait_s(settings: PolicySettings) -> float:
    return settings.promotion_threshold_s + PACED_DRAIN_SHARE * settings.get_drain_time_s()


def _is_young(sequence: Sequence) -> bool:
    return sequence.dispatch.priority.slowdown_target < math.inf


class PlasEngineParameters(BatchParameters, frozen=True):
    max_debt_s: Annotated[float, msgspec.Meta(ge=0)] = 1.0
    """A young call makes up for at most this much delay beyond its target."""
    promoted_chunk_tokens: Annotated[int, msgspec.Meta(ge=1)] = 128
    """What a promoted prefill gets per step when young programs have no slack."""
    reserve_share: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.28
    """Old calls leave this share of the cache to the contexts of programs between two calls."""
    young_retention_s: Annotated[float, msgspec.Meta(ge=0)] = 15.0
    """A young program's context is evicted as if it had been used this much later."""


class PlasEnginePolicy(FcfsPolicy):
    parameters_type = PlasEngineParameters

    def __init__(self, spec: EngineSpec, settings: PolicySettings) -> None:
        super().__init__(spec, settings)
        self._parameters = read_parameters(settings, PlasEngineParameters)
        self._promotion_threshold_s = settings.promotion_threshold_s
        self._overdue_wait_s = compute_overdue_wait_s(settings)
        self._reserved_tokens = int(self._parameters.reserve_share * spec.cache_tokens)
        self._deadlines: dict[Sequence, tuple[float, float]] = {}
        """Output token n of a young call is due at the first value plus n times the second."""
        self._deadline_bounds: list[tuple[float, int, Sequence]] = []
        """A lower bound of each young call's next deadline, with its arrival index, ascending."""
        self._bound_by_sequence: dict[Sequence, float] = {}
        self._token_interval_s = 0.0

    def add_sequence(self, sequence: Sequence, now: float) -> None:
        dispatch, parameters = sequence.dispatch, self._parameters
        if _is_young(sequence):
            target, slack_s = dispatch.priority.slowdown_target, dispatch.priority.slack_s
            alone_s = STEP_OVERHEAD_S + compute_decode_ps(dispatch.prompt_tokens, 1) / PS_PER_S
            self._token_interval_s = interval_s = target * alone_s
            slack_s = max(slack_s, -parameters.max_debt_s)
            deadline = now + slack_s - sequence.output_tokens * interval_s
            self._deadlines[sequence] = (deadline, interval_s)
            self._insert_bound(sequence, deadline)
        self.review_sequence(sequence, now)

    def review_sequence(self, sequence: Sequence, now: float) -> None:
        attained_us = sequence.attained_service_us + sequence.service_ps // PS_PER_US
        if _is_young(sequence):
            sequence.level = (attained_us // FIRST_LEVEL_US).bit_length()
        else:
            weight = max(sequence.dispatch.prompt_tokens / WEIGHT_TOKENS, 1.0) ** 2
            doublings = math.log2(1 + attained_us / weight)
            sequence.level = OLD_LEVEL + int(OLD_LEVELS_PER_DOUBLING * doublings)
        sequence.review_output_tokens = sequence.output_tokens + QUANTUM_TOKENS
        sequence.rank = (sequence.level, sequence.arrival_index)

    def update_service(self, sequence: Sequence, now: float) -> None:
        if sequence.level != PROMOTED_LEVEL:
            self.review_sequence(sequence, now)

    def remove_sequence(self, sequence: Sequence, now: float) -> None:
        if self._deadlines.pop(sequence, None) is not None:
            key = (self._bound_by_sequence.pop(sequence), sequence.arrival_index)
            del self._deadline_bounds[bisect_left(self._deadline_bounds, key)]

    def get_promotion_time(self, sequence: Sequence, now: float) -> float:
        if sequence.level == PROMOTED_LEVEL:
            return math.inf
        return sequence.wait_started_at + self._promotion_threshold_s

    def promote_sequence(self, sequence: Sequence, now: float) -> None:
        sequence.level = PROMOTED_LEVEL
        # Otherwise calls that arrive from a long queue in the shard would starve the earlier ones.
        started_at = max(sequence.wait_started_at, sequence.arrived_at - self._overdue_wait_s)
        sequence.rank = (PROMOTED_LEVEL, started_at)
        sequence.review_output_tokens = sequence.output_tokens + PROMOTION_QUANTUM_TOKENS

    def get_eviction_key(self, sequence: Sequence, is_final: bool, now: float) -> float:
        return now + self._parameters.young_retention_s if _is_young(sequence) else now

    def get_reserved_tokens(self, sequence: Sequence, last_running: Sequence) -> int:
        """Without a reserve, deferred old calls pin the whole cache, and every follow-up misses."""
        is_old = sequence.level >= OLD_LEVEL or last_running.level >= OLD_LEVEL
        return self._reserved_tokens if is_old else 0

    def plan_prefill(
        self, prefilling: list[Sequence], batch: Batch, now: float
    ) -> tuple[list[Sequence], int, int]:
        first = prefilling[0]
        is_promoted = first.level == PROMOTED_LEVEL
        if is_promoted and now - first.wait_started_at > self._overdue_wait_s:
            return [first], self.token_budget, sys.maxsize
        if young := [sequence for sequence in prefilling if _is_young(sequence)]:
            return self._plan_young_prefill(young, batch)
        slack_s = self._find_min_slack_s(batch.step_index, now)
        if slack_s == math.inf:
            return prefilling, self.token_budget, sys.maxsize
        step_s = self._token_interval_s + slack_s / SLACK_HORIZON_STEPS
        spare_ps = (step_s * batch.speed - STEP_OVERHEAD_S) * PS_PER_S
        spare_ps -= compute_decode_ps(batch.context_tokens, 1, batch.decode_count)
        budget_tokens = int(spare_ps / compute_prefill_ps(first.position, 1))
        min_tokens = self._parameters.promoted_chunk_tokens if is_promoted else 0
        return prefilling, max(budget_tokens, min_tokens), PACING_STEPS

    def _insert_bound(self, sequence: Sequence, bound: float) -> None:
        self._bound_by_sequence[sequence] = bound
        insort(self._deadline_bounds, (bound, sequence.arrival_index, sequence))

    def _find_min_slack_s(self, step_index: int, now: float) -> float:
        """Return the least slack of a decoding young call, or infinity if there is none.

        Deadlines only rise, so bounds are refreshed from the lowest on until one is exact.
        """
        bounds, index = self._deadline_bounds, 0
        while index < len(bounds):
            bound, _, sequence = bounds[index]
            if not sequence.decode_event:
                index += 1
                continue
            deadline, interval_s = self._deadlines[sequence]
            deadline += interval_s * (sequence.output_tokens + step_index - sequence.settled_step)
            if deadline - now <= -self._parameters.max_debt_s:
                return -self._parameters.max_debt_s
            if deadline == bound:
                return deadline - now
            del bounds[index]
            self._insert_bound(sequence, deadline)
        return math.inf

    def _plan_young_prefill(
        self, young: list[Sequence], batch: Batch
    ) -> tuple[list[Sequence], int, int]:
        """A long cold prompt must not stall the other young calls for its whole prefill."""
        if len(self._deadlines) == 1:
            return young, self.token_budget, PACING_STEPS
        if len(young) > 1:
            young.sort(key=lambda sequence: sequence.get_context_tokens() - sequence.position)
        step_ps = YOUNG_STEP_RATIO * self._token_interval_s * batch.speed * PS_PER_S
        return young, max(int(step_ps / compute_prefill_ps(young[0].position, 1)), 1), PACING_STEPS
