"""How many requests a server runs at once, as a congestion window.

Any sign that the server is full lowers the count to the requests that it runs. The count then
rises whenever all slots are in use, first after a delay and then ever faster, until the next sign.
"""

import math

INCREASE_RATIO = 1.25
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
        self._time_scale = time_scale
        self._delay_s = self._next_increase_at = 0.0

    def decrease(self, running_count: int, delay_s: float, now: float) -> None:
        self.count = max(1, min(running_count, self.count))
        self._delay_s = delay_s * self._time_scale
        self._next_increase_at = now + self._delay_s

    def increase(self, running_count: int, now: float, *, is_observed: bool) -> None:
        """A count that is not observed can include queued requests, and only undoes a decrease."""
        limit = self.max_count if is_observed else self._initial_count
        if self.count <= running_count and self.count < limit and now >= self._next_increase_at:
            self.count = int(min(math.ceil(INCREASE_RATIO * self.count), limit))
            self._delay_s /= 2
            self._next_increase_at = now + self._delay_s
