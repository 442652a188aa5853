"""An engine's KV cache: a radix tree over packed segments, in which a shared prefix is held once.

A running sequence pins the path of its prompt, which reserves the whole prompt, and fills the path
as it prefills. Unpinned leaves are evicted from their end, lowest `eviction_key` first.
"""

import heapq
import math
from collections.abc import Callable

from plas.protocol.segments import SEGMENT_BYTES, count_tokens

Owner = tuple[str, str]
"""Tenant and program ID."""

EVICT_FIRST = -math.inf


class Node:
    """The tokens from `start_tokens` to `end_tokens` of `prefix`, computed up to `cached_end`."""

    __slots__ = (
        "cached_end",
        "children",
        "end_tokens",
        "eviction_key",
        "heap_entry_id",
        "owner",
        "parent",
        "prefix",
        "ref_count",
        "start_tokens",
    )

    def __init__(self, parent: "Node | None", prefix: bytes, end_tokens: int) -> None:
        self.parent = parent
        self.prefix = prefix
        self.start_tokens: int = parent.end_tokens if parent else 0
        self.end_tokens: int = end_tokens
        self.cached_end = self.start_tokens
        self.children: dict[bytes, Node] = {}
        self.ref_count = 0
        self.owner: Owner | None = None  # None if several programs have used the node.
        self.eviction_key = EVICT_FIRST
        self.heap_entry_id = 0  # 0 unless the node is an unpinned leaf.


def count_common_bytes(first: bytes, second: bytes) -> int:
    """Return the length of the whole segments with which both prompts begin."""
    length = min(len(first), len(second))
    difference = int.from_bytes(first[:length]) ^ int.from_bytes(second[:length])
    common = length - (difference.bit_length() + 7) // 8
    return common - common % SEGMENT_BYTES


def _get_child_key(parent: Node, prompt: bytes) -> bytes:
    offset = len(parent.prefix)
    return prompt[offset : offset + SEGMENT_BYTES]


class PrefixCache:
    def __init__(self) -> None:
        self.root = Node(None, b"", 0)
        self.used_tokens = 0
        """Pinned tokens, computed or not, and computed tokens that are not pinned."""
        self.pinned_tokens = 0
        self.on_evict: Callable[[bytes, int, int], None] | None = None
        """Observes each eviction: a context, and the start and end of its evicted tokens."""
        self._heap: list[tuple[float, int, Node]] = []
        self._heap_limit = 64
        self._last_entry_id = 0
        self._nodes_by_owner: dict[Owner, list[Node]] = {}

    def match_prefix(self, prompt: bytes) -> tuple[int, int]:
        """Return how many leading tokens of `prompt` are computed, and how many are pinned."""
        node = self.root
        cached_tokens = pinned_tokens = 0
        while (child := node.children.get(_get_child_key(node, prompt))) is not None:
            is_whole = prompt.startswith(child.prefix)
            end_tokens = child.end_tokens
            if not is_whole:
                end_tokens = count_tokens(prompt[: count_common_bytes(prompt, child.prefix)])
            if child.cached_end > child.start_tokens:
                cached_tokens = min(child.cached_end, end_tokens)
            if child.ref_count:
                pinned_tokens = end_tokens
            if not is_whole:
                break
            node = child
        return cached_tokens, pinned_tokens

    def pin(self, prompt: bytes, prompt_tokens: int, owner: Owner) -> Node:
        """Reserve the whole of `prompt` and return its last node. The caller evicts the excess."""
        node = self.root
        offset = 0
        while (child := node.children.get(prompt[offset : offset + SEGMENT_BYTES])) is not None:
            node = child
            if not prompt.startswith(node.prefix):
                node = self._split(node, count_common_bytes(prompt, node.prefix))
            offset = len(node.prefix)
            if node.owner is not None and node.owner != owner:
                self._disown(node)
            if not node.ref_count:
                node.heap_entry_id = 0
                self.pinned_tokens += node.end_tokens - node.start_tokens
                self.used_tokens += node.end_tokens - node.cached_end
            node.ref_count += 1
        if offset == len(prompt):
            return node
        return self._extend(node, prompt, prompt_tokens, owner)

    def append_output(self, node: Node, segment: bytes, token_count: int, owner: Owner) -> Node:
        """Move a pin from the computed `node` to the end of the output that follows it."""
        context = node.prefix + segment
        context_tokens = node.end_tokens + token_count
        if segment in node.children:
            leaf = self.pin(context, context_tokens, owner)
            self.unpin(node, node.eviction_key)
        else:
            leaf = self._extend(node, context, context_tokens, owner)
        leaf.cached_end = leaf.end_tokens
        return leaf

    def unpin(self, node: Node, eviction_key: float) -> None:
        """Release the path that ends at `node`, and its reservation for uncomputed tokens."""
        while (parent := node.parent) is not None:
            if node.owner is not None or eviction_key > node.eviction_key:
                node.eviction_key = eviction_key
            node.ref_count -= 1
            if not node.ref_count:
                self.pinned_tokens -= node.end_tokens - node.start_tokens
                self.used_tokens -= node.end_tokens - node.cached_end
                if not node.children:
                    self._add_leaf(node)
            node = parent

    @staticmethod
    def find_frontier(node: Node) -> Node:
        """Return the node at whose `cached_end` the computed part of a pinned path ends."""
        frontier = node
        while node.cached_end == node.start_tokens and node.parent is not None:
            node = node.parent
            if node.cached_end < node.end_tokens:
                frontier = node
        return frontier

    @staticmethod
    def fill(node: Node, position: int) -> None:
        """Mark the first `position` tokens of the pinned path that ends at `node` as computed."""
        while (parent := node.parent) is not None:
            cached_end = node.cached_end
            if position > cached_end:
                node.cached_end = position if position < node.end_tokens else node.end_tokens
            if cached_end > node.start_tokens:
                return  # Its ancestors are already computed.
            node = parent

    def evict(self, token_count: int) -> list[Owner]:
        """Free `token_count` tokens, or all unpinned ones. Return the owners left with none."""
        owners = []
        heap = self._heap
        while token_count > 0 and heap:
            _, entry_id, node = heap[0]
            if node.heap_entry_id != entry_id:
                heapq.heappop(heap)
                continue
            freed_tokens = node.cached_end - node.start_tokens
            if self.on_evict is not None:
                first_token = node.cached_end - min(freed_tokens, token_count)
                self.on_evict(node.prefix, first_token, node.cached_end)
            if freed_tokens > token_count:
                node.cached_end -= token_count
                self.used_tokens -= token_count
                break
            self.used_tokens -= freed_tokens
            token_count -= freed_tokens
            owner = node.owner
            parent = self._remove(node)
            if owner is not None and owner not in self._nodes_by_owner:
                owners.append(owner)
            if parent is not self.root and not parent.ref_count and not parent.children:
                self._push(parent)
        return owners

    def set_eviction_key(self, owner: Owner, eviction_key: float, kept_prompt: bytes = b"") -> None:
        """Replace the key of every node that only `owner` has used, outside `kept_prompt`."""
        for node in tuple(self._nodes_by_owner.get(owner, ())):
            if kept_prompt.startswith(node.prefix):
                continue
            assert node.parent is not None
            if kept_prompt.startswith(node.prefix[: len(node.parent.prefix) + SEGMENT_BYTES]):
                kept = self._split(node, count_common_bytes(kept_prompt, node.prefix))
                if not kept.ref_count and not kept.children:
                    self._add_leaf(kept)
            self._update_key(node, eviction_key)

    def release_path(self, prompt: bytes) -> None:
        """Evict the nodes with which `prompt` begins first, once no other context extends them."""
        node = self.root
        while (child := node.children.get(_get_child_key(node, prompt))) is not None:
            if not prompt.startswith(child.prefix):
                return
            self._update_key(node := child, EVICT_FIRST)

    def _update_key(self, node: Node, eviction_key: float) -> None:
        node.eviction_key = eviction_key
        if node.heap_entry_id:
            self._push(node)

    def _extend(self, node: Node, prompt: bytes, prompt_tokens: int, owner: Owner) -> Node:
        """Continue the path that the caller has pinned up to `node`."""
        new_tokens = prompt_tokens - node.end_tokens
        self.pinned_tokens += new_tokens
        self.used_tokens += new_tokens
        if node.ref_count == 1 and not node.children and node.owner is not None:
            # A conversation grows in one node, so the depth does not depend on its length.
            node.prefix = prompt
            node.end_tokens = prompt_tokens
            return node
        child = node.children[_get_child_key(node, prompt)] = Node(node, prompt, prompt_tokens)
        child.ref_count = 1
        self._set_owner(child, owner)
        return child

    def _split(self, node: Node, offset: int) -> Node:
        """Insert a parent that ends after `offset` bytes. The caller pins it or queues it."""
        parent = node.parent
        assert parent is not None
        prefix = node.prefix[:offset]
        upper = Node(parent, prefix, count_tokens(prefix))
        upper.cached_end = min(node.cached_end, upper.end_tokens)
        upper.ref_count = node.ref_count
        upper.eviction_key = node.eviction_key
        if node.owner is not None:
            self._set_owner(upper, node.owner)
        parent.children[_get_child_key(parent, prefix)] = upper
        upper.children[_get_child_key(upper, node.prefix)] = node
        node.parent = upper
        node.start_tokens = upper.end_tokens
        node.cached_end = max(node.cached_end, upper.end_tokens)
        if node.heap_entry_id and node.cached_end == node.start_tokens:
            self._remove(node)
        return upper

    def _add_leaf(self, node: Node) -> None:
        if node.cached_end == node.start_tokens:
            self._remove(node)
        else:
            self._push(node)

    def _push(self, node: Node) -> None:
        if len(self._heap) > self._heap_limit:
            # `evict` pushes nodes while it holds a reference to this list.
            self._heap[:] = [entry for entry in self._heap if entry[2].heap_entry_id == entry[1]]
            heapq.heapify(self._heap)
            self._heap_limit = 2 * len(self._heap) + 64
        node.heap_entry_id = self._last_entry_id = self._last_entry_id + 1
        heapq.heappush(self._heap, (node.eviction_key, node.heap_entry_id, node))

    def _remove(self, node: Node) -> Node:
        """Detach an empty leaf and return its parent."""
        parent = node.parent
        assert parent is not None
        del parent.children[_get_child_key(parent, node.prefix)]
        node.heap_entry_id = 0
        self._disown(node)
        return parent

    def _set_owner(self, node: Node, owner: Owner) -> None:
        node.owner = owner
        self._nodes_by_owner.setdefault(owner, []).append(node)

    def _disown(self, node: Node) -> None:
        if node.owner is not None:
            nodes = self._nodes_by_owner[node.owner]
            nodes.remove(node)
            if not nodes:
                del self._nodes_by_owner[node.owner]
            node.owner = None
