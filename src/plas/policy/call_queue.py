"""The shard's queue of calls that are not bound to an engine yet."""

import heapq
from collections.abc import Iterator

from plas.scheduler.state import OpenCall

_Heap = list[tuple[float, int, OpenCall]]


class CallQueue:
    """Young and old calls each have their own order, and two further orders span all calls.

    One is by the call's wait, and one by its program's.
    """

    def __init__(self) -> None:
        self.cost_us = 0
        """What it would cost to promote every queued call once."""
        self._entries: dict[OpenCall, tuple[int, int]] = {}
        self._last_entry_id = 0
        self._young: _Heap = []
        self._old: _Heap = []
        self._by_wait: _Heap = []
        self._by_program_wait: _Heap = []

    def __len__(self) -> int:
        return len(self._entries)

    def __iter__(self) -> Iterator[OpenCall]:
        """Iterate in order of arrival."""
        return iter(self._entries)

    def __reversed__(self) -> Iterator[OpenCall]:
        return reversed(self._entries)

    def add_call(self, call: OpenCall, is_young: bool, key: float, cost_us: int) -> None:
        self._last_entry_id = entry_id = self._last_entry_id + 1
        self._entries[call] = (entry_id, cost_us)
        self.cost_us += cost_us
        self._push(self._young if is_young else self._old, (key, entry_id, call))
        item = (call.wait_started_at, entry_id, call)
        self._push(self._by_wait, item)
        self._push(self._by_program_wait, item)

    def remove_call(self, call: OpenCall) -> None:
        self.cost_us -= self._entries.pop(call)[1]

    def move_to_old(self, call: OpenCall) -> None:
        cost_us = self._entries[call][1]
        self.remove_call(call)
        self.add_call(call, False, call.wait_started_at, cost_us)

    def get_first(self, is_young: bool) -> OpenCall | None:
        return self._peek(self._young if is_young else self._old)

    def get_longest_waiting(self) -> OpenCall | None:
        return self._peek(self._by_wait)

    def get_overdue(self, threshold_s: float, now: float) -> OpenCall | None:
        """Return the longest waiting call if it has waited for `threshold_s`."""
        call = self.get_longest_waiting()
        return call if call is not None and now - call.wait_started_at >= threshold_s else None

    def find_least_recently_served(self) -> tuple[OpenCall, float] | None:
        """Return a call of the program that has waited longest, and the start of that wait."""
        heap = self._by_program_wait
        while (call := self._peek(heap)) is not None:
            started_at, entry_id, _ = heap[0]
            if (served_at := call.program.policy_state.served_at) <= started_at:
                return call, started_at
            heapq.heapreplace(heap, (served_at, entry_id, call))
        return None

    def rebuild_program_order(self) -> None:
        """Apply decreases of `served_at`. `find_least_recently_served` sees only increases."""
        self._by_program_wait = [
            (max(call.wait_started_at, call.program.policy_state.served_at), entry_id, call)
            for call, (entry_id, _) in self._entries.items()
        ]
        heapq.heapify(self._by_program_wait)

    def _is_current(self, item: tuple[float, int, OpenCall]) -> bool:
        entry = self._entries.get(item[2])
        return entry is not None and entry[0] == item[1]

    def _push(self, heap: _Heap, item: tuple[float, int, OpenCall]) -> None:
        if len(heap) > 2 * len(self._entries) + 64:
            heap[:] = filter(self._is_current, heap)
            heapq.heapify(heap)
        heapq.heappush(heap, item)

    def _peek(self, heap: _Heap) -> OpenCall | None:
        while heap and not self._is_current(heap[0]):
            heapq.heappop(heap)
        return heap[0][2] if heap else None
