"""Rejects a deletion, finish or cancellation that its own resubmission can have overtaken.

Such a change is idempotent, unless the resubmission found no target: the client can create one
afterwards. A change therefore has no effect if another one has missed its program or call since
it arrived at its gateway. See journal/late-changes.md.
"""

import math
from collections import OrderedDict

from plas.protocol.calls import CancelCall, ChangeRequest
from plas.protocol.routing import build_program_key, split_program_key
from plas.scheduler.core.submission import RequestError
from plas.scheduler.log.retention_clock import RetentionClock

MAX_MISS_COUNT = 4096
CALL_SEPARATOR = "\0"
"""Follows a program key in the key of one call's miss. Without a call ID, it means any call."""


class LateChanges:
    def __init__(
        self, clock: RetentionClock, missed_uptime_s: float | None, time_scale: float, now: float
    ) -> None:
        self.missed_uptime_s = missed_uptime_s
        """The retention clock at the last miss. It is logged for the next owner."""
        self._clock = clock
        self._time_scale = time_scale
        self._missed_at: OrderedDict[str, float] = OrderedDict()
        """The model time of the last miss by program key or tenant, in the order of recording."""
        self._any_missed_at = -math.inf
        """At least the time of each miss that `_missed_at` lacks."""
        if missed_uptime_s is not None:
            self._any_missed_at = now - (clock.uptime_s - missed_uptime_s) * time_scale

    def get_miss_time(self, key: str) -> float:
        """Return at least the model time of the last miss of the program `key` or of its calls."""
        return self._find_last_miss(key, key + CALL_SEPARATOR)

    def record_missed_change(self, request: ChangeRequest, now: float) -> None:
        key = build_program_key(request.tenant, request.program_id)
        if isinstance(request, CancelCall):
            key += CALL_SEPARATOR
            self.record_miss(key + request.call_id, now)
        self.record_miss(key, now)

    def record_miss(self, key: str, now: float, age_s: float = 0.0) -> None:
        """`key` is a program's, a call's, or a tenant whose deletion has found no more programs."""
        if now - age_s <= self._find_last_miss(key):
            return
        uptime_s = self._clock.uptime_s - age_s / self._time_scale
        self.missed_uptime_s = max(self.missed_uptime_s or uptime_s, uptime_s)
        self._missed_at[key] = now - age_s
        self._missed_at.move_to_end(key)
        if len(self._missed_at) > MAX_MISS_COUNT:
            _, evicted_at = self._missed_at.popitem(last=False)
            self._any_missed_at = max(self._any_missed_at, evicted_at)

    def record_miss_of_all(self, now: float) -> None:
        """A resize has moved slots here, without the misses of programs that did not exist."""
        self._any_missed_at, self.missed_uptime_s = now, self._clock.uptime_s

    def check_change(self, request: ChangeRequest) -> None:
        """Raise `RequestError` if `request` must not change its program."""
        keys = [build_program_key(request.tenant, request.program_id)]
        if isinstance(request, CancelCall):
            keys.append(keys[0] + CALL_SEPARATOR + request.call_id)
        missed_at = self._find_last_miss(*keys)
        if request.arrived_at is not None and request.arrived_at * self._time_scale < missed_at:
            message = "a resubmission can have overtaken this request; resubmit the same request"
            raise RequestError("outcome_unknown", message)

    def _find_last_miss(self, key: str, *call_keys: str) -> float:
        keys = (split_program_key(key)[0], key, *call_keys)
        return max(self._any_missed_at, *(self._missed_at.get(item, -math.inf) for item in keys))
