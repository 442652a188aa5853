from plas.engine.simulated.prefix_cache import PrefixCache
from plas.protocol.segments import pack_segment


def test_eviction_frees_every_unpinned_token():
    """Evicting a leaf pushes its parent, which can compact the heap during the eviction."""
    prefix = pack_segment(1, 10)
    pins = [(prefix, 10, ("t", "a")), (prefix + pack_segment(2, 10), 20, ("t", "b"))]
    for reuse_count in range(1, 200):
        cache = PrefixCache()
        for index in range(reuse_count):
            node = cache.pin(*pins[min(index, 1)])
            cache.fill(node, node.end_tokens)
            cache.unpin(node, -index)
        cache.evict(cache.used_tokens)
        assert cache.used_tokens == 0
