"""An open bug in which two servers run one call at the same time."""

import pytest

from tests.balancing.test_failure_costs import OUTPUT_TOKENS, fleet, start_spare_host
from tests.fault_simulation.fleet.servers import ServerDeployment
from tests.known_issues.marks import check_promise, parametrize_trigger

__all__ = ["fleet"]


@pytest.fixture
def servers(monkeypatch):
    """Return the list of the servers that the fleet starts."""
    servers, create_engine = [], ServerDeployment._create_engine

    def record_server(*arguments):
        servers.append(create_engine(*arguments))
        return servers[-1]

    monkeypatch.setattr(ServerDeployment, "_create_engine", record_server)
    return servers


@parametrize_trigger("is_paused", "a paused host cannot abort its requests")
def test_retry_starts_only_after_the_first_request_has_stopped(servers, fleet, is_paused):
    fleet.start_calls(["p"], 2 * OUTPUT_TOKENS)
    start_spare_host(fleet)
    fleet.targets["host"].pause(20) if is_paused else fleet.targets["host"].kill()
    fleet.run_for(8)
    assert [host for host, _, _ in fleet.dispatches] == ["host-0", "host-1"]
    with check_promise():
        assert [bool(server._completions) for server in servers] == [False, True]
