from collections import Counter
from copy import deepcopy

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.scheduler.server.leases import CONNECTIVITY_DEBOUNCE_S, LEASE_S, HoldDown, LeaseTable
from plas.store.interface import Membership, SchedulerRow, ShardRow

LEASE_POLL_COUNT = round(LEASE_S / HEARTBEAT_INTERVAL_S)
COMMIT_NUMBER = 7
DEBOUNCE_POLL_COUNT = round(CONNECTIVITY_DEBOUNCE_S / HEARTBEAT_INTERVAL_S)


def build_membership(heartbeat_counts, owners, draining=()):
    return Membership(
        [
            SchedulerRow(f"s{incarnation}", incarnation, "", incarnation in draining, count)
            for incarnation, count in heartbeat_counts.items()
        ],
        [ShardRow(shard, 1, owner, COMMIT_NUMBER) for shard, owner in enumerate(owners)],
    )


def observe_silent_peer(table, poll_count, elapsed_s=HEARTBEAT_INTERVAL_S):
    for _ in range(poll_count):
        own_count = table.membership.schedulers[0].heartbeat_count if table.list_live() else 0
        table.observe(build_membership({1: own_count + 1, 2: 0}, [1, 2]), elapsed_s)


def observe_peer_counts(table, peer_counts, poll_count=DEBOUNCE_POLL_COUNT):
    """`peer_counts` has each scheduler's gateway and host counts, or None if it is silent."""
    for _ in range(poll_count):
        membership = deepcopy(table.membership)
        if not membership.schedulers:
            membership = build_membership({1: 0, 2: 0}, [1, 2])
        for row, counts in zip(membership.schedulers, peer_counts, strict=True):
            if counts is not None:
                row.heartbeat_count += 1
                row.gateway_count, row.host_count = counts
        table.observe(membership, HEARTBEAT_INTERVAL_S)


def test_silent_scheduler_loses_its_shards_after_the_lease():
    table = LeaseTable()
    observe_silent_peer(table, LEASE_POLL_COUNT + 1)
    assert table.plan_owners(len(table.membership.shards)) == {0: 1, 1: 2}
    observe_silent_peer(table, 1)
    assert table.plan_owners(len(table.membership.shards)) == {0: 1, 1: 1}


def test_store_outage_causes_no_takeover():
    table = LeaseTable()
    observe_silent_peer(table, LEASE_POLL_COUNT)
    table.observe_outage()
    observe_silent_peer(table, 1, elapsed_s=25.0)
    observe_silent_peer(table, 4)
    assert table.plan_owners(len(table.membership.shards)) == {0: 1, 1: 2}


def test_heartbeat_revives_a_scheduler_that_was_marked_dead():
    table = LeaseTable()
    observe_silent_peer(table, 4)
    table.mark_dead(2)
    assert table.plan_owners(len(table.membership.shards)) == {0: 1, 1: 1}
    table.observe(build_membership({1: 9, 2: 1}, [1, 2]), HEARTBEAT_INTERVAL_S)
    assert table.plan_owners(len(table.membership.shards)) == {0: 1, 1: 2}


@pytest.mark.parametrize(
    ("first_counts", "second_counts", "expected_owners"),
    [
        ((2, 4), (2, 0), [1, 1]),
        ((0, 4), (2, 4), [2, 2]),
        ((2, 4), (2, 2), [1, 1]),
        ((2, 4), (2, 3), [1, 2]),
        ((0, 4), (0, 0), [1, 1]),
        ((2, 0), (2, 0), [1, 2]),
        ((0, 0), (0, 0), [1, 2]),
        ((2, 0), (0, 4), [1, 2]),
    ],
)
def test_shards_move_only_to_a_better_connected_scheduler(
    first_counts, second_counts, expected_owners
):
    table = LeaseTable()
    observe_peer_counts(table, [first_counts, second_counts])
    assert table.plan_owners(len(table.membership.shards)) == dict(enumerate(expected_owners))


def test_brief_change_of_connectivity_moves_no_shard():
    table = LeaseTable()
    for stable, brief, expected_owner in (((1, 1), (1, 0), 2), ((1, 0), (1, 1), 1)) * 2:
        observe_peer_counts(table, [(1, 1), stable])
        observe_peer_counts(table, [(1, 1), brief], DEBOUNCE_POLL_COUNT - 1)
        assert table.plan_owners(len(table.membership.shards)) == {0: 1, 1: expected_owner}


def test_partitioned_scheduler_takes_over_if_no_other_is_left():
    table = LeaseTable()
    observe_peer_counts(table, [(2, 4), (1, 4)])
    table.mark_dead(1)
    assert table.plan_owners(len(table.membership.shards)) == {0: 2, 1: 2}


def test_stale_counts_of_a_paused_scheduler_move_no_shard():
    table = LeaseTable()
    observe_peer_counts(table, [(1, 1), (1, 1)])
    observe_peer_counts(table, [(1, 0), None], LEASE_POLL_COUNT)
    assert table.plan_owners(len(table.membership.shards)) == {0: 1, 1: 2}


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.integers(0, 7), min_size=1, max_size=20),
    st.sets(st.integers(2, 5)),
)
def test_plan_is_even_and_stable(owners, draining):
    def plan_owners(owners):
        table = LeaseTable()
        table.observe(build_membership(dict.fromkeys(range(1, 6), 0), owners, draining), 0.0)
        return [
            owner for _, owner in sorted(table.plan_owners(len(table.membership.shards)).items())
        ]

    plan = plan_owners(owners)
    counts = [Counter(plan)[owner] for owner in range(1, 6) if owner not in draining]
    assert sum(counts) == len(owners)
    assert max(counts) - min(counts) <= 1
    assert plan_owners(plan) == plan


@pytest.mark.parametrize(
    ("round_trips_ms", "expected_owners"),
    [((3, 160), [1, 1]), ((3, 60), [1, 2]), ((900, 2500), [1, 2]), ((0, 160), [1, 2])],
)
def test_only_a_scheduler_that_is_slower_than_its_peers_loses_its_shards(
    round_trips_ms, expected_owners
):
    table = LeaseTable()
    for count in range(DEBOUNCE_POLL_COUNT):
        assert table.plan_owners(2) in ({}, {0: 1, 1: 2})
        membership = build_membership({1: count, 2: count}, [1, 2])
        for row, round_trip_ms in zip(membership.schedulers, round_trips_ms, strict=True):
            row.round_trip_us = 1000 * round_trip_ms
        table.observe(membership, HEARTBEAT_INTERVAL_S)
    assert table.plan_owners(2) == dict(enumerate(expected_owners))


def test_scheduler_with_a_slow_link_takes_the_shards_of_a_partitioned_one():
    table = LeaseTable()
    observe_peer_counts(table, [(1, 1), (1, 1)])
    slow_row, partitioned_row = table.membership.schedulers
    slow_row.round_trip_us, partitioned_row.round_trip_us = 6_000_000, 1000
    observe_peer_counts(table, [(1, 1), (0, 1)], 2 * DEBOUNCE_POLL_COUNT)
    assert table.plan_owners(2) == {0: 1, 1: 1}


def plan_machines(machines, owners):
    """Return the machine of each shard, with one scheduler for each item of `machines`."""
    addresses = {key: f"{machine}:{7000 + key}" for key, machine in enumerate(machines, 1)}
    rows = [SchedulerRow(address, key, address, False) for key, address in addresses.items()]
    table = LeaseTable()
    table.observe(Membership(rows, build_membership({}, owners).shards), 0.0)
    return [machines[owner - 1] for _, owner in sorted(table.plan_owners(len(owners)).items())]


def test_orphans_are_spread_over_machines():
    machines = plan_machines(["a"] * 4 + ["b"] * 4, range(1, 13))
    assert Counter(machines) == {"a": 6, "b": 6}


def test_orphans_do_not_follow_the_order_of_the_machines_names():
    zone_counts = Counter()
    for cell in range(20):
        machines = [f"zone-{zone}-{cell}-{index}" for zone in "ab" for index in range(4)]
        zone_counts.update(name[:6] for name in plan_machines(machines, range(1, 13))[8:])
    assert min(zone_counts["zone-a"], zone_counts["zone-b"]) >= 30


def measure_hold_down_s(hold_down, round_trips_ms, dropped_shard_count, started_at):
    """Scheduler 1 has the first round trip until a second later, when it counts a dropped shard."""
    rows = build_membership(dict.fromkeys(range(1, len(round_trips_ms) + 1), 0), []).schedulers
    for row, round_trip_ms in zip(rows, round_trips_ms, strict=True):
        row.round_trip_us = 1000 * round_trip_ms
    assert not hold_down.update_round_trip_s(rows, dropped_shard_count - 1, started_at)
    rows[0].round_trip_us, duration_s = 1000, 0
    while held_s := hold_down.update_round_trip_s(
        rows, dropped_shard_count, started_at + 1 + duration_s
    ):
        assert held_s == round_trips_ms[0] / 1000
        duration_s += 1
    return duration_s


def test_hold_down_doubles_with_each_repeat_and_is_reset_after_a_quiet_period():
    hold_down, now, durations_s = HoldDown(1), 0, []
    for count, pause_s in enumerate([10] * 6 + [1000], 1):
        durations_s.append(measure_hold_down_s(hold_down, (500, 1), count, now + pause_s))
        now += pause_s + durations_s[-1]
    assert durations_s == [60, 120, 240, 480, 960, 960, 60]


@pytest.mark.parametrize("round_trips_ms", [(1, 1), (500, 500), (500, 500, 1)])
def test_only_a_slow_minority_is_held_down(round_trips_ms):
    assert measure_hold_down_s(HoldDown(1), round_trips_ms, 1, 0) == 0
