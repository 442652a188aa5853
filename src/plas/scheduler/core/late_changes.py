"""Rejects a deletion, finish or cancellation that its own resubmission can have overtaken.

Such a change is idempotent, unless the resubmission found no target: the client can create one
afterwards. A change therefore has no effect if another one has missed its program since it arrived
at its gateway. See journal/late-changes.md.
"""

import math
from collections import OrderedDict

from plas.protocol.calls import ChangeRequest
from plas.protocol.routing import build_program_key
from plas.scheduler.core.submission import RequestError
from plas.scheduler.log.retention_clock import RetentionClock

MAX_MISS_COUNT = 4096


class LateChanges:
    def __init__(
        self, clock: RetentionClock, missed_uptime_s: float | None, time_scale: float, now: float
    ) -> None:
        self.missed_uptime_s = missed_uptime_s
        """The retention clock at the last miss. It is logged for the next owner."""
        self._clock = clock
        self._time_scale = time_scale
        self._missed_at: OrderedDict[str, float] = OrderedDict()
        """The model time of the last miss by program key or tenant, oldest first."""
        self._any_missed_at = -math.inf
        """At least the time of each miss that `_missed_at` lacks."""
        if missed_uptime_s is not None:
            self._any_missed_at = now - (clock.uptime_s - missed_uptime_s) * time_scale

    def record_miss(self, key: str, now: float) -> None:
        """`key` is a program's, or a tenant whose deletion has found no further program."""
        self.missed_uptime_s = self._clock.uptime_s
        self._missed_at[key] = now
        self._missed_at.move_to_end(key)
        if len(self._missed_at) > MAX_MISS_COUNT:
            self._any_missed_at = self._missed_at.popitem(last=False)[1]

    def check_change(self, request: ChangeRequest) -> None:
        """Raise `RequestError` if `request` must not change its program."""
        keys = request.tenant, build_program_key(request.tenant, request.program_id)
        missed_at = max(self._missed_at.get(key, self._any_missed_at) for key in keys)
        if request.arrived_at is not None and request.arrived_at * self._time_scale < missed_at:
            message = "a resubmission can have overtaken this request; resubmit the same request"
            raise RequestError("outcome_unknown", message)
