"""A shard uses another shard's server only for calls that overflow its own engines."""

from unittest import mock

import pytest

from plas.protocol import calls
from plas.protocol.engines import (
    Abort,
    Dispatch,
    EngineFailed,
    EngineJoined,
    EngineStatus,
    Progress,
    Sampling,
)
from plas.protocol.priority import FOREGROUND
from plas.protocol.segments import pack_segment
from plas.scheduler.core.capacity import Capacity
from plas.scheduler.server.stats_reply import build_stats
from tests.scheduler.shard_harness import build_finished
from tests.scheduler.test_engine_absence import OVERFLOW


@pytest.fixture
def guest_host(build_harness):
    """A host with a guest of one slot. The call `c0` has overflowed the shard's own engine."""
    harness = build_harness(spec_fields={"context_tokens": 32_000}, promotion_threshold_s=20)
    host = harness.add_host(context_tokens=64_000, is_guest=True, max_num_seqs=1)
    harness.submit("c0")
    harness.host.complete_next(**OVERFLOW)
    return host


@pytest.mark.parametrize(("fields", "expected"), [({}, "completed"), (OVERFLOW, "failed")])
def test_guest_decides_an_overflowing_call_and_is_not_counted(guest_host, fields, expected):
    guest_host.complete_next(**fields)
    assert guest_host.harness.get_call("c0").status == expected
    assert guest_host.harness.shard.count_engines(is_draining=False) == 1


def test_call_waits_for_a_slot_of_the_guest_and_is_promoted(guest_host):
    harness = guest_host.harness
    harness.submit("c1")
    harness.host.complete_next(**OVERFLOW)
    harness.advance(21, harness.host, guest_host)
    dispatches = guest_host.take_commands(Dispatch)
    assert [dispatch.priority.overdue_in_s for dispatch in dispatches] == [None, 0]


def test_call_waits_for_a_guest_to_restart(guest_host):
    harness = guest_host.harness
    guest_host.report(EngineFailed(0))
    guest_host.complete_next(outcome="lost")
    assert harness.get_call("c0").status == "waiting"
    guest_host.report(EngineJoined(guest_host.spec))
    harness.advance(1, harness.host, guest_host)
    guest_host.complete_next()
    assert harness.get_call("c0").status == "completed"


def test_takeover_adopts_the_attempt_of_a_guest(guest_host):
    harness = guest_host.harness
    [dispatch] = guest_host.take_commands(Dispatch)
    harness.restart()
    guest_host.attach(Progress(0, dispatch.attempt_id, 0, 0, 0, 0, ""))
    guest_host.report(build_finished(dispatch))
    call = harness.get_call("c0")
    assert (call.status, call.attempt_count) == ("completed", 2)


def test_call_on_a_guest_can_be_cancelled(guest_host):
    assert guest_host.harness.send(calls.CancelCall, "c0")[0].call.status == "cancelled"
    assert guest_host.take_commands(Abort)
    guest_host.complete_next(outcome="aborted")
    assert not guest_host.take_commands(Dispatch)


def test_full_guest_gets_one_promoted_call_for_each_slot(guest_host):
    harness = guest_host.harness
    guest_host.take_commands(Dispatch)
    for call_id in ("c1", "c2"):
        harness.submit(call_id)
        harness.host.complete_next(**OVERFLOW)
    harness.advance(19, harness.host, guest_host)
    assert not guest_host.take_commands(Dispatch)
    harness.advance(2, harness.host, guest_host)
    for call_id in ("c1", "c2"):
        [dispatch] = guest_host.take_commands(Dispatch)
        assert dispatch.priority.overdue_in_s == 0
        guest_host.report(build_finished(dispatch))
        assert harness.get_call(call_id).status == "completed"


def test_backlog_of_a_full_guest_needs_no_selection_for_each_call(guest_host):
    harness = guest_host.harness
    for index in range(1, 20):
        harness.submit(f"c{index}")
        harness.host.complete_next(**OVERFLOW)
    options = {"autospec": True, "side_effect": Capacity.select_guest}
    with mock.patch.object(Capacity, "select_guest", **options) as select_guest:
        guest_host.report(EngineStatus(0, 0, 1, 0))
        guest_host.complete_next()
        harness.advance(1, harness.host, guest_host)
    assert {item.args[1].record.call_id for item in select_guest.call_args_list} == {"c1"}
    assert [dispatch.call_id for dispatch in guest_host.take_commands(Dispatch)] == ["c1"]


def test_call_of_a_new_program_is_a_foreground_call_on_a_guest(guest_host):
    [dispatch] = guest_host.take_commands(Dispatch)
    assert dispatch.priority.get_class() is FOREGROUND


def submit_excluded_stream(guest_host):
    harness = guest_host.harness
    guest_host.take_commands(Dispatch)
    guest_host.report(EngineStatus(0, 0, 7, 1, excluded_tenants=("t",), excluded_count=1))
    harness.send(
        calls.Submit,
        "long",
        1,
        pack_segment(1, 100),
        b"x",
        Sampling(50_000),
        wait=calls.Wait.STREAM,
    )


def test_only_a_short_call_gets_the_reserved_slot_of_a_guest(guest_host):
    harness = guest_host.harness
    submit_excluded_stream(guest_host)
    harness.submit("short")
    harness.complete_all(**OVERFLOW)
    harness.advance(1, harness.host, guest_host)
    assert [dispatch.call_id for dispatch in guest_host.take_commands(Dispatch)] == ["short"]


def test_long_stream_gets_a_slot_of_a_guest_as_soon_as_its_exclusion_ends(guest_host):
    """Otherwise the server's own shard takes the slot first."""
    guest_host.complete_next()
    submit_excluded_stream(guest_host)
    guest_host.harness.complete_all(**OVERFLOW)
    guest_host.report(EngineStatus(0, 0, 0, 0))
    assert [dispatch.call_id for dispatch in guest_host.take_commands(Dispatch)] == ["long"]


def test_progress_bound_includes_the_outputs_that_block_a_guest(guest_host):
    def get_bound_s():
        return build_stats(harness.shard, calls.GetStats(1, 0), harness.now).worst_case_bound_s

    harness = guest_host.harness
    harness.submit("c1")
    harness.host.complete_next(**OVERFLOW)
    bound_s = get_bound_s()
    guest_host.report(EngineStatus(0, 0, 1, 0, blocked_s=5000.0))
    assert get_bound_s() == pytest.approx(bound_s + 2 * 5000.0)
