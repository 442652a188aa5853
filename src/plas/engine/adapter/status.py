"""Decides when a server's load and measurements are reported to its shard."""

import math

import msgspec

from plas.engine.adapter.open_requests import OpenRequests
from plas.engine.adapter.reserve import SlotReserve
from plas.protocol.engines import EngineSpec, EngineStatus

UNSHARED_RATIO_TOLERANCE = 0.1
CONFIDENCE_TOLERANCE = 0.02
"""Each sample changes the confidence, and each new spec makes a shard recompute all costs."""


class StatusReporter:
    def __init__(self, spec: EngineSpec, requests: OpenRequests, reserve: SlotReserve) -> None:
        self.blocked_s = 0.0
        self.variants = spec.variants
        self._spec = spec
        self._requests = requests
        self._reserve = reserve
        self._previous: EngineStatus | None = None

    def forget_reports(self) -> None:
        """Make the next status complete and urgent, for an owner that has seen none."""
        self._previous = None

    def take_status(
        self, waiting_count: int, slot_count: int, *, only_if_urgent: bool
    ) -> EngineStatus | None:
        """Return the status if it has changed. A change is urgent if placement depends on it."""
        requests, spec, previous = self._requests, self._spec, self._previous
        status = EngineStatus(spec.engine, 0, len(requests.by_attempt), waiting_count)
        status.blocked_s = self.blocked_s
        if tenants := self._reserve.list_excluded_tenants():
            status.excluded_tenants = tuple(sorted(tenants))
            status.excluded_count = self._reserve.count_waiting_streams(tenants)
        requests.cache.fill_status(status)
        calibration = requests.calibration
        confidence, tiers = calibration.get_confidence(), requests.cache.tiers.estimate
        if (
            previous is None
            or slot_count != spec.max_num_seqs
            or not math.isclose(confidence, spec.confidence, rel_tol=CONFIDENCE_TOLERANCE)
            or calibration.cost_model is not spec.cost_model
            or self.variants is not spec.variants
            or requests.info.missing_capabilities is not spec.missing_capabilities
            or tiers is not spec.tiers
        ):
            status.spec = self._spec = msgspec.structs.replace(
                spec,
                max_num_seqs=slot_count,
                confidence=confidence,
                speed=calibration.speed,
                cost_model=calibration.cost_model,
                variants=self.variants,
                missing_capabilities=requests.info.missing_capabilities,
                tiers=tiers,
            )
        elif (
            not status.evicted_programs
            and bool(status.blocked_s) == bool(previous.blocked_s)
            and status.excluded_tenants == previous.excluded_tenants
            and status.excluded_count == previous.excluded_count
        ):
            is_similar = math.isclose(
                status.unshared_ratio, previous.unshared_ratio, rel_tol=UNSHARED_RATIO_TOLERANCE
            )
            if status == previous or (is_similar and only_if_urgent):
                return None
        self._previous = status
        return status
