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
    """The tokens from `start_tokens` to `end_tokens` of a context, computed up to `cached_end`.

    It holds only its own `segments`, so that memory is bounded by the cached tokens.
    """

    __slots__ = (
        "cached_end",
        "children",
        "end_tokens",
        "eviction_key",
        "heap_entry_id",
        "owner",
        "parent",
        "ref_count",
        "segments",
        "start_offset",
        "start_tokens",
    )

    def __init__(self, parent: "Node | None", segments: bytes, end_tokens: int) -> None:
        self.parent = parent
        self.segments = segments
        self.start_offset: int = parent.start_offset + len(parent.segments) if parent else 0
        self.start_tokens: int = parent.end_tokens if parent else 0
        self.end_tokens: int = end_tokens
        self.cached_end = self.start_tokens
        self.children: dict[bytes, Node] = {}
        self.ref_count = 0
        self.owner: Owner | None = None  # None if several programs have used the node.
        self.eviction_key = EVICT_FIRST
        self.heap_entry_id = 0  # 0 unless the node is an unpinned leaf.

    def build_prefix(self) -> bytes:
        """Return the context from its start to the end of this node."""
        node, parts = self, []
        while node.parent is not None:
            parts.append(node.segments)
            node = node.parent
        return b"".join(reversed(parts))

    def is_prefix_of(self, prompt: bytes) -> bool:
        """`prompt` must start with the context of the parent."""
        return prompt.startswith(self.segments, self.start_offset)

    def count_matching_bytes(self, prompt: bytes) -> int:
        """Return how much of `segments` follows the context of the parent in `prompt`."""
        return count_common_bytes(prompt[self.start_offset :], self.segments)


def count_common_bytes(first: bytes, second: bytes) -> int:
    """Return the length of the whole segments with which both prompts begin."""
    length = min(len(first), len(second))
    difference = int.from_bytes(first[:length]) ^ int.from_bytes(second[:length])
    common = length - (difference.bit_length() + 7) // 8
    return common - common % SEGMENT_BYTES


def _get_child_key(parent: Node, prompt: bytes) -> bytes:
    offset = parent.start_offset + len(parent.segments)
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
            is_whole = child.is_prefix_of(prompt)
            end_tokens = child.end_tokens
            if not is_whole:
                matched_segments = child.segments[: child.count_matching_bytes(prompt)]
                end_tokens = child.start_tokens + count_tokens(matched_segments)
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
            if not node.is_prefix_of(prompt):
                node = self._split(node, node.count_matching_bytes(prompt))
            offset += len(node.segments)
            if node.owner is not None and node.owner != owner:
                self._disown(node)
            if not node.ref_count:
                node.heap_entry_id = 0
                self.pinned_tokens += node.end_tokens - node.start_tokens
                self.used_tokens += node.end_tokens - node.cached_end
            node.ref_count += 1
        if offset == len(prompt):
            return node
        return self._extend(node, prompt[offset:], prompt_tokens, owner)

    def append_output(self, node: Node, segment: bytes, token_count: int, owner: Owner) -> Node:
        """Move a pin from the computed `node` to the end of the output that follows it."""
        context_tokens = node.end_tokens + token_count
        if segment in node.children:
            leaf = self.pin(node.build_prefix() + segment, context_tokens, owner)
            self.unpin(node, node.eviction_key)
        else:
            leaf = self._extend(node, segment, context_tokens, owner)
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
                self.on_evict(node.build_prefix(), first_token, node.cached_end)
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

    def evict_branch(self, node: Node) -> None:
        """Evict the unpinned leaf `node`, and those ancestors that have no other descendant."""
        while node is not self.root and not node.ref_count and not node.children:
            if self.on_evict is not None:
                self.on_evict(node.build_prefix(), node.start_tokens, node.cached_end)
            self.used_tokens -= node.cached_end - node.start_tokens
            node = self._remove(node)

    def set_eviction_key(self, owner: Owner, eviction_key: float, kept_prompt: bytes = b"") -> None:
        """Replace the key of every node that only `owner` has used, outside `kept_prompt`."""
        kept_nodes, partly_kept = self._match_path(kept_prompt)
        for node in tuple(self._nodes_by_owner.get(owner, ())):
            if node in kept_nodes:
                continue
            if node is partly_kept:
                kept = self._split(node, node.count_matching_bytes(kept_prompt))
                if not kept.ref_count and not kept.children:
                    self._add_leaf(kept)
            self._update_key(node, eviction_key)

    def release_path(self, prompt: bytes) -> None:
        """Evict the nodes with which `prompt` begins first, once no other context extends them."""
        for node in self._match_path(prompt)[0]:
            self._update_key(node, EVICT_FIRST)

    def _match_path(self, prompt: bytes) -> tuple[dict[Node, None], Node | None]:
        """Return the whole nodes with which `prompt` begins, and the one that it has a part of."""
        node = self.root
        path: dict[Node, None] = {}
        while (child := node.children.get(_get_child_key(node, prompt))) is not None:
            if not child.is_prefix_of(prompt):
                break
            path[node := child] = None
        return path, child

    def _update_key(self, node: Node, eviction_key: float) -> None:
        node.eviction_key = eviction_key
        if node.heap_entry_id:
            self._push(node)

    def _extend(self, node: Node, segments: bytes, end_tokens: int, owner: Owner) -> Node:
        """Continue the path that the caller has pinned up to `node`."""
        new_tokens = end_tokens - node.end_tokens
        self.pinned_tokens += new_tokens
        self.used_tokens += new_tokens
        if node.ref_count == 1 and not node.children and node.owner is not None:
            # A conversation grows in one node, so the depth does not depend on its length.
            node.segments += segments
            node.end_tokens = end_tokens
            return node
        child = node.children[segments[:SEGMENT_BYTES]] = Node(node, segments, end_tokens)
        child.ref_count = 1
        self._set_owner(child, owner)
        return child

    def _split(self, node: Node, offset: int) -> Node:
        """Insert a parent with the first `offset` bytes of `node`. The caller pins or queues it."""
        parent = node.parent
        assert parent is not None
        segments, node.segments = node.segments[:offset], node.segments[offset:]
        upper = Node(parent, segments, node.start_tokens + count_tokens(segments))
        upper.cached_end = min(node.cached_end, upper.end_tokens)
        upper.ref_count = node.ref_count
        upper.eviction_key = node.eviction_key
        if node.owner is not None:
            self._set_owner(upper, node.owner)
        parent.children[segments[:SEGMENT_BYTES]] = upper
        upper.children[node.segments[:SEGMENT_BYTES]] = node
        node.parent = upper
        node.start_offset += offset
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
        del parent.children[node.segments[:SEGMENT_BYTES]]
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
