"""Promotes the requests that wait inside a server, where requests of a lower rank pass them.

A server cannot change a request's priority, and only a stream shows that it has not started. Any
other request stays, and later ones are sent with at least its rank, so that none passes it.
"""

import math

from plas.engine.adapter.attempt import Attempt
from plas.engine.adapter.open_requests import OpenRequest, OpenRequests
from plas.policy.batching import PROMOTED_LEVEL, compute_return_time


class OverdueRequests:
    def __init__(self, requests: OpenRequests, threshold_s: float) -> None:
        self._requests = requests
        self._threshold_s = threshold_s
        self._overdue: list[OpenRequest] = []
        self._min_rank = 0
        self._latest_started_sent_at = -math.inf
        """The latest `sent_at` of a request with output."""

    def select_rank(self, attempt: Attempt) -> int:
        """Return the rank of the request that `attempt` sends now."""
        attempt.sent_rank = max(attempt.scheduling.level - PROMOTED_LEVEL, self._min_rank)
        return attempt.sent_rank

    def record_output(self, request: OpenRequest, now: float) -> None:
        """The first output of `request` shows that the requests ahead of it have left the queue."""
        self._latest_started_sent_at = max(self._latest_started_sent_at, request.sent_at)
        if self._overdue:
            for earlier in self._overdue:
                is_ahead = earlier.attempt.sent_rank <= request.attempt.sent_rank
                if is_ahead and earlier.sent_at < request.sent_at:
                    attempt = earlier.attempt
                    attempt.dequeued_at = max(attempt.dequeued_at, request.sent_at)
            self._set_overdue([item for item in self._overdue if self._is_overdue(item, now)])

    def list_passed_streams(self, now: float) -> list[Attempt]:
        """Return the overdue streams that are not promoted, and have let a later request start.

        The server must send a stream's first chunk at its first token.
        """
        return [
            request.attempt
            for request in self._requests.prefilling.values()
            if request.sent_at < self._latest_started_sent_at
            and not request.is_opaque
            and request.attempt.scheduling.level != PROMOTED_LEVEL
            and now >= self._compute_due_time(request, request.attempt.clock.progressed_at)
        ]

    def review_requests(self, now: float) -> None:
        """Call this periodically, if the server orders its queue by rank."""
        requests = self._requests.by_attempt.values()
        self._set_overdue([request for request in requests if self._is_overdue(request, now)])

    def remove_request(self, request: OpenRequest) -> None:
        if request in self._overdue:
            self._set_overdue([item for item in self._overdue if item is not request])

    def _set_overdue(self, requests: list[OpenRequest]) -> None:
        self._overdue = requests
        self._min_rank = max((request.attempt.sent_rank for request in requests), default=0)
        for request in requests:
            request.attempt.was_overdue = True

    def _is_overdue(self, request: OpenRequest, now: float) -> bool:
        """A server that lacks cache also puts a started request back into its queue."""
        attempt = request.attempt
        seen_at = max(attempt.clock.progressed_at, attempt.dequeued_at, request.unread_at)
        return now >= self._compute_due_time(request, seen_at)

    def _compute_due_time(self, request: OpenRequest, wait_started_at: float) -> float:
        return compute_return_time(wait_started_at, request.sent_at, self._threshold_s)
