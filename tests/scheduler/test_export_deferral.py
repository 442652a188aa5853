"""A resize delays the further calls of a running program, but not beyond their promotion."""

import pytest

from plas.protocol.engines import Dispatch
from tests.scheduler.shard_harness import build_finished

THRESHOLD_S = 20


@pytest.fixture
def harness(build_harness):
    """The program has the running call `c0`, and the call `c1`, which a resize defers."""
    harness = build_harness(promotion_threshold_s=THRESHOLD_S)
    harness.submit("c0")
    harness.host.take_commands(Dispatch)
    renew_deferral(harness, 1)
    harness.submit("c1")
    return harness


def renew_deferral(harness, duration_s):
    [program] = harness.shard.programs.live.values()
    for _ in range(duration_s):
        harness.shard.lifecycle.defer_calls(program)
        harness.advance(1, harness.host)


def test_deferred_call_is_dispatched_at_the_threshold(harness):
    renew_deferral(harness, THRESHOLD_S - 1)
    assert not harness.host.take_commands(Dispatch)
    renew_deferral(harness, 2)
    [dispatch] = harness.host.take_commands(Dispatch)
    assert dispatch.waited_s >= THRESHOLD_S


def test_wait_survives_the_expiry_of_a_deferral(harness):
    renew_deferral(harness, 10)
    harness.advance(6, harness.host)
    [dispatch] = harness.host.take_commands(Dispatch)
    assert dispatch.waited_s > 10


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="calls that keep overlapping by more than promotion_threshold_s prolong a resize",
)
def test_program_with_overlapping_long_calls_becomes_exportable(build_harness):
    harness = build_harness(promotion_threshold_s=THRESHOLD_S)
    harness.submit("c0")
    harness.submit("c1")
    [program] = harness.shard.programs.live.values()
    attempt_counts, dispatches = [], []
    for index in range(2, 8):
        renew_deferral(harness, 2 * THRESHOLD_S)
        dispatches += harness.host.take_commands(Dispatch)
        if dispatches:
            harness.host.report(build_finished(dispatches.pop(0)))
        harness.submit(f"c{index}")
        attempt_counts.append(len(program.attempts))
    assert 0 in attempt_counts


def test_overdue_call_releases_the_later_calls_of_its_program(harness):
    renew_deferral(harness, THRESHOLD_S // 2)
    harness.submit("c2")
    renew_deferral(harness, THRESHOLD_S // 2 + 1)
    assert len(harness.host.take_commands(Dispatch)) == 2
