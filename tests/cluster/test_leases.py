from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from plas.cluster.leases import LEASE_S, LeaseTable
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.store.interface import Membership, SchedulerRow, ShardRow

LEASE_POLL_COUNT = round(LEASE_S / HEARTBEAT_INTERVAL_S)


def build_membership(heartbeat_counts, owners, draining=()):
    return Membership(
        [
            SchedulerRow(f"s{incarnation}", incarnation, "", incarnation in draining, count)
            for incarnation, count in heartbeat_counts.items()
        ],
        [ShardRow(shard, 1, owner, 0) for shard, owner in enumerate(owners)],
    )


def observe_silent_peer(table, poll_count, elapsed_s=HEARTBEAT_INTERVAL_S):
    for _ in range(poll_count):
        own_count = table.membership.schedulers[0].heartbeat_count if table.list_live() else 0
        table.observe(build_membership({1: own_count + 1, 2: 0}, [1, 2]), elapsed_s)


def test_silent_scheduler_loses_its_shards_after_the_lease():
    table = LeaseTable()
    observe_silent_peer(table, LEASE_POLL_COUNT + 1)
    assert table.plan_owners() == {0: 1, 1: 2}
    observe_silent_peer(table, 1)
    assert table.plan_owners() == {0: 1, 1: 1}


def test_store_outage_causes_no_takeover():
    table = LeaseTable()
    observe_silent_peer(table, LEASE_POLL_COUNT)
    table.observe_outage()
    observe_silent_peer(table, 1, elapsed_s=25.0)
    observe_silent_peer(table, 4)
    assert table.plan_owners() == {0: 1, 1: 2}


def test_heartbeat_revives_a_scheduler_that_was_marked_dead():
    table = LeaseTable()
    observe_silent_peer(table, 4)
    table.mark_dead(2)
    assert table.plan_owners() == {0: 1, 1: 1}
    table.observe(build_membership({1: 9, 2: 1}, [1, 2]), HEARTBEAT_INTERVAL_S)
    assert table.plan_owners() == {0: 1, 1: 2}


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.integers(0, 7), min_size=1, max_size=20),
    st.sets(st.integers(2, 5)),
)
def test_plan_is_even_and_stable(owners, draining):
    def plan_owners(owners):
        table = LeaseTable()
        table.observe(build_membership(dict.fromkeys(range(1, 6), 0), owners, draining), 0.0)
        return [owner for _, owner in sorted(table.plan_owners().items())]

    plan = plan_owners(owners)
    counts = [Counter(plan)[owner] for owner in range(1, 6) if owner not in draining]
    assert sum(counts) == len(owners)
    assert max(counts) - min(counts) <= 1
    assert plan_owners(plan) == plan
