"""Takeovers that outlast a lease, in whole fleets on virtual time."""

import pytest

from plas.scheduler.server import driver
from plas.scheduler.server.leases import LEASE_S
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


@pytest.mark.parametrize("replay_s", [LEASE_S / 2, LEASE_S * 2, LEASE_S * 5])
def test_shard_settles_on_one_owner_after_a_pause(start_fleet, monkeypatch, replay_s):
    """Callbacks take no virtual time, so a pause stands for the replay on the event loop."""
    fleet, create_shard, owners = start_fleet(), driver.Shard, []

    def replay_log(*arguments, **options):
        owners.append(fleet.simulation.running_process)
        if len(owners) > 1:
            owners[-1].pause(replay_s)
        return create_shard(*arguments, **options)

    monkeypatch.setattr(driver, "Shard", replay_log)
    fleet.stop(0, ["scheduler"])
    fleet.start()
    fleet.simulation.run_for(10)
    [first_owner] = owners
    first_owner.pause(LEASE_S * 1.5)
    fleet.simulation.run_for(60)
    assert len(owners) - 1 in (1, 2)
