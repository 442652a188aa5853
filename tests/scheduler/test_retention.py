"""Retention counts from a program's last activity."""

import random

import pytest

from plas.protocol import calls
from plas.protocol.settings import Limits
from plas.scheduler.log.replay import Replay
from plas.scheduler.log.retention_clock import RetentionClock
from plas.scheduler.log.writer import MAX_UNLOGGED_UPTIME_S, SAVE_INTERVAL_S
from plas.scheduler.state.commits import encode_record
from plas.scheduler.state.records import CommitRecord, ShardRecord
from tests.scheduler.test_retries import submit

RETENTION_S = 20


def advance_with_retention(harness, duration_s):
    for _ in range(duration_s):
        harness.advance(1, harness.host)
        harness.shard.expire_programs(RETENTION_S)
        harness.commit()


@pytest.mark.parametrize("idle_timeout_s", [1000, 10])
def test_idle_program_is_deleted_after_its_retention(build_harness, idle_timeout_s):
    harness = build_harness(idle_timeout_s=idle_timeout_s)
    harness.submit("c0")
    advance_with_retention(harness, 2 * RETENTION_S)  # An open call keeps its program.
    harness.host.complete_next()
    advance_with_retention(harness, RETENTION_S - 1)
    assert harness.get_call("c0").status == "completed"
    advance_with_retention(harness, 3)
    for _ in range(2):
        [reply] = harness.send(calls.GetCall, "c0")
        assert getattr(reply, "code", None) == "program_deleted"
        harness.restart()


@pytest.mark.parametrize("idle_timeout_s", [1000, 10, 45])
@pytest.mark.parametrize("is_pipeline_full", [False, True])
@pytest.mark.parametrize("has_takeover", [False, True])
def test_result_is_retained_from_the_end_of_a_store_outage(
    build_harness, idle_timeout_s, is_pipeline_full, has_takeover
):
    harness = build_harness(idle_timeout_s=idle_timeout_s)
    harness.submit("c0")
    commit, harness.commit = harness.commit, lambda: None
    harness.host.complete_next()
    batch = None if is_pipeline_full else harness.take_batch()
    advance_with_retention(harness, 2 * RETENTION_S)
    if batch is not None:
        [outcome] = harness.database.commit([batch])
        harness.shard.complete_batch(outcome.reads, harness.now)
    harness.commit = commit
    if has_takeover:
        harness.commit()
        harness.restart()
    advance_with_retention(harness, RETENTION_S - 1)
    assert harness.get_call("c0").status == "completed"
    advance_with_retention(harness, 3)
    assert harness.send(calls.GetCall, "c0")[0].code == "program_deleted"


@pytest.mark.parametrize("idle_timeout_s", [1000, 5])
@pytest.mark.parametrize("has_takeovers", [False, True])
def test_program_is_retained_while_its_next_call_is_rejected(
    build_harness, idle_timeout_s, has_takeovers
):
    harness = build_harness(Limits(active_programs_per_engine=2), idle_timeout_s=idle_timeout_s)
    for harness.program_id in "abc":
        harness.submit("c0")
        harness.host.complete_next()
    for harness.program_id in "abc":
        harness.submit("c1")
    for _ in range(4):
        advance_with_retention(harness, RETENTION_S // 2)
        assert harness.submit("c1")[0].code == "shard_at_capacity"
        if has_takeovers:
            harness.restart()
    advance_with_retention(harness, RETENTION_S - 1)
    assert harness.get_call("c0").status == "completed"
    advance_with_retention(harness, 3)
    assert harness.send(calls.GetCall, "c0")[0].code == "program_deleted"


@pytest.mark.parametrize("clock_step_s", [0, RETENTION_S + 5, 500, -300])
def test_retention_continues_after_takeovers_without_their_outages(harness, clock_step_s):
    harness.submit("c0")
    harness.host.complete_next()
    for _ in range(2):
        advance_with_retention(harness, int(SAVE_INTERVAL_S))
        harness.now += clock_step_s
        harness.restart()
    advance_with_retention(harness, RETENTION_S - 2 * int(SAVE_INTERVAL_S) - 1)
    assert harness.get_call("c0").status == "completed"
    advance_with_retention(harness, 3)
    assert isinstance(harness.send(calls.GetCall, "c0")[0], calls.Error)


def test_used_retention_survives_a_lower_time_scale(harness):
    harness.time_scale = 4.0
    harness.restart()
    harness.advance(4, harness.host)
    harness.submit("c0")
    harness.host.complete_next()
    harness.advance(4 * int(SAVE_INTERVAL_S), harness.host)
    harness.time_scale = 1.0
    harness.restart()
    advance_with_retention(harness, RETENTION_S - int(SAVE_INTERVAL_S) - 1)
    assert isinstance(harness.send(calls.GetCall, "c0")[0], calls.CallState)
    advance_with_retention(harness, 4)
    assert isinstance(harness.send(calls.GetCall, "c0")[0], calls.Error)


def test_takeover_keeps_the_eviction_order(build_harness):
    harness = build_harness(idle_timeout_s=15)
    for harness.program_id, call_id, delay_s in (("a", "c0", 0), ("b", "c0", 10), ("a", "c1", 0)):
        harness.submit(call_id)
        harness.host.complete_next()
        harness.advance(delay_s, harness.host)
    harness.restart()
    harness.advance(6, harness.host)
    assert [program.program_id for program in harness.shard.programs.live.values()] == ["a"]


@pytest.mark.parametrize("idle_timeout_s", [1000, 10])
def test_result_is_retained_from_the_end_of_a_scheduler_pause(build_harness, idle_timeout_s):
    harness = build_harness(idle_timeout_s=idle_timeout_s)
    harness.submit("c0")
    harness.host.complete_next()
    harness.now += 2 * RETENTION_S
    advance_with_retention(harness, RETENTION_S - 1)
    [reply] = harness.send(calls.GetCall, "c0")
    assert isinstance(reply, calls.CallState)
    advance_with_retention(harness, 3)
    assert harness.send(calls.GetCall, "c0")[0].code == "program_deleted"


def stall_store(harness, duration_s, is_pipeline_full):
    commit, harness.commit = harness.commit, lambda: None
    harness.shard.expire_programs(RETENTION_S)
    batch = None if is_pipeline_full else harness.take_batch()
    advance_with_retention(harness, duration_s)
    if batch is not None:
        [outcome] = harness.database.commit([batch])
        harness.shard.complete_batch(outcome.reads, harness.now)
    harness.commit = commit


@pytest.mark.parametrize("fault", ["pause", "restart", "store", "full_pipeline"])
@pytest.mark.parametrize("is_finished", [False, True])
def test_outages_do_not_count_for_a_stored_program(build_harness, fault, is_finished):
    harness = build_harness(idle_timeout_s=1)
    harness.submit("c0")
    harness.host.complete_next()
    if is_finished:
        harness.send(calls.FinishProgram)
    for _ in range(2):
        advance_with_retention(harness, 3)
        assert not harness.shard.programs.live
        if fault in ("store", "full_pipeline"):
            stall_store(harness, 2 * RETENTION_S, is_pipeline_full=fault == "full_pipeline")
        else:
            harness.now += 2 * RETENTION_S
        if fault == "restart":
            harness.restart()
    advance_with_retention(harness, 3)
    harness.restart()
    advance_with_retention(harness, RETENTION_S - 14)
    assert isinstance(harness.send(calls.GetCall, "c0")[0], calls.CallState)
    advance_with_retention(harness, 7)
    assert harness.send(calls.GetCall, "c0")[0].code == "program_deleted"


@pytest.mark.parametrize("idle_timeout_s", [1000, 1])
@pytest.mark.parametrize("seed", range(10))
def test_only_reachable_time_counts_under_random_faults(build_harness, idle_timeout_s, seed):
    rng, harness = random.Random(seed), build_harness(idle_timeout_s=idle_timeout_s)
    harness.submit("c0")
    harness.host.complete_next()
    for _ in range(RETENTION_S // 2 - 1):
        advance_with_retention(harness, 2)
        if rng.random() < 0.5:  # The next owner's clock can have any offset.
            harness.now += rng.choice([-500, 0, 2 * RETENTION_S, 1e6])
            harness.restart()
        for _ in range(rng.choice([0, 2 * RETENTION_S])):
            harness.now += 1
            harness.host.report()
            harness.shard.tick(harness.now, is_reachable=False)
            harness.shard.expire_programs(RETENTION_S)
            harness.commit()
    assert harness.get_call("c0").status == "completed"
    advance_with_retention(harness, 3)
    assert harness.send(calls.GetCall, "c0")[0].code == "program_deleted"


def test_uptime_without_retention_counts_once_retention_is_set(harness):
    harness.submit("c0")
    harness.host.complete_next()
    harness.send(calls.FinishProgram)
    harness.advance(MAX_UNLOGGED_UPTIME_S + 1, harness.host)
    harness.restart()
    advance_with_retention(harness, 1)
    assert harness.send(calls.GetCall, "c0")[0].code == "program_deleted"


@pytest.mark.parametrize(
    ("written_at", "time_scale", "outages", "expected_cutoff"),
    [
        (900.0, 1.0, (), 880),
        (9000.0, 10.0, (), 880),
        (900.0, 1.0, ((100, 200), (850, 890)), 840),
        (900.0, 0.0, ((0, 700),), 880),
        (None, 0.0, (), -20),
        (9000.0, 0.0, (), -20),
    ],
)
def test_rows_of_earlier_releases_keep_their_age(written_at, time_scale, outages, expected_cutoff):
    shard = ShardRecord(1, "model", time_scale=time_scale, legacy_outages=outages)
    replay = Replay([encode_record(CommitRecord([], [], shard=shard, written_at=written_at))])
    clock = RetentionClock(replay, unix_time_s=1000, time_scale=1.0)
    assert clock.compute_row_cutoff(RETENTION_S) == expected_cutoff
    for _ in range(RETENTION_S):
        clock.advance(1)
    assert clock.compute_row_cutoff(RETENTION_S) == 1000


def test_cancelled_attempt_on_the_last_host_does_not_keep_its_program(harness):
    harness.submit("c0")
    harness.fail_over()
    harness.send(calls.CancelCall, "c0")
    harness.advance(2 * RETENTION_S)
    harness.shard.expire_programs(RETENTION_S)
    assert isinstance(harness.send(calls.GetCall, "c0")[0], calls.Error)


def test_undelivered_result_outlasts_a_retention_below_the_retry_window(harness):
    harness.unsubscribe(submit(harness, "first"))
    harness.host.complete_next()
    advance_with_retention(harness, 2 * RETENTION_S)
    [reply] = submit(harness, "retry", is_retry=True)
    assert reply.program_id == "program-first"
    advance_with_retention(harness, 1)
    harness.program_id = reply.program_id
    assert harness.send(calls.GetCall, "first")[0].code == "program_deleted"
