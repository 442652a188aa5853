"""The time that an engine spends on a step, and each call's share of it.

    step_time = step_overhead_s
              + prefill_token_ps     * prefill tokens
              + prefill_attention_ps * sum over chunks of tokens * (preceding tokens + tokens / 2)
              + decode_sequence_ps   * decoding sequences
              + decode_context_ps    * context tokens of the decoding sequences

A call's service is its own terms of that sum, without the step overhead. Costs are integer
picoseconds, so that a total does not depend on how the work was split into steps.
"""

from math import isqrt
from typing import Annotated

import msgspec

MAX_STEP_TOKENS = 8192
MAX_NUM_SEQS = 128

PS_PER_US = 10**6
PS_PER_S = 10**12

_Positive = Annotated[int, msgspec.Meta(gt=0)]
_NonNegative = Annotated[int, msgspec.Meta(ge=0)]


class CostModel(msgspec.Struct, frozen=True, gc=False, forbid_unknown_fields=True):
    """The coefficients of one engine. The defaults fit MiniMax-M2.5 FP8 on vLLM and 8 H200 GPUs."""

    step_overhead_s: Annotated[float, msgspec.Meta(ge=0)] = 0.008
    prefill_token_ps: _Positive = 13_000_000
    prefill_attention_ps: _NonNegative = 310
    decode_sequence_ps: _Positive = 100_000_000
    decode_context_ps: _NonNegative = 8_200

    def compute_prefill_ps(self, cached_tokens: int, new_tokens: int) -> int:
        """Return the cost of prefilling `new_tokens` after `cached_tokens`, in any chunks."""
        return new_tokens * (
            self.prefill_token_ps
            + (self.prefill_attention_ps >> 1) * (2 * cached_tokens + new_tokens)
        )

    def compute_prefill_us(self, cached_tokens: int, new_tokens: int) -> int:
        """Return `compute_prefill_ps` in microseconds, rounded up."""
        return -(-self.compute_prefill_ps(cached_tokens, new_tokens) // PS_PER_US)

    def compute_decode_ps(
        self, context_tokens: int, step_count: int, sequence_count: int = 1
    ) -> int:
        """Return the cost of `step_count` decode steps that start from `context_tokens` in all."""
        context_ps = self.decode_context_ps
        return step_count * (
            context_ps * context_tokens + sequence_count * self.decode_sequence_ps
        ) + context_ps * (sequence_count * step_count * (step_count - 1) >> 1)

    def count_decode_steps(self, context_tokens: int, budget_ps: int) -> int:
        """Return the most decode steps of one sequence that cost at most `budget_ps`."""
        context_ps = self.decode_context_ps
        budget_ps = max(budget_ps, 0)
        if not context_ps:
            return budget_ps // self.decode_sequence_ps
        linear_ps = 2 * (self.decode_sequence_ps + context_ps * context_tokens) - context_ps
        root = isqrt(linear_ps * linear_ps + 8 * context_ps * budget_ps)
        return (root - linear_ps) // (2 * context_ps)

    def compute_service_s(
        self, prompt_tokens: int, cached_tokens: int, output_tokens: int
    ) -> float:
        """Return the service of a whole call. Its last prefill chunk yields the first token."""
        new_tokens = prompt_tokens - cached_tokens if prompt_tokens > cached_tokens else 1
        service_ps = self.compute_prefill_ps(prompt_tokens - new_tokens, new_tokens)
        if output_tokens > 1:
            service_ps += self.compute_decode_ps(prompt_tokens + 1, output_tokens - 1)
        return service_ps / PS_PER_S

    def compute_overhead_s(
        self, prompt_tokens: int, cached_tokens: int, output_tokens: int
    ) -> float:
        """Return the step overhead of a call that is alone on an engine: duration less service."""
        new_tokens = prompt_tokens - cached_tokens
        step_count = -(-new_tokens // MAX_STEP_TOKENS) if new_tokens > MAX_STEP_TOKENS else 1
        if output_tokens > 1:
            step_count += output_tokens - 1
        return step_count * self.step_overhead_s


DEFAULT_COST_MODEL = CostModel()


class HostTier(msgspec.Struct, frozen=True, gc=False):
    """An engine's write-through KV cache in host memory, and the links that load from it."""

    cache_tokens: int = 5_900_000
    token_bytes: int = 253_952
    latency_s: float = 0.005
    local_bytes_per_s: float = 100e9
    remote_bytes_per_s: float = 87e9
    """Bandwidth of a load from the host of another engine."""
    loading_step_ratio: float = 1.0
    """Step time during a load over step time without one."""
    is_shared: bool = False
    """The engines' host memory and flash form one store, from which every load is remote."""
    flash_tokens: int = 0
    flash_bytes_per_s: float = 25e9

    def compute_load_s(self, token_count: int, *, is_remote: bool) -> float:
        """Return the duration of one load of `token_count` tokens on an idle link."""
        bytes_per_s = self.remote_bytes_per_s if is_remote else self.local_bytes_per_s
        return self.latency_s + token_count * self.token_bytes / bytes_per_s

    def compute_flash_load_s(self, token_count: int) -> float:
        return self.latency_s + token_count * self.token_bytes / self.flash_bytes_per_s


_FLASH_TOKENS = 30 * 10**12 // HostTier().token_bytes
HOST_TIER_PRESETS: dict[str, HostTier] = {
    "tiered-cache": HostTier(),
    "tiered-cache-slow": HostTier(
        local_bytes_per_s=25e9, remote_bytes_per_s=25e9, loading_step_ratio=1.1
    ),
    "shared-cache": HostTier(is_shared=True),
    "shared-cache-slow": HostTier(is_shared=True, remote_bytes_per_s=25e9),
    "shared-cache-ssd": HostTier(is_shared=True, flash_tokens=_FLASH_TOKENS),
    "shared-cache-ssd-slow": HostTier(
        is_shared=True, flash_tokens=_FLASH_TOKENS, remote_bytes_per_s=25e9
    ),
}
"""The host tier of each engine preset that has one."""
ENGINE_PRESETS: dict[str, int] = {
    "small-cache": 1_200_000,
    "large-cache": 3_200_000,
    **dict.fromkeys(HOST_TIER_PRESETS, 1_200_000),
}
"""Device cache tokens by preset name."""
