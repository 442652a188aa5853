"""Applies the prefill budget and the cache reserve of `policy.batching` from outside a server.

A stock server prefills a request at full speed once it has it, so the budget per step is saved up
as credit, and a request is sent when the credit covers its whole prefill.
"""

import math

from plas.engine.adapter.attempt import Attempt
from plas.engine.adapter.cache_model import PromptMatch
from plas.engine.adapter.open_requests import OpenRequests
from plas.policy import batching

ADVANCE_STEPS = 16
"""A prefill can use the budget of this many future steps."""
MAX_SPARE_PREFILL_S = 0.1
"""An excess or batch request waits while the server has this much to prefill. The steps of a
foreground request that arrives later are then long for only a moment."""
MAX_CACHED_HOLD_S = 1.0
"""The server can evict the context of a held request, and a recompute costs more than it saves."""


class Pacer:
    def __init__(self, requests: OpenRequests, cache_tokens: int) -> None:
        self._requests = requests
        self._cache_tokens = cache_tokens
        self.allowed_step_s = 0.0
        """The highest `Request.allowed_step_s` of the server's attempts, which the owner sets.

        Excess and batch requests lengthen every step, which would otherwise leave no budget to a
        background request, and so to none behind it.
        """
        self._credit_s = 0.0
        self._credit_limit_s = 0.0
        """The prefill time of the request that is being held, so that idle time saves nothing."""
        self._credit_rate = 0.0
        self._updated_at = 0.0

    def admit_request(self, attempt: Attempt, now: float, *, is_behind_held: bool) -> bool:
        """Return whether `attempt` can be sent now. Attempts must be offered in rank order.

        `is_behind_held` says that an attempt of an earlier rank has just been held.
        """
        requests, request = self._requests, attempt.scheduling
        is_foreground = request.token_interval_s < math.inf
        if is_foreground or not requests.by_attempt or batching.is_overdue(request, now):
            return True
        if request.level >= batching.EXCESS_LEVEL:
            prefill_s = sum(map(requests.predict_prefill_s, requests.prefilling.values()))
            if prefill_s > MAX_SPARE_PREFILL_S:
                return False
        match = requests.cache.match_prompt(attempt.dispatch, now)
        is_cached = 2 * match.cached_tokens > match.prompt_tokens
        if is_cached and now - attempt.arrived_at >= MAX_CACHED_HOLD_S:
            return True
        return (
            not is_behind_held
            and self._keeps_reserve(request.level, match.prompt_tokens - match.pinned_tokens)
            and self._spend_credit(request, match, now)
        )

    def _keeps_reserve(self, level: int, new_tokens: int) -> bool:
        if level == batching.PROMOTED_LEVEL:
            return True
        pinned_tokens = self._requests.cache.count_pinned_tokens() + new_tokens
        reserved_tokens = batching.compute_reserved_tokens(level, level, self._cache_tokens)
        return pinned_tokens + reserved_tokens <= self._cache_tokens

    def _spend_credit(self, request: batching.Request[int], match: PromptMatch, now: float) -> bool:
        """Deduct the prefill of `request` and return True, unless the credit does not cover it."""
        requests = self._requests
        step_s = requests.predict_decode_step_s()
        step_limit_s = max(self._find_step_limit_s(), self.allowed_step_s)
        _, budget_s = batching.plan_prefill([request], step_limit_s, step_s, now)
        self._credit_s += self._credit_rate * (now - self._updated_at)
        self._credit_s, self._updated_at = min(self._credit_s, self._credit_limit_s), now
        if budget_s == math.inf:
            self._credit_s = self._credit_limit_s = 0.0
            return True
        self._credit_rate = budget_s / (step_s + budget_s)
        prefill_s = requests.calibration.predict_prefill_s(
            match.cached_tokens, match.prompt_tokens - match.cached_tokens
        )
        if not budget_s or self._credit_s + ADVANCE_STEPS * budget_s < prefill_s:
            self._credit_limit_s = prefill_s
            return False
        self._credit_s -= prefill_s
        self._credit_limit_s = max(self._credit_s, 0.0)
        return True

    def _find_step_limit_s(self) -> float:
        limit_s = math.inf
        for request in self._requests.by_attempt.values():
            scheduling = request.attempt.scheduling
            if scheduling.token_interval_s < math.inf and request.first_step is not None:
                progress = self._requests.get_progress(request)
                limit_s = min(limit_s, batching.compute_step_limit_s(scheduling, *progress))
        return limit_s
