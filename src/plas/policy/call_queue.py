"""The shard's queue of calls that are not bound to an engine yet."""

import math
from collections.abc import Callable, Container, Iterator
from itertools import chain

import msgspec

from plas.policy.contexts import ProgramState, get_program_state
from plas.policy.eligibility import Requirement
from plas.policy.engines import UNRESTRICTED, EngineLoad, Restriction
from plas.policy.heap import GroupedHeap, KeyedHeap
from plas.policy.promotion import DISPATCH_WINDOW_S, PromotionQueue
from plas.policy.spare_queue import SpareQueue
from plas.policy.tenants import Tenant
from plas.policy.views import OpenCall
from plas.protocol.priority import BACKGROUND, FOREGROUND, SPARE_CLASSES, PriorityClass

SKIP_INTERVAL_S = 0.1
"""Skipped calls return this often, so that their cost does not grow with the rate of events."""


class QueueEntry(msgspec.Struct, gc=False):
    """A queued call's `policy_state`."""

    priority_class: PriorityClass
    cost_us: int
    """What it would cost to promote the call once."""
    is_young: bool
    restriction: Restriction
    """Its restriction when it arrived, or last found no engine."""


def _get_entry(call: OpenCall) -> QueueEntry:
    assert isinstance(call.policy_state, QueueEntry)
    return call.policy_state


class CallQueue:
    """Has a heap per class and restriction, so that a call delays none that has other engines."""

    def __init__(self, promotions: PromotionQueue) -> None:
        self.call_count = 0
        """Without the calls of `SPARE_CLASSES`."""
        self._spare_queues = {priority_class: SpareQueue() for priority_class in SPARE_CLASSES}
        self._promotions = promotions
        self._heaps: dict[PriorityClass, GroupedHeap[Restriction, OpenCall]] = {
            FOREGROUND: GroupedHeap(),
            BACKGROUND: GroupedHeap(),
        }
        self._not_promoted: KeyedHeap[OpenCall] = KeyedHeap()
        self._held_calls: dict[ProgramState, KeyedHeap[OpenCall]] = {}
        """The overdue calls of each program that must wait for its next promotion."""
        self._held_programs: KeyedHeap[ProgramState] = KeyedHeap()
        self._expiring_keys: KeyedHeap[OpenCall] = KeyedHeap()
        self._skipped: dict[OpenCall, float] = {}
        """The keys of the calls that later ones can pass until `restore_skipped_calls`."""
        self._awaited_loads: set[EngineLoad | None] = set()
        """The busy engines that cache the contexts of those calls, and could run them."""
        self._restored_at = -math.inf

    def add_call(
        self,
        call: OpenCall,
        priority_class: PriorityClass,
        cost_us: int,
        key: float,
        is_young: bool,
        restriction: Restriction,
        key_expires_at: float = math.inf,
    ) -> None:
        state = get_program_state(call.member)
        state.tenant.waiting_us += cost_us
        self.call_count += 1
        state.tenant.queued_count += 1
        state.tenant.queued_young_count += is_young
        call.policy_state = QueueEntry(FOREGROUND, cost_us, is_young, restriction)
        self._not_promoted.push(call, call.wait_started_at)
        self.move_call(call, priority_class, key, key_expires_at)

    def move_call(
        self,
        call: OpenCall,
        priority_class: PriorityClass,
        key: float,
        expires_at: float = math.inf,
    ) -> None:
        """Queue `call` in `priority_class`. Its weighted service is a background call's `key`."""
        self.require_promotion(call)
        entry = _get_entry(call)
        self.call_count += (entry.priority_class in SPARE_CLASSES) - (
            priority_class in SPARE_CLASSES
        )
        entry.priority_class = priority_class
        if priority_class in SPARE_CLASSES:
            self._spare_queues[priority_class].add_call(call, entry.restriction, key)
            return
        if priority_class is BACKGROUND:
            weight = get_program_state(call.member).tenant.settings.weight
            key = call.program.record.attained_service_us / weight
        elif expires_at < math.inf:
            self._expiring_keys.push(call, expires_at)
        self._push_call(call, key)

    def get_expired_call(self, now: float) -> OpenCall | None:
        """Return a foreground call that needs a new key from `move_call`."""
        return self._expiring_keys.peek(now)

    def skip_call(self, call: OpenCall, cached: EngineLoad | None) -> None:
        self._awaited_loads.add(cached)
        self._skipped[call] = self._pop_call(call)

    def count_skipped_calls(self) -> int:
        return len(self._skipped)

    def restore_skipped_calls(self, now: float) -> None:
        if now < self._restored_at + SKIP_INTERVAL_S:
            return
        self._restored_at = now
        for call, key in self._skipped.items():
            self._push_call(call, key)
        self._skipped.clear()
        self._awaited_loads.clear()

    def update_restriction(self, call: OpenCall, restriction: Restriction) -> None:
        entry = _get_entry(call)
        if restriction == entry.restriction:
            return
        if (spare_queue := self._spare_queues.get(entry.priority_class)) is not None:
            entry.restriction = restriction
            spare_queue.replace_restriction(call, restriction)
            return
        key = self._pop_call(call)
        entry.restriction = restriction
        self._push_call(call, key)

    def require_promotion(self, call: OpenCall) -> None:
        """Let the queued `call` leave the queue by promotion only."""
        entry = _get_entry(call)
        if (spare_queue := self._spare_queues.get(entry.priority_class)) is not None:
            spare_queue.discard_call(call)
            return
        self._expiring_keys.discard(call)
        self._skipped.pop(call, None)
        if call in self._heaps[entry.priority_class].heaps.get(entry.restriction, ()):
            self._pop_call(call)

    def remove_call(self, call: OpenCall) -> QueueEntry:
        entry = _get_entry(call)
        state = get_program_state(call.member)
        state.tenant.waiting_us -= entry.cost_us
        state.tenant.queued_count -= 1
        state.tenant.queued_young_count -= entry.is_young
        self.call_count -= entry.priority_class not in SPARE_CLASSES
        self.require_promotion(call)
        self._not_promoted.discard(call)
        if (held_calls := self._held_calls.get(state)) is not None:
            held_calls.discard(call)
        self._promotions.remove_call(call)
        return entry

    def has_calls(self, priority_class: PriorityClass) -> bool:
        return bool(self._heaps.get(priority_class) or self._spare_queues.get(priority_class))

    def is_empty(self) -> bool:
        return not (self.call_count or any(self._spare_queues.values()))

    def count_foreground_calls(self, max_key: float) -> int:
        return sum(heap.count_items(max_key) for heap in self._heaps[FOREGROUND].heaps.values())

    def has_less_served_tenant(self, priority_class: PriorityClass, tenant: Tenant) -> bool:
        return self._spare_queues[priority_class].has_less_served_tenant(tenant)

    def has_unrestricted_calls(self, priority_class: PriorityClass) -> bool:
        """Return whether a call of the class waits for cache or a slot on any engine."""
        if (spare_queue := self._spare_queues.get(priority_class)) is not None:
            return UNRESTRICTED in spare_queue.list_restrictions()
        return UNRESTRICTED in self._heaps[priority_class].heaps

    def list_calls(self) -> list[OpenCall]:
        """Return the calls that `get_first` can return."""
        heaps = (heap for item in self._heaps.values() for heap in item.heaps.values())
        spare_calls = (queue.list_calls() for queue in self._spare_queues.values())
        return [*chain.from_iterable(heaps), *chain.from_iterable(spare_calls)]

    def list_requirements(self, last_class: PriorityClass) -> set[Requirement]:
        """Return those of the promoted calls, and of the queued calls up to `last_class`."""
        restrictions = [item for heap in self._heaps.values() for item in heap.heaps]
        restrictions += (_get_entry(call).restriction for call in self._skipped)
        for priority_class, spare_queue in self._spare_queues.items():
            if priority_class.value <= last_class.value:
                restrictions += spare_queue.list_restrictions()
        return {*self._promotions.list_requirements(), *(x.requirement for x in restrictions)}

    def has_skipped_calls(self, load: EngineLoad) -> bool:
        """Return whether a skipped call can be waiting for the calls or the cache of `load`."""
        return bool(self._skipped) and (load.count_own_calls() > 0 or load in self._awaited_loads)

    def get_first(
        self, priority_class: PriorityClass, skipped: Container[Restriction]
    ) -> OpenCall | None:
        """Return the call with the lowest key among those whose restriction is not `skipped`."""
        if (spare_queue := self._spare_queues.get(priority_class)) is not None:
            return spare_queue.get_first(skipped)
        return self._heaps[priority_class].peek(skipped)

    def iterate_first_calls(self) -> Iterator[OpenCall]:
        """Yield the skipped calls, and then the first call of each class and restriction."""
        yield from self._skipped
        for priority_class in PriorityClass:
            restrictions: set[Restriction] = set()
            while (call := self.get_first(priority_class, restrictions)) is not None:
                yield call
                restrictions.add(_get_entry(call).restriction)

    def promote_calls(
        self, threshold_s: float, delays_others: Callable[[OpenCall], bool], now: float
    ) -> None:
        """Pass the calls that have waited for `threshold_s` to the promotion queue.

        While its next call `delays_others`, a program gets one call per `threshold_s`, or more up
        to the cost of one slot. Its fan-outs could otherwise take the whole fleet at top priority.
        """
        while (call := self._not_promoted.peek(now - threshold_s)) is not None:
            self._not_promoted.discard(call)
            state = get_program_state(call.member)
            self._held_calls.setdefault(state, KeyedHeap()).push(call, call.wait_started_at)
            self._held_programs.push(state, now)
        while (held := self._held_programs.peek(now)) is not None:
            calls = self._held_calls[held]
            while (call := calls.peek()) is not None and (
                min(held.next_promotion_at, held.promotion_queued_at + threshold_s) <= now
                or not delays_others(call)
            ):
                calls.discard(call)
                held.promotion_queued_at = now
                share = min(_get_entry(call).cost_us / 1e6 / self._promotions.costs.slot_cost_s, 1)
                held.next_promotion_at = min(max(held.next_promotion_at, now - threshold_s), now)
                held.next_promotion_at += share * threshold_s
                self._promotions.add_call(call)
            if calls:
                self._held_programs.push(held, now + DISPATCH_WINDOW_S)
            else:
                self._held_programs.discard(held)
                del self._held_calls[held]

    def _pop_call(self, call: OpenCall) -> float:
        """Remove `call` from the heap of its class and restriction, and return its key."""
        entry = _get_entry(call)
        return self._heaps[entry.priority_class].pop(entry.restriction, call)

    def _push_call(self, call: OpenCall, key: float) -> None:
        entry = _get_entry(call)
        self._heaps[entry.priority_class].push(entry.restriction, call, key)
