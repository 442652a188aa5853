"""The time windows and the memory limits of a shard's statistics."""

import pytest

from plas.gateway.operations.shard_states import compute_utilization
from plas.protocol import calls
from plas.protocol.routing import build_program_key
from plas.protocol.statistics import GetStats
from plas.scheduler.server.stats_reply import build_stats
from plas.scheduler.state import program_rows
from plas.scheduler.state.entities import create_program


def read_stats(harness, **fields):
    request = GetStats(0, 0, include_activity=True, **fields)
    return build_stats(harness.shard, request, harness.now)


def run_call(harness, call_id):
    harness.submit(call_id)
    harness.advance(1, harness.host)
    harness.complete_all()


def reject_program(harness, tenant):
    program = create_program(build_program_key(tenant, "p"), tenant, "p", harness.now)
    pool = harness.shard.pools.first
    harness.shard.statistics.record_rejection(
        program, pool.statistics, pool.model, "backlog", harness.now
    )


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


def test_a_rejected_program_leaves_the_slowdown_window(harness):
    reject_program(harness, "t")
    harness.advance(310, harness.host)
    activity = read_stats(harness).activity
    assert (activity.unadmitted_program_count, activity.rejected_tenants) == (0, ["t"])


@pytest.mark.parametrize(("service_s", "expected"), [(20, 0.5), (60, 1.0)])
def test_utilization_refers_to_the_engines_of_its_window(harness, service_s, expected):
    """Three of four engines have just left. A report can include work from before the window."""
    harness.restart()
    harness.now += 10
    harness.shard.pools.first.statistics.tick(harness.now, 4.0)
    harness.shard.pools.first.counters.service_us += service_s * 1_000_000
    assert compute_utilization([read_stats(harness)]) == pytest.approx(expected, rel=0.05)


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
    assert slowdown == pytest.approx(460 / program_rows.MAX_REPORT_INTERVAL_S, rel=0.05)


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


def test_polled_statistics_read_no_live_program(harness, monkeypatch):
    harness.submit("c")
    harness.advance(1, harness.host)
    shard = harness.shard
    monkeypatch.setattr(shard.programs, "live", dict.fromkeys(shard.programs.live))
    monkeypatch.setattr(shard.pools.first, "members", {None: None})
    stats = build_stats(shard, GetStats(0, 0), harness.now)
    assert (stats.live_program_count, stats.running_call_count) == (1, 1)
