"""The rules of `plas` inside an engine: rank, prefill budget and cache reserve.

Every decoding request waits for the whole step, so queue order alone cannot keep a program fast.
Background prefills therefore get only the step time that leaves every foreground request within its
slowdown target. Eviction is LRU, except that released contexts go first.

The simulated engine and the adapter both call these functions.
"""

import math
from collections.abc import Sequence
from typing import Annotated, Generic, TypeVar

import msgspec

from plas.protocol.cost_model import MAX_NUM_SEQS, MAX_STEP_TOKENS, PS_PER_S, CostModel
from plas.protocol.priority import BACKGROUND, BATCH, EXCESS, SPARE_CLASSES, Priority

PROMOTED_LEVEL = -1
BACKGROUND_LEVEL = 64
"""Foreground requests have the levels from 0 to below this."""
EXCESS_LEVEL = 1024
BATCH_LEVEL = 2048
FIRST_LEVELS = {BACKGROUND: BACKGROUND_LEVEL, EXCESS: EXCESS_LEVEL, BATCH: BATCH_LEVEL}

PROMOTION_QUANTUM_TOKENS = 64
"""A promoted request keeps `PROMOTED_LEVEL` for this many output tokens."""
SLACK_HORIZON_STEPS = 80
"""Slack is spent, and lateness is amortized, over this many steps."""
MAX_LATENESS_S = 1.0
"""A request makes up for at most this much delay beyond its target."""
FOREGROUND_PREFILL_RATIO = 2.5
"""A foreground prefill may add this multiple of the decode time to a step that has no spare time.
The multiple falls with the decode time, because an idle engine can afford more steps."""
PROMOTED_PREFILL_RATIO = 0.15
"""The same multiple for a promoted prefill that is not overdue yet."""
SHORT_OUTPUT_TOKENS = 1024
SHORT_PREFILL_TOKENS = 1500
"""A shorter foreground prefill takes one step without longer ones, and passes the shard's queue."""
MIN_ATTEMPT_S = 8.0
"""An engine keeps a request for at least this long before it returns the request to the shard."""
RESERVED_CACHE_SHARE = 0.28
"""Background requests leave this share of the cache to the contexts of programs between calls."""
BATCH_RESERVED_CACHE_SHARE = 0.12
"""The same for batch requests, which would otherwise find no cache at a peak."""
TOKEN_DELAY_S = 0.006
MAX_SIZE_DELAY_S = 90.0
"""A batch program's first call queues as if it had arrived later by the first value per prompt
token, and at most by the second. Small prompts first lower a burst's mean wait."""

SequenceLimit = Annotated[int, msgspec.Meta(ge=1, le=MAX_NUM_SEQS)]
TokenBudget = Annotated[int, msgspec.Meta(ge=MAX_NUM_SEQS, le=MAX_STEP_TOKENS)]
HandleT = TypeVar("HandleT")


class BatchParameters(msgspec.Struct, frozen=True):
    """The limits per step of a simulated engine."""

    max_num_seqs: SequenceLimit = MAX_NUM_SEQS
    token_budget: TokenBudget = MAX_STEP_TOKENS
    """Prefill and decode tokens of one step."""


class Request(msgspec.Struct, Generic[HandleT], gc=False, eq=False):
    """The scheduling state of one attempt. Times are on the caller's clock, in model seconds."""

    handle: HandleT
    """The caller's own object for the attempt."""
    prompt_tokens: int
    first_token_due_at: float
    token_interval_s: float
    """Output token n of the attempt is due `n * token_interval_s` after `first_token_due_at`. The
    interval is infinite for a background request."""
    overdue_at: float
    """Infinite unless the request is promoted."""
    prefill_tokens: int
    """The tokens that are still to prefill. The caller updates this before `plan_prefill`."""
    prefill_token_s: float
    """The time to prefill one token at the end of the prompt."""
    priority: Priority
    allowed_step_s: float
    """Its prefill may lengthen a step to this, whatever the foreground requests need."""
    resumed_tokens: int
    """The output of earlier attempts, which this one continues."""
    level: int = 0
    """A lower level runs first and preempts. Requests of one level run in order of arrival."""


def create_request(
    handle: HandleT,
    priority: Priority,
    *,
    attained_service_us: int,
    prompt_tokens: int,
    cost_model: CostModel,
    now: float,
    resumed_tokens: int = 0,
) -> Request[HandleT]:
    alone_s = cost_model.step_overhead_s + cost_model.compute_decode_ps(prompt_tokens, 1) / PS_PER_S
    request = Request(
        handle,
        prompt_tokens,
        first_token_due_at=now + max(priority.slack_s, -MAX_LATENESS_S),
        token_interval_s=priority.slowdown_target * alone_s,
        overdue_at=math.inf if priority.overdue_in_s is None else now + priority.overdue_in_s,
        prefill_tokens=prompt_tokens,
        prefill_token_s=cost_model.compute_prefill_ps(prompt_tokens, 1) / PS_PER_S,
        priority=priority,
        resumed_tokens=resumed_tokens,
        allowed_step_s=priority.step_ratio * cost_model.step_overhead_s,
    )
    request.level = compute_level(request, attained_service_us, 0)
    return request


def compute_level(request: Request[HandleT], attained_service_us: int, output_tokens: int) -> int:
    """Return the level of `request` once its attempt has generated `output_tokens`.

    Do not recompute a level during a prefill: large prompts would then demote and evict each other
    before their first token.
    """
    if request.overdue_at < math.inf and output_tokens < PROMOTION_QUANTUM_TOKENS:
        return PROMOTED_LEVEL
    attained_service_us = int(attained_service_us / request.priority.weight)
    if request.token_interval_s < math.inf:
        return attained_service_us.bit_length()
    # A waiting request holds its context or must recompute it, so large contexts run first.
    context_tokens = request.prompt_tokens + request.priority.held_tokens
    if request.priority.deferred_class in SPARE_CLASSES:
        # Long outputs would otherwise take turns in the cache, and none of them would end.
        context_tokens += request.resumed_tokens + output_tokens
    doublings = math.log2(1 + (attained_service_us << 32) / (1 + context_tokens) ** 2)
    return FIRST_LEVELS[request.priority.deferred_class] + int(4 * doublings)


def compute_size_delay_s(prompt_tokens: int) -> float:
    return min(TOKEN_DELAY_S * prompt_tokens, MAX_SIZE_DELAY_S)


def compute_step_limit_s(request: Request[HandleT], output_tokens: int, now: float) -> float:
    """Return the longest step that keeps the decoding `request` on its slowdown target."""
    interval_s = request.token_interval_s
    if interval_s == math.inf:
        return math.inf
    slack_s = request.first_token_due_at + output_tokens * interval_s - now
    return interval_s + max(slack_s, -MAX_LATENESS_S) / SLACK_HORIZON_STEPS


def compute_return_time(wait_started_at: float, arrived_at: float, threshold_s: float) -> float:
    """Return when an engine returns a waiting request that is not promoted to the shard."""
    return max(wait_started_at + threshold_s, arrived_at + MIN_ATTEMPT_S)


def is_long_stream(is_streaming: bool, max_output_tokens: int) -> bool:
    """Return whether a server's slot reserve can exclude such a request."""
    return is_streaming and max_output_tokens > SHORT_OUTPUT_TOKENS


def is_overdue(request: Request[HandleT], now: float) -> bool:
    """Return whether only promoted requests may run until `request` has its first token."""
    return request.level == PROMOTED_LEVEL and now >= request.overdue_at


def plan_prefill(
    prefilling: Sequence[Request[HandleT]], step_limit_s: float, decode_step_s: float, now: float
) -> tuple[Sequence[Request[HandleT]], float]:
    """Return which of `prefilling` to serve, in order, and their total prefill seconds per step.

    `prefilling` is in rank order and not empty. `step_limit_s` is the least `compute_step_limit_s`
    of the decoding requests, and `decode_step_s` is the duration of a step without any prefill.
    The seconds can be 0 or infinite.
    """
    first = prefilling[0]
    if is_overdue(first, now):
        return [request for request in prefilling if request.level == PROMOTED_LEVEL], math.inf
    spare_s = max(step_limit_s - decode_step_s, 0.0)
    if foreground := [request for request in prefilling if request.token_interval_s < math.inf]:
        foreground.sort(key=lambda request: request.prefill_tokens)
        shortest = foreground[0]
        if shortest.prefill_tokens < SHORT_PREFILL_TOKENS:
            spare_s = max(spare_s, (shortest.prefill_tokens + 1) * shortest.prefill_token_s)
            foreground = [r for r in foreground if r.prefill_tokens < SHORT_PREFILL_TOKENS]
        ratio = FOREGROUND_PREFILL_RATIO * min(decode_step_s / shortest.token_interval_s, 1)
        return foreground, max(spare_s, ratio * decode_step_s)
    spare_s = max(spare_s, max(request.allowed_step_s for request in prefilling) - decode_step_s)
    if first.level == PROMOTED_LEVEL:
        return prefilling, max(spare_s, PROMOTED_PREFILL_RATIO * decode_step_s)
    return prefilling, spare_s


def compute_reserved_tokens(level: int, last_running_level: int, cache_tokens: int) -> int:
    """Return how many cache tokens must stay unpinned after a request of `level` has started.

    If fewer would, the request preempts the last running one if it ranks before it, or else waits.
    Without a reserve, deferred background requests pin the whole cache and every follow-up misses.
    """
    level = max(level, last_running_level)
    share = BATCH_RESERVED_CACHE_SHARE if level >= BATCH_LEVEL else RESERVED_CACHE_SHARE
    return int(share * cache_tokens) if level >= BACKGROUND_LEVEL else 0
