"""Crashes of the primary's PostgreSQL while one member is lost."""

import asyncio

import pytest

from plas.deploy.member import election
from plas.deploy.member.context import wait_until
from tests.store.election_simulation.cluster import (
    FAULT_PHASE_S,
    SimulatedCluster,
    find_violation,
    run_in_virtual_time,
)
from tests.store.election_simulation.test_scenarios import assert_commits_continue, list_links


def list_primaries(cluster):
    return [member for member in cluster.members.values() if member.database.is_primary]


@pytest.mark.parametrize("lost_record_count", [0, 10])
@pytest.mark.parametrize("seed", range(3))
def test_commits_continue_after_crashes_while_another_member_is_down(seed, lost_record_count):
    cluster = SimulatedCluster(seed)

    async def crash_primaries():
        cluster.members["c"].kill()
        await asyncio.sleep(5)
        for _ in range(2):
            [primary] = list_primaries(cluster)
            primary.database.stop_server()
            files = primary.database.files
            files.wal = files.wal[: len(files.wal) - lost_record_count]
            await assert_commits_continue(cluster, after_s=10)
        cluster.members["c"].start()

    run_in_virtual_time(cluster.run(crash_primaries))


@pytest.mark.parametrize("seed", range(3))
def test_commits_continue_after_a_second_crash_before_the_election(seed):
    cluster = SimulatedCluster(seed)
    primary, _, stopped = cluster.members.values()

    async def crash_primary_twice():
        stopped.kill()
        await asyncio.sleep(5)
        primary.database.stop_server()
        await wait_until(lambda: primary.failover.status.database.state == "standby")
        primary.database.stop_server()
        primary.database.files.wal = primary.database.files.wal[:-10]
        await assert_commits_continue(cluster, after_s=10)
        stopped.start()

    run_in_virtual_time(cluster.run(crash_primary_twice))


def test_former_primary_that_has_acknowledged_commits_loses_its_vote_in_a_second_crash():
    cluster = SimulatedCluster(0)
    crashed, lagging, current = cluster.members.values()

    async def crash_as_primary_and_as_standby():
        cluster.cut_links.update(list_links("ac") + list_links("bc"))
        await asyncio.sleep(5)
        crashed.database.stop_server()
        crashed.database.files.wal = crashed.database.files.wal[:-10]
        cluster.cut_links.clear()
        await cluster.wait_for_recovery()
        crashed.flush_s, lagging.flush_s = 0.1, 2.0
        cluster.cut_links.update(list_links("ab", ["wal"]))
        await asyncio.sleep(30)
        assert list_primaries(cluster) == [current]
        assert crashed.failover.status.former_sole_standby
        crashed.flush_s = lagging.flush_s = current.flush_s
        await cluster.wait_for_recovery()
        cluster.cut_links.update(list_links("bc", ["wal"]))
        await asyncio.sleep(1.5)
        current.kill()
        assert len(cluster.acknowledged_wal) > len(lagging.database.files.wal)
        crashed.database.stop_server()
        crashed.database.files.wal = lagging.database.files.wal
        cluster.cut_links.clear()
        await asyncio.sleep(30)
        assert not list_primaries(cluster)
        current.start()

    run_in_virtual_time(cluster.run(crash_as_primary_and_as_standby))


@pytest.mark.parametrize("has_returned", [False, True])
def test_no_election_omits_the_only_member_that_has_a_commit(has_returned):
    cluster = SimulatedCluster(0)
    primary, lagging, current = cluster.members.values()

    async def shorten_wal():
        if has_returned:
            cluster.cut_links.update(list_links("ac"))
            await asyncio.sleep(5)
            cluster.cut_links.clear()
            await asyncio.sleep(10)
        cluster.cut_links.update(list_links("ab", ["wal"]))
        await asyncio.sleep(1.5)
        current.kill()
        await asyncio.sleep(0 if has_returned else 3)
        assert len(cluster.acknowledged_wal) > len(lagging.database.files.wal)
        primary.database.stop_server()
        primary.database.files.wal = lagging.database.files.wal
        cluster.cut_links.clear()
        await asyncio.sleep(60)
        assert not list_primaries(cluster)
        current.start()

    run_in_virtual_time(cluster.run(shorten_wal))


def test_standby_replaces_a_damaged_primary_while_another_member_is_down():
    cluster = SimulatedCluster(0)
    damaged, intact, stopped = cluster.members.values()

    async def stop_member_and_damage_primary():
        stopped.kill()
        await asyncio.sleep(3)
        damaged.database.is_damaged = True
        await assert_commits_continue(cluster, after_s=10)
        assert list_primaries(cluster) == [intact]
        stopped.start()

    run_in_virtual_time(cluster.run(stop_member_and_damage_primary))


async def isolate_members_and_crash_primaries(cluster):
    async def isolate_members():
        for _ in range(FAULT_PHASE_S // 8):
            isolated, *names = cluster.rng.sample("abc", 3)
            for links, duration_s in (
                (list_links(names, ["wal"]), cluster.rng.uniform(0, 1)),
                (list_links(isolated + names[0]) + list_links(isolated + names[1]), 7),
            ):
                cluster.cut_links.update(links)
                await asyncio.sleep(duration_s)
                cluster.cut_links.subtract(links)

    async def crash_primaries():
        for _ in range(FAULT_PHASE_S // 4):
            await asyncio.sleep(cluster.rng.uniform(0, 8))
            for member in list_primaries(cluster):
                await cluster._crash_postgres(member, 0)

    cluster._event_fault_probability = 0.1
    await asyncio.gather(cluster.inject_random_faults(), isolate_members(), crash_primaries())


@pytest.mark.parametrize("seed", range(20))
def test_commits_survive_crashes_beside_an_isolated_member_among_random_faults(seed):
    assert find_violation(seed, isolate_members_and_crash_primaries) is None


def test_simulation_finds_a_crashed_primary_that_votes_without_a_proof(monkeypatch):
    monkeypatch.setattr(
        election, "_are_former_commits_intact", lambda member, _: bool(member.former_sole_standby)
    )
    assert any(find_violation(seed, isolate_members_and_crash_primaries) for seed in range(1000))
