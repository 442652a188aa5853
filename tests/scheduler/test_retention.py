"""Retention counts from a program's last activity."""

import pytest

from plas.protocol import calls
from plas.protocol.settings import Limits

RETENTION_S = 20


def advance_with_retention(harness, duration_s):
    for _ in range(duration_s):
        harness.advance(1, harness.host)
        harness.shard.expire_programs(int(harness.now - RETENTION_S))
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
def test_result_is_retained_from_the_end_of_a_store_outage(
    build_harness, idle_timeout_s, is_pipeline_full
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
    advance_with_retention(harness, RETENTION_S - 1)
    assert harness.get_call("c0").status == "completed"
    advance_with_retention(harness, 3)
    assert harness.send(calls.GetCall, "c0")[0].code == "program_deleted"


@pytest.mark.parametrize(
    "idle_timeout_s",
    [1000, pytest.param(5, marks=pytest.mark.xfail(strict=True, reason="its row is not renewed"))],
)
def test_program_is_retained_while_its_next_call_is_rejected(build_harness, idle_timeout_s):
    harness = build_harness(Limits(active_programs_per_engine=2), idle_timeout_s=idle_timeout_s)
    for harness.program_id in "abc":
        harness.submit("c0")
        harness.host.complete_next()
    for harness.program_id in "abc":
        harness.submit("c1")
    for _ in range(4):
        advance_with_retention(harness, RETENTION_S // 2)
        assert harness.submit("c1")[0].code == "shard_at_capacity"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log omits `last_active_at`")
def test_takeover_does_not_restart_the_retention(harness):
    harness.submit("c0")
    harness.host.complete_next()
    advance_with_retention(harness, RETENTION_S - 1)
    harness.restart()
    advance_with_retention(harness, 3)
    assert isinstance(harness.send(calls.GetCall, "c0")[0], calls.Error)
