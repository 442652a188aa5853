"""The load that a server reports, in one form for all kinds."""

import msgspec

from plas.engine.adapter.server_info import MAX_SLOT_COUNT

MAX_TOTAL = 1 << 63
VLLM_BLOCK_TOKENS = 16
"""A decoding request takes its cache space in blocks of this default size."""


class ServerLoad(msgspec.Struct, frozen=True):
    running_count: int
    waiting_count: int
    output_tokens: int
    """It rises by one per decoding request and step. llama.cpp counts only its current requests."""
    other_counts: tuple[int, ...] = ()
    """Further counts that change only while the server works."""
    deferred_count: int = 0
    """The part of `waiting_count` that lacks no slot, but a grammar, an adapter or a context."""
    prefill_tokens: int = 0
    """It rises with each step of a prefill, except on vLLM."""
    used_cache_ppm: int = 0
    """The parts per million of vLLM's cache that its requests hold, which a prefill raises."""
    used_tokens: int = 0
    """The tokens of SGLang's cache that its requests hold."""
    preemption_count: int | None = None
    """vLLM counts a preemption at the next output of its request."""

    def __post_init__(self) -> None:
        request_counts = (self.running_count, self.waiting_count, self.deferred_count)
        totals = (*self.get_work_counts(), self.output_tokens, self.preemption_count or 0)
        if max(map(abs, request_counts)) > MAX_SLOT_COUNT or max(map(abs, totals)) > MAX_TOTAL:
            raise ValueError("a number in the load report is out of range")

    def count_used_tokens(self, cache_tokens: int) -> int:
        return self.used_tokens or self.used_cache_ppm * cache_tokens // 1_000_000

    def count_prefill_tokens(self, earlier: "ServerLoad", cache_tokens: int) -> int:
        """Return a lower bound since `earlier`. On vLLM, it is the growth beyond the outputs."""
        new_ppm = self.used_cache_ppm - earlier.used_cache_ppm
        decode_tokens = abs(self.output_tokens - earlier.output_tokens)
        decode_tokens += VLLM_BLOCK_TOKENS * abs(self.running_count)
        grown_tokens = new_ppm * cache_tokens // 1_000_000 - decode_tokens
        return max(self.prefill_tokens - earlier.prefill_tokens, grown_tokens, 0)

    def get_work_counts(self) -> tuple[int, ...]:
        cache_counts = self.used_cache_ppm, self.used_tokens
        return self.output_tokens, self.prefill_tokens, *cache_counts, *self.other_counts
