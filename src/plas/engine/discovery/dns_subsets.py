"""Merges the answers of a DNS service that returns only a subset of its addresses.

Route 53's multivalue answers and Consul do that. Their answers have a constant size, and addresses
keep returning in place of others. The addresses of a rollout replace others too, but never return.
Those of a rollback return once, and those in a stale cache only until it expires.
"""

import math

MIN_RETURN_COUNT = 3
"""After this many answers in which an address has returned, answers count as subsets."""
MISS_PROBABILITY = 1e-6
"""An address is removed once random subsets would have omitted it this rarely."""
STABLE_ANSWER_S = 600.0
"""An answer that has not changed for this long, which outlasts common TTLs, is complete."""
STABLE_INTERVAL_RATIO = 30
"""So is one that has lasted this many times the mean interval between different subsets."""


class AddressTracker:
    def __init__(self) -> None:
        self._answer: set[str] = set()
        self._changed_at = -math.inf
        self._miss_counts: dict[str, int] = {}
        """By address, the consecutive different answers that have omitted it."""
        self._return_count = 0
        self._first_return_at = -math.inf

    def merge_answer(self, answer: set[str], now: float) -> set[str]:
        """Return the addresses that exist, given the latest `answer`."""
        is_stable = answer == self._answer and now - self._changed_at > self._get_stable_time_s()
        if is_stable or len(answer) != len(self._answer):
            self._miss_counts, self._return_count = {}, 0
        if answer != self._answer:
            if not self._return_count:
                self._first_return_at = now
            self._return_count += not self._miss_counts.keys().isdisjoint(answer - self._answer)
            self._answer, self._changed_at = answer, now
            self._miss_counts = {
                address: count + 1
                for address, count in self._miss_counts.items()
                if (1 - len(answer) / len(self._miss_counts)) ** count > MISS_PROBABILITY
            }
        self._miss_counts |= dict.fromkeys(answer, 0)
        return set(self._miss_counts) if self._return_count >= MIN_RETURN_COUNT else answer

    def _get_stable_time_s(self) -> float:
        if self._return_count < MIN_RETURN_COUNT:
            return STABLE_ANSWER_S
        interval_s = (self._changed_at - self._first_return_at) / (self._return_count - 1)
        return min(STABLE_INTERVAL_RATIO * interval_s, STABLE_ANSWER_S)
