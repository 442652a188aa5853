"""A priority queue from which any item can be removed."""

import heapq
import math
from collections.abc import Callable, Container, Iterator
from typing import Generic, TypeVar

ItemT = TypeVar("ItemT")
GroupT = TypeVar("GroupT")


class KeyedHeap(Generic[ItemT]):
    """Items with equal keys keep their order of insertion."""

    def __init__(self) -> None:
        self._heap: list[tuple[float, int, ItemT]] = []
        self._entries: dict[ItemT, tuple[float, int, ItemT]] = {}
        self._push_count = 0

    def __len__(self) -> int:
        return len(self._entries)

    def __contains__(self, item: ItemT) -> bool:
        return item in self._entries

    def __iter__(self) -> Iterator[ItemT]:
        return iter(self._entries)

    def push(self, item: ItemT, key: float) -> None:
        """Add `item`, or replace its key."""
        if len(self._heap) > 2 * len(self._entries):
            self._heap = sorted(self._entries.values())
        self._push_count += 1
        self._entries[item] = entry = (key, self._push_count, item)
        heapq.heappush(self._heap, entry)

    def get_key(self, item: ItemT) -> float:
        return self._entries[item][0]

    def count_items(self, max_key: float) -> int:
        return sum(entry[0] <= max_key for entry in self._entries.values())

    def discard(self, item: ItemT) -> None:
        self._entries.pop(item, None)

    def peek(self, max_key: float = float("inf")) -> ItemT | None:
        """Return the item with the lowest key, unless that key exceeds `max_key`."""
        heap = self._heap
        while heap and self._entries.get(heap[0][2]) is not heap[0]:
            heapq.heappop(heap)
        return heap[0][2] if heap and heap[0][0] <= max_key else None

    def peek_current(
        self, get_key: Callable[[ItemT], float], max_key: float = float("inf")
    ) -> ItemT | None:
        """Like `peek`, for items whose `get_key` can have risen since they were pushed."""
        while (item := self.peek(max_key)) is not None:
            if (key := get_key(item)) <= self._entries[item][0]:
                break
            self.push(item, key)
        return item


class GroupedHeap(Generic[GroupT, ItemT]):
    """A heap whose reader can skip whole groups of items, at a constant cost per group."""

    def __init__(self) -> None:
        self.heaps: dict[GroupT, KeyedHeap[ItemT]] = {}
        """None of them is empty."""
        self._groups: KeyedHeap[GroupT] = KeyedHeap()
        """Each has at most the key of its first item."""
        self._skipped_groups: list[GroupT] = []

    def __bool__(self) -> bool:
        return bool(self.heaps)

    def push(self, group: GroupT, item: ItemT, key: float) -> None:
        if (heap := self.heaps.get(group)) is None:
            heap = self.heaps[group] = KeyedHeap()
        heap.push(item, key)
        if group not in self._groups:
            self._groups.push(group, -math.inf)
        elif key < self._groups.get_key(group):
            self._groups.push(group, key)

    def pop(self, group: GroupT, item: ItemT) -> float:
        """Remove `item`, and return its key."""
        key = (heap := self.heaps[group]).get_key(item)
        heap.discard(item)
        if not heap:
            del self.heaps[group]
            self._groups.discard(group)
        return key

    def peek(self, skipped: Container[GroupT]) -> ItemT | None:
        """Return the first item of the other groups. `skipped` may only grow, or become empty."""
        while not skipped and self._skipped_groups:
            if (restored := self._skipped_groups.pop()) in self.heaps:
                self._groups.push(restored, -math.inf)
        while (group := self._groups.peek_current(self._get_first_key)) is not None:
            if group not in skipped:
                return self.heaps[group].peek()
            self._groups.discard(group)
            self._skipped_groups.append(group)
        return None

    def _get_first_key(self, group: GroupT) -> float:
        item = self.heaps[group].peek()
        assert item is not None
        return self.heaps[group].get_key(item)
