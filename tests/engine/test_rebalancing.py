import random

from hypothesis import given, settings
from hypothesis import strategies as st

from plas.engine.host.rebalancing import (
    STABLE_CHECK_COUNT,
    Rebalancer,
    ShardLoad,
    choose_destinations,
    compute_surpluses,
)

CHECKS_PER_ANNOUNCEMENT = 4


class Cell:
    """Hosts whose checks are spread over each second, and who see counts up to 0.25 s late."""

    def __init__(self, local_counts: list[list[int]], seed: int) -> None:
        self.local_counts = local_counts
        self.drain_count = 0
        self._rng = random.Random(seed)
        self._rebalancers = [Rebalancer(self._rng) for _ in local_counts]
        self._drains: list[tuple[float, int, int]] = []
        self._time_s = 0.0

    def count_engines(self) -> list[int]:
        return [sum(counts) for counts in zip(*self.local_counts, strict=True)]

    def run(self, duration_s: int) -> None:
        for phase in range(duration_s * CHECKS_PER_ANNOUNCEMENT):
            self._time_s += 1 / CHECKS_PER_ANNOUNCEMENT
            engine_counts = self.count_engines()
            draining_shards = [shard for _, _, shard in self._drains]
            first_host = phase % CHECKS_PER_ANNOUNCEMENT
            for host in range(first_host, len(self.local_counts), CHECKS_PER_ANNOUNCEMENT):
                self._check_host(host, engine_counts, draining_shards)

    def _check_host(self, host: int, engine_counts: list[int], draining_shards: list[int]) -> None:
        local_counts = self.local_counts[host]
        ended = [drain for drain in self._drains if drain[1] == host and drain[0] < self._time_s]
        self._drains = [drain for drain in self._drains if drain not in ended]
        for shard in choose_destinations(
            {shard: ShardLoad(1, count, 0, 0) for shard, count in enumerate(engine_counts)},
            len(ended),
        ):
            local_counts[shard] += 1
        loads = [
            ShardLoad(1, count, draining_shards.count(shard), local_counts[shard])
            for shard, count in enumerate(engine_counts)
        ]
        for shard, count in self._rebalancers[host].plan_drains(loads).items():
            local_counts[shard] -= count
            self.drain_count += count
            self._drains += [
                (self._time_s + self._rng.uniform(1, 60), host, shard) for _ in range(count)
            ]


@settings(derandomize=True, deadline=None, max_examples=30)
@given(
    st.lists(st.lists(st.integers(0, 6), min_size=4, max_size=4), min_size=1, max_size=12),
    st.integers(),
)
def test_hosts_converge_and_then_stay(local_counts: list[list[int]], seed: int) -> None:
    cell = Cell(local_counts, seed)
    initial_counts = cell.count_engines()
    needed_count = sum(compute_surpluses([ShardLoad(1, count, 0, 0) for count in initial_counts]))
    cell.run(900)
    final_counts, drain_count = cell.count_engines(), cell.drain_count
    assert sum(final_counts) == sum(initial_counts)
    assert max(final_counts) - min(final_counts) <= 1
    assert drain_count <= 2 * needed_count + 2
    cell.run(100)
    assert cell.drain_count == drain_count


def test_many_hosts_do_not_correct_one_imbalance_together() -> None:
    cell = Cell([[1, 0] for _ in range(102)] + [[0, 1] for _ in range(98)], seed=1)
    cell.run(300)
    assert cell.count_engines() == [100, 100]
    assert cell.drain_count <= 3


def test_a_difference_of_one_moves_nothing() -> None:
    cell = Cell([[3, 2, 3], [1, 1, 1]], seed=1)
    cell.run(100)
    assert cell.drain_count == 0


def test_a_failover_moves_nothing() -> None:
    rebalancer = Rebalancer(random.Random(1))
    balanced = [ShardLoad(1, 10, 0, 5), ShardLoad(1, 10, 0, 5)]
    unattached = [ShardLoad(1, 10, 0, 5), ShardLoad(2, 0, 0, 5)]
    partly_attached = [ShardLoad(1, 10, 0, 5), ShardLoad(2, 5, 0, 5)]
    observations = [balanced] * 50 + [[balanced[0], None]] * 50 + [unattached] * 50
    observations += [partly_attached] * STABLE_CHECK_COUNT + [balanced] * 50
    assert not any(map(rebalancer.plan_drains, observations))
    assert set(map(rebalancer.choose_donor, observations)) == {None}


def test_an_empty_shard_gets_an_engine_while_another_host_flaps_and_an_owner_is_missing() -> None:
    rebalancer = Rebalancer(random.Random(1))
    empty = ShardLoad(1, 0, 0, 0)
    assert rebalancer.choose_donor([empty, ShardLoad(1, 4, 0, 3), None]) is None
    assert rebalancer.choose_donor([empty, ShardLoad(1, 3, 0, 3), None]) == 1
    assert rebalancer.choose_donor([empty, ShardLoad(1, 1, 0, 1), None]) is None


def test_engines_follow_slots_during_a_resize() -> None:
    rebalancer = Rebalancer(random.Random(1))
    for new_slot_count, expected in ((0, {}), (0, {0: 1}), (250, {0: 4})):
        loads = [
            ShardLoad(1, 16, 0, 16, 1000 - new_slot_count),
            ShardLoad(1, 0, 0, 0, new_slot_count),
        ]
        assert rebalancer.plan_drains(loads, is_resizing=True) == expected


def test_hosts_do_not_all_fill_the_same_empty_shard():
    loads = [ShardLoad(1, 3, 0, 1), ShardLoad(1, 0, 0, 0), None, ShardLoad(1, 0, 0, 0)]
    rebalancers = [Rebalancer(random.Random(seed)) for seed in range(10)]
    assert {tuple(item.list_empty_shards(loads)) for item in rebalancers} == {(1, 3), (3, 1)}
