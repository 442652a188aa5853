"""No call is retried while its first engine host still has a lease."""

import pytest

from plas.protocol.engines import Dispatch
from plas.protocol.settings import HEARTBEAT_INTERVAL_S, HOST_LEASE_S
from plas.scheduler.server.leases import LEASE_S, LeaseTable
from tests.scheduler.test_leases import observe_silent_peer

TIMEOUT_S = 30.0


def measure_retry_delay_s(harness, responsive_host):
    started_at = harness.now
    while not responsive_host.take_commands(Dispatch):
        if harness.now - started_at > TIMEOUT_S:
            pytest.fail(f"the call was not retried within {TIMEOUT_S} s")
        harness.advance(HEARTBEAT_INTERVAL_S, responsive_host)
    return harness.now - started_at


def measure_takeover_delay_s(table, is_probe_refused):
    """Scheduler 2 owns shard 1 and falls silent."""
    for poll_count in range(round(TIMEOUT_S / HEARTBEAT_INTERVAL_S)):
        observe_silent_peer(table, 1)
        if is_probe_refused:
            for row in table.list_suspected():
                table.mark_dead(row.incarnation)
        if table.plan_owners(2).get(1) == 1:
            return poll_count * HEARTBEAT_INTERVAL_S
    pytest.fail(f"no takeover within {TIMEOUT_S} s")


@pytest.mark.parametrize("is_reset", [False, True])
def test_retry_waits_for_the_lease_of_a_partitioned_host(harness, is_reset):
    harness.submit("c0")
    other_host = harness.add_host()
    if is_reset:
        harness.shard.handle_disconnect(harness.host.peer)
    assert measure_retry_delay_s(harness, other_host) >= HOST_LEASE_S


@pytest.mark.parametrize("is_probe_refused", [False, True])
def test_successor_waits_for_the_last_lease_of_a_partitioned_owner(harness, is_probe_refused):
    """The former owner renews the host's lease for `LEASE_S` after the partition starts."""
    harness.submit("c0")
    table = LeaseTable()
    takeover_delay_s = measure_takeover_delay_s(table, is_probe_refused)
    harness.fail_over()
    harness.shard.hosts.extend_timeouts(table.get_remaining_lease_s(2))
    retry_delay_s = measure_retry_delay_s(harness, harness.add_host())
    assert takeover_delay_s + retry_delay_s >= LEASE_S + HOST_LEASE_S
