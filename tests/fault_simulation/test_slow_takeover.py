"""Takeovers that outlast a lease, in whole fleets on virtual time."""

import pytest

from plas.scheduler.server import driver
from plas.scheduler.server.leases import LEASE_S
from plas.scheduler.shard import Shard
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


def record_owners(fleet, monkeypatch, get_pause_s):
    """Restart the schedulers, and return the growing list of the shard's owners.

    Each owner pauses in its replay for `get_pause_s(len(owners))`.
    """
    create_shard, owners = driver.Shard, []

    def replay_log(*arguments, **options):
        owners.append(fleet.simulation.running_process)
        if pause_s := get_pause_s(len(owners)):
            owners[-1].pause(pause_s)
        return create_shard(*arguments, **options)

    monkeypatch.setattr(driver, "Shard", replay_log)
    fleet.stop(0, ["scheduler"])
    fleet.start()
    fleet.simulation.run_for(10)
    return owners


@pytest.mark.parametrize("replay_s", [LEASE_S / 2, LEASE_S * 2, LEASE_S * 5])
def test_slow_replay_causes_no_further_takeover(start_fleet, monkeypatch, replay_s):
    """Callbacks take no virtual time, so a pause stands for each event of the replay."""
    fleet, step_s = start_fleet(), 0.05
    owners = record_owners(fleet, monkeypatch, lambda count: 0)
    take_over_programs = Shard.take_over_programs

    def take_over_slowly(shard, replay):
        for _ in range(round(replay_s / step_s)):
            owners[-1].pause(step_s)
            yield driver.MAX_TAKEOVER_BYTES_PER_EVENT
        yield from take_over_programs(shard, replay)

    def record_attach_state(_monitor, shard):
        attach_states.append(shard.pools.is_attaching(clocks[-1]()))

    def create_shard(server, *arguments):
        clocks.append(server.read_clock)
        return original_create_shard(server, *arguments)

    attach_states, clocks = [], []
    original_create_shard = driver.SchedulerServer._create_shard
    monkeypatch.setattr(driver.SchedulerServer, "_create_shard", create_shard)
    monkeypatch.setattr(driver.CellMonitor, "restore_lost_nodes", record_attach_state)
    monkeypatch.setattr(Shard, "take_over_programs", take_over_slowly)
    [first_owner] = owners
    first_owner.pause(LEASE_S * 1.5)
    fleet.simulation.run_for(60)
    assert len(owners) == 2
    assert attach_states == [True]


def test_pause_during_a_takeover_does_not_delay_the_next_failover(start_fleet, monkeypatch):
    fleet = start_fleet()
    owners = record_owners(fleet, monkeypatch, lambda count: 20 if count == 2 else 0)
    owners[0].pause(LEASE_S * 1.5)
    fleet.simulation.run_for(30)
    assert len(owners) == 3
    owners[-1].pause(60)
    fleet.simulation.run_for(2 * LEASE_S)
    assert len(owners) == 4


def test_pauses_during_two_takeovers_do_not_delay_the_next_failover(start_fleet, monkeypatch):
    fleet = start_fleet()
    owners = record_owners(fleet, monkeypatch, lambda count: {2: 20, 3: 200}.get(count))
    owners[0].pause(LEASE_S * 1.5)
    fleet.simulation.run_for(30 + 2 * LEASE_S)
    if len(owners) < 3:
        pytest.fail("both paused takeovers must have begun")
    assert len(owners) == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second stall resembles a pause")
def test_shard_settles_if_each_owner_stalls_again_after_its_first_commit(start_fleet, monkeypatch):
    """With little CPU time, the backlog of a takeover also blocks the event loop for a lease."""
    fleet, replay_s = start_fleet(), 2 * LEASE_S
    simulation = fleet.simulation

    def schedule_stalls(owner_count):
        if owner_count == 1:
            return 0
        owner = simulation.running_process
        simulation.call_at(simulation.now + replay_s + 0.3, owner.pause, LEASE_S * 1.5)
        return replay_s

    owners = record_owners(fleet, monkeypatch, schedule_stalls)
    owners[0].pause(LEASE_S * 1.5)
    simulation.run_for(60)
    assert len(owners) <= 4
