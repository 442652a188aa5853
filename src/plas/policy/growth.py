"""Forecasts how much more prefill the live programs will ask for at once.

A program's demand is the prefill of its runnable calls' new tokens, and its growth is each increase
of its peak demand. A program is expected to grow as earlier ones did from the same age on. Age
counts pauses and calls, but no waits, so an overload does not change it.
See journal/growth-forecast.md.
"""

import bisect
import math

import msgspec

from plas.policy.surge import SurgeReserve
from plas.scheduler.state import Program

CALL_AGE_S = 1.0
"""What one call adds to its program's age."""
MAX_AGES_S = (*(2.8 * 1.5**exponent for exponent in range(18)), math.inf)
"""Of each bucket. Growth in the last one, after 46 minutes, is not forecast."""
SCAN_INTERVAL_SHARE = 0.1
"""A bucket's idle programs age once in this share of its maximum age."""
WINDOW_AGE_RATIO = 4
"""A bucket averages over this multiple of its maximum age, so that earlier traffic hides little."""
MAX_WINDOW_S = 120.0
"""It applies only without a backlog."""
MIN_SAMPLE_COUNT = 5
"""Programs per engine that a bucket remembers during a backlog, when few new ones are admitted."""
MEMBER_SAMPLE_AGE_S = 150.0
"""A member is half way through its bucket on average, and counts as half a sample from this age on.
Younger ones count less, because the members of a burst can all be about to grow."""
SAFETY_FACTOR = 1.5
"""It covers decoding and recomputes."""


class _ProgramDemand(msgspec.Struct, gc=False, eq=False):
    aged_at: float
    age_s: float
    bucket_index: int
    peak_us: int
    call_count: int = 0
    demand_us: int = 0
    growth_us: int = 0
    """Since it entered its bucket."""


class _AgeBucket:
    def __init__(self, max_age_s: float) -> None:
        self.max_age_s = max_age_s
        self.next_scan_at = -math.inf
        self._member_weight = 0.5 * min(max_age_s / MEMBER_SAMPLE_AGE_S, 1.0)
        self.members: dict[_ProgramDemand, None] = {}
        """Not a set, whose order would differ between simulations of one seed."""
        self._member_growth_us = 0
        self._member_squared_growth = 0
        # Decayed sums over the programs that have left the bucket, by aging or by finishing.
        self._exit_count = 0.0
        self._exit_growth_us = 0.0
        self._finish_count = 0.0

    def set_growth(self, member: _ProgramDemand, growth_us: int) -> None:
        self._member_growth_us += growth_us - member.growth_us
        self._member_squared_growth += growth_us**2 - member.growth_us**2
        member.growth_us = growth_us

    def remove_member(self, member: _ProgramDemand, is_finished: bool) -> None:
        del self.members[member]
        self._exit_count += 1
        self._exit_growth_us += member.growth_us
        self._finish_count += is_finished
        self.set_growth(member, 0)

    def decay_exits(self, elapsed_s: float, min_count: int, max_factor: float) -> None:
        """Below `min_count` exits, only `max_factor` applies."""
        factor = math.exp(-elapsed_s / (WINDOW_AGE_RATIO * self.max_age_s))
        factor = min(max(factor, min_count / max(self._exit_count, 1)), max_factor)
        self._exit_count *= factor
        self._exit_growth_us *= factor
        self._finish_count *= factor

    def estimate_survival(self, prior_count: float) -> float:
        """Return the share of programs that reach the next bucket."""
        return 1 - self._finish_count / (self._exit_count + prior_count)

    def estimate_growth_us(self, prior_count: float) -> float:
        """Return a program's mean growth, as if `prior_count` more had left without any."""
        sample_count = self._exit_count + prior_count
        mean_us = self._exit_growth_us / sample_count
        if not (member_us := self._member_growth_us):
            return mean_us
        sample_count += self._member_weight * len(self.members)
        # At most, all members grow by the size-weighted mean of those that have grown.
        limit_us = self._member_squared_growth / member_us
        return max(mean_us, min((self._exit_growth_us + member_us) / sample_count, limit_us))


class GrowthForecast:
    def __init__(self, drain_time_s: float) -> None:
        self._drain_time_s = drain_time_s
        self._demands: dict[Program, _ProgramDemand] = {}
        self._buckets = [_AgeBucket(max_age_s) for max_age_s in MAX_AGES_S]
        self._surge = SurgeReserve()
        self._updated_at = math.inf

    def add_program(self, program: Program, now: float) -> None:
        """After a takeover or an idle period, the program's totals give its age and its peak."""
        admitted_for_s = max(now - program.admitted_at, 0.0)
        age_s = max(admitted_for_s - program.delay_s, 0.0)
        bucket_index, peak_us = bisect.bisect(MAX_AGES_S, age_s), program.attained_service_us
        self._demands[program] = demand = _ProgramDemand(now, age_s, bucket_index, peak_us)
        self._buckets[bucket_index].members[demand] = None
        self._surge.add_program(program.tenant, admitted_for_s, now)

    def remove_program(self, program: Program) -> None:
        demand = self._demands.pop(program)
        self._buckets[demand.bucket_index].remove_member(demand, is_finished=True)

    def add_call(self, program: Program, prefill_us: int, now: float) -> None:
        demand = self._demands[program]
        if not demand.call_count:
            self._advance_age(demand, now - demand.aged_at, now)
        demand.call_count += 1
        demand.demand_us += prefill_us
        if (increase_us := demand.demand_us - demand.peak_us) > 0:
            self._buckets[demand.bucket_index].set_growth(demand, demand.growth_us + increase_us)
            demand.peak_us = demand.demand_us
            self._surge.add_growth(program.tenant, increase_us, demand.peak_us, now)

    def remove_call(self, program: Program, now: float) -> None:
        demand = self._demands[program]
        demand.demand_us -= demand.demand_us // demand.call_count
        demand.call_count -= 1
        self._advance_age(demand, CALL_AGE_S, now)

    def update(self, engine_count: int, has_backlog: bool, now: float) -> None:
        """Decay the samples, and age the idle programs."""
        elapsed_s, self._updated_at = max(now - self._updated_at, 0.0), now
        max_factor = 1.0 if has_backlog else math.exp(-elapsed_s / MAX_WINDOW_S)
        self._surge.expire_tenants(now)
        for bucket in self._buckets[:-1]:
            bucket.decay_exits(elapsed_s, MIN_SAMPLE_COUNT * engine_count, max_factor)
            if now >= bucket.next_scan_at:
                bucket.next_scan_at = now + SCAN_INTERVAL_SHARE * bucket.max_age_s
                for demand in [demand for demand in bucket.members if not demand.call_count]:
                    self._advance_age(demand, now - demand.aged_at, now)

    def compute_load(self, tenant: str, total_speed: float, now: float) -> float:
        """Return the engine time to reserve for the expected growth, over the drain time."""
        total_us = remaining_us = 0.0
        for bucket in reversed(self._buckets[:-1]):
            # Without this weight, steady arrivals that grow late would be refused below capacity.
            weight = min(self._drain_time_s / bucket.max_age_s, 1.0)
            remaining_us *= bucket.estimate_survival(prior_count=total_speed)
            remaining_us += weight * bucket.estimate_growth_us(prior_count=total_speed)
            total_us += len(bucket.members) * remaining_us
        reserve_us = SAFETY_FACTOR * max(total_us, self._surge.compute_reserve_us(tenant, now))
        return reserve_us / 1e6 / self._drain_time_s / total_speed

    def _advance_age(self, demand: _ProgramDemand, increase_s: float, now: float) -> None:
        demand.age_s += increase_s
        demand.aged_at = now
        while demand.age_s >= (bucket := self._buckets[demand.bucket_index]).max_age_s:
            bucket.remove_member(demand, is_finished=False)
            demand.bucket_index += 1
            self._buckets[demand.bucket_index].members[demand] = None
