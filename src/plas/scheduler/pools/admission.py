"""Admits a new program to the models that it is expected to use."""

from collections import OrderedDict

from plas.policy.interface import Rejection
from plas.scheduler.pools.pool import ModelPool
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.state.entities import OpenCall, Program

LINK_DURATION_S = 900.0
"""Model seconds for which a program that calls several models links them for its tenant."""


class PoolAdmission:
    """A tenant's models are linked while its programs combine them.

    A program that starts in a linked model is also admitted to the others that have capacity, so
    that they do not reject it midway. Only the model of its first call can reject it for overload.
    """

    def __init__(self, pools: ModelPools) -> None:
        self._pools = pools
        self._linked_at: OrderedDict[tuple[str, str], float] = OrderedDict()
        """By tenant and model, oldest first."""

    def link_models(self, program: Program, now: float) -> None:
        for model in program.members:
            self._link_model(program.tenant, model, now)

    def admit_program(
        self,
        program: Program,
        pool: ModelPool,
        is_retry: bool,
        now: float,
        call: OpenCall | None = None,
    ) -> tuple[ModelPool, Rejection] | None:
        """Return the first pool that rejects a program whose first call is for `pool`, if any."""
        tenant, is_batch, pools = program.tenant, program.record.is_batch, [pool]
        self._expire_links(now)
        if (tenant, pool.model) in self._linked_at:
            # A model without engines has no capacity to check.
            pools += (
                other
                for other in self._pools.list_served()
                if other is not pool
                and (tenant, other.model) in self._linked_at
                and other.expects_service(now)
            )
        for checked in pools:
            if rejection := checked.tenant_limits.check_new_program(tenant, now):
                return checked, rejection
        if rejection := pool.policy.check_admission(tenant, is_retry, now, is_batch, call):
            return pool, rejection
        pool.policy.record_admission(tenant, is_retry, is_batch)
        program.record.admissions = admissions = {}
        for other in pools[1:]:
            if other.policy.check_admission(tenant, is_retry, now, is_batch) is None:
                other.policy.record_admission(tenant, is_retry, is_batch)
                admissions[other.model] = True
        return None

    def admit_to_further_model(self, call: OpenCall, pool: ModelPool, now: float) -> float | None:
        """Return a retry delay if `pool` is overloaded, and the program's admission omitted it.

        Otherwise a call to another model would be a way around the admission of `pool`.
        """
        program = call.program
        admissions = program.record.admissions
        if admissions.get(pool.model) or not pool.engines.can_serve():
            return None
        for model in (*program.members, pool.model):
            self._link_model(program.tenant, model, now)
        is_retry = pool.model in admissions
        rejection = pool.policy.check_admission(
            program.tenant, is_retry, now, program.record.is_batch, call
        )
        admissions[pool.model] = rejection is None
        if rejection is not None:
            return rejection.retry_after_s
        pool.policy.record_admission(program.tenant, is_retry, program.record.is_batch)
        return None

    def _link_model(self, tenant: str, model: str, now: float) -> None:
        self._linked_at[tenant, model] = now
        self._linked_at.move_to_end((tenant, model))

    def _expire_links(self, now: float) -> None:
        linked_at = self._linked_at
        while linked_at and now - next(iter(linked_at.values())) > LINK_DURATION_S:
            linked_at.popitem(last=False)
