"""The policy's measurements of a shard's traffic, and the values that it derives from them."""

import math
from collections.abc import Iterator

import msgspec

from plas.policy.admission import Admission
from plas.policy.contexts import ProgramState
from plas.policy.demand import DemandAverages, DemandEstimator
from plas.policy.parameters import PlasParameters
from plas.policy.priority import (
    HISTORY_S,
    SavedScale,
    ServiceScale,
    measure_alone_s,
    update_relaxation,
)
from plas.policy.shares import TenantShares
from plas.policy.tenants import SavedTenant, Tenants
from plas.policy.views import OpenCall
from plas.protocol.priority import PriorityClass

MEASURE_INTERVAL_S = 4.0
SCALE_INTERVAL_S = 10.0
DEFERRABLE_AGE_S = 60.0
"""A program that would have run this long alone has the slack to wait in the queue."""


class SavedState(msgspec.Struct):
    """The measurements that a shard's next owner gets, even if it runs a later version.

    Every field therefore has a default. No field holds a time, because the clocks differ.
    """

    scale: SavedScale | None = None
    tenants: dict[str, SavedTenant] = {}
    relaxation: float = 0.0
    peak_foreground_rate: float = 0.0
    demand: DemandAverages = msgspec.field(default_factory=DemandAverages)
    minority_scale: SavedScale | None = None
    batch_us: float = 0.0
    capacity_us: float = 0.0


class LoadMonitor:
    def __init__(self, parameters: PlasParameters, drain_time_s: float) -> None:
        self.tenants = Tenants()
        self.batch_tenants = Tenants()
        """Batch programs count only here, so they affect no other measurement."""
        self.shares = TenantShares(self.tenants)
        self.scale = ServiceScale()
        self._minority_scale = ServiceScale()
        """It omits the programs of a majority, which would make all others look long."""
        self._minority_scale_us = math.inf
        self.admission = Admission(parameters.max_queue_load, drain_time_s, self.tenants)
        self.demand = DemandEstimator()
        self.next_measure_at = self._next_scale_at = -math.inf
        self._is_measuring = False
        self.measurement: Iterator[None] = iter(())
        """The remaining steps of `measure_load`, which the owner takes. They need many tenants."""
        self._measured_at: float | None = None
        self._relaxation = 0.0
        self._batch_us = self._capacity_us = 0.0
        """The service of batch programs, and the engines' time, decaying over `HISTORY_S`."""
        self.set_parameters(parameters, has_store=False)

    def set_parameters(self, parameters: PlasParameters, has_store: bool) -> None:
        self._parameters, self._has_store = parameters, has_store
        self.admission.max_queue_load = parameters.max_queue_load
        self.slowdown_target = parameters.compute_slowdown_target(self._relaxation)

    def compute_batch_load(self) -> float:
        """Return the share of the engines' time that batch programs have had in the long term."""
        return self._capacity_us and self._batch_us / self._capacity_us

    def get_scale_us(self, state: ProgramState) -> float:
        return self.scale.scale_us if state.is_in_majority else self._minority_scale_us

    def is_young(self, call: OpenCall, state: ProgramState) -> bool:
        """Return whether `call` is within the service scale, and cannot be deferred."""
        if self._has_store and measure_alone_s(call.program, call.runnable_at) > DEFERRABLE_AGE_S:
            return False
        return self._is_within_scale(state)

    def _is_within_scale(self, state: ProgramState) -> bool:
        """A batch program has no service scale, and is young until its first service."""
        if state.is_batch:
            return not state.counted_total_us
        total_us, scale_us = state.counted_total_us, self.get_scale_us(state)
        return total_us <= scale_us or total_us <= state.tenant.relative_weight * scale_us

    def count_service(
        self, call: OpenCall, state: ProgramState, priority_class: PriorityClass
    ) -> None:
        """Load counts this model's service. The scale, like priority, counts that of all models."""
        service_us, total_us = call.member.service_us, call.program.record.attained_service_us
        new_us, tenant = service_us - state.counted_service_us, state.tenant
        if call.program.record.is_batch:
            self._batch_us += new_us
        else:
            self.demand.service_us += new_us
            self.scale.add_service(state.counted_total_us, total_us, new_us)
            if not state.is_in_majority:
                self._minority_scale.add_service(state.counted_total_us, total_us, new_us)
            if self.is_young(call, state):
                self.shares.add_young_service(tenant, new_us - tenant.call_us)
        tenant.add_service(new_us, priority_class)
        state.counted_service_us, state.counted_total_us = service_us, total_us

    def measure_load(self, overflow_us: float, now: float) -> None:
        """`overflow_us` is the cost of promoting the bound calls that exceed their caches."""
        self.next_measure_at = now + MEASURE_INTERVAL_S
        if not self._is_measuring:
            elapsed_s = 0.0 if self._measured_at is None else now - self._measured_at
            self._measured_at, self._is_measuring = now, True
            self.measurement = self._measure_in_steps(overflow_us, elapsed_s)
            next(self.measurement, None)

    def _measure_in_steps(self, overflow_us: float, elapsed_s: float) -> Iterator[None]:
        admission, parameters = self.admission, self._parameters
        yield from self.tenants.update(elapsed_s, overflow_us, self.scale.mean_us)
        yield from self.batch_tenants.update(elapsed_s, 0.0, self.scale.mean_us)
        self._is_measuring = False
        decay = math.exp(-elapsed_s / HISTORY_S)
        self._batch_us *= decay
        self._capacity_us = decay * self._capacity_us + 1e6 * elapsed_s * admission.total_speed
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
        share = self._parameters.foreground_share
        self.scale.update(share, decay)
        self._minority_scale.update(share, decay)
        self._select_minority_scale()
        return decay

    def _select_minority_scale(self) -> None:
        scale_us, minority_us = self.scale.scale_us, self._minority_scale.scale_us
        self._minority_scale_us = minority_us if scale_us < minority_us < math.inf else scale_us

    def save_state(self) -> bytes:
        state = SavedState(
            scale=self.scale.save_state(),
            tenants=self.tenants.save_state(),
            relaxation=self._relaxation,
            peak_foreground_rate=self.admission.peak_foreground_rate,
            demand=self.demand.averages,
            minority_scale=self._minority_scale.save_state(),
            batch_us=self._batch_us,
            capacity_us=self._capacity_us,
        )
        return msgspec.msgpack.encode(state)

    def restore_state(self, state: bytes, now: float) -> None:
        saved = msgspec.msgpack.decode(state, type=SavedState)
        if saved.scale is not None:
            self.scale.restore_state(saved.scale)
        if saved.minority_scale is not None:
            self._minority_scale.restore_state(saved.minority_scale)
        self._select_minority_scale()
        self.tenants.restore_state(saved.tenants)
        self._relaxation = saved.relaxation
        self.admission.peak_foreground_rate = saved.peak_foreground_rate
        self.demand.averages = saved.demand
        self._batch_us, self._capacity_us = saved.batch_us, saved.capacity_us
        self.set_parameters(self._parameters, self._has_store)
        # A measurement before all engines have attached would mistake the load for an overload.
        self._measured_at, self.next_measure_at = now, now + MEASURE_INTERVAL_S
