"""The policy's measurements of a shard's traffic, and the values that it derives from them."""

import math

import msgspec

from plas.policy.admission import Admission
from plas.policy.demand import DemandAverages, DemandEstimator
from plas.policy.parameters import PlasParameters
from plas.policy.priority import HISTORY_S, SavedScale, ServiceScale, update_relaxation
from plas.policy.tenants import SavedTenant, Tenant, Tenants
from plas.protocol.priority import PriorityClass

MEASURE_INTERVAL_S = 4.0
SCALE_INTERVAL_S = 10.0


class SavedState(msgspec.Struct):
    """The measurements that a shard's next owner gets, even if it runs a later version.

    Every field therefore has a default. No field holds a time, because the clocks differ.
    """

    scale: SavedScale | None = None
    tenants: dict[str, SavedTenant] = {}
    relaxation: float = 0.0
    peak_foreground_rate: float = 0.0
    demand: DemandAverages = msgspec.field(default_factory=DemandAverages)


class LoadMonitor:
    def __init__(self, parameters: PlasParameters, drain_time_s: float) -> None:
        self.tenants = Tenants()
        self.scale = ServiceScale(parameters.foreground_share)
        self.admission = Admission(parameters.max_queue_load, drain_time_s, self.tenants)
        self.demand = DemandEstimator()
        self.next_measure_at = self._next_scale_at = -math.inf
        self._measured_at: float | None = None
        self._relaxation = 0.0
        self.set_parameters(parameters)

    def set_parameters(self, parameters: PlasParameters) -> None:
        self._parameters = parameters
        self.scale.foreground_share = parameters.foreground_share
        self.admission.max_queue_load = parameters.max_queue_load
        self.slowdown_target = parameters.compute_slowdown_target(self._relaxation)

    def add_service(self, tenant: Tenant, service_us: int, priority_class: PriorityClass) -> None:
        self.demand.service_us += service_us
        tenant.add_service(service_us, priority_class)

    def measure_load(self, overflow_us: float, now: float) -> None:
        """`overflow_us` is the cost of promoting the bound calls that exceed their caches."""
        elapsed_s = 0.0 if self._measured_at is None else now - self._measured_at
        self._measured_at, self.next_measure_at = now, now + MEASURE_INTERVAL_S
        admission, parameters = self.admission, self._parameters
        self.tenants.update(elapsed_s, overflow_us, self.scale.mean_us)
        self.tenants.share_foreground(parameters.foreground_share * admission.total_speed)
        admission.update()
        limit_share = admission.queue_load / admission.compute_limit()
        self._relaxation = update_relaxation(self._relaxation, limit_share, elapsed_s)
        self.slowdown_target = parameters.compute_slowdown_target(self._relaxation)
        self.demand.update(elapsed_s, admission.queue_load * admission.total_speed)

    def update_scale(self, now: float) -> float:
        """Recompute the service scale if that is due. Return the decay of the long-term counts."""
        if now < self._next_scale_at:
            return 1.0
        self._next_scale_at = now + SCALE_INTERVAL_S
        decay = math.exp(-SCALE_INTERVAL_S / HISTORY_S)
        self.scale.update(decay)
        return decay

    def save_state(self) -> bytes:
        state = SavedState(
            scale=self.scale.save_state(),
            tenants=self.tenants.save_state(),
            relaxation=self._relaxation,
            peak_foreground_rate=self.admission.peak_foreground_rate,
            demand=self.demand.averages,
        )
        return msgspec.msgpack.encode(state)

    def restore_state(self, state: bytes, now: float) -> None:
        saved = msgspec.msgpack.decode(state, type=SavedState)
        if saved.scale is not None:
            self.scale.restore_state(saved.scale)
        self.tenants.restore_state(saved.tenants)
        self._relaxation = saved.relaxation
        self.admission.peak_foreground_rate = saved.peak_foreground_rate
        self.demand.averages = saved.demand
        self.set_parameters(self._parameters)
        # A measurement before all engines have attached would mistake the load for an overload.
        self._measured_at, self.next_measure_at = now, now + MEASURE_INTERVAL_S
