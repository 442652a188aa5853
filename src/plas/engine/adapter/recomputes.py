"""Bounds how often a server has preempted each request, whose context it then prefills again (P3).

No response reports that work. vLLM counts its preemptions but names no request, so each one counts
for all open requests. Without that counter, the bound follows from the cache: a server preempts
only if its cache is full, and has room to resume a request only after another one has ended.
Until a response counts its prompt, each new byte of that is a token. An opaque output counts with
a multiple of its prediction, or of the rate that a response shows.
"""

import math

from plas.engine.adapter.open_requests import OpenRequest, OpenRequests
from plas.engine.adapter.server_load import ServerLoad

FULL_CACHE_SHARE = 0.9
"""The remainder covers partly used blocks, and the outputs since the latest load report."""
MAX_REPORT_AGE_S = 2.0
OUTPUT_RATE_MARGIN = 2
MIN_UNPREDICTED_TOKENS = 64
"""A shorter output shows no reliable rate."""
MAX_PREEMPTION_COUNT = 1 << 16
"""Bounds the effect of one invalid report."""


class RecomputeTracker:
    def __init__(self, requests: OpenRequests, *, can_recompute: bool) -> None:
        self._requests = requests
        self._can_recompute = can_recompute
        self._load: ServerLoad | None = None
        self._polled_at = -math.inf
        """The start of the poll that has returned `_load`."""

    def can_exceed_cache(self, now: float) -> bool:
        """Return whether the open requests can fill the cache, if they share no context."""
        return self._bound_excess_tokens(now) >= 0

    def needs_counter(self, request: OpenRequest, now: float) -> bool:
        """Return whether a load report would lower the charge of `request`, which is complete."""
        if self._load is None or self._load.preemption_count is None:
            return False
        overflow_count = self._requests.overflows.count_since(request.first_overflow)
        if request.attempt.preemption_count or overflow_count:
            return True
        return not self._has_reported_room(now) and self._bound_excess_tokens(now, request) >= 0

    def record_load(self, load: ServerLoad | None, polled_at: float) -> None:
        if load is None or polled_at < self._polled_at:
            return
        earlier_count = None if self._load is None else self._load.preemption_count
        self._load, self._polled_at = load, polled_at
        if (total_count := load.preemption_count) is None:
            return
        if total_count and (earlier_count is None or total_count < earlier_count):
            return  # The counter has no baseline, so the unchecked counts remain.
        new_count = min(max(total_count - (earlier_count or 0), 0), MAX_PREEMPTION_COUNT)
        for request in self._requests.by_attempt.values():
            request.attempt.preemption_count += new_count
            request.attempt.unchecked_preemption_count = 0
        self._requests.overflows.drop_before(self._requests.overflows.count_all())

    def charge_open_requests(self) -> None:
        """Count their overflows so far. `record_end` replaces that count."""
        if overflows := self._requests.overflows:
            for request in self._requests.by_attempt.values():
                overflow_count = overflows.count_since(request.first_overflow)
                request.attempt.unchecked_preemption_count = overflow_count

    def record_end(self, ended: OpenRequest, now: float) -> None:
        """Call this before `ended` is settled."""
        requests, overflows = self._requests, self._requests.overflows
        has_room = self._has_reported_room(now)
        if not has_room and (excess_tokens := self._bound_excess_tokens(now, ended)) >= 0:
            overflows.add_overflow(excess_tokens)
        ended.attempt.record_prompt_usage(requests.model)
        requests.apply_prompt_count(ended)
        ended.attempt.unchecked_preemption_count = overflows.count_uncleared(ended.first_overflow)
        overflows.drop_before(next(iter(requests.by_attempt.values())).first_overflow)
        has_counter = self._load is not None and self._load.preemption_count is not None
        is_complete = ended.attempt.output.completion.finish_reason is not None
        if has_counter and is_complete and self._polled_at >= ended.received_at:
            ended.attempt.unchecked_preemption_count = 0

    def _bound_excess_tokens(self, now: float, ended: OpenRequest | None = None) -> float:
        """Return how far the open requests, which include `ended`, can exceed a full cache."""
        requests = self._requests
        if not self._can_recompute or len(requests.by_attempt) < 2:
            return -math.inf
        token_count = requests.bound_context_tokens(now)
        if ended is not None and ended.is_opaque:
            token_count += self._bound_unpredicted_tokens(ended, now)
        return token_count - FULL_CACHE_SHARE * requests.cache_tokens

    def _bound_unpredicted_tokens(self, ended: OpenRequest, now: float) -> int:
        """Return what the opaque outputs can add if `ended` was far faster than predicted."""
        requests, output_tokens = self._requests, ended.attempt.output.completion.token_count
        predicted_tokens = 0 if ended.first_step is None else requests.get_progress(ended)[0]
        min_tokens = OUTPUT_RATE_MARGIN * predicted_tokens + MIN_UNPREDICTED_TOKENS
        if output_tokens < min_tokens or now <= ended.sent_at:
            return 0
        max_rate, token_count = OUTPUT_RATE_MARGIN * output_tokens / (now - ended.sent_at), 0
        for request in requests.by_attempt.values():
            if request.is_opaque:
                max_tokens = int(max_rate * (now - request.sent_at))
                max_tokens = min(max_tokens, request.attempt.count_max_output_tokens())
                token_count += max(0, max_tokens - request.max_output_tokens)
        return token_count

    def _has_reported_room(self, now: float) -> bool:
        """A request that waits can be a preempted one, for which the cache has no room."""
        requests, load = self._requests, self._load
        if load is None or now - self._polled_at > MAX_REPORT_AGE_S * requests.time_scale:
            return False
        if not (token_count := load.count_used_tokens(requests.cache_tokens)):
            return False
        for request in reversed(requests.by_attempt.values()):
            if request.sent_at < self._polled_at:
                break
            token_count += request.prompt_tokens
        if load.waiting_count or requests.prefilling:
            sizes = (r.prompt_tokens + r.output_tokens for r in requests.by_attempt.values())
            token_count += max(sizes, default=0)
        return token_count < FULL_CACHE_SHARE * requests.cache_tokens
