"""Applies the rules of `plas.policy.batching` to the sequences of a simulated engine."""

import math
import sys

from plas.engine.simulated.batch import Batch
from plas.engine.simulated.policies.fcfs import FcfsPolicy
from plas.engine.simulated.sequence import Sequence
from plas.policy import batching
from plas.protocol.cost_model import PS_PER_S, PS_PER_US
from plas.protocol.engines import EngineSpec
from plas.protocol.settings import PolicySettings

REVIEW_INTERVAL_TOKENS = 4096
"""A sequence's level is recomputed after this much output."""
PLAN_INTERVAL_STEPS = 16
"""A paced plan is revised after this many steps."""


class PlasEnginePolicy(FcfsPolicy):
    def __init__(self, spec: EngineSpec, settings: PolicySettings) -> None:
        super().__init__(spec, settings)
        self._promotion_threshold_s = settings.promotion_threshold_s
        self._requests: dict[Sequence, batching.Request[Sequence]] = {}
        self._foreground: dict[Sequence, batching.Request[Sequence]] = {}
        self._promoted: dict[Sequence, batching.Request[Sequence]] = {}

    def add_sequence(self, sequence: Sequence, now: float) -> None:
        dispatch = sequence.dispatch
        request = self._requests[sequence] = batching.create_request(
            sequence,
            dispatch.priority,
            attained_service_us=sequence.attained_service_us,
            prompt_tokens=dispatch.prompt_tokens,
            cost_model=self.spec.cost_model,
            now=now,
            resumed_tokens=dispatch.resumed_tokens,
        )
        if request.token_interval_s < math.inf:
            self._foreground[sequence] = request
        quantum_tokens = REVIEW_INTERVAL_TOKENS
        if request.level == batching.PROMOTED_LEVEL:
            self._promoted[sequence] = request
            sequence.was_promoted = True
            quantum_tokens = batching.PROMOTION_QUANTUM_TOKENS
        sequence.rank = (request.level, sequence.arrival_index)
        sequence.review_output_tokens = sequence.output_tokens + quantum_tokens

    def review_sequence(self, sequence: Sequence, now: float) -> None:
        request = self._requests[sequence]
        attained_us = sequence.attained_service_us + sequence.service_ps // PS_PER_US
        output_tokens = sequence.output_tokens - sequence.dispatch.resumed_tokens
        request.level = batching.compute_level(request, attained_us, output_tokens)
        self._promoted.pop(sequence, None)
        sequence.rank = (request.level, sequence.arrival_index)
        sequence.review_output_tokens = sequence.output_tokens + REVIEW_INTERVAL_TOKENS

    def update_service(self, sequence: Sequence, now: float) -> None:
        if sequence not in self._promoted:
            self.review_sequence(sequence, now)

    def remove_sequence(self, sequence: Sequence, now: float) -> None:
        del self._requests[sequence]
        self._foreground.pop(sequence, None)
        self._promoted.pop(sequence, None)

    def get_promotion_time(self, sequence: Sequence, now: float) -> float:
        if sequence in self._promoted:
            return self._promoted[sequence].overdue_at
        return batching.compute_return_time(
            sequence.wait_started_at, sequence.arrived_at, self._promotion_threshold_s
        )

    def returns_to_shard(self, sequence: Sequence) -> bool:
        return sequence not in self._promoted

    def runs_promoted_only(self, now: float) -> bool:
        return bool(self._promoted) and any(
            sequence.first_token_s is None and batching.is_overdue(request, now)
            for sequence, request in self._promoted.items()
        )

    def uses_spare_capacity(self, sequence: Sequence) -> bool:
        return sequence.rank[0] >= batching.EXCESS_LEVEL

    def get_reserved_tokens(self, sequence: Sequence, last_running: Sequence) -> int:
        if self.spec.host_tier is not None:
            return 0  # An evicted context costs only a load.
        requests = self._requests
        return batching.compute_reserved_tokens(
            requests[sequence].level, requests[last_running].level, self.spec.cache_tokens
        )

    def plan_prefill(
        self, prefilling: list[Sequence], batch: Batch, now: float
    ) -> tuple[list[Sequence], int, int]:
        requests = [self._requests[sequence] for sequence in prefilling]
        step_limit_s = math.inf
        for sequence, request in self._foreground.items():
            if sequence.decode_event:
                output_tokens = sequence.output_tokens - sequence.dispatch.resumed_tokens
                output_tokens += batch.step_index - sequence.settled_step
                limit_s = batching.compute_step_limit_s(request, output_tokens, now)
                if limit_s < step_limit_s:
                    step_limit_s = limit_s
            else:
                request.prefill_tokens = sequence.get_context_tokens() - sequence.position
        model = self.spec.cost_model
        decode_ps = model.compute_decode_ps(batch.context_tokens, 1, batch.decode_count)
        decode_step_s = (model.step_overhead_s + decode_ps / PS_PER_S) / batch.speed
        selected, budget_s = batching.plan_prefill(requests, step_limit_s, decode_step_s, now)
        sequences = [request.handle for request in selected]
        if budget_s == math.inf:
            return sequences, self.token_budget, sys.maxsize
        token_s = model.compute_prefill_ps(sequences[0].position, 1) / PS_PER_S / batch.speed
        return sequences, int(budget_s / token_s), PLAN_INTERVAL_STEPS
