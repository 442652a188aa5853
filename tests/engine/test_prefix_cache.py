import tracemalloc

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


def test_memory_does_not_grow_with_the_length_of_a_shared_prefix():
    prefix_tokens, branch_count = 10_000, 200
    prefix, cache = pack_segment(0, 1) * prefix_tokens, PrefixCache()
    tracemalloc.start()
    try:
        for index in range(1, branch_count + 1):
            node = cache.pin(prefix + pack_segment(index, 1), prefix_tokens + 1, ("t", "p"))
            cache.fill(node, node.end_tokens)
            cache.unpin(cache.append_output(node, pack_segment(0, 1), 1, ("t", "p")), index)
        allocated_bytes = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert cache.used_tokens == prefix_tokens + 2 * branch_count
    assert allocated_bytes < 10 * len(prefix)
