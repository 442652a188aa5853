import pytest

from plas.protocol import calls
from plas.protocol.calls import Wait
from plas.protocol.engines import Abort, Dispatch, Poll, Polled, Progress
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.protocol.settings import Limits
from plas.store.interface import ReadProgram, ReadResults
from tests.scheduler.shard_harness import GATEWAY_PEER, build_finished


def test_resubmission_returns_the_same_result_without_another_attempt(harness):
    first = harness.submit("c0", wait=Wait.FINAL)
    harness.host.complete_next()
    assert harness.submit("c0")[0].call == first[0].call
    assert not harness.host.take_commands(Dispatch)


@pytest.mark.parametrize(
    ("call_id", "fields", "code"),
    [
        ("c0", {"body_hash": 2}, "call_id_reused"),
        ("c1", {"depends_on": ("missing",)}, "unknown_dependency"),
        ("c1", {"parent": "c1"}, "unknown_dependency"),
        ("c1", {"token_count": 262_144}, "context_limit_exceeded"),
        ("c1", {"base_key": 5}, "base_unknown"),
    ],
)
def test_invalid_submission_changes_nothing(harness, call_id, fields, code):
    harness.submit("c0")
    assert harness.submit(call_id, **fields)[0].code == code
    assert harness.send(calls.GetProgram)[0].call_count == 1


def test_rejected_first_call_leaves_no_program(harness):
    harness.submit("c0", depends_on=("missing",))
    assert harness.send(calls.GetProgram)[0].code == "program_not_found"
    assert not harness.shard.programs.by_key


def test_chain_that_outgrows_the_context_fails_and_cancels_its_dependents(build_harness):
    harness = build_harness(Limits(context_tokens=150))
    harness.submit("c0")
    harness.submit("c1", parent="c0")
    harness.submit("c2", parent="c1")
    assert harness.host.complete_next().sampling.max_tokens == 50
    assert [harness.get_call(c).status for c in ("c1", "c2")] == ["failed", "cancelled"]


def test_cancelled_call_becomes_final_only_after_its_dependencies(harness):
    harness.submit("c0")
    harness.submit("c1", parent="c0")
    assert harness.send(calls.CancelCall, "c1")[0].call.status == "waiting"
    harness.host.complete_next()
    assert (harness.get_call("c1").status, harness.get_call("c1").sequence) == ("cancelled", 2)


def test_cancelling_the_longest_allowed_chain_needs_no_recursion(harness):
    limit = harness.limits.pending_calls_per_program
    for index in range(limit):
        harness.submit(f"c{index}", parent=f"c{index - 1}" if index else None)
    assert harness.submit("extra")[0].code == "too_many_pending_calls"
    harness.send(calls.CancelCall, "c0")
    assert harness.get_call(f"c{limit - 1}").sequence == limit


def test_calls_beyond_the_concurrency_limit_run_later(build_harness):
    harness = build_harness(Limits(concurrent_calls_per_program=1))
    for call_id in "abc":
        harness.submit(call_id)
    assert [harness.host.complete_next().call_id for _ in range(3)] == ["a", "b", "c"]


def test_finished_program_completes_admitted_calls_and_rejects_new_ones(harness):
    harness.submit("c0")
    harness.send(calls.FinishProgram)
    results = harness.send(calls.GetResults, 1, 10, wait=True)
    harness.host.complete_next()
    assert results[0].calls == []
    assert harness.get_call("c0").status == "completed"
    assert harness.submit("c1")[0].code == "program_finished"
    assert not harness.shard.programs.by_key


def test_deleted_program_aborts_its_attempts_and_stays_deleted(harness):
    waiting = harness.submit("c0", wait=Wait.FINAL)
    assert harness.send(calls.DeleteProgram)[0].status == "deleted"
    assert waiting[0].code == "program_deleted"
    assert len(harness.host.take_commands(Abort)) == 1
    harness.fail_over()
    assert harness.submit("c0")[0].code == "program_deleted"


def test_retention_deletes_only_programs_without_open_calls(harness):
    harness.submit("c0")
    harness.shard.expire_programs(retention_s=-1)
    harness.commit()
    harness.host.complete_next()
    harness.shard.expire_programs(retention_s=0)
    harness.commit()
    assert harness.get_call("c0").status == "completed"
    harness.send(calls.FinishProgram)
    harness.shard.expire_programs(retention_s=-1)
    harness.commit()
    assert harness.submit("c0")[0].code == "program_deleted"


def test_full_prompt_extends_an_earlier_prompt_without_its_output(harness):
    harness.submit("c0", prompt_key=7)
    first = harness.host.complete_next()
    harness.submit("c1", token_count=30, base_key=7)
    [second] = harness.host.take_commands(Dispatch)
    assert second.prompt.startswith(first.prompt)
    assert second.prompt_tokens == 130


def test_prompt_text_is_rebuilt_from_the_ancestors(harness):
    harness.submit("c0")
    harness.host.complete_next(text="zero")
    harness.submit("other")
    harness.host.complete_next(text="else")
    harness.submit("c1", parent="c0")
    [prompt] = harness.send(calls.GetPrompt, "c1")
    assert [(p.content, p.output and p.output.text) for p in prompt.parts] == [
        (b"c0", "zero"),
        (b"c1", None),
    ]


def test_waiters_end_with_their_connection_or_subscription(harness):
    harness.submit("c0", wait=Wait.FINAL)
    harness.send(calls.GetResults, 0, 10, wait=True)
    harness.shard.handle_request(GATEWAY_PEER, calls.Unsubscribe(0, 0, "t", "p"), harness.now)
    assert harness.get_stats().waiter_count == 1
    harness.shard.handle_disconnect(GATEWAY_PEER)
    assert harness.get_stats().waiter_count == 0


def test_late_subscriber_gets_the_text_from_the_start(harness):
    harness.submit("c0")
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.host.report(Progress(0, dispatch.attempt_id, 10, 100, 1, 0, "abcd"))
    replies = harness.send(calls.GetCall, "c0", Wait.STREAM)
    harness.host.report(Progress(0, dispatch.attempt_id, 20, 100, 2, 4, "efgh"))
    harness.host.report(build_finished(dispatch, text="abcdefghijkl"))
    assert [(delta.offset, delta.text) for delta in replies[1:3]] == [(0, "abcd"), (4, "efgh")]
    assert replies[3].call.text == "abcdefghijkl"


def test_poll_of_a_running_call_gets_the_current_token_count(harness):
    harness.submit("c0")
    replies = harness.send(calls.GetCall, "c0")
    [poll] = harness.host.take_commands(Poll)
    progress = Progress(0, poll.attempt_id, 20, 100, 2, 0, "abcdefgh")
    harness.host.report(progress, Polled(0, poll.attempt_id))
    assert [(reply.call.status, reply.call.output_tokens) for reply in replies] == [("running", 2)]
    assert harness.get_stats().waiter_count == 0


def test_poll_is_answered_without_a_silent_engine(harness):
    harness.submit("c0")
    replies = harness.send(calls.GetCall, "c0")
    harness.advance(0.5)
    assert [reply.call.status for reply in replies] == ["running"]


def complete_large_calls(harness, call_count):
    for index in range(call_count):
        harness.submit(f"c{index}")
        harness.host.complete_next(text="x" * 400_000)


def test_page_of_results_is_limited_in_bytes(harness):
    complete_large_calls(harness, 5)
    pages = [harness.send(calls.GetResults, after, 1000)[0].calls for after in (0, 2, 4, 5)]
    assert [[call.sequence for call in page] for page in pages] == [[1, 2], [3, 4], [5], []]


def test_large_reads_spread_over_commits_and_do_not_delay_small_ones(harness):
    complete_large_calls(harness, 1)
    for request_id in range(100, 130):
        request = calls.GetCall(request_id, 0, "t", "p", "c0")
        harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
    harness.shard.handle_request(GATEWAY_PEER, calls.GetProgram(130, 0, "t", "new"), harness.now)
    batch = harness.take_batch()
    assert list(map(type, batch.reads)) == [ReadResults, ReadProgram] + [ReadResults] * 10
    harness.shard.complete_batch(harness.database.commit([batch])[0].reads, harness.now)
    harness.commit()
    assert all(len(harness.replies[request_id]) == 1 for request_id in range(100, 131))


def test_pending_calls_are_limited_in_bytes(harness):
    sampling = Sampling(64, options=b"x" * 1_500_000)
    replies = [
        harness.send(calls.Submit, call_id, 1, pack_segment(1, 10), b"", sampling)[0]
        for call_id in "abc"
    ]
    assert [type(reply) for reply in replies] == [calls.CallState, calls.CallState, calls.Error]
    assert replies[2].code == "too_many_pending_calls"


def test_returning_program_gets_a_retryable_error_at_the_active_limit(build_harness):
    harness = build_harness(Limits(active_programs_per_engine=2))
    for harness.program_id in "abc":
        harness.submit("c0")
        harness.host.complete_next()
    *_, reply = [harness.submit("c1")[0] for harness.program_id in "abc"]
    assert (reply.code, reply.retry_after_s > 0) == ("shard_at_capacity", True)
    harness.complete_all()
    assert harness.submit("c1")[0].call.status == "waiting"
