"""Retention counts only the time in which a client can read its results."""

import pytest
from msgspec.structs import replace

from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.test_stale_stores import Fleet

start_fleet = test_stale_stores.start_fleet

RETENTION_S = 30
SHARD_COMMITS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a shard that commits is in service"
)


def create_fleet_with_retention(simulation, data_directory, identity, config, *arguments):
    config = replace(config, retention_s=RETENTION_S)
    return Fleet(simulation, data_directory, identity, config, *arguments)


@pytest.mark.parametrize("role", ["scheduler", pytest.param("gateway", marks=SHARD_COMMITS)])
def test_results_outlast_an_outage_of_every_node_of_a_role(start_fleet, role):
    fleet = start_fleet(1, create_fleet_with_retention)
    results = fleet.run_calls()
    fleet.stop(roles=[role])
    fleet.simulation.run_for(2 * RETENTION_S)
    fleet.start(roles=[role])
    fleet.simulation.run_for(RETENTION_S / 2)
    assert fleet.send_requests("GET", "/calls/c0") == results
