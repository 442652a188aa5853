"""Converts the prefill plan of `policy.batching` into token limits for one step of vLLM."""

import math

from plas.policy import batching
from plas.protocol.cost_model import PS_PER_S, CostModel
from vllm_plugin.compatibility import Request, RequestStatus


def _count_pinning_tokens(item: batching.Request[Request]) -> int:
    """Return 1 for a waiting request that is mostly cached, because one token pins its prefix.

    vLLM matches the prefix only once, so another request stays waiting until its prefill begins. It
    then finds whatever a sibling has computed meanwhile.
    """
    request = item.handle
    is_cached = 2 * item.prefill_tokens < request.num_tokens
    return int(is_cached and request.status != RequestStatus.RUNNING)


def plan_token_limits(
    prefilling: list[batching.Request[Request]],
    decoding: list[batching.Request[Request]],
    cost_model: CostModel,
    token_budget: int,
    now: float,
) -> dict[Request, int]:
    """Return the most tokens that each request gets in the step. An omitted one has no limit."""
    if not prefilling:
        return {}
    prefilling.sort(key=lambda item: (item.level, item.handle.arrival_time))
    limits = {item.handle: _count_pinning_tokens(item) for item in prefilling}
    token_budget = max(token_budget - len(decoding) - sum(limits.values()), 1)
    runs_promoted_only = any(batching.is_overdue(item, now) for item in prefilling)
    step_limit_s, context_tokens = math.inf, 0
    for item in decoding:
        request = item.handle
        if runs_promoted_only and item.level != batching.PROMOTED_LEVEL:
            limits[request] = 0
            continue
        limit_s = batching.compute_step_limit_s(item, request.num_output_tokens, now)
        step_limit_s = min(step_limit_s, limit_s)
        context_tokens += request.num_computed_tokens
    decode_s = cost_model.compute_decode_ps(context_tokens, 1, len(decoding)) / PS_PER_S
    selected, budget_s = batching.plan_prefill(
        prefilling, step_limit_s, cost_model.step_overhead_s + decode_s, now
    )
    for item in selected:
        request = item.handle
        position = request.num_tokens - item.prefill_tokens
        token_s = cost_model.compute_prefill_ps(position, 1) / PS_PER_S
        chunk_tokens = int(min(item.prefill_tokens, token_budget, budget_s / token_s))
        if chunk_tokens <= 0:
            break
        # vLLM pads a last chunk for speculation, and must choose where to split media.
        if chunk_tokens == item.prefill_tokens or request.has_encoder_inputs:
            del limits[request]
        else:
            limits[request] = chunk_tokens
        budget_s -= chunk_tokens * token_s
        token_budget -= chunk_tokens
    return limits
