"""Decides when a host moves engines between the shards of its cell.

Hosts do not talk to each other, and all of them see the same counts. To keep them from correcting
one imbalance together, each acts only on counts that have been stable for a while, and then with a
probability that makes the whole cell act once per few checks. The first host to act changes the
counts, which restarts the wait of the others. See journal/engine-host.md.
"""

import random
from collections.abc import Collection, Mapping, Sequence

import msgspec

CHECK_INTERVAL_S = 1.0
"""Wall seconds. It exceeds the delay with which schedulers announce a new count."""
STABLE_CHECK_COUNT = 8
"""Outlasts the reattachment of hosts after a failover, and the restart of a host."""
CELL_MOVE_PROBABILITY = 0.25
DONORS_PER_CHECK = 2.0


class ShardLoad(msgspec.Struct, frozen=True):
    epoch: int
    engine_count: int
    """Engines of all hosts that accept calls."""
    draining_count: int
    local_count: int
    """The part of `engine_count` that is on this host."""
    slot_count: int = 1

    def lacks_engines(self) -> bool:
        return self.slot_count > 0 and not self.engine_count and not self.local_count


def compute_shares(total_count: int, loads: Sequence[ShardLoad]) -> list[int]:
    """Divide `total_count` engines in proportion to slots, with at least one for each shard.

    This is Adams's method of apportionment. Ties go to the shard that has more engines now, and
    slot counts within 0.1% of each other tie, so that rounding moves no engine.
    """
    shares = [0] * len(loads)
    for _ in range(total_count):
        shares[min(range(len(loads)), key=lambda index: _rank(shares[index], loads[index]))] += 1
    return shares


def _rank(engine_count: int, load: ShardLoad) -> tuple[float, int]:
    bias = 0.999 if engine_count < load.engine_count else 1.0
    return bias * engine_count / (load.slot_count or 0.001), -load.engine_count


def compute_surpluses(loads: Sequence[ShardLoad]) -> list[int]:
    """Return how many engines each shard has beyond its share.

    Draining engines count toward the total, because they are on their way to another shard.
    """
    shares = compute_shares(sum(load.engine_count + load.draining_count for load in loads), loads)
    return [max(0, load.engine_count - share) for load, share in zip(loads, shares, strict=True)]


def choose_destinations(loads: Mapping[int, ShardLoad], engine_count: int) -> list[int]:
    """Return a shard for each of `engine_count` drained engines, given the loads by shard.

    The choice is made only when a drain has ended, because the counts can change during it.
    """
    counts = {shard: max(load.engine_count, load.local_count) for shard, load in loads.items()}
    destinations = []
    for _ in range(engine_count):
        shard = min(counts, key=lambda shard: _rank(counts[shard], loads[shard]))
        counts[shard] += 1
        destinations.append(shard)
    return destinations


class Rebalancer:
    """Call `choose_donor` and `plan_drains` once per check. A shard without an owner is None."""

    def __init__(self, rng: random.Random) -> None:
        self._rng = rng
        self._last_loads: Sequence[ShardLoad | None] = ()
        self._stable_check_count = 0
        self._empty_shards: set[tuple[int, int]] = set()

    def choose_donor(self, loads: Sequence[ShardLoad | None]) -> int | None:
        """Return a shard that must give up a local engine at once, because another has none.

        Only the empty shard must have been stable, for one check, which outlasts the reattachment
        of hosts after a failover. Too many donors do less harm than a delay.
        """
        known = {shard: load for shard, load in enumerate(loads) if load is not None}
        previous_shards, self._empty_shards = (
            self._empty_shards,
            {(shard, load.epoch) for shard, load in known.items() if load.lacks_engines()},
        )
        has_empty_shard = bool(previous_shards & self._empty_shards)
        donors = {shard: load for shard, load in known.items() if load.engine_count > 1}
        local_donors = [shard for shard, load in donors.items() if load.local_count]
        if has_empty_shard and self._draw(donors.values(), DONORS_PER_CHECK):
            return max(local_donors, key=lambda shard: donors[shard].engine_count)
        return None

    def list_empty_shards(self, loads: Sequence[ShardLoad | None]) -> list[int]:
        """The order is random, so that hosts that act together do not all fill the same shard."""
        shards = [shard for shard, load in enumerate(loads) if load and load.lacks_engines()]
        self._rng.shuffle(shards)
        return shards

    def plan_drains(
        self, loads: Sequence[ShardLoad | None], is_resizing: bool = False
    ) -> dict[int, int]:
        """Return the number of local engines to drain, by shard.

        The counts are never stable during a resize, so each host then drains its own part of each
        surplus, rounded at random.
        """
        is_stable = loads == self._last_loads
        self._stable_check_count = self._stable_check_count + 1 if is_stable else 0
        previous_loads, self._last_loads = self._last_loads, loads
        known = [load for load in loads if load and load.engine_count >= load.local_count]
        if len(known) < len(loads) or not known:
            return {}  # An owner has not attached this host, so its count is incomplete.
        surpluses = {shard: count for shard, count in enumerate(compute_surpluses(known)) if count}
        epochs = [load.epoch for load in known]
        if is_resizing and epochs == [load and load.epoch for load in previous_loads]:
            return {
                shard: int(
                    count * known[shard].local_count / known[shard].engine_count
                    + self._rng.random()
                )
                for shard, count in surpluses.items()
            }
        if self._stable_check_count < STABLE_CHECK_COUNT or not self._draw(
            [known[shard] for shard in surpluses], CELL_MOVE_PROBABILITY
        ):
            return {}
        return {shard: min(count, known[shard].local_count) for shard, count in surpluses.items()}

    def _draw(self, loads: Collection[ShardLoad], expected_host_count: float) -> bool:
        """Return whether this host acts, so that `expected_host_count` hosts of the cell do."""
        local_count = sum(load.local_count for load in loads)
        cell_count = sum(load.engine_count for load in loads)
        return self._rng.random() * cell_count < expected_host_count * local_count
