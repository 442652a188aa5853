"""A reset shortens a host's timeout only if the host has exited, in fleets on virtual time."""

import pytest

from plas.protocol.settings import DISCONNECTED_HOST_TIMEOUT_S, HOST_LEASE_S
from plas.scheduler.core.reports import ReportHandler
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


@pytest.mark.parametrize("has_exited", [False, True])
def test_timeout_after_a_reset(start_fleet, monkeypatch, has_exited):
    links, handle_reports = [], ReportHandler.handle_reports

    def record_link(handler, link, *arguments):
        links.append(link)
        handle_reports(handler, link, *arguments)

    monkeypatch.setattr(ReportHandler, "handle_reports", record_link)
    fleet = start_fleet()
    host = fleet.processes[fleet.list_specs(0, ["engine"])[0].name]
    sockets = fleet.simulation.sockets
    main_transports = {}
    for transport in sockets.transports:
        if transport.peer.process is host:
            main_transports.setdefault(transport.process, transport)
    for scheduler, transport in main_transports.items():
        sockets.blocked.add((scheduler.name, host.name))
        transport.close(ConnectionResetError())
    if has_exited:
        host.kill()
    fleet.simulation.run_for(0.1)
    link = links[-1]
    assert link.peer is None
    remaining_s = link.timeout_s - link.heartbeat_age_s
    assert remaining_s <= DISCONNECTED_HOST_TIMEOUT_S if has_exited else remaining_s >= HOST_LEASE_S
