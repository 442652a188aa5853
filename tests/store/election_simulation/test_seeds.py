"""The store's election under simulated faults."""

import asyncio

import pytest

from plas.deploy.member import election
from plas.deploy.member.failover import Failover
from plas.deploy.member.status import DatabaseStatus
from tests.store.election_simulation.cluster import (
    SimulatedCluster,
    find_violation,
    run_in_virtual_time,
)
from tests.store.election_simulation.etcd import SimulatedEtcd
from tests.store.election_simulation.member import Files


def can_promote_without_fencing(candidate, peers):
    return candidate.name in election._list_eligible_names(
        list(filter(election._can_vote, (candidate, *peers)))
    )


async def trust_any_disk(failover):
    failover._is_caught_up = True


MUTATIONS = {
    "no fencing": ("plas.deploy.member.failover.can_promote", can_promote_without_fencing),
    "old disks vote": ("plas.deploy.member.failover.Failover._check_catch_up", trust_any_disk),
    "diverged standbys count": (
        DatabaseStatus,
        "is_following",
        lambda self, primary: self.is_streaming and self.upstream == primary.name,
    ),
    "no copy to confirm": (Failover, "find_source", Failover.find_primary),
    "etcd identities are reused": (SimulatedEtcd, "replace_member", lambda *_: asyncio.sleep(0)),
}


@pytest.mark.parametrize("seed", range(40))
def test_no_acknowledged_commit_is_lost_and_the_store_recovers(seed):
    assert find_violation(seed) is None


@pytest.mark.parametrize(
    ("mutation", "first_seed"),
    [
        ("no fencing", 206),
        ("old disks vote", 2),
        ("diverged standbys count", 112),
        ("no copy to confirm", 94),
        ("etcd identities are reused", 2),
    ],
)
def test_simulation_finds_a_removed_rule(monkeypatch, mutation, first_seed):
    monkeypatch.setattr(*MUTATIONS[mutation])
    assert any(map(find_violation, range(first_seed, first_seed + 1000)))


@pytest.mark.parametrize(("slow_names", "fails_over"), [("a", True), ("b", False), ("abc", False)])
def test_only_a_primary_with_the_only_slow_disk_is_replaced(slow_names, fails_over):
    cluster = SimulatedCluster(0)

    async def slow_disks():
        assert cluster.leader == "a"
        for name in slow_names:
            cluster.members[name].flush_s = 2.0
        await asyncio.sleep(10 if fails_over else 60)
        assert (cluster.acknowledged_wal[-1][0] > 2) == fails_over

    run_in_virtual_time(cluster.run(slow_disks))


@pytest.mark.parametrize("seed", range(5))
def test_commits_that_a_candidate_acknowledges_during_its_promotion_survive(seed):
    cluster = SimulatedCluster(seed)
    cluster.allows_cascading = False

    async def lose_old_primary_after_promotion():
        old_primary, *standbys = cluster.members.values()
        old_primary.flush_s = 2.0
        cluster.cut_links.update([("a", "b", "etcd"), ("a", "c", "etcd")])
        while not any(standby.database.is_primary for standby in standbys):
            await asyncio.sleep(0.001)
        for member in cluster.members.values():
            member.kill()
        old_primary.database.files, old_primary.flush_s = Files(), 0.001
        cluster.cut_links.clear()
        for member in cluster.members.values():
            member.start()

    run_in_virtual_time(cluster.run(lose_old_primary_after_promotion))
