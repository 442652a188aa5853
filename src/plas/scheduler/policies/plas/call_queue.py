"""The shard's queue of calls that are not bound to an engine yet."""

import heapq

from plas.scheduler.state import OpenCall

_Heap = list[tuple[float, int, OpenCall]]


class CallQueue:
    """Young and old calls each have their own order, and all are also ordered by their wait."""

    def __init__(self) -> None:
        self.cost_us = 0
        """What it would cost to promote every queued call once."""
        self._entries: dict[OpenCall, tuple[int, int]] = {}
        self._last_entry_id = 0
        self._young: _Heap = []
        self._old: _Heap = []
        self._by_wait: _Heap = []

    def __len__(self) -> int:
        return len(self._entries)

    def add_call(self, call: OpenCall, is_young: bool, key: float, cost_us: int) -> None:
        self._last_entry_id = entry_id = self._last_entry_id + 1
        self._entries[call] = (entry_id, cost_us)
        self.cost_us += cost_us
        self._push(self._young if is_young else self._old, (key, entry_id, call))
        self._push(self._by_wait, (call.wait_started_at, entry_id, call))

    def remove_call(self, call: OpenCall) -> None:
        self.cost_us -= self._entries.pop(call)[1]

    def get_first(self, is_young: bool) -> OpenCall | None:
        return self._peek(self._young if is_young else self._old)

    def get_longest_waiting(self) -> OpenCall | None:
        return self._peek(self._by_wait)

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
