"""One program's size and request rate bound neither a commit nor another tenant's wait."""

import random

import pytest

from plas.protocol import calls
from plas.protocol.calls import Wait
from plas.protocol.engines import Dispatch, Progress
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.protocol.settings import Limits
from plas.scheduler.state import reads
from plas.store.interface import ReadProgram
from tests.scheduler.shard_harness import GATEWAY_PEER, build_finished
from tests.scheduler.test_log import SMALL_LIMITS


def send_many(harness, request_count, request_type, *fields):
    request_ids = range(10**6, 10**6 + request_count)
    for request_id in request_ids:
        request = request_type(request_id, 0, "t", harness.program_id, *fields)
        harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
    return request_ids


@pytest.mark.parametrize(
    "request_fields",
    [(calls.GetResults, 0, 10, True), (calls.GetCall, "c0", Wait.FINAL), (calls.GetCall, "c0")],
)
def test_result_reaches_100_000_waiters_over_many_small_commits(harness, request_fields):
    harness.submit("c0")
    [dispatch] = harness.host.take_commands(Dispatch)
    request_ids = send_many(harness, 100_000, *request_fields)
    batches = harness.record_batches()
    harness.host.report(build_finished(dispatch))
    assert all(len(harness.replies[request_id]) == 1 for request_id in request_ids)
    assert len(batches) > 90


def test_100_000_waiters_can_unsubscribe(harness):
    harness.submit("c0")
    send_many(harness, 100_000, calls.GetResults, 0, 10, True)
    send_many(harness, 100_000, calls.Unsubscribe)
    assert harness.get_stats().waiter_count == 0


def test_previews_of_one_call_go_to_a_limited_number_of_streams(harness):
    harness.submit("c0")
    request_ids = send_many(harness, 1000, calls.GetCall, "c0", Wait.STREAM)
    harness.host.report(Progress(0, harness.host.commands[-1].attempt_id, 10, 100, 1, 0, "done"))
    harness.host.complete_next()
    assert sum(len(harness.replies[request_id]) for request_id in request_ids) == 2 * 1000 + 16
    assert all(harness.replies[request_id][-1].call.text == "done" for request_id in request_ids)


def test_flood_of_scans_is_rejected_until_the_next_commit(harness):
    for index in range(200):
        harness.submit(f"c{index}")
    request_ids = send_many(harness, 1000, calls.GetProgram)
    harness.commit()
    codes = [getattr(harness.replies[request_id][0], "code", None) for request_id in request_ids]
    assert codes == [None] * 125 + ["scheduler_overloaded"] * 875
    assert len(harness.send(calls.GetProgram)[0].open_calls) == 200


def test_full_read_queue_rejects_only_tenants_with_a_backlog(harness, monkeypatch):
    monkeypatch.setattr(reads, "MAX_PENDING_READS", 10)
    harness.submit("c0")
    harness.host.complete_next()
    request_ids = send_many(harness, 11, calls.GetCall, "c0")
    harness.shard.handle_request(GATEWAY_PEER, calls.GetProgram(99, 0, "other", "p"), harness.now)
    harness.commit()
    assert harness.replies[request_ids[-2]][0].call.status == "completed"
    assert harness.replies[request_ids[-1]][0].code == "scheduler_overloaded"
    assert harness.replies[99][0].code == "program_not_found"


def test_chain_of_empty_messages_is_limited(harness):
    segments, parent = pack_segment(1, 0) * 20_000, None
    for call_id in "abcd":
        [reply] = harness.send(calls.Submit, call_id, 1, segments, b"", Sampling(8), parent=parent)
        harness.complete_all()
        parent = call_id
    assert (reply.code, len(harness.send(calls.GetResults, 0, 9)[0].calls)) == (
        "context_limit_exceeded",
        3,
    )


def test_log_holds_the_output_of_parallel_calls_about_once(harness):
    for index in range(16):
        harness.submit(f"c{index}")
    harness.advance(1.25, harness.host)
    dispatches, batches = harness.host.take_commands(Dispatch), harness.record_batches()
    for offset in range(0, 16_000, 2000):
        for dispatch in dispatches:
            work = (0, dispatch.attempt_id, offset, 100, offset // 4 + 500)
            harness.host.report(Progress(*work, offset, "x" * 2000, needs_grant=True))
    assert 256_000 < sum(len(batch.record) for batch in batches) < 2 * 256_000


def test_output_that_was_too_recent_to_log_comes_from_the_host_after_a_takeover(harness):
    harness.submit("c0")
    progress = Progress(0, harness.host.commands[-1].attempt_id, 10, 100, 2, 0, "abcdefgh", True)
    harness.host.report(progress)
    assert not harness.is_stored(b"abcdefgh")
    harness.fail_over()
    harness.host.attach(progress)
    harness.host.complete_next(outcome="lost")
    harness.restart()
    [retry] = harness.host.take_commands(Dispatch)
    assert (retry.resumed_text, retry.resumed_tokens) == ("abcdefgh", 2)


@pytest.mark.parametrize("seed", range(10))
def test_replay_of_deltas_restores_every_open_call(build_harness, seed):
    rng = random.Random(seed)
    harness = build_harness(
        Limits(concurrent_calls_per_program=4), SMALL_LIMITS if seed % 2 else None
    )
    harness.submit("first")
    harness.advance(1.25, harness.host)
    for step in range(200):
        [program] = harness.shard.programs.live.values()
        call = rng.choice([*program.open_calls.values(), None])
        if call is None or rng.random() < 0.2:
            harness.submit(f"c{step}", depends_on=(call.record.call_id,) if call else ())
        elif call.attempt is None:
            harness.send(calls.CancelCall, call.record.call_id)
        elif rng.random() < 0.2:
            dispatch = harness.host.find_dispatch(call.attempt.record.attempt_id)
            harness.host.report(build_finished(dispatch, rng.choice(["completed", "aborted"])))
        else:
            work = (0, call.attempt.record.attempt_id, step, step, step)
            harness.host.report(
                Progress(*work, len(call.record.text), f"{step} ", needs_grant=True)
            )
        harness.advance(1.25, harness.host)
        if rng.random() < 0.1:
            harness.fail_over()
            [restored] = harness.shard.programs.live.values()
            assert [call.record for call in restored.open_calls.values()] == [
                call.record for call in program.open_calls.values()
            ]
            harness.host.attach()


def test_repeated_reads_of_a_dormant_program_load_it_once(harness):
    harness.submit("c0")
    harness.host.complete_next()
    harness.send(calls.FinishProgram)
    batches = harness.record_batches()
    assert [harness.get_call("c0").text for _ in range(3)] == ["done"] * 3
    assert sum(isinstance(read, ReadProgram) for batch in batches for read in batch.reads) == 1
    harness.shard.expire_programs(retention_s=-1)
    harness.commit()
    assert harness.send(calls.GetProgram)[0].code == "program_deleted"


def test_dormant_programs_leave_the_cache_least_recently_used_first(harness, monkeypatch):
    monkeypatch.setattr("plas.scheduler.core.dormant_cache.MAX_CACHED_BYTES", 6000)
    for harness.program_id in "abc":
        harness.submit("c0")
        harness.host.complete_next()
        harness.send(calls.FinishProgram)
    batches = harness.record_batches()
    for harness.program_id in "abacab":
        harness.send(calls.GetProgram)
    assert "".join(read.key[-1] for batch in batches for read in batch.reads) == "abcb"
