"""The KV caches below the device: host memory and flash, of one engine or shared by several."""

from xxhash import xxh3_64_intdigest

from plas.engine.simulated.prefix_cache import Node, Owner, PrefixCache
from plas.protocol.cost_model import HostTier


class HostCache(PrefixCache):
    """A write-through copy of device caches, with LRU eviction."""

    def __init__(self) -> None:
        super().__init__()
        self.capacity_tokens = 0

    def store_context(
        self, context: bytes, device_node: Node, computed_tokens: int, owner: Owner, now: float
    ) -> None:
        node = self.pin(context, device_node.end_tokens, owner)
        self.fill(node, computed_tokens)
        self.unpin(node, now)
        self.evict_excess()

    def evict_excess(self) -> None:
        self.evict(self.used_tokens - self.capacity_tokens)

    def drop_contexts(self, divisor: int) -> None:
        """Drop one in `divisor` contexts, except for the starts that other contexts share."""
        leaves, nodes = [], list(self.root.children.values())
        while nodes:
            node = nodes.pop()
            nodes += node.children.values()
            if not node.children and not xxh3_64_intdigest(node.segments) % divisor:
                leaves.append(node)
        for leaf in leaves:
            self.evict_branch(leaf)


class ContextStore:
    """Each engine adds its host memory and flash. A shared prefix is held once in each of them."""

    def __init__(self, tier: HostTier) -> None:
        self.tier = tier
        self.memory = HostCache()
        self.flash = HostCache() if tier.flash_tokens else None
        self._engine_count = 0

    def add_engine(self) -> None:
        self._resize(self._engine_count + 1)

    def remove_engine(self) -> None:
        """A context is on one host, so the store loses that host's share of them."""
        for cache in filter(None, (self.memory, self.flash)):
            cache.drop_contexts(self._engine_count)
        self._resize(self._engine_count - 1)

    def store_context(self, device_node: Node, owner: Owner, now: float) -> None:
        """Copy the computed part of the pinned path that ends at `device_node`."""
        context = device_node.build_prefix()
        computed_tokens = PrefixCache.find_frontier(device_node).cached_end
        self.memory.store_context(context, device_node, computed_tokens, owner, now)
        if self.flash is not None:
            self.flash.store_context(context, device_node, computed_tokens, owner, now)

    def list_loads(self, prompt: bytes, position: int) -> list[tuple[int, float]]:
        """Return the end position and the duration of each load that can start at `position`."""
        tier, loads = self.tier, []
        memory_end, load_s = max(self.memory.match_prefix(prompt)[0], position), 0.0
        if memory_end > position:
            load_s = tier.compute_load_s(memory_end - position, is_remote=tier.is_shared)
            loads.append((memory_end, load_s))
        if self.flash and (flash_end := self.flash.match_prefix(prompt)[0]) > memory_end:
            loads.append((flash_end, load_s + tier.compute_flash_load_s(flash_end - memory_end)))
        return loads

    def _resize(self, engine_count: int) -> None:
        self._engine_count = engine_count
        sizes = ((self.memory, self.tier.cache_tokens), (self.flash, self.tier.flash_tokens))
        for cache, token_count in sizes:
            if cache is not None:
                cache.capacity_tokens = engine_count * token_count
                cache.evict_excess()


def create_shared_store(tier: HostTier | None) -> ContextStore | None:
    """Return the store for all engines with `tier`, or None if they share none."""
    return ContextStore(tier) if tier is not None and tier.is_shared else None
