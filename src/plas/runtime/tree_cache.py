"""A cache of values that extend one another, such as the prompts of a program's calls."""

from collections import OrderedDict
from collections.abc import Hashable
from typing import Any, Generic, TypeVar

import msgspec

KeyT = TypeVar("KeyT", bound=Hashable)
ValueT = TypeVar("ValueT")


class _Tree(msgspec.Struct, gc=False, eq=False):
    keys: list[Any] = []
    size_bytes: int = 0


class Group(msgspec.Struct, Generic[KeyT, ValueT], gc=False, eq=False):
    """The values that are discarded together. Only a `TreeCache` changes it."""

    values: dict[KeyT, ValueT] = {}
    trees: dict[KeyT, _Tree] = {}
    all_trees: set[_Tree] = set()
    """Also those whose keys have moved to other trees."""
    is_discarded: bool = False


class TreeCache(Generic[KeyT, ValueT]):
    """Evicts a value together with all that extend it, because they share its memory.

    A group can have several trees, so the history that a program has replaced leaves the cache
    while the program continues.
    """

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        self._trees: OrderedDict[_Tree, Group[KeyT, ValueT]] = OrderedDict()
        """The least recently used is first."""
        self.cached_bytes = 0

    def set_limit(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        self._evict_trees()

    def add_value(
        self,
        group: Group[KeyT, ValueT],
        key: KeyT,
        value: ValueT,
        base_key: KeyT | None,
        size_bytes: int,
    ) -> None:
        """`size_bytes` is the memory that `value` does not share with that of `base_key`."""
        if group.is_discarded:
            return
        tree = (base_key is not None and group.trees.get(base_key)) or _Tree()
        group.values[key], group.trees[key], self._trees[tree] = value, tree, group
        group.all_trees.add(tree)
        tree.keys.append(key)
        tree.size_bytes += size_bytes
        self.cached_bytes += size_bytes
        self._trees.move_to_end(tree)
        self._evict_trees()

    def mark_key_used(self, group: Group[KeyT, ValueT], key: KeyT) -> None:
        if (tree := group.trees.get(key)) is not None:
            self._trees.move_to_end(tree)

    def discard_group(self, group: Group[KeyT, ValueT]) -> None:
        """The group also ignores all later values."""
        group.is_discarded = True
        group.values.clear()
        group.trees.clear()
        while group.all_trees:
            del self._trees[tree := group.all_trees.pop()]
            self.cached_bytes -= tree.size_bytes

    def _evict_trees(self) -> None:
        while self.cached_bytes > self._max_bytes:
            self._remove_tree(next(iter(self._trees)))

    def _remove_tree(self, tree: _Tree) -> None:
        group = self._trees.pop(tree)
        group.all_trees.remove(tree)
        self.cached_bytes -= tree.size_bytes
        for key in tree.keys:
            if group.trees.get(key) is tree:
                del group.values[key], group.trees[key]
