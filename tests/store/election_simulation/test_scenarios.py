"""Faults that last, under which the store must go on committing."""

import asyncio

import pytest

from tests.store.election_simulation.cluster import CHANNELS, SimulatedCluster, run_in_virtual_time
from tests.store.election_simulation.member import Files


def list_links(names, channels=CHANNELS):
    return [(*sorted(names), channel) for channel in channels]


async def assert_commits_continue(cluster, after_s):
    await asyncio.sleep(after_s)
    for _ in range(30):
        count = len(cluster.acknowledged_wal)
        await asyncio.sleep(2)
        assert len(cluster.acknowledged_wal) > count, "\n".join(cluster.events)


@pytest.mark.parametrize("raft_leader", "bc")
@pytest.mark.parametrize("link", ["ab", "ac", "bc"])
def test_every_member_keeps_its_quorum_with_one_cut_link(link, raft_leader):
    cluster = SimulatedCluster(0)

    async def cut_link():
        cluster.members["a"].etcd.raft.raft_leader = cluster.members[raft_leader]
        cluster.cut_links.update(list_links(link))
        await assert_commits_continue(cluster, after_s=0)
        assert all(member.etcd.status.has_quorum for member in cluster.members.values())
        assert cluster.members["a"].failover.status.store.unready_member_count > 0
        cluster.cut_links.clear()

    run_in_virtual_time(cluster.run(cut_link))


@pytest.mark.parametrize("seed", range(5))
def test_standby_takes_over_from_a_crashed_primary_that_only_one_peer_reaches(seed):
    cluster = SimulatedCluster(seed)
    cluster.allows_cascading = False

    async def cut_link_and_crash():
        cluster.cut_links.update(list_links("ab"))
        await asyncio.sleep(5)
        database = cluster.members["a"].database
        database.append_record(database.files.get_position()[0])
        database.stop_server()
        await assert_commits_continue(cluster, after_s=10)
        cluster.cut_links.clear()

    run_in_virtual_time(cluster.run(cut_link_and_crash))


def test_primary_whose_wal_reaches_no_standby_is_replaced():
    cluster = SimulatedCluster(0)

    async def block_replication():
        cluster.cut_links.update(list_links("ab", ["wal"]) + list_links("ac", ["wal"]))
        await assert_commits_continue(cluster, after_s=10)
        cluster.cut_links.clear()

    run_in_virtual_time(cluster.run(block_replication))


def test_standby_that_lags_beyond_the_retained_wal_copies_the_new_primary():
    cluster = SimulatedCluster(0)

    async def lose_primary():
        cluster.cut_links.update(list_links("ac", ["wal"]))
        await asyncio.sleep(5)
        cluster.members["a"].kill()
        cluster.members["b"].database.first_retained_lsn = len(cluster.acknowledged_wal)
        await assert_commits_continue(cluster, after_s=35)
        cluster.cut_links.clear()
        cluster.members["a"].start()

    run_in_virtual_time(cluster.run(lose_primary))


def test_commits_survive_the_loss_of_a_disk_while_the_old_primary_copies_it():
    cluster = SimulatedCluster(0)
    old_primary, new_primary, _ = cluster.members.values()

    async def lose_source():
        cluster.cut_links.update(list_links("ac", ["wal"]) + list_links("bc", ["wal"]))
        await asyncio.sleep(5)
        old_primary.database.append_record(old_primary.database.files.get_position()[0])
        old_primary.kill()
        await asyncio.sleep(5)
        old_primary.start()
        while old_primary.database.files.wal:
            await asyncio.sleep(0.01)
        new_primary.kill()
        new_primary.database.files = Files()
        cluster.cut_links.clear()
        new_primary.start()

    run_in_virtual_time(cluster.run(lose_source))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesGroup(AssertionError),
    reason="A restarted member could have an old disk, so it waits",
)
def test_commits_continue_after_an_unclean_restart_while_another_member_is_down():
    cluster = SimulatedCluster(0)

    async def restart_second_member():
        for name in "bc":
            cluster.members[name].kill()
        cluster.members["b"].start()
        await assert_commits_continue(cluster, after_s=60)
        cluster.members["c"].start()

    run_in_virtual_time(cluster.run(restart_second_member))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesGroup(AssertionError),
    reason="Only the lost member can hold the last commits",
)
def test_commits_continue_after_a_crash_of_postgres_just_as_another_member_is_lost():
    cluster = SimulatedCluster(0)

    async def crash_primary():
        cluster.members["c"].kill()
        cluster.members["a"].database.stop_server()
        await assert_commits_continue(cluster, after_s=60)
        cluster.members["c"].start()

    run_in_virtual_time(cluster.run(crash_primary))


def test_commits_continue_after_a_full_disk_on_the_standby_while_another_member_is_down():
    cluster = SimulatedCluster(0)
    _, standby, stopped = cluster.members.values()

    async def crash_etcd_and_postgres():
        stopped.kill()
        await asyncio.sleep(5)
        standby.etcd.crash()
        standby.database.stop_server()
        await assert_commits_continue(cluster, after_s=60)
        stopped.start()

    run_in_virtual_time(cluster.run(crash_etcd_and_postgres))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesGroup(AssertionError),
    reason="etcd resumes on its data only under the same supervisor",
)
def test_commits_continue_after_a_restart_with_a_full_disk_while_another_member_is_down():
    cluster = SimulatedCluster(0)
    _, standby, stopped = cluster.members.values()

    async def restart_full_standby():
        stopped.kill()
        await asyncio.sleep(5)
        standby._context.is_disk_full = lambda: True  # `start` replaces the context.
        standby.etcd.crash()
        standby.database.stop_server()
        await asyncio.sleep(10)
        await standby.stop()
        standby.start()
        await assert_commits_continue(cluster, after_s=60)
        stopped.start()

    run_in_virtual_time(cluster.run(restart_full_standby))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesGroup(AssertionError),
    reason="That member can hold commits that an old disk lacks",
)
def test_commits_continue_after_a_power_loss_if_an_undamaged_member_cannot_start():
    cluster = SimulatedCluster(0)

    async def restart_members():
        for member in cluster.members.values():
            member.kill()
        cluster.members["c"].patroni_pause_count += 1  # Its PostgreSQL does not start.
        for member in cluster.members.values():
            member.start()
        await assert_commits_continue(cluster, after_s=60)
        cluster.members["c"].patroni_pause_count -= 1

    run_in_virtual_time(cluster.run(restart_members))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesGroup(AssertionError),
    reason="A member with an unconfirmed promotion needs both peers",
)
def test_commits_continue_after_a_crash_during_a_promotion_while_another_member_is_down():
    cluster = SimulatedCluster(0)
    *databases, _ = (member.database for member in cluster.members.values())

    async def crash_primary_and_candidate():
        cluster.members["c"].kill()
        await asyncio.sleep(5)
        databases[0].stop_server()
        while not (candidates := [d for d in databases if d.is_primary]):
            await asyncio.sleep(0.01)
        candidates[0].stop_server()
        await assert_commits_continue(cluster, after_s=60)
        cluster.members["c"].start()

    run_in_virtual_time(cluster.run(crash_primary_and_candidate))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesGroup(AssertionError),
    reason="A deposed primary has no vote until it has caught up",
)
def test_commits_continue_if_the_primary_is_lost_just_after_its_predecessor_returns():
    cluster = SimulatedCluster(1)  # Half of the seeds show it.

    async def lose_successor():
        cluster.cut_links.update(list_links("ab") + list_links("ac"))
        await asyncio.sleep(10)
        [successor] = [m for m in map(cluster.members.get, "bc") if m.database.is_primary]
        cluster.cut_links.clear()
        await asyncio.sleep(0.5)
        successor.kill()
        await assert_commits_continue(cluster, after_s=60)
        successor.start()

    run_in_virtual_time(cluster.run(lose_successor))
