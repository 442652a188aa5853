"""The shard's queue of calls that are not bound to an engine yet."""

from collections.abc import Callable, Container

import msgspec

from plas.policy.contexts import get_program_state
from plas.policy.engines import Restriction
from plas.policy.heap import KeyedHeap
from plas.policy.promotion import DISPATCH_WINDOW_S, PromotionQueue
from plas.policy.tenants import Tenant
from plas.policy.views import OpenCall
from plas.protocol.priority import BACKGROUND, FOREGROUND, PriorityClass


class QueueEntry(msgspec.Struct, gc=False):
    """A queued call's `policy_state`."""

    priority_class: PriorityClass
    cost_us: int
    """What it would cost to promote the call once."""
    restriction: Restriction = ()
    """Its restriction when it last found no engine."""


def _get_entry(call: OpenCall) -> QueueEntry:
    assert isinstance(call.policy_state, QueueEntry)
    return call.policy_state


class CallQueue:
    """Has a heap per class and restriction, so that a call delays none that has other engines."""

    def __init__(self, promotions: PromotionQueue) -> None:
        self.call_count = 0
        self._promotions = promotions
        self._heaps: dict[PriorityClass, dict[Restriction, KeyedHeap[OpenCall]]] = {
            FOREGROUND: {},
            BACKGROUND: {},
        }
        self._not_promoted: KeyedHeap[OpenCall] = KeyedHeap()

    def add_call(
        self, call: OpenCall, priority_class: PriorityClass, cost_us: int, key: float
    ) -> None:
        state = get_program_state(call.member)
        state.tenant.waiting_us += cost_us
        self.call_count += 1
        call.policy_state = QueueEntry(priority_class, cost_us)
        self._not_promoted.push(call, call.wait_started_at)
        if priority_class is FOREGROUND:
            self._push_call(call, key)
        else:
            self.demote_call(call)

    def demote_call(self, call: OpenCall) -> None:
        self.require_promotion(call)
        _get_entry(call).priority_class = BACKGROUND
        self._push_call(call, call.program.attained_service_us)

    def update_restriction(self, call: OpenCall, restriction: Restriction) -> bool:
        """Move `call` to the heap of `restriction`, and return whether it was in another."""
        entry = _get_entry(call)
        if restriction == entry.restriction:
            return False
        key = self._heaps[entry.priority_class][entry.restriction].get_key(call)
        self.require_promotion(call)
        entry.restriction = restriction
        self._push_call(call, key)
        return True

    def require_promotion(self, call: OpenCall) -> None:
        """Let the queued `call` leave the queue by promotion only."""
        entry = _get_entry(call)
        heaps = self._heaps[entry.priority_class]
        if (heap := heaps.get(entry.restriction)) is not None:
            heap.discard(call)
            if not heap:
                del heaps[entry.restriction]

    def remove_call(self, call: OpenCall) -> QueueEntry:
        entry = _get_entry(call)
        state = get_program_state(call.member)
        state.tenant.waiting_us -= entry.cost_us
        self.call_count -= 1
        self.require_promotion(call)
        self._not_promoted.discard(call)
        self._promotions.remove_call(call)
        return entry

    def has_calls(self, priority_class: PriorityClass) -> bool:
        return bool(self._heaps[priority_class])

    def has_only_restricted_calls(self, priority_class: PriorityClass) -> bool:
        return self.has_calls(priority_class) and () not in self._heaps[priority_class]

    def get_first(
        self, priority_class: PriorityClass, skipped: Container[Restriction]
    ) -> OpenCall | None:
        """Return the call with the lowest key among those whose restriction is not `skipped`."""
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
