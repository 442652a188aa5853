"""Decides when a host moves engines between the shards of its cell.

Hosts do not talk to each other, and all of them see the same counts. To keep them from correcting
one imbalance together, each acts only on counts that have been stable for a while, and then with a
probability that makes the whole cell act once per few checks. The first host to act changes the
counts, which restarts the wait of the others. See journal/engine-host.md.
"""

import random
from collections.abc import Sequence

import msgspec

CHECK_INTERVAL_S = 1.0
"""Wall seconds. It exceeds the delay with which schedulers announce a new count."""
STABLE_CHECK_COUNT = 8
"""Outlasts the reattachment of hosts after a failover, and the restart of a host."""
CELL_MOVE_PROBABILITY = 0.25


class ShardLoad(msgspec.Struct, frozen=True):
    epoch: int
    engine_count: int
    """Engines of all hosts that accept calls."""
    draining_count: int
    local_count: int
    """The part of `engine_count` that is on this host."""


def compute_surpluses(loads: Sequence[ShardLoad]) -> list[int]:
    """Return how many engines each shard has beyond its even share.

    Draining engines count toward the total, because they are on their way to another shard.
    """
    total_count = sum(load.engine_count + load.draining_count for load in loads)
    share, remainder = divmod(total_count, len(loads))
    fullest_shards = sorted(range(len(loads)), key=lambda shard: -loads[shard].engine_count)
    larger_shards = set(fullest_shards[:remainder])
    return [
        max(0, load.engine_count - share - (shard in larger_shards))
        for shard, load in enumerate(loads)
    ]


def choose_destinations(engine_counts: dict[int, int], engine_count: int) -> list[int]:
    """Return a shard for each of `engine_count` drained engines, given the counts by shard.

    The choice is made only when a drain has ended, because the counts can change during it.
    """
    counts = dict(engine_counts)
    destinations = []
    for _ in range(engine_count):
        shard = min(counts, key=counts.__getitem__)
        counts[shard] += 1
        destinations.append(shard)
    return destinations


class Rebalancer:
    def __init__(self, rng: random.Random) -> None:
        self._rng = rng
        self._last_loads: Sequence[ShardLoad] | None = None
        self._stable_check_count = 0

    def plan_drains(self, loads: Sequence[ShardLoad] | None) -> dict[int, int]:
        """Return the number of local engines to drain, by shard. Call it once per check interval.

        `loads` is None while any shard has no reachable owner.
        """
        is_stable = loads == self._last_loads
        self._stable_check_count = self._stable_check_count + 1 if is_stable else 0
        self._last_loads = loads
        if loads is None or self._stable_check_count < STABLE_CHECK_COUNT:
            return {}
        if any(load.engine_count < load.local_count for load in loads):
            return {}  # An owner has not attached this host, so its count is incomplete.
        surpluses = {
            shard: surplus for shard, surplus in enumerate(compute_surpluses(loads)) if surplus
        }
        local_count = sum(loads[shard].local_count for shard in surpluses)
        cell_count = sum(loads[shard].engine_count for shard in surpluses)
        if self._rng.random() * cell_count >= CELL_MOVE_PROBABILITY * local_count:
            return {}
        return {
            shard: min(surplus, loads[shard].local_count) for shard, surplus in surpluses.items()
        }
