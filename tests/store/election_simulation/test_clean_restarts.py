"""Clean restarts of a member while another one is lost."""

import asyncio
from copy import copy

import pytest

from tests.store.election_simulation.cluster import (
    CHANNELS,
    FAULT_PHASE_S,
    RECOVERY_TIMEOUT_S,
    SimulatedCluster,
    find_violation,
    run_in_virtual_time,
)
from tests.store.election_simulation.test_scenarios import assert_commits_continue, list_links
from tests.store.election_simulation.test_sole_standby import isolate_members_and_crash_primaries


@pytest.mark.parametrize("has_old_disk", [False, True])
@pytest.mark.parametrize("names", ["aab", "bba"])
@pytest.mark.parametrize(("lag_record_count", "timeout_s"), [(100, 10), (3000, RECOVERY_TIMEOUT_S)])
def test_commits_continue_after_clean_restarts_while_a_member_is_down(
    names, has_old_disk, lag_record_count, timeout_s
):
    cluster = SimulatedCluster(0)

    async def restart_members():
        cluster.members["c"].kill()
        for member in map(cluster.members.get, names):
            old_files = copy(member.database.files)
            await asyncio.sleep(5)
            await member.stop()
            if has_old_disk:
                member.database.files = old_files
            member.start()
            await assert_commits_continue(cluster, after_s=10)
        cluster.max_lag_record_count = lag_record_count
        cluster.members["c"].start()
        await cluster.wait_for_recovery(timeout_s)

    run_in_virtual_time(cluster.run(restart_members))


@pytest.mark.parametrize("delay_s", [0, 1])
def test_commits_continue_if_the_primary_restarts_just_after_the_loss_of_a_member(delay_s):
    cluster = SimulatedCluster(0)
    primary, _, lost = cluster.members.values()

    async def restart_primary():
        lost.kill()
        await asyncio.sleep(delay_s)
        await primary.stop()
        primary.start()
        await assert_commits_continue(cluster, after_s=10)
        lost.start()

    run_in_virtual_time(cluster.run(restart_primary))


@pytest.mark.parametrize("seed", range(3))
def test_standbys_elect_a_primary_after_a_partition_during_which_the_primary_stopped(seed):
    cluster = SimulatedCluster(seed)

    async def stop_primary_during_partition():
        cluster.cut_links.update(list_links("ac") + list_links("bc"))
        await asyncio.sleep(20)
        await cluster.members["a"].stop()
        cluster.cut_links.clear()
        await assert_commits_continue(cluster, after_s=30)  # Includes the catch-up of `c`.
        cluster.members["a"].start()

    run_in_virtual_time(cluster.run(stop_primary_during_partition))


async def restart_members_among_other_faults(cluster):
    async def restart_members():
        for _ in range(FAULT_PHASE_S // 5):
            await asyncio.sleep(cluster.rng.uniform(0.1, 8))
            member = cluster.members[cluster.rng.choice("abc")]
            await cluster.restart_cleanly(member, cluster.rng.uniform(0.1, 2))

    await asyncio.gather(isolate_members_and_crash_primaries(cluster), restart_members())


@pytest.mark.parametrize("seed", range(20))
def test_commits_survive_clean_restarts_on_any_disk_among_random_faults(seed):
    assert find_violation(seed, restart_members_among_other_faults) is None


async def crash_etcd_among_other_faults(cluster):
    async def crash_etcd():
        for _ in range(FAULT_PHASE_S // 4):
            await asyncio.sleep(cluster.rng.uniform(0.1, 8))
            if (etcd := cluster.members[cluster.rng.choice("abc")].etcd).identity:
                etcd.crash()

    await asyncio.gather(restart_members_among_other_faults(cluster), crash_etcd())


@pytest.mark.parametrize("seed", range(10))
def test_commits_survive_crashes_of_etcd_among_random_faults(seed):
    assert find_violation(seed, crash_etcd_among_other_faults) is None


@pytest.mark.parametrize("name", "ab")
@pytest.mark.parametrize("delay_s", [0, 0.5])
def test_commits_continue_if_etcd_crashes_just_after_a_member_is_cut_off(name, delay_s):
    cluster = SimulatedCluster(0)

    async def crash_etcd():
        cluster.cut_links.update((peer, "c", channel) for peer in "ab" for channel in CHANNELS)
        await asyncio.sleep(delay_s)
        cluster.members[name].etcd.crash()
        await assert_commits_continue(cluster, after_s=10)
        assert cluster.members[name].etcd.status.has_quorum
        cluster.cut_links.clear()

    run_in_virtual_time(cluster.run(crash_etcd))


def crash_etcd_repeatedly(etcd, crash_count):
    """Crash it now, and at each resumption in its session, up to a total of `crash_count`."""
    status, watch_quorum, crashes = etcd.status, etcd._watch_quorum, iter(range(1, crash_count))

    async def crash_at_start(process):
        if etcd.status is status and next(crashes, None):
            etcd.crash()
        await watch_quorum(process)

    etcd._watch_quorum = crash_at_start
    etcd.crash()


@pytest.mark.parametrize("name", "ab")
def test_commits_continue_after_repeated_crashes_of_etcd_while_a_member_is_down(name):
    cluster = SimulatedCluster(0)

    async def crash_etcd():
        cluster.members["c"].kill()
        crash_etcd_repeatedly(cluster.members[name].etcd, 3)
        await assert_commits_continue(cluster, after_s=20)
        assert cluster.members[name].etcd.status.has_quorum
        cluster.members["c"].start()

    run_in_virtual_time(cluster.run(crash_etcd))


def test_etcd_that_cannot_resume_rejoins_if_only_a_link_is_cut():
    cluster = SimulatedCluster(0)

    async def crash_etcd():
        cluster.cut_links.update(list_links("bc"))
        crash_etcd_repeatedly(cluster.members["b"].etcd, 1000)
        await assert_commits_continue(cluster, after_s=20)
        assert cluster.members["b"].etcd.status.has_quorum
        cluster.cut_links.clear()

    run_in_virtual_time(cluster.run(crash_etcd))


def fill_disk(member, stops_etcd):
    """Its statuses continue, and its supervisor keeps trying to start etcd."""
    member._context.is_disk_full = lambda: True
    for task in (member.task, *member._patroni_tasks):
        task.cancel()
    member.database.stop_server()
    if stops_etcd:
        crash_etcd_at_each_start(member.etcd)


def crash_etcd_at_each_start(etcd):
    watch_quorum = etcd._watch_quorum

    async def crash_at_start(process):
        etcd.crash()
        await watch_quorum(process)

    etcd._watch_quorum = crash_at_start
    etcd.crash()


@pytest.mark.parametrize("stops_etcd", [False, True])
@pytest.mark.parametrize("fault", ["restart", "etcd crash"])
@pytest.mark.parametrize("names", ["ab", "ba"])
def test_commits_continue_beside_a_member_with_a_full_disk(names, fault, stops_etcd):
    cluster = SimulatedCluster(0)
    full = cluster.members["c"]

    async def inject_faults():
        fill_disk(full, stops_etcd)
        for member in map(cluster.members.get, names):
            await asyncio.sleep(30)
            if fault == "restart":
                await member.stop()
                member.start()
            else:
                member.etcd.crash()
            await assert_commits_continue(cluster, after_s=30)
        cluster.max_lag_record_count = 100
        full.kill()
        full.start()

    run_in_virtual_time(cluster.run(inject_faults))


async def fill_disk_among_other_faults(cluster):
    async def fill_and_free_disk():
        await asyncio.sleep(cluster.rng.uniform(0, 10))
        if (member := cluster.members[cluster.rng.choice("abc")]).task is None:
            return
        context = member._context
        context.is_disk_full = lambda: True
        await asyncio.sleep(cluster.rng.uniform(1, 25))
        context.is_disk_full = lambda: False

    await asyncio.gather(crash_etcd_among_other_faults(cluster), fill_and_free_disk())


@pytest.mark.parametrize("seed", range(10))
def test_commits_survive_a_full_disk_among_random_faults(seed):
    assert find_violation(seed, fill_disk_among_other_faults) is None
