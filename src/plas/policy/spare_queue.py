"""The shard's queue of excess calls, or of batch calls."""

from collections.abc import Container

from plas.policy.contexts import get_program_state
from plas.policy.engines import UNRESTRICTED, Restriction
from plas.policy.heap import KeyedHeap
from plas.policy.tenants import Tenant
from plas.policy.views import OpenCall

CACHED_SERVICE_RATIO = 1.1
"""A cached call passes the queue of another tenant up to this ratio of their weighted service."""


class SpareQueue:
    """Serves the tenant with the least weighted recent service, and its calls by their keys."""

    def __init__(self) -> None:
        self._heaps: dict[tuple[Tenant, Restriction], KeyedHeap[OpenCall]] = {}
        self._groups: dict[OpenCall, tuple[Tenant, Restriction]] = {}

    def __len__(self) -> int:
        return len(self._groups)

    def add_call(self, call: OpenCall, restriction: Restriction, key: float) -> None:
        self._groups[call] = group = get_program_state(call.member).tenant, restriction
        self._heaps.setdefault(group, KeyedHeap()).push(call, key)

    def replace_restriction(self, call: OpenCall, restriction: Restriction) -> None:
        key = self._heaps[self._groups[call]].get_key(call)
        self.discard_call(call)
        self.add_call(call, restriction, key)

    def discard_call(self, call: OpenCall) -> None:
        if (group := self._groups.pop(call, None)) is not None:
            self._heaps[group].discard(call)
            if not self._heaps[group]:
                del self._heaps[group]

    def list_calls(self) -> list[OpenCall]:
        return list(self._groups)

    def list_restrictions(self) -> list[Restriction]:
        return [restriction for _, restriction in self._heaps]

    def has_less_served_tenant(self, tenant: Tenant) -> bool:
        """Return whether another tenant's call must go before even a cached one of `tenant`."""
        service_us = tenant.compute_weighted_service_us() / CACHED_SERVICE_RATIO
        return any(
            other.compute_weighted_service_us() < service_us
            for other, restriction in self._heaps
            if restriction == UNRESTRICTED
        )

    def get_first(self, skipped: Container[Restriction]) -> OpenCall | None:
        keys = {
            call: (tenant.compute_weighted_service_us(), heap.get_key(call))
            for (tenant, restriction), heap in self._heaps.items()
            if restriction not in skipped and (call := heap.peek()) is not None
        }
        return min(keys, key=keys.__getitem__, default=None)
