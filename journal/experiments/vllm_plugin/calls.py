"""The plugin's state of one vLLM request: its level, its wait and its work."""

import msgspec

from plas.policy import batching
from plas.protocol.cost_model import DEFAULT_COST_MODEL, PS_PER_US
from vllm_plugin.compatibility import Request
from vllm_plugin.protocol import RequestOptions


class Call(msgspec.Struct, eq=False):
    """Service is a count of work in the default cost model, which is the same on every server."""

    options: RequestOptions
    scheduling: batching.Request[Request]
    arrived_at: float
    wait_started_at: float
    """When the call became runnable or was preempted. It is not updated while the call decodes."""
    prefill_tokens: int = 0
    prefill_ps: int = 0

    def record_prefill(self, position: int, token_count: int) -> None:
        self.prefill_tokens += token_count
        self.prefill_ps += DEFAULT_COST_MODEL.compute_prefill_ps(position, token_count)

    def compute_service_us(self, output_tokens: int) -> int:
        """Return the service of the prefills so far and of `output_tokens`."""
        context_tokens, step_count = self.scheduling.prompt_tokens + 1, max(output_tokens - 1, 0)
        decode_ps = DEFAULT_COST_MODEL.compute_decode_ps(context_tokens, step_count)
        return -(-(self.prefill_ps + decode_ps) // PS_PER_US)

    def can_exceed_ceiling(self, cached_tokens: int) -> bool:
        """Return whether a restart after `cached_tokens` could cost more than is granted (P3)."""
        request = self.scheduling.handle
        new_tokens = request.num_tokens - cached_tokens
        prefill_us = DEFAULT_COST_MODEL.compute_prefill_us(cached_tokens, new_tokens)
        return self.compute_service_us(request.max_tokens) + prefill_us > self.options.ceiling_us

    def has_timed_out(self, now: float) -> bool:
        """Return whether the call, which is not decoding, must return to its shard."""
        return_at = batching.compute_return_time(
            self.wait_started_at, self.arrived_at, self.options.wait_timeout_s
        )
        return now >= return_at and self.scheduling.level != batching.PROMOTED_LEVEL

    def update_level(self) -> None:
        """vLLM ranks by `Request.priority` and then by arrival, so the priority holds the level."""
        request = self.scheduling.handle
        output_tokens, service_us = request.num_output_tokens, self.options.attained_service_us
        if output_tokens:
            service_us += self.compute_service_us(output_tokens)
        level = batching.compute_level(self.scheduling, service_us, output_tokens)
        request.priority = self.scheduling.level = level
