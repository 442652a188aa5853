"""A queue that one tenant, or one of its programs, cannot monopolize."""

from collections import OrderedDict, deque
from typing import Generic, TypeVar

T = TypeVar("T")


class FairQueue(Generic[T]):
    """A round robin over tenants, then over programs. Each program's items keep their order."""

    def __init__(self) -> None:
        self._by_tenant: OrderedDict[str, OrderedDict[str, deque[T]]] = OrderedDict()
        self._count = 0

    def __len__(self) -> int:
        return self._count

    def has_tenant(self, tenant: str) -> bool:
        return tenant in self._by_tenant

    def add_item(self, tenant: str, program_id: str, item: T) -> None:
        self._get_program_queue(tenant, program_id).append(item)
        self._count += 1

    def add_first_item(self, tenant: str, program_id: str, item: T) -> None:
        self._get_program_queue(tenant, program_id).appendleft(item)
        self._by_tenant.move_to_end(tenant, last=False)
        self._by_tenant[tenant].move_to_end(program_id, last=False)
        self._count += 1

    def take_item(self) -> T:
        tenant, by_program = self._by_tenant.popitem(last=False)
        program_id, queue = by_program.popitem(last=False)
        item = queue.popleft()
        if queue:
            by_program[program_id] = queue
        if by_program:
            self._by_tenant[tenant] = by_program
        self._count -= 1
        return item

    def _get_program_queue(self, tenant: str, program_id: str) -> deque[T]:
        by_program = self._by_tenant.setdefault(tenant, OrderedDict())
        return by_program.setdefault(program_id, deque())
