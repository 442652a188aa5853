"""`fcfs-admission`: sticky routing, and no new programs while the working set is too large."""

import msgspec

from plas.bench.baselines.working_set import (
    WorkingSetPolicy,
    get_context,
    resize_context,
)
from plas.engine.simulated.policies.fcfs import read_parameters
from plas.policy.interface import Dispatcher, Rejection
from plas.policy.views import OpenCall
from plas.protocol.settings import Limits, PolicySettings, PositiveFloat


class AdmissionParameters(msgspec.Struct, frozen=True):
    cache_share: PositiveFloat = 0.9
    """New programs are rejected while every engine's working set exceeds this cache share."""
    retry_after_s: PositiveFloat = 5.0


class StickyAdmissionPolicy(WorkingSetPolicy):
    releases_finished_contexts = True

    def __init__(self, settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> None:
        self._parameters = read_parameters(settings, AdmissionParameters)
        super().__init__(settings, limits, dispatcher, self._parameters.cache_share)

    def check_admission(
        self,
        tenant: str,
        is_retry: bool,
        now: float,
        is_batch: bool = False,
        call: OpenCall | None = None,
    ) -> Rejection | None:
        if self._working_sets and self._find_emptiest().free_tokens < 0:
            return Rejection("backlog", self._parameters.retry_after_s)
        return super().check_admission(tenant, is_retry, now, is_batch)

    def _route_call(self, call: OpenCall, now: float) -> None:
        context = get_context(call.member)
        resize_context(context, call)
        if context.working_set is None:
            self._restore_assignment(context)
        working_set = context.working_set
        if working_set is None:
            working_set = self._find_emptiest()
            working_set.add_context(context)
        self._start_call(call, working_set, now)
