import random

import pytest

from plas.runtime.tree_cache import Group, TreeCache


def test_replaced_history_is_evicted_while_its_program_continues():
    cache, program, other = TreeCache(250), Group(), Group()
    cache.add_value(program, "old", 1, None, 100)
    cache.add_value(other, "other", 2, None, 100)
    cache.add_value(program, "old follow-up", 3, "old", 1)
    cache.mark_key_used(other, "other")
    cache.add_value(program, "new", 4, None, 100)
    assert (program.values, other.values, cache.cached_bytes) == ({"new": 4}, {"other": 2}, 200)


@pytest.mark.parametrize("seed", range(20))
def test_size_stays_within_the_limit_and_returns_to_zero(seed):
    rng, groups = random.Random(seed), [Group() for _ in range(3)]
    cache = TreeCache(max_bytes := rng.choice([0, 300, 10_000]))
    for _ in range(200):
        key, base_key = rng.randrange(10), rng.choice([None, *range(10)])
        size_bytes = rng.randrange(1, 100)
        cache.add_value(rng.choice(groups), key, size_bytes, base_key, size_bytes)
        assert (
            sum(sum(group.values.values()) for group in groups) <= cache.cached_bytes <= max_bytes
        )
    for group in groups:
        cache.discard_group(group)
        cache.add_value(group, 0, 1, None, 1)
    assert (cache.cached_bytes, [group.values for group in groups]) == (0, [{}] * 3)
