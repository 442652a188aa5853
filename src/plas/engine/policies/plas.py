"""The engine side of `plas`: promotion first, then least attained service."""

import math

from plas.engine.cost_model import PS_PER_US
from plas.engine.policies.fcfs import PROMOTION_QUANTUM_TOKENS, FcfsPolicy
from plas.engine.sequence import Sequence
from plas.protocol.engines import EngineSpec
from plas.protocol.settings import PolicySettings

PROMOTED_LEVEL = -1
FIRST_LEVEL_US = 250_000


class PlasEnginePolicy(FcfsPolicy):
    def __init__(self, spec: EngineSpec, settings: PolicySettings) -> None:
        super().__init__(spec, settings)
        self._promotion_threshold_s = settings.promotion_threshold_s

    def add_sequence(self, sequence: Sequence, now: float) -> None:
        self.review_sequence(sequence, now)

    def review_sequence(self, sequence: Sequence, now: float) -> None:
        attained_us = sequence.attained_service_us + sequence.service_ps // PS_PER_US
        sequence.level = level = (attained_us // FIRST_LEVEL_US).bit_length()
        sequence.rank = (level, sequence.arrival_index)
        level_end_us = FIRST_LEVEL_US << level
        sequence.review_service_ps = (level_end_us - sequence.attained_service_us) * PS_PER_US
        sequence.review_output_tokens = math.inf

    def update_service(self, sequence: Sequence, now: float) -> None:
        if sequence.level != PROMOTED_LEVEL:
            self.review_sequence(sequence, now)

    def get_promotion_time(self, sequence: Sequence, now: float) -> float:
        if sequence.level == PROMOTED_LEVEL:
            return math.inf
        return sequence.wait_started_at + self._promotion_threshold_s

    def promote_sequence(self, sequence: Sequence, now: float) -> None:
        sequence.level = PROMOTED_LEVEL
        sequence.rank = (PROMOTED_LEVEL, sequence.wait_started_at)
        sequence.review_service_ps = math.inf
        sequence.review_output_tokens = sequence.output_tokens + PROMOTION_QUANTUM_TOKENS
