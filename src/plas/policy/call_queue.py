"""The shard's queue of calls that are not bound to an engine yet."""

from collections.abc import Callable, Container

import msgspec

from plas.policy.contexts import get_program_state
from plas.policy.engines import Restriction
from plas.policy.heap import KeyedHeap
from plas.policy.promotion import DISPATCH_WINDOW_S, PromotionQueue
from plas.policy.spare_queue import SpareQueue
from plas.policy.tenants import Tenant
from plas.policy.views import OpenCall
from plas.protocol.priority import BACKGROUND, FOREGROUND, SPARE_CLASSES, PriorityClass


class QueueEntry(msgspec.Struct, gc=False):
    """A queued call's `policy_state`."""

    priority_class: PriorityClass
    cost_us: int
    """What it would cost to promote the call once."""
    is_young: bool
    restriction: Restriction = ()
    """Its restriction when it last found no engine."""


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
        self._heaps: dict[PriorityClass, dict[Restriction, KeyedHeap[OpenCall]]] = {
            FOREGROUND: {},
            BACKGROUND: {},
        }
        self._not_promoted: KeyedHeap[OpenCall] = KeyedHeap()

    def add_call(
        self,
        call: OpenCall,
        priority_class: PriorityClass,
        cost_us: int,
        key: float,
        is_young: bool,
    ) -> None:
        state = get_program_state(call.member)
        state.tenant.waiting_us += cost_us
        self.call_count += 1
        state.tenant.queued_count += 1
        state.tenant.queued_young_count += is_young
        call.policy_state = QueueEntry(FOREGROUND, cost_us, is_young)
        self._not_promoted.push(call, call.wait_started_at)
        self.move_call(call, priority_class, key)

    def move_call(self, call: OpenCall, priority_class: PriorityClass, key: float) -> None:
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
            key = call.program.attained_service_us / weight
        self._push_call(call, key)

    def update_restriction(self, call: OpenCall, restriction: Restriction) -> bool:
        """Move `call` to the heap of `restriction`, and return whether it was in another."""
        entry = _get_entry(call)
        if restriction == entry.restriction:
            return False
        if (spare_queue := self._spare_queues.get(entry.priority_class)) is not None:
            entry.restriction = restriction
            spare_queue.replace_restriction(call, restriction)
            return True
        key = self._heaps[entry.priority_class][entry.restriction].get_key(call)
        self.require_promotion(call)
        entry.restriction = restriction
        self._push_call(call, key)
        return True

    def require_promotion(self, call: OpenCall) -> None:
        """Let the queued `call` leave the queue by promotion only."""
        entry = _get_entry(call)
        if (spare_queue := self._spare_queues.get(entry.priority_class)) is not None:
            spare_queue.discard_call(call)
            return
        heaps = self._heaps[entry.priority_class]
        if (heap := heaps.get(entry.restriction)) is not None:
            heap.discard(call)
            if not heap:
                del heaps[entry.restriction]

    def remove_call(self, call: OpenCall) -> QueueEntry:
        entry = _get_entry(call)
        state = get_program_state(call.member)
        state.tenant.waiting_us -= entry.cost_us
        state.tenant.queued_count -= 1
        state.tenant.queued_young_count -= entry.is_young
        self.call_count -= entry.priority_class not in SPARE_CLASSES
        self.require_promotion(call)
        self._not_promoted.discard(call)
        self._promotions.remove_call(call)
        return entry

    def has_calls(self, priority_class: PriorityClass) -> bool:
        return bool(self._heaps.get(priority_class) or self._spare_queues.get(priority_class))

    def has_less_served_tenant(self, priority_class: PriorityClass, tenant: Tenant) -> bool:
        return self._spare_queues[priority_class].has_less_served_tenant(tenant)

    def has_unrestricted_calls(self) -> bool:
        """Return whether a foreground or background call waits for any engine."""
        return any(() in heaps for heaps in self._heaps.values())

    def has_only_restricted_calls(self, priority_class: PriorityClass) -> bool:
        return self.has_calls(priority_class) and () not in self._heaps[priority_class]

    def get_first(
        self, priority_class: PriorityClass, skipped: Container[Restriction]
    ) -> OpenCall | None:
        """Return the call with the lowest key among those whose restriction is not `skipped`."""
        if (spare_queue := self._spare_queues.get(priority_class)) is not None:
            return spare_queue.get_first(skipped)
        keys = {
            call: heap.get_key(call)
            for restriction, heap in self._heaps[priority_class].items()
            if restriction not in skipped and (call := heap.peek()) is not None
        }
        return min(keys, key=keys.__getitem__, default=None)

    def promote_calls(
        self, threshold_s: float, delays_others: Callable[[Tenant], bool], now: float
    ) -> None:
        """Pass the calls that have waited for `threshold_s` to the promotion queue.

        While its tenant `delays_others`, a program gets one call per `threshold_s`, or more up to
        the cost of one slot. Its fan-outs could otherwise take the whole fleet at top priority.
        """
        while (call := self._not_promoted.peek(now - threshold_s)) is not None:
            state = get_program_state(call.member)
            if state.next_promotion_at > now and delays_others(state.tenant):
                self._not_promoted.push(call, now - threshold_s + DISPATCH_WINDOW_S)
                continue
            self._not_promoted.discard(call)
            share = min(_get_entry(call).cost_us / 1e6 / self._promotions.costs.slot_cost_s, 1)
            state.next_promotion_at = min(max(state.next_promotion_at, now - threshold_s), now)
            state.next_promotion_at += share * threshold_s
            self._promotions.add_call(call)

    def _push_call(self, call: OpenCall, key: float) -> None:
        entry = _get_entry(call)
        self._heaps[entry.priority_class].setdefault(entry.restriction, KeyedHeap()).push(call, key)
