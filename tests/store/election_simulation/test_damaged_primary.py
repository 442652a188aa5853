"""A primary that has read a damaged page gives way without risking a commit."""

import asyncio

import pytest

from tests.store.election_simulation.cluster import (
    FAULT_PHASE_S,
    SimulatedCluster,
    run_in_virtual_time,
)
from tests.store.election_simulation.member import Files
from tests.store.election_simulation.test_scenarios import assert_commits_continue, list_links


@pytest.mark.parametrize("seed", range(3))
def test_standby_replaces_a_damaged_primary(seed):
    cluster = SimulatedCluster(seed)
    member = cluster.members["a"]

    async def damage_primary():
        damaged_files, member.database.is_damaged = member.database.files, True
        await assert_commits_continue(cluster, after_s=10)
        assert not member.database.is_primary
        assert member.database.files is not damaged_files

    run_in_virtual_time(cluster.run(damage_primary))


@pytest.mark.parametrize("delay_s", [0.5 * step for step in range(1, 15)])
def test_commits_survive_a_lost_disk_beside_a_lagging_standby(delay_s):
    cluster = SimulatedCluster(0)
    primary, standby, _ = cluster.members.values()

    async def damage_primary_and_lose_disk():
        cluster.cut_links.update(list_links("ac", ["wal"]) + list_links("bc", ["wal"]))
        await asyncio.sleep(3)
        primary.database.is_damaged = True
        await asyncio.sleep(delay_s)
        standby.kill()
        standby.database.files = Files()
        cluster.cut_links.clear()
        standby.start()

    run_in_virtual_time(cluster.run(damage_primary_and_lose_disk))


@pytest.mark.parametrize("seed", range(20))
def test_commits_survive_damaged_pages_among_random_faults(seed):
    cluster = SimulatedCluster(seed)

    async def damage_primaries():
        for _ in range(FAULT_PHASE_S // 4):
            for member in cluster.members.values():
                member.database.is_damaged |= member.database.is_primary
            await asyncio.sleep(4)

    async def inject_faults():
        await asyncio.gather(damage_primaries(), cluster.inject_random_faults())

    run_in_virtual_time(cluster.run(inject_faults))


@pytest.mark.parametrize("seed", range(5))
def test_standby_replaces_a_damaged_primary_that_an_empty_member_cannot_copy(seed):
    cluster = SimulatedCluster(seed)
    damaged, intact, empty = cluster.members.values()

    async def damage_primary_and_lose_disk():
        empty.kill()
        empty.database.files = Files()
        empty.patroni_pause_count += 1
        empty.start()
        async with asyncio.timeout(300):
            while not intact.database.is_primary:
                damaged.database.is_damaged |= damaged.database.is_primary
                await asyncio.sleep(0.1)
        empty.patroni_pause_count -= 1

    run_in_virtual_time(cluster.run(damage_primary_and_lose_disk))


@pytest.mark.parametrize("seed", range(10))
def test_damaged_primary_with_unreplicated_wal_gives_way_beside_an_empty_member(seed):
    cluster = SimulatedCluster(seed)
    cluster.allows_cascading = False
    damaged, intact, empty = cluster.members.values()
    database, stop_server = damaged.database, damaged.database.stop_server

    def write_record_and_stop_server():
        if database.is_primary:
            database.append_record(database.files.get_position()[0])
        stop_server()

    async def damage_primary_and_lose_disk():
        empty.kill()
        empty.database.files = Files()
        empty.patroni_pause_count += 1
        empty.start()
        await asyncio.sleep(3)
        database.stop_server = write_record_and_stop_server
        async with asyncio.timeout(20):
            while not intact.database.is_primary:
                database.is_damaged |= database.is_primary
                await asyncio.sleep(0.1)
        empty.patroni_pause_count -= 1

    run_in_virtual_time(cluster.run(damage_primary_and_lose_disk))


@pytest.mark.parametrize("names", ["b", "bc"])
def test_damaged_standbys_copy_the_primary_while_commits_continue(names):
    cluster = SimulatedCluster(0)
    databases = [cluster.members[name].database for name in names]

    async def damage_standbys():
        damaged_files = [database.files for database in databases]
        for database in databases:
            database.is_damaged = True
        await asyncio.sleep(0.3)
        assert cluster.members["a"].failover.status.store.unready_member_count == len(names)
        await assert_commits_continue(cluster, after_s=0)
        for database, files in zip(databases, damaged_files, strict=True):
            assert database.files is not files

    run_in_virtual_time(cluster.run(damage_standbys))


def test_damaged_standby_keeps_its_data_while_the_third_member_is_down():
    cluster = SimulatedCluster(0)
    _, damaged, stopped = cluster.members.values()

    async def stop_member_and_damage_standby():
        stopped.kill()
        await asyncio.sleep(3)
        damaged_files, damaged.database.is_damaged = damaged.database.files, True
        await assert_commits_continue(cluster, after_s=0)
        assert damaged.database.files is damaged_files
        stopped.start()
        await assert_commits_continue(cluster, after_s=0)
        assert damaged.database.files is not damaged_files

    run_in_virtual_time(cluster.run(stop_member_and_damage_standby))
