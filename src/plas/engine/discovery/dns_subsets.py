"""Merges the answers of a DNS service that returns only a subset of its addresses.

Route 53's multivalue answers and Consul do that. Their answers have a constant size, and addresses
keep returning in place of others. The addresses of a rollout replace others too, but never return.
"""

import math

MIN_RETURN_COUNT = 3
"""After this many addresses have returned in place of others, answers count as subsets."""
MISS_PROBABILITY = 1e-6
"""An address is removed once random subsets would have omitted it this rarely."""
STABLE_ANSWER_S = 600.0
"""An answer that has not changed for this long, which outlasts common TTLs, is complete."""


class AddressTracker:
    def __init__(self) -> None:
        self._answer: set[str] = set()
        self._changed_at = -math.inf
        self._miss_counts: dict[str, int] = {}
        """By address, the consecutive different answers that have omitted it."""
        self._return_count = 0

    def merge_answer(self, answer: set[str], now: float) -> set[str]:
        """Return the addresses that exist, given the latest `answer`."""
        is_stable = answer == self._answer and now - self._changed_at > STABLE_ANSWER_S
        if is_stable or len(answer) != len(self._answer):
            self._miss_counts, self._return_count = {}, 0
        if answer != self._answer:
            self._return_count += len(self._miss_counts.keys() & (answer - self._answer))
            self._answer, self._changed_at = answer, now
            self._miss_counts = {
                address: count + 1
                for address, count in self._miss_counts.items()
                if (1 - len(answer) / len(self._miss_counts)) ** count > MISS_PROBABILITY
            }
        self._miss_counts |= dict.fromkeys(answer, 0)
        return set(self._miss_counts) if self._return_count >= MIN_RETURN_COUNT else answer
