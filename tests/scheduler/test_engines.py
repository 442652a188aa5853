"""Enrolment of engines, and what a shard does with the outcomes and streams of real servers."""

import msgspec
import pytest

from plas.protocol import calls
from plas.protocol.calls import Wait
from plas.protocol.engines import (
    CONTEXT_OVERFLOW_PREFIX,
    REASONING_CHANNEL,
    Dispatch,
    EngineFailed,
    EngineStatus,
    OutputDelta,
    Progress,
)
from plas.protocol.frames import ReportFrame
from plas.protocol.models import ModelEntry, ModelTable
from plas.protocol.priority import PREEMPTED_CAUSE
from plas.scheduler.state.retries import MAX_RETRY_DELAY_S, MIN_ERROR_COUNT
from tests.scheduler.shard_harness import GATEWAY_PEER, build_finished


def test_engine_of_another_model_gets_no_call(build_harness):
    harness = build_harness(spec_fields={"model": "a"})
    other_host = harness.add_host(model="b")
    for index in range(20):
        harness.program_id = f"p{index}"
        if index == 10:  # The other model's host attaches first after a takeover.
            harness.fail_over()
            other_host.attach()
            harness.host.attach()
        harness.submit("call")
        harness.advance(1, harness.host, other_host)
        harness.host.complete_next()
        assert harness.get_call("call").model == "a"
    assert (harness.get_stats().model, harness.get_stats().engine_count) == ("a", 1)


def test_engine_of_another_model_never_replaces_the_stored_one(build_harness):
    harness = build_harness(spec_fields={"model": "a"})
    other_host = harness.add_host(model="b")
    harness.submit("for-a")
    harness.advance(60, other_host)
    harness.shard.apply_model_table(ModelTable(), harness.now)
    assert (harness.get_call("for-a").status, harness.get_stats().model) == ("waiting", "a")


def test_model_changes_with_the_model_table(build_harness):
    harness = build_harness(spec_fields={"model": "a"})
    other_host = harness.add_host(model="b")
    harness.submit("completed")
    harness.host.complete_next()
    harness.submit("for-a")
    harness.submit("follow-up", parent="for-a")
    harness.shard.apply_model_table(ModelTable(1, (ModelEntry("b"),)), harness.now)
    harness.advance(1, harness.host, other_host)
    assert "model has changed" in harness.get_call("for-a").error
    harness.submit("for-b")
    assert other_host.complete_next().call_id == "for-b"
    assert harness.get_call("for-b").model == "b"
    harness.fail_over()
    call_counts = [(item.model, item.usage.call_count) for item in harness.get_usage_records()]
    assert sorted(call_counts) == [("a", 1), ("b", 1)]


@pytest.mark.parametrize(
    "stop_engine",
    [lambda harness: harness.advance(2), lambda harness: harness.host.report(EngineFailed(0))],
)
def test_shard_without_a_serving_engine_admits_no_new_program(harness, stop_engine):
    harness.submit("c0")
    harness.host.complete_next()
    stop_engine(harness)
    assert harness.submit("c1")[0].call.call_id == "c1"
    harness.program_id = "new"
    assert harness.submit("c0")[0].code == "program_rejected"
    assert harness.get_stats().engine_count == 0
    assert harness.get_stats().load.rejection_counts == {"no_engines": 1}
    harness.host.attach()
    assert harness.submit("c0")[0].call.call_id == "c0"


def test_takeover_rejects_no_program_while_the_hosts_attach(harness):
    harness.fail_over()
    assert harness.submit("c0")[0].call.status == "waiting"


def test_takeover_waits_for_the_hosts_even_if_the_log_names_no_model(harness):
    harness.shard.pools.first.model = ""
    harness.get_usage_records()
    harness.fail_over()
    assert harness.shard.pools.first.model == ""
    assert harness.submit("c0")[0].call.status == "waiting"


def test_call_that_every_server_answers_with_an_error_fails_without_a_charge(harness):
    for _ in range(3):
        harness.add_host()
    harness.submit("c0")
    fields = {"outcome": "errored", "service_us": 0, "reason": "HTTP 500", "error_status": 500}
    peers = []
    for _ in range(MIN_ERROR_COUNT):
        peers += harness.complete_all(**fields)
        harness.advance(MAX_RETRY_DELAY_S, *harness.hosts.values())
    call = harness.get_call("c0")
    assert len(set(peers)) == 4
    assert (call.status, call.error, call.error_status) == ("failed", "HTTP 500", 500)
    assert harness.get_service_us() == 0


def test_call_that_is_aborted_through_no_fault_of_its_own_never_fails(harness):
    harness.submit("c0")
    for _ in range(20):
        harness.host.complete_next(outcome="aborted", service_us=0, unconfirmed_service_us=5)
    assert harness.get_service_us() == 100 + harness.host.commands[-1].ceiling_us
    harness.host.complete_next(outcome="lost")
    harness.host.complete_next()
    assert harness.get_call("c0").status == "completed"


def test_lost_attempt_is_charged_the_recomputes_beyond_its_ceiling(harness):
    harness.submit("c0")
    bound_us = 2 * harness.host.commands[-1].ceiling_us
    harness.host.complete_next(outcome="lost", service_us=5, unconfirmed_service_us=bound_us)
    harness.host.complete_next(service_us=7)
    assert harness.get_service_us() == 12 + bound_us


@pytest.mark.parametrize(("other_tokens", "status"), [(32_000, "failed"), (64_000, "completed")])
def test_context_overflow_is_retried_only_on_a_larger_engine(build_harness, other_tokens, status):
    harness = build_harness(spec_fields={"context_tokens": 32_000})
    harness.submit("c0")
    harness.add_host(context_tokens=other_tokens)
    harness.host.complete_next(outcome="failed", reason=CONTEXT_OVERFLOW_PREFIX + "40000 tokens")
    harness.complete_all()
    assert harness.get_call("c0").status == status


def test_dispatch_to_a_server_carries_the_prompt_text(build_harness):
    harness = build_harness(spec_fields={"is_server": True})
    harness.submit("c0")
    harness.host.complete_next(text="zero")
    harness.host.attach()  # In a new generation, the host has no prompt.
    harness.submit("c1", parent="c0")
    [dispatch] = harness.host.take_commands(Dispatch)
    first, second = msgspec.msgpack.decode(dispatch.prompt_parts, type=list[calls.PromptPart])
    assert (first.content, first.output.text, second.content) == (b"c0", "zero", b"c1")


@pytest.mark.parametrize("outcome", ["errored", "interrupted", "lost"])
def test_sampled_stream_waits_for_a_retry_only_if_its_server_still_works(build_harness, outcome):
    harness = build_harness(spec_fields={"is_server": True})
    replies = harness.submit("c0", wait=Wait.STREAM)
    [dispatch] = harness.host.take_commands(Dispatch)
    deltas = [OutputDelta(REASONING_CHANNEL, 0, "hm")]
    harness.host.report(Progress(0, dispatch.attempt_id, 10, 100, 1, 0, "", deltas=deltas))
    harness.host.report(build_finished(dispatch, outcome))
    assert type(replies[-1]) is (calls.TextDelta if outcome == "errored" else calls.Error)


def test_reasoning_is_streamed_without_a_commit_and_stored_with_the_result(harness):
    [admitted] = harness.submit("c0", wait=Wait.STREAM)
    host = harness.host
    progress = Progress(0, host.commands[-1].attempt_id, 10, 100, 1, 0, "")
    progress.deltas = [OutputDelta(REASONING_CHANNEL, 0, "hm")]
    frame = ReportFrame(0, "host", host.generation, host.sent_count, 0.0, [progress])
    host.sent_count += 1
    harness.shard.handle_frame(frame, harness.now)
    delta = calls.TextDelta(admitted.request_id, 0, "hm", REASONING_CHANNEL, attempt=1)
    assert harness.shard.take_ready(harness.now, max_in_flight=0).messages == [
        (GATEWAY_PEER, delta)
    ]
    host.complete_next(reasoning="hmm")
    assert harness.get_call("c0").reasoning == "hmm"


@pytest.mark.parametrize(("reason", "waited_s"), [(PREEMPTED_CAUSE, 0), ("no free slot", 20)])
def test_wait_of_an_aborted_call_restarts_only_after_a_preemption(harness, reason, waited_s):
    harness.submit("c0")
    harness.advance(20, harness.host)
    harness.host.complete_next(outcome="aborted", reason=reason)
    [dispatch] = harness.host.take_commands(Dispatch)
    assert dispatch.waited_s == pytest.approx(waited_s, abs=1)


def test_published_bound_includes_whole_outputs_while_a_server_cannot_preempt(build_harness):
    harness = build_harness(spec_fields={"is_server": True, "max_num_seqs": 2})
    for harness.program_id in "abc":
        harness.submit("c0")
    bounds_s = []
    for blocked_s in (5000.0, 0.0):
        harness.host.report(EngineStatus(0, 0, 2, 1, blocked_s=blocked_s))
        bounds_s.append(harness.get_stats().worst_case_bound_s)
    assert bounds_s[0] - bounds_s[1] == pytest.approx(2 * 5000.0)
