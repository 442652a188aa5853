"""First come, first served with LRU eviction: a stock engine, and the base of other policies."""

import math
import sys
from typing import TypeVar

import msgspec

from plas.engine.simulated.batch import Batch
from plas.engine.simulated.sequence import Sequence
from plas.policy.batching import BatchParameters
from plas.protocol.engines import EngineSpec
from plas.protocol.settings import PolicySettings

PROMOTION_QUANTUM_TOKENS = 256
"""Output tokens for which a promoted call keeps top priority."""

ParametersT = TypeVar("ParametersT", bound=msgspec.Struct)


def read_parameters(settings: PolicySettings, parameters_type: type[ParametersT]) -> ParametersT:
    """Return the entries of `settings.parameters` that `parameters_type` declares."""
    return msgspec.convert(settings.parameters, parameters_type, strict=False)


class FcfsPolicy:
    """No policy reads `Sequence.hidden_output_tokens`."""

    parameters_type: type[BatchParameters] = BatchParameters

    def __init__(self, spec: EngineSpec, settings: PolicySettings) -> None:
        parameters = read_parameters(settings, self.parameters_type)
        self.spec = spec
        self.max_num_seqs = min(parameters.max_num_seqs, spec.max_num_seqs)
        self.token_budget = parameters.token_budget

    def add_sequence(self, sequence: Sequence, now: float) -> None:
        """Set the rank of a new sequence, and when to review it."""
        sequence.rank = (0, sequence.arrival_index)

    def review_sequence(self, sequence: Sequence, now: float) -> None:
        """It has reached `review_service_ps` or `review_output_tokens`. Set them anew."""

    def update_service(self, sequence: Sequence, now: float) -> None:
        """A sibling call has changed `attained_service_us`."""

    def remove_sequence(self, sequence: Sequence, now: float) -> None:
        """The sequence has ended."""

    def get_promotion_time(self, sequence: Sequence, now: float) -> float:
        """Return when to promote a sequence if it produces no token from now on."""
        return math.inf

    def returns_to_shard(self, sequence: Sequence) -> bool:
        """Return whether the shard, and not the engine, promotes `sequence` at that time."""
        return False

    def runs_promoted_only(self, now: float) -> bool:
        """Return whether all sequences that are not promoted must wait."""
        return False

    def promote_sequence(self, sequence: Sequence, now: float) -> None:
        """Its promotion time has come."""

    def get_eviction_key(self, sequence: Sequence, is_final: bool, now: float) -> float:
        """Rank the context of a sequence that stops running. The lowest is evicted first."""
        return now

    def uses_spare_capacity(self, sequence: Sequence) -> bool:
        """Return whether, while it waits, its output yields to any sequence of an earlier rank."""
        return False

    def get_reserved_tokens(self, sequence: Sequence, last_running: Sequence) -> int:
        """Return how much of the cache must stay unpinned for `sequence` to start."""
        return 0

    def plan_prefill(
        self, prefilling: list[Sequence], batch: Batch, now: float
    ) -> tuple[list[Sequence], int, int]:
        """Return which of `prefilling` to serve, their tokens per step, and for how many steps.

        `prefilling` is in rank order. The tokens can be 0 only while `batch` is decoding.
        """
        return prefilling, self.token_budget, sys.maxsize
