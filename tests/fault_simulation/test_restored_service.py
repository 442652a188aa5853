"""A restored store charges the attempts that were open at its backup."""

import pytest

from plas.protocol.engines import Dispatch
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import send_request
from tests.fault_simulation.test_recovery import STATEFUL_ROLES
from tests.fault_simulation.test_stale_stores import ROLES
from tests.scheduler import conftest as scheduler_fixtures

start_fleet = test_stale_stores.start_fleet
build_harness, harness = scheduler_fixtures.build_harness, scheduler_fixtures.harness


def fetch_body(fleet, path):
    return send_request(fleet, Request("GET", path, {}, None), 60).body


def wait_for_service_us(fleet):
    """Return the service of the program `p` after the end of its call."""
    fleet.send_requests("GET", "/calls/c0?wait_s=60", ["p"])
    program = fetch_body(fleet, "/v1/programs/p")
    assert program["open_calls"] == []
    return program["attained_service"]["service_us"]


@pytest.mark.parametrize("stopped_roles", [ROLES, STATEFUL_ROLES], ids=["new_host", "same_host"])
def test_attempt_that_ended_after_the_backup_is_charged_its_ceiling(start_fleet, stopped_roles):
    fleet = start_fleet()
    fleet.send_requests("PUT", "/calls/c0?wait_s=0", ["p"], tokens=1000)
    fleet.simulation.run_for(3)
    backup_path = fleet.back_up(0)
    ceiling_us = fetch_body(fleet, "/v1/programs/p")["attained_service"]["service_us"]
    first_service_us = wait_for_service_us(fleet)
    assert 0 < first_service_us < ceiling_us
    fleet.stop(0, stopped_roles)
    fleet.restore(0, backup_path)
    fleet.start(0, ["store"])
    fleet.recover()
    fleet.start()
    service_us = wait_for_service_us(fleet)
    [usage] = fetch_body(fleet, "/v1/usage")["tenants"]
    assert usage["unreported_service_us"] == ceiling_us
    assert service_us == ceiling_us + usage["service_us"]


@pytest.mark.parametrize("later_version", [1, 2])
def test_unreceived_dispatch_is_charged_only_after_a_later_recovery(harness, later_version):
    harness.shard.hosts.recovery_version = 1
    harness.submit("c0")
    [first] = harness.host.take_commands(Dispatch)
    harness.fail_over()
    harness.shard.hosts.recovery_version = later_version
    harness.host.attach()
    harness.advance(1, harness.host)
    [second] = harness.host.take_commands(Dispatch)
    [program] = harness.shard.programs.live.values()
    expected = (1, 0) if later_version == 1 else (2, first.ceiling_us)
    assert (second.attempt, program.record.settled_service_us) == expected
