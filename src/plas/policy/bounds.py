"""The progress bound that the limits alone prove. docs/scheduling.md has the derivation."""

import math

from plas.engine.simulated.policies.fcfs import PROMOTION_QUANTUM_TOKENS
from plas.protocol.cost_model import (
    MAX_NUM_SEQS,
    MAX_STEP_TOKENS,
    PS_PER_S,
    STEP_OVERHEAD_S,
    compute_decode_ps,
    compute_prefill_ps,
)
from plas.protocol.settings import Limits, PolicySettings


def compute_max_queue_wait_s(settings: PolicySettings, limits: Limits) -> float:
    """Return the wait at which a call leaves the shard's queue even during a round robin."""
    return limits.concurrent_calls_per_program * settings.get_progress_bound_s()


def compute_worst_case_bound_s(
    settings: PolicySettings, limits: Limits, program_count: int, speed: float
) -> float:
    """All other calls get their promotion first, on one engine, in the longest steps."""
    call_count = program_count * limits.concurrent_calls_per_program
    context_tokens = limits.context_tokens
    step_ps = compute_prefill_ps(context_tokens, MAX_STEP_TOKENS)
    step_ps += MAX_NUM_SEQS * compute_decode_ps(context_tokens, 1)
    step_s = (STEP_OVERHEAD_S + step_ps / PS_PER_S) / speed
    prefill_steps = math.ceil(context_tokens / (MAX_STEP_TOKENS - MAX_NUM_SEQS))
    # A call that arrives with an earlier promotion can also discard one prefill in progress.
    quantum_s = (2 * prefill_steps + PROMOTION_QUANTUM_TOKENS) * step_s
    return compute_max_queue_wait_s(settings, limits) + call_count * quantum_s
