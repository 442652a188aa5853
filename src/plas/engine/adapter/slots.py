"""How many requests a server runs at once, as a congestion window.

Evidence that the server is full lowers the count to the requests that it runs. The count then
returns to its initial value with time, first after a delay and then ever faster, until the next
evidence. It exceeds that value only while the server is seen to run a request in every slot.

A full KV cache limits tokens and not requests, so smaller requests raise the count at once.
"""

import math

INCREASE_RATIO = 1.25
CACHE_REFILL_SHARE = 0.75
"""The share of a full cache's tokens that an early increase plans for. The rest allows for outputs
and for the variation of the requests' sizes."""
REJECTED_DELAY_S = 5.0
QUEUED_DELAY_S = 30.0
"""Wall seconds from a decrease to the first increase. A server that rejects a further request says
so at once and at no cost, whereas one that queues or interrupts it wastes seconds."""


class SlotLimit:
    def __init__(self, initial_count: int, max_count: int | None, time_scale: float) -> None:
        self.count = self._initial_count = initial_count
        self.max_count = max_count or math.inf
        """The limit that the server or the operator has stated."""
        self.full_count = math.inf
        """The batch size at which the server's load reports showed it full, until one shows more.
        A `count` above this is a probe, whose further requests can wait inside the server."""
        self._full_cache_tokens = 0
        """The used cache tokens at the latest decrease, or 0 unless those can have caused it."""
        self._time_scale = time_scale
        self._delay_s = self._next_increase_at = 0.0

    def decrease(
        self, running_count: int, delay_s: float, now: float, *, full_cache_tokens: int = 0
    ) -> None:
        self.count = max(1, min(running_count, self.count))
        self._full_cache_tokens = full_cache_tokens
        self._delay_s = delay_s * self._time_scale
        self._next_increase_at = now + self._delay_s

    def is_lowered(self) -> bool:
        return self.count < self._initial_count

    def recover(self, open_count: int, now: float) -> None:
        """Undo a part of a decrease when that is due, unless requests still wait in the server."""
        if self.is_lowered() and open_count <= self.count:
            self._raise_count(self._initial_count, now)
            if not self.is_lowered():
                self.full_count = math.inf

    def fit_to_cache(self, running_count: int, used_tokens: int) -> None:
        """Undo a full cache's decrease, as far as requests of the running ones' mean size fit."""
        fitting_count = CACHE_REFILL_SHARE * self._full_cache_tokens * running_count
        fitting_count /= max(used_tokens, 1)
        if (count := min(int(fitting_count), self._initial_count)) > self.count:
            self.count, self.full_count = count, math.inf

    def increase(self, running_count: int, now: float) -> None:
        """The server has been seen to run `running_count` requests."""
        if self.count <= running_count:
            self._raise_count(self.max_count, now)

    def _raise_count(self, limit: float, now: float) -> None:
        if self.count < limit and now >= self._next_increase_at:
            self.count = int(min(math.ceil(INCREASE_RATIO * self.count), limit))
            self._delay_s /= 2
            self._next_increase_at = now + self._delay_s
