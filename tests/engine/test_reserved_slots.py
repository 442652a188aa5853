"""Long streams cannot be preempted, so one tenant's never take all slots of a large server."""

import pytest

from plas.engine.adapter.timeouts import QUEUE_TIMEOUT_S
from plas.protocol.engines import EngineStatus
from plas.protocol.priority import Priority
from plas.protocol.sampling import Sampling
from tests.engine.server_harness import Harness

PROMOTED = Priority(overdue_in_s=0.0)
LONG = Sampling(50_000)


def start_streams(slot_count, **fields):
    harness = Harness(max_num_seqs=slot_count)
    for attempt_id in range(slot_count):
        harness.dispatch_call(attempt_id, sampling=LONG, priority=PROMOTED, **fields)
        if attempt_id in harness.open_requests:
            harness.generate_tokens(attempt_id, 1)
    return harness


@pytest.mark.parametrize("slot_count", [4, 7, 8, 64])
@pytest.mark.parametrize(
    "fields", [{"tenant": "other"}, {"is_streaming": False}, {"sampling": Sampling(1024)}]
)
def test_promoted_call_gets_a_slot_beside_any_number_of_long_streams(slot_count, fields):
    harness = start_streams(slot_count)
    for attempt_id in (100, 101):
        harness.dispatch_call(attempt_id, **{"sampling": LONG, "priority": PROMOTED} | fields)
        assert attempt_id in harness.open_requests
        harness.complete_request(attempt_id)


@pytest.mark.parametrize(("slot_count", "expected"), [(1, 1), (3, 3), (4, 3), (32, 31), (128, 124)])
def test_long_streams_use_all_slots_but_the_reserve(slot_count, expected):
    assert len(start_streams(slot_count).open_requests) == expected


def test_long_streams_of_many_tenants_leave_the_last_of_several_reserved_slots():
    harness = Harness(max_num_seqs=64)
    for attempt_id in range(64):
        harness.dispatch_call(attempt_id, sampling=LONG, tenant=f"t{attempt_id}")
    assert list(harness.open_requests) == list(range(63))
    status = harness.list_reports(EngineStatus)[-1]
    assert ("t63" in status.excluded_tenants, status.excluded_count) == (True, 1)
    harness.dispatch_call(100, sampling=Sampling(5))
    assert 100 in harness.open_requests


@pytest.mark.parametrize(("slot_count", "stream_count"), [(1, 1), (3, 3), (16, 15), (64, 62)])
def test_bound_rises_as_soon_as_long_streams_can_fill_the_unreserved_slots(
    slot_count, stream_count
):
    harness = Harness(max_num_seqs=slot_count)
    for attempt_id in range(stream_count):
        assert not any(status.blocked_s for status in harness.list_reports(EngineStatus))
        harness.dispatch_call(attempt_id, sampling=LONG, tenant=f"t{attempt_id}", ceiling_us=0)
    assert not harness.open_requests
    assert harness.list_reports(EngineStatus)[-1].blocked_s > 0


def test_excluded_stream_gets_the_next_slot_of_a_long_stream():
    harness = start_streams(8)
    harness.complete_request(0)
    assert 7 in harness.open_requests


def test_excluded_stream_returns_to_its_shard_and_the_bound_covers_it():
    harness = start_streams(8)
    harness.advance_time(QUEUE_TIMEOUT_S)
    assert 7 not in harness.open_requests
    result = harness.get_result(7)
    assert (result.outcome, result.service_us + result.unconfirmed_service_us) == ("aborted", 0)
    assert harness.list_reports(EngineStatus)[-1].blocked_s > 0


def test_status_reports_the_exclusion_at_once():
    harness = start_streams(8)
    for attempt_id, expected in enumerate([(("t",), 1), (("t",), 0), ((), 0)]):
        status = harness.list_reports(EngineStatus)[-1]
        assert (status.excluded_tenants, status.excluded_count) == expected
        harness.complete_request(attempt_id)
