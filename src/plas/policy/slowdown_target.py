"""The slowdown at which engines hold young programs. It rises when long ones need the throughput.

An engine whose steps slow a call down by s has a utilization of about 1 - 1 / s.
"""

import math
from collections import deque
from typing import NamedTuple

from plas.policy.admission import interpolate
from plas.policy.parameters import PlasParameters

OCCUPANCY_RANGE = (0.3, 0.5)
"""Mean occupancies over which the target rises from its minimum to `slowdown_target`."""
QUEUE_LOAD_RANGE = (0.25, 0.3)
"""Queue loads over which it rises further, to `overload_slowdown_target`."""
YOUNG_SHARE_RANGE = (0.915, 0.99)
"""The same for young programs' projected share of the utilization that `slowdown_target` allows."""
SATURATION_RANGE = (0.94, 1.0)
FULL_OCCUPANCY_RANGE = (0.55, 0.7)
"""That counts only as the recent utilization reaches these shares of the allowed one, and as the
caches fill. A fleet with time or cache to spare absorbs a brief crowd by deferring old programs."""
LASTING_SATURATION_RANGE = (1.03, 1.6)
"""It also rises as the utilization over all snapshots reaches these shares of the allowed one,
because no trough then serves the deferred work."""
OVERLOAD_DECAY_S = 600.0
"""The target takes this long to return from `overload_slowdown_target`, while the queue drains."""
SNAPSHOT_INTERVAL_S = 30.0
RECENT_SNAPSHOT_COUNT = 8
SNAPSHOT_COUNT = 80
"""Deferred work is expected to be served within this many intervals."""
RATE_WINDOW_S = 35.0
RATE_WINDOW_ENGINE_S = 560.0
"""The admission rate is averaged over at least this much engine time, which limits its noise."""
MAX_SERVICE_LAG_S = 120.0
MIN_PROGRAM_COUNT = 100
"""These limit the error in the young service per program while there is little history."""


class _Totals(NamedTuple):
    engine_us: float = 0.0
    service_us: int = 0
    young_service_us: int = 0
    program_count: float = 0.0
    """Admissions, less those whose young service is still to come."""


class SlowdownTarget:
    def __init__(self, parameters: PlasParameters) -> None:
        self.value = parameters.min_slowdown_target
        self._service_us = 0
        self._young_service_us = 0
        self._young_age_sum = 0.0
        """Of young service times the age of its program in seconds."""
        self._admitted_count = 0
        self._new_admission_count = 0
        self._parameters = parameters
        self._allowed_utilization = 1 - 1 / parameters.slowdown_target
        self._totals = _Totals()
        self._snapshots = deque([self._totals] * RECENT_SNAPSHOT_COUNT, SNAPSHOT_COUNT)
        self._snapshot_age_s = 0.0
        self._admission_rate = 0.0
        self._overload = 0.0

    def add_admission(self) -> None:
        self._new_admission_count += 1

    def add_service(self, service_us: int, is_young: bool, program_age_s: float) -> None:
        self._service_us += service_us
        if is_young:
            self._young_service_us += service_us
            self._young_age_sum += service_us * program_age_s

    def update(
        self, elapsed_s: float, total_speed: float, occupancy: float, queue_load: float
    ) -> None:
        """`elapsed_s`, the time since the last update, and `total_speed` are positive."""
        parameters = self._parameters
        self._record_totals(elapsed_s, total_speed)
        self._overload = max(
            self._overload - elapsed_s / OVERLOAD_DECAY_S,
            interpolate(queue_load, *QUEUE_LOAD_RANGE),
            interpolate(occupancy, *FULL_OCCUPANCY_RANGE)
            * self._compute_young_overload(total_speed),
        )
        low, normal = parameters.min_slowdown_target, parameters.slowdown_target
        saturation = self._compute_saturation(self._snapshots[0])
        is_lasting = len(self._snapshots) == SNAPSHOT_COUNT
        overload = max(
            self._overload, is_lasting * interpolate(saturation, *LASTING_SATURATION_RANGE)
        )
        self.value = (
            low
            + (normal - low) * interpolate(occupancy, *OCCUPANCY_RANGE)
            + (parameters.overload_slowdown_target - normal) * overload
        )

    def _record_totals(self, elapsed_s: float, total_speed: float) -> None:
        rate = self._new_admission_count / elapsed_s
        self._admitted_count += self._new_admission_count
        self._new_admission_count = 0
        decay = math.exp(-elapsed_s / max(RATE_WINDOW_S, RATE_WINDOW_ENGINE_S / total_speed))
        self._admission_rate = rate + (self._admission_rate - rate) * decay
        service_lag_s = min(self._young_age_sum / (self._young_service_us or 1), MAX_SERVICE_LAG_S)
        self._totals = _Totals(
            self._totals.engine_us + elapsed_s * total_speed * 1e6,
            self._service_us,
            self._young_service_us,
            self._admitted_count - self._admission_rate * service_lag_s,
        )
        self._snapshot_age_s += elapsed_s
        if self._snapshot_age_s >= SNAPSHOT_INTERVAL_S:
            self._snapshot_age_s %= SNAPSHOT_INTERVAL_S
            self._snapshots.append(self._totals)

    def _compute_saturation(self, since: _Totals) -> float:
        """Return the utilization as a share of the one that `slowdown_target` allows."""
        engine_us = self._totals.engine_us - since.engine_us
        return (self._service_us - since.service_us) / engine_us / self._allowed_utilization

    def _compute_young_overload(self, total_speed: float) -> float:
        """The admission rate shows an overload minutes before the queue does."""
        oldest = self._snapshots[0]
        program_count = max(self._totals.program_count - oldest.program_count, MIN_PROGRAM_COUNT)
        program_us = (self._young_service_us - oldest.young_service_us) / program_count
        young_load = self._admission_rate * program_us / 1e6 / total_speed
        overload = interpolate(young_load / self._allowed_utilization, *YOUNG_SHARE_RANGE)
        saturation = self._compute_saturation(self._snapshots[-RECENT_SNAPSHOT_COUNT])
        return overload * interpolate(saturation, *SATURATION_RANGE)
