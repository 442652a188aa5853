"""Crashes of PostgreSQL while its supervisor waits for a delayed reply."""

import asyncio
from unittest.mock import patch

import pytest

from plas.deploy.member.context import wait_until
from tests.store.election_simulation.cluster import SimulatedCluster, run_in_virtual_time


def delay_results(target, method_name, delay_s):
    method = getattr(target, method_name)

    async def call_with_delay(*arguments):
        result = await method(*arguments)
        await asyncio.sleep(delay_s)
        return result

    return patch.object(target, method_name, side_effect=call_with_delay)


@pytest.mark.parametrize("seed", range(3))
def test_candidate_is_not_promoted_on_its_status_from_before_a_crash(seed):
    cluster = SimulatedCluster(seed)
    primary, *standbys = cluster.members.values()

    async def crash_candidate():
        await asyncio.sleep(5)
        for standby in standbys:
            standby.patroni_pause_count += 1
        primary.kill()
        await wait_until(lambda: cluster.leader != primary.name)
        database = cluster.members[cluster.leader].database
        with delay_results(database, "read_status", delay_s=1.2) as read_status:
            await wait_until(lambda: read_status.called)
            database.stop_server()
            database.files.wal = database.files.wal[:-20]
            database.started_at = next(cluster.numbers)
            for standby in standbys:
                standby.patroni_pause_count -= 1
            await asyncio.sleep(10)
        primary.start()

    run_in_virtual_time(cluster.run(crash_candidate))


def test_standby_is_not_caught_up_at_a_position_from_before_a_crash():
    cluster = SimulatedCluster(0)
    standby = cluster.members["b"]

    async def crash_during_leader_check():
        standby.database.stop_server()
        with delay_results(standby.etcd, "confirm_value", delay_s=10) as confirm_value:
            await wait_until(lambda: confirm_value.called)
        old_wal = standby.database.files.wal
        await asyncio.sleep(9)
        acknowledged_count = len(cluster.acknowledged_wal)
        standby.database.stop_server()
        standby.database.files.wal = old_wal
        await wait_until(standby.is_caught_up)
        assert len(standby.database.files.wal) >= acknowledged_count

    run_in_virtual_time(cluster.run(crash_during_leader_check))
