"""Autellix's queues: discrete levels of attained service, a quantum per level, LRU eviction."""

import math
from bisect import bisect_right
from itertools import pairwise
from typing import Literal

from plas.engine.simulated.policies.fcfs import (
    PROMOTION_QUANTUM_TOKENS,
    FcfsPolicy,
    read_parameters,
)
from plas.engine.simulated.sequence import Sequence
from plas.policy.batching import BatchParameters, SequenceLimit, TokenBudget
from plas.protocol.cost_model import PS_PER_S, PS_PER_US
from plas.protocol.engines import EngineSpec
from plas.protocol.settings import PolicySettings, PositiveFloat, PositiveInt


class AutellixParameters(BatchParameters, frozen=True):
    """The paper gives no values. These come from the sweeps in journal/baselines.md."""

    max_num_seqs: SequenceLimit = 28
    token_budget: TokenBudget = 512
    level_count: PositiveInt = 16
    first_boundary_s: PositiveFloat = 0.25
    """Attained service at which the second level begins."""
    boundary_ratio: PositiveFloat = 1.4
    """Of consecutive boundaries. A level's quantum is its width."""
    promotion: Literal["ratio", "fixed", "none"] = "fixed"
    promotion_ratio: PositiveFloat = 200.0
    """Of wait to service, for `ratio`. The wait includes `Priority.earlier_wait_s`."""


class AutellixPolicy(FcfsPolicy):
    """Calls of one level run in their order of arrival. Promotion moves a call to the first."""

    parameters_type = AutellixParameters

    def __init__(self, spec: EngineSpec, settings: PolicySettings) -> None:
        super().__init__(spec, settings)
        self._parameters = parameters = read_parameters(settings, AutellixParameters)
        self._promotion_threshold_s = settings.promotion_threshold_s
        self._boundaries_ps = [
            parameters.first_boundary_s * parameters.boundary_ratio**level * PS_PER_S
            for level in range(parameters.level_count - 1)
        ]
        self._quanta_ps = [
            end - start for start, end in pairwise([0, *self._boundaries_ps, math.inf])
        ]

    def add_sequence(self, sequence: Sequence, now: float) -> None:
        attained_ps = sequence.attained_service_us * PS_PER_US
        self._set_level(sequence, bisect_right(self._boundaries_ps, attained_ps))

    def review_sequence(self, sequence: Sequence, now: float) -> None:
        self._set_level(sequence, sequence.level + 1)

    def get_promotion_time(self, sequence: Sequence, now: float) -> float:
        parameters = self._parameters
        if parameters.promotion == "none" or sequence.level == 0:
            return math.inf
        if parameters.promotion == "fixed":
            return sequence.wait_started_at + self._promotion_threshold_s
        service_s = (sequence.attained_service_us * PS_PER_US + sequence.service_ps) / PS_PER_S
        earlier_wait_s = sequence.dispatch.priority.earlier_wait_s
        return sequence.wait_started_at + parameters.promotion_ratio * service_s - earlier_wait_s

    def promote_sequence(self, sequence: Sequence, now: float) -> None:
        self._set_level(sequence, 0)
        # The quantum starts with the first token, so that a recompute cannot use it up.
        sequence.review_service_ps = math.inf
        sequence.review_output_tokens = sequence.output_tokens + PROMOTION_QUANTUM_TOKENS

    def _set_level(self, sequence: Sequence, level: int) -> None:
        sequence.level = level = min(level, len(self._boundaries_ps))
        sequence.rank = (level, sequence.arrival_index)
        sequence.review_service_ps = sequence.service_ps + self._quanta_ps[level]
        sequence.review_output_tokens = math.inf
