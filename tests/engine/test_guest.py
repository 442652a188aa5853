"""A guest's attempts share a server with those of its own shard, but no report or lease."""

import pytest

from plas.engine.adapter.open_requests import QUEUE_TIMEOUT_S
from plas.protocol.engines import Abort, EngineStatus, Finished, Grant, Sampling
from tests.engine.server_harness import LARGE_CEILING_US, Harness


@pytest.fixture
def harness():
    harness = Harness(max_num_seqs=2)
    harness.guest = harness.engine.create_guest(1)
    harness.dispatch_call(7)
    return harness


def test_equal_attempt_ids_of_two_shards_stay_apart(harness):
    harness.dispatch_call(7, guest=harness.guest)
    for engine in (harness.engine, harness.guest):
        for (report,) in (engine.get_work(0.0), engine.snapshot_attempts(0.0)):
            assert (report.engine, report.attempt_id) == (engine.spec.engine, 7)
    harness.dispatch_call(8)
    assert 8 not in harness.open_requests
    harness.guest.handle_command(Abort(1, 7), 0.0)
    assert [(item.attempt_id, item.outcome) for item in harness.guest.reports] == [(7, "aborted")]
    assert (list(harness.open_requests), harness.list_reports(Finished)) == ([7, 8], [])


def test_request_of_a_guest_waits_for_its_own_grant_and_lease(harness):
    harness.dispatch_call(7, guest=harness.guest, ceiling_us=1000)
    assert harness.guest.reports[0].needs_grant
    harness.guest.suspend(0.0)
    harness.guest.handle_command(Grant(1, 7, LARGE_CEILING_US), 0.0)
    assert len(harness.open_requests) == 1
    harness.guest.resume(0.0)
    assert len(harness.open_requests) == 2


def test_guest_is_served_and_timed_out_while_the_shard_of_its_server_is_suspended(harness):
    guest = harness.guest
    harness.engine.suspend(0.0)
    harness.dispatch_call(8)
    for attempt_id in (1, 2):
        harness.dispatch_call(attempt_id, guest=guest)
    assert len(harness.open_requests) == 2
    assert 8 not in harness.open_requests
    while guest.next_event_at <= QUEUE_TIMEOUT_S:
        guest.advance(guest.next_event_at)
    assert [(item.attempt_id, item.outcome) for item in guest.reports] == [(2, "aborted")]


def test_guest_reports_its_streams_that_the_reserve_excludes_also_to_a_new_owner():
    def take_status():
        status = guest.reports.pop()
        assert isinstance(status, EngineStatus)
        guest.reports.clear()
        return status.excluded_tenants, status.excluded_count

    harness = Harness(max_num_seqs=8)
    guest = harness.engine.create_guest(1)
    for attempt_id in range(8):
        harness.dispatch_call(attempt_id, sampling=Sampling(50_000))
    harness.dispatch_call(0, guest=guest, sampling=Sampling(50_000))
    assert take_status() == (("t",), 1)
    guest.snapshot_attempts(0.0)
    assert take_status() == (("t",), 1)
    for attempt_id in range(3):
        harness.complete_request(attempt_id)
    assert take_status() == ((), 0)
