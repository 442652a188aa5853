"""The time in which a client retries a rejected call is a wait of its program."""

import pytest

from plas.protocol import calls
from plas.protocol.settings import Limits
from plas.protocol.statistics import LOAD_WINDOW_S
from tests.scheduler.test_rankings import rank_programs
from tests.scheduler.test_service_classes import BatchCapacity, submit
from tests.scheduler.test_statistics import reject_program


def reject_next_call(build_harness, duration_s, **limits):
    """Return a harness whose program "c" has got 503 for its second call for `duration_s`."""
    harness = build_harness(Limits(active_programs_per_engine=2, **limits))
    for harness.program_id in "abc":
        harness.submit("c0")
        harness.advance(1, harness.host)
        harness.host.complete_next(service_us=10**6)
    for harness.program_id in "abc":
        harness.submit("c1")
    for _ in range(duration_s):
        harness.advance(1, harness.host)
        assert harness.submit("c1")[0].code == "shard_at_capacity"
    return harness


def list_waits(harness):
    rows = rank_programs(harness).waiting_rows
    return {row.program_id: row.wait_s for row in rows if row.state == "awaiting admission"}


def test_shard_that_rejects_next_calls_is_overloaded(build_harness):
    stats = reject_next_call(build_harness, 2).get_stats()
    assert (stats.load.state, stats.load.overload_reason) == ("overloaded", "active_programs")
    assert stats.load.rejection_counts == {"active_programs": 3}
    assert stats.load.rejected_program_count == stats.counters["programs_rejected"] == 0


def test_retries_count_as_the_wait_of_the_admitted_call(build_harness):
    harness = reject_next_call(build_harness, 20)
    assert list_waits(harness) == {"c": pytest.approx(20)}
    [row] = (row for row in rank_programs(harness).rows if row.program_id == "c")
    assert row.slowdown == pytest.approx(21, rel=0.01)
    harness.complete_all()
    [reply] = harness.submit("c1")
    assert reply.call.timing.shard_queue_s == pytest.approx(20)
    assert list_waits(harness) == {}


def test_wait_ends_once_the_client_has_stopped_retrying(build_harness):
    harness = reject_next_call(build_harness, 2)
    reject_program(harness, "t")
    harness.advance(1, harness.host)
    assert list_waits(harness).keys() == {"c", "p"}
    harness.advance(4 * LOAD_WINDOW_S, harness.host)
    assert list_waits(harness) == {}


def test_queued_batch_program_waits_in_either_class_and_is_described(harness):
    BatchCapacity(harness)
    assert [type(reply) for reply in submit(harness, "p")] == [calls.AdmissionPending]
    for is_batch in (False, True):
        rankings = rank_programs(harness, is_batch=is_batch)
        assert [row.is_batch for row in rankings.waiting_rows] == [True]
        assert (rankings.waiting_count, len(rankings.rows)) == (1, is_batch)
    assert "has waited 0 s for admission" in harness.send(calls.GetProgram)[0].message


def test_retries_without_ids_continue_the_waits_of_their_programs(build_harness):
    harness = reject_next_call(build_harness, 0)
    for index, is_retry in enumerate([False, False, True, True, True]):
        harness.program_id = f"new-{index}"
        assert (
            harness.submit("c", retry_key=b"body", is_retry=is_retry)[0].code == "program_rejected"
        )
        harness.advance(1, harness.host)
    waits_s = list_waits(harness)
    assert (waits_s["new-3"], waits_s["new-4"]) == pytest.approx((4, 5))
    assert harness.get_stats().load.rejected_program_count == len(waits_s) - 1 == 2


def test_wait_continues_while_its_program_is_out_of_memory(build_harness):
    harness = reject_next_call(build_harness, 20, live_programs_per_engine=1)
    harness.advance(1, harness.host)
    assert [program.program_id for program in harness.shard.programs.live.values()] == ["a", "b"]
    assert list_waits(harness) == {"c": pytest.approx(21)}
    row = max(rank_programs(harness).rows, key=lambda row: row.slowdown)
    assert (row.program_id, row.call_count, row.slowdown) == ("c", 1, pytest.approx(22, rel=0.01))
    harness.complete_all()
    [reply] = harness.submit("c1")
    assert reply.call.timing.shard_queue_s == pytest.approx(21)
    assert list_waits(harness) == {}
