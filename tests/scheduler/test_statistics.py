"""The time windows and the memory limits of a shard's statistics."""

import pytest

from plas.protocol import calls
from plas.protocol.routing import build_program_key
from plas.protocol.statistics import TenantRejections
from plas.scheduler.core import statistics
from plas.scheduler.core.state import Program
from plas.scheduler.server.stats_reply import build_stats


def read_stats(harness, **fields):
    request = calls.GetStats(0, 0, include_activity=True, **fields)
    return build_stats(harness.shard, request, harness.now)


def run_call(harness, call_id):
    harness.submit(call_id)
    harness.advance(1, harness.host)
    harness.complete_all()


def reject_program(harness, tenant):
    program = Program(build_program_key(tenant, "p"), tenant, "p", harness.now, harness.now)
    harness.shard.statistics.record_rejection(program, "backlog", harness.now)


@pytest.mark.parametrize("is_finished", [False, True])
def test_a_slowdown_leaves_the_window_after_five_minutes(harness, is_finished):
    def count_programs():
        return sum(sum(group.values()) for group in read_stats(harness).activity.slowdown_counts)

    run_call(harness, "c")
    if is_finished:
        harness.send(calls.FinishProgram)
    harness.advance(280, harness.host)
    assert count_programs() == 1
    harness.advance(30, harness.host)
    assert count_programs() == 0


def test_an_overload_ends_when_the_rejections_do(harness):
    reject_program(harness, "t")
    load = read_stats(harness).load
    assert (load.state, load.overload_reason) == ("overloaded", "backlog")
    harness.advance(20, harness.host)
    load = read_stats(harness).load
    assert (load.state, load.rejection_counts) == ("serving", {"backlog": 1})


def test_rejections_stay_listed_for_thirty_minutes(harness):
    def advance_clock(duration_s):
        for _ in range(duration_s // 5):
            harness.now += 5
            harness.shard.statistics.tick(harness.now)

    reject_program(harness, "t")
    rejected_at = harness.now
    advance_clock(1790)
    activity = read_stats(harness).activity
    assert activity.rejections == {"t": TenantRejections(1, {"backlog": 1}, rejected_at)}
    assert activity.unadmitted_program_count == 0
    advance_clock(80)
    assert read_stats(harness).activity.rejections == {}


def test_a_rejected_program_counts_once_until_its_admission(harness):
    for _ in range(3):
        reject_program(harness, "t")
        harness.advance(6, harness.host)
        assert read_stats(harness).activity.unadmitted_program_count == 1
    harness.submit("c")
    assert read_stats(harness).activity.unadmitted_program_count == 0


def test_a_waiting_program_counts_with_its_delay_so_far(harness):
    run_call(harness, "c0")
    harness.submit("c1")
    harness.advance(460, harness.host)  # The engine reports no progress.
    [slowdown] = read_stats(harness).activity.slowdown_counts[0]
    assert slowdown == pytest.approx(460 / statistics.MAX_REPORT_INTERVAL_S, rel=0.05)


def test_a_flood_of_tenants_is_counted_in_a_bounded_table(harness):
    for index in range(5000):
        reject_program(harness, f"t{index}")
    tenants = read_stats(harness).activity.rejections
    assert len(tenants) == statistics.MAX_TENANTS_PER_INTERVAL + 1
    assert sum(stats.program_count for stats in tenants.values()) == 5000


def test_calls_are_recorded_only_while_a_recorder_polls(harness):
    def poll(offset):
        recorded = read_stats(harness, recording_offset=offset).recorded_calls
        return [call.call_id for call in recorded.calls], recorded.dropped_call_count

    run_call(harness, "before")
    assert poll(-1) == ([], 0)
    run_call(harness, "during")
    assert poll(1) == poll(1) == (["during"], 0)
    assert poll(2) == ([], 0)
    harness.advance(40, harness.host)
    run_call(harness, "after")
    assert poll(2) == ([], 1)
