"""What a shard's next owner keeps of the calls' waits and of the policy's measurements."""

import msgspec
import pytest

from plas.protocol.engines import Dispatch, EngineFailed, Progress
from plas.protocol.moves import ExportProgram, ImportProgram, Move
from plas.protocol.routing import build_program_key
from plas.scheduler.log.compaction import LogLimits
from tests.scheduler import shard_harness
from tests.scheduler.guarded_shard import patch_slot_guard

CLOCK_OFFSETS_S = [0, -500, 3600]


@pytest.mark.parametrize("first_offset_s", CLOCK_OFFSETS_S)
@pytest.mark.parametrize("second_offset_s", CLOCK_OFFSETS_S)
def test_wait_survives_takeovers_by_owners_with_other_clocks(
    harness, first_offset_s, second_offset_s
):
    harness.submit("c0")
    harness.host.take_commands(Dispatch)
    for offset_s in (first_offset_s, second_offset_s):
        harness.advance(40, harness.host)
        harness.now += offset_s
        harness.fail_over()  # The host has not attached, so nothing else changes the program.
        harness.commit()
    harness.host.attach()
    harness.advance(1, harness.host)
    [dispatch] = harness.host.take_commands(Dispatch)
    assert dispatch.waited_s == pytest.approx(80, abs=1)


@pytest.mark.parametrize("offset_s", CLOCK_OFFSETS_S)
def test_wait_survives_a_move_to_a_shard_with_another_clock(build_harness, monkeypatch, offset_s):
    def send_request(harness, request_type, *fields):
        move = Move(build_program_key("t", "p"), 1, 1, (0, 0), (1, 0))
        harness.shard.handle_resize_request(0, request_type(-1, 0, move, *fields), harness.now)
        harness.commit()
        return harness.replies[-1][0]

    patch_slot_guard(monkeypatch)
    source, target = build_harness(), build_harness()
    source.submit("c0")
    source.advance(40, source.host)
    [dispatch] = source.host.take_commands(Dispatch)
    source.host.report(EngineFailed(0), shard_harness.build_finished(dispatch, "lost", text=""))
    target.now = source.now + offset_s
    send_request(target, ImportProgram, send_request(source, ExportProgram, 0, True))
    [dispatch] = target.host.take_commands(Dispatch)
    assert dispatch.waited_s == pytest.approx(40)


def test_outage_of_a_takeover_counts_as_wait(harness):
    harness.submit("c0")
    harness.now += 20
    harness.restart()
    harness.advance(1, harness.host)
    [dispatch] = harness.host.take_commands(Dispatch)
    assert dispatch.waited_s == pytest.approx(20, abs=1)


def test_old_tokens_in_a_snapshot_do_not_restart_the_wait(harness):
    harness.submit("c0")
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.advance(100, harness.host)
    harness.fail_over()
    harness.host.attach(Progress(0, dispatch.attempt_id, 1000, 100, 1, 0, "text", waited_s=90.0))
    other_host = harness.add_host()
    harness.advance(5, other_host)
    [retry] = other_host.take_commands(Dispatch)
    assert retry.waited_s == pytest.approx(94, abs=1)


@pytest.mark.parametrize("log_limits", [None, LogLimits(compaction_interval_s=1.0)])
def test_next_owner_gets_the_policys_measurements(build_harness, log_limits):
    def get_scale():
        return msgspec.msgpack.decode(harness.shard.pools.first.policy.save_state())["scale"][:2]

    harness = build_harness(log_limits=log_limits)
    initial_scale = get_scale()
    for harness.program_id in "abc":
        harness.submit("c0")
        harness.host.complete_next(service_us=200_000)
    harness.advance(30, harness.host)
    expected = get_scale()
    assert expected != initial_scale
    for _ in range(2):
        harness.restart()
        assert get_scale() == pytest.approx(expected)
