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
"""Of one tenant. An evicted miss counts as one of each of the tenant's programs."""
MAX_TOTAL_MISS_COUNT = 8 * MAX_MISS_COUNT
"""Beyond this, the tenant with the oldest last miss is evicted, which affects all tenants."""
CALL_SEPARATOR = "\0"
"""Follows a program key in the key of one call's miss. Without a call ID, it means any call."""


class _TenantMisses:
    def __init__(self) -> None:
        self.missed_at: OrderedDict[str, float] = OrderedDict()
        """The model time of the last miss by key, in the order of recording."""
        self.evicted_at = -math.inf
        """The latest time that `missed_at` has lost."""


class LateChanges:
    def __init__(
        self, clock: RetentionClock, missed_uptime_s: float | None, time_scale: float, now: float
    ) -> None:
        self.missed_uptime_s = missed_uptime_s
        """The retention clock at the last miss. It is logged for the next owner."""
        self._clock = clock
        self._time_scale = time_scale
        self._tenants: OrderedDict[str, _TenantMisses] = OrderedDict()
        self._miss_count = 0
        self._any_missed_at = -math.inf
        """At least the time of each miss that `_tenants` lacks."""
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
        tenant = split_program_key(key)[0]
        misses = self._tenants.setdefault(tenant, _TenantMisses())
        self._tenants.move_to_end(tenant)
        self._miss_count += misses.missed_at.pop(key, None) is None
        misses.missed_at[key] = now - age_s
        if len(misses.missed_at) > MAX_MISS_COUNT:
            misses.evicted_at = max(misses.evicted_at, misses.missed_at.popitem(last=False)[1])
            self._miss_count -= 1
        if self._miss_count > MAX_TOTAL_MISS_COUNT:
            _, oldest = self._tenants.popitem(last=False)
            self._miss_count -= len(oldest.missed_at)
            times = (oldest.evicted_at, *oldest.missed_at.values())
            self._any_missed_at = max(self._any_missed_at, *times)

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
        tenant = split_program_key(key)[0]
        if (misses := self._tenants.get(tenant)) is None:
            return self._any_missed_at
        times = (misses.missed_at.get(item, -math.inf) for item in (tenant, key, *call_keys))
        return max(self._any_missed_at, misses.evicted_at, *times)
