"""The time that an engine spends on a step, and each call's share of it.

    step_time = 8 ms
              + 13 us   * prefill tokens
              + 0.31 ns * sum over prefill chunks of tokens * (preceding tokens + tokens / 2)
              + 100 us  * decoding sequences
              + 8.2 ns  * context tokens of the decoding sequences

A call's service is its own terms of that sum, without the 8 ms. Costs are integer picoseconds, so
that a total does not depend on how the work was split into steps.
"""

from math import isqrt

ENGINE_PRESETS: dict[str, int] = {"small-cache": 1_200_000, "large-cache": 3_200_000}
"""Cache tokens by preset name."""

MAX_STEP_TOKENS = 8192
MAX_NUM_SEQS = 128

PS_PER_US = 10**6
PS_PER_S = 10**12
STEP_OVERHEAD_S = 0.008
PREFILL_TOKEN_PS = 13_000_000
PREFILL_ATTENTION_PS = 310
DECODE_SEQUENCE_PS = 100_000_000
DECODE_CONTEXT_PS = 8_200
_HALF_PREFILL_ATTENTION_PS = PREFILL_ATTENTION_PS // 2
_HALF_DECODE_CONTEXT_PS = DECODE_CONTEXT_PS // 2


def compute_prefill_ps(cached_tokens: int, new_tokens: int) -> int:
    """Return the cost of prefilling `new_tokens` after `cached_tokens`, in any number of chunks."""
    return new_tokens * (
        PREFILL_TOKEN_PS + _HALF_PREFILL_ATTENTION_PS * (2 * cached_tokens + new_tokens)
    )


def compute_decode_ps(context_tokens: int, step_count: int, sequence_count: int = 1) -> int:
    """Return the cost of `step_count` decode steps that start from `context_tokens` in total."""
    return step_count * (
        DECODE_CONTEXT_PS * context_tokens
        + sequence_count * (DECODE_SEQUENCE_PS + _HALF_DECODE_CONTEXT_PS * (step_count - 1))
    )


def count_decode_steps(context_tokens: int, budget_ps: int) -> int:
    """Return the most decode steps of one sequence that cost at most `budget_ps`."""
    linear = DECODE_SEQUENCE_PS + DECODE_CONTEXT_PS * context_tokens - _HALF_DECODE_CONTEXT_PS
    root = isqrt(linear * linear + 2 * DECODE_CONTEXT_PS * max(budget_ps, 0))
    return (root - linear) // DECODE_CONTEXT_PS


def compute_prefill_us(cached_tokens: int, new_tokens: int) -> int:
    """Return `compute_prefill_ps` in microseconds, rounded up."""
    return -(-compute_prefill_ps(cached_tokens, new_tokens) // PS_PER_US)


def compute_service_s(prompt_tokens: int, cached_tokens: int, output_tokens: int) -> float:
    """Return the service of a whole call. Its last prefill chunk yields the first output token."""
    new_tokens = prompt_tokens - cached_tokens if prompt_tokens > cached_tokens else 1
    service_ps = compute_prefill_ps(prompt_tokens - new_tokens, new_tokens)
    if output_tokens > 1:
        service_ps += compute_decode_ps(prompt_tokens + 1, output_tokens - 1)
    return service_ps / PS_PER_S


def compute_overhead_s(prompt_tokens: int, cached_tokens: int, output_tokens: int) -> float:
    """Return the step overhead of a call that is alone on an engine: its duration less service."""
    new_tokens = prompt_tokens - cached_tokens
    step_count = -(-new_tokens // MAX_STEP_TOKENS) if new_tokens > MAX_STEP_TOKENS else 1
    if output_tokens > 1:
        step_count += output_tokens - 1
    return step_count * STEP_OVERHEAD_S
