"""The shard's queue of calls that are not bound to an engine yet."""

from collections.abc import Callable

import msgspec

from plas.policy.contexts import ProgramState
from plas.policy.heap import KeyedHeap
from plas.policy.promotion import DISPATCH_WINDOW_S, PromotionQueue
from plas.policy.tenants import Tenant
from plas.policy.views import OpenCall


class QueueEntry(msgspec.Struct, gc=False):
    """A queued call's `policy_state`."""

    is_foreground: bool
    cost_us: int
    """What it would cost to promote the call once."""


class CallQueue:
    def __init__(self, promotions: PromotionQueue) -> None:
        self.call_count = 0
        self._promotions = promotions
        self._foreground: KeyedHeap[OpenCall] = KeyedHeap()
        self._background: KeyedHeap[OpenCall] = KeyedHeap()
        self._not_promoted: KeyedHeap[OpenCall] = KeyedHeap()

    def add_call(self, call: OpenCall, is_foreground: bool, cost_us: int, key: float) -> None:
        state: ProgramState = call.program.policy_state
        state.tenant.waiting_us += cost_us
        self.call_count += 1
        call.policy_state = QueueEntry(is_foreground, cost_us)
        self._not_promoted.push(call, call.wait_started_at)
        if is_foreground:
            self._foreground.push(call, key)
        else:
            self.demote_call(call)

    def demote_call(self, call: OpenCall) -> None:
        call.policy_state.is_foreground = False
        self._foreground.discard(call)
        self._background.push(call, call.program.attained_service_us)

    def require_promotion(self, call: OpenCall) -> None:
        """Let the queued `call` leave the queue by promotion only."""
        self._foreground.discard(call)
        self._background.discard(call)

    def remove_call(self, call: OpenCall) -> QueueEntry:
        entry: QueueEntry = call.policy_state
        state: ProgramState = call.program.policy_state
        state.tenant.waiting_us -= entry.cost_us
        self.call_count -= 1
        self.require_promotion(call)
        self._not_promoted.discard(call)
        self._promotions.remove_call(call)
        return entry

    def get_first(self, is_foreground: bool) -> OpenCall | None:
        return (self._foreground if is_foreground else self._background).peek()

    def promote_calls(
        self, threshold_s: float, delays_others: Callable[[Tenant], bool], now: float
    ) -> None:
        """Pass the calls that have waited for `threshold_s` to the promotion queue.

        While its tenant `delays_others`, a program gets one call per `threshold_s`, or more up to
        the cost of one slot. Its fan-outs could otherwise take the whole fleet at top priority.
        """
        while (call := self._not_promoted.peek(now - threshold_s)) is not None:
            state: ProgramState = call.program.policy_state
            if state.next_promotion_at > now and delays_others(state.tenant):
                self._not_promoted.push(call, now - threshold_s + DISPATCH_WINDOW_S)
                continue
            self._not_promoted.discard(call)
            share = min(call.policy_state.cost_us / 1e6 / self._promotions.costs.slot_cost_s, 1)
            state.next_promotion_at = min(max(state.next_promotion_at, now - threshold_s), now)
            state.next_promotion_at += share * threshold_s
            self._promotions.add_call(call)
