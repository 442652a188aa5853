"""The adapter's queue, grants, charges and streams, without I/O."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.engine.adapter.attempt import compute_call_service_us
from plas.engine.adapter.chunks import Choice, Chunk, Delta, FunctionDelta, ToolCallDelta, Usage
from plas.engine.adapter.load_tracker import LoadTracker
from plas.engine.adapter.moves import PREEMPTION_DELAY_S
from plas.engine.adapter.server_load import ServerLoad
from plas.engine.adapter.slots import QUEUED_DELAY_S
from plas.engine.adapter.timeouts import QUEUE_TIMEOUT_S, TOKEN_TIMEOUT_S, has_silent_decode
from plas.policy.batching import PROMOTION_QUANTUM_TOKENS as QUANTUM_TOKENS
from plas.protocol.calls import PromptPart
from plas.protocol.engines import (
    REASONING_CHANNEL,
    TEXT_CHANNEL,
    Abort,
    EngineStatus,
    Finished,
    Grant,
    OutputDelta,
    Progress,
    SetService,
    Stream,
)
from plas.protocol.priority import PREEMPTED_CAUSE, WAIT_TIMEOUT_CAUSE, Priority
from plas.protocol.sampling import Sampling
from plas.protocol.settings import Limits
from tests.engine.server_harness import (
    CONTEXT_TOKENS,
    PROMPT_PARTS,
    PROMPT_TOKENS,
    THRESHOLD_S,
    Harness,
)

PROMOTED = Priority(overdue_in_s=10.0)


def take_deltas(harness):
    harness.engine.report_progress(harness.now, 0.0, streaming_only=False)
    reports = harness.list_reports(Progress)
    harness.engine.reports.clear()
    assert not any(item.text for item in reports)
    return [delta for item in reports for delta in item.deltas or ()]


def test_waiting_calls_start_in_order_of_attained_service():
    harness = Harness()
    for attempt_id, service_us in enumerate([0, 9_000_000, 100_000, 2_000_000, 0]):
        harness.dispatch_call(attempt_id, service_us)
    harness.engine.handle_command(SetService(0, 4, 50_000_000), 0.0)
    order = []
    while harness.open_requests:
        (attempt_id,) = harness.open_requests
        order.append(attempt_id)
        harness.complete_request(attempt_id, Usage(10, 1))
    assert order == [0, 2, 3, 1, 4]


@pytest.mark.parametrize("sign", [1, -1])
def test_priority_follows_the_direction_of_the_server(sign):
    harness = Harness(max_num_seqs=3, priority_sign=sign)
    harness.dispatch_call(0, 9_000_000, priority=PROMOTED)
    harness.dispatch_call(1, 0)
    harness.dispatch_call(2, 9_000_000)
    first, second, third = (sign * body["priority"] for body in harness.open_requests.values())
    assert first < second < third


def test_request_waits_for_its_grant_and_for_the_lease():
    harness = Harness()
    harness.dispatch_call(0, ceiling_us=1000)
    (progress,) = harness.list_reports(Progress)
    assert progress.needs_grant
    assert harness.engine.snapshot_attempts(0.0)[0].prefill_us == progress.prefill_us
    harness.engine.suspend(0.0)
    harness.engine.handle_command(Grant(0, 0, progress.prefill_us), 0.0)
    assert not harness.open_requests
    harness.engine.resume(1.0)
    assert list(harness.open_requests) == [0]


@pytest.mark.parametrize(
    ("kind", "default_tokens", "requested_tokens", "expected"),
    [
        ("vllm", None, Limits().context_tokens, None),
        ("vllm", None, 2 * CONTEXT_TOKENS, CONTEXT_TOKENS),
        ("sglang", None, CONTEXT_TOKENS, None),
        ("llama.cpp", None, 2 * CONTEXT_TOKENS, 2 * CONTEXT_TOKENS),
        ("llama.cpp", None, Limits().context_tokens, CONTEXT_TOKENS),
        ("llama.cpp", 7, Limits().context_tokens, 7),
    ],
)
def test_request_has_an_output_limit_that_its_charge_covers(
    kind, default_tokens, requested_tokens, expected
):
    """`Limits.context_tokens` stands for a client that has set no limit."""
    harness = Harness(kind, default_max_tokens=default_tokens)
    is_omitted = requested_tokens == Limits().context_tokens
    harness.dispatch_call(0, sampling=Sampling(requested_tokens, has_default_max_tokens=is_omitted))
    assert harness.open_requests[0].get("max_tokens") == expected
    harness.engine.handle_command(Abort(0, 0), 0.0)
    max_service_us = compute_call_service_us(PROMPT_TOKENS, 0, expected or CONTEXT_TOKENS)
    assert harness.get_result(0).unconfirmed_service_us >= max_service_us


def test_promoted_call_interrupts_no_recent_request_and_gets_the_next_slot():
    harness = Harness()
    harness.dispatch_call(0)
    harness.dispatch_call(1)
    harness.dispatch_call(2, 9_000_000, priority=PROMOTED)
    harness.generate_tokens(0, 2 * QUANTUM_TOKENS)
    harness.advance_time(1.0)
    assert harness.complete_request(0).text == "x" * 2 * QUANTUM_TOKENS
    assert list(harness.open_requests) == [2]
    assert harness.complete_request(2, Usage(10, 1)).was_promoted


@pytest.mark.parametrize("is_streaming", [False, True])
def test_promoted_call_preempts_the_latest_request_if_no_slot_becomes_free(is_streaming):
    harness = Harness(max_num_seqs=2)
    for attempt_id in range(2):
        harness.dispatch_call(attempt_id, is_streaming=is_streaming)
        if is_streaming:  # The server's parser withholds the output.
            harness.send_delta(attempt_id, Delta(), 2 * QUANTUM_TOKENS)
    harness.advance_time(PREEMPTION_DELAY_S)
    harness.dispatch_call(2)
    assert list(harness.open_requests) == [0, 1]
    harness.dispatch_call(3, 9_000_000, priority=PROMOTED)
    harness.dispatch_call(4, 9_000_000, priority=PROMOTED)
    assert list(harness.open_requests) == [0, 3]
    result = harness.get_result(1)
    assert (result.outcome, result.finish_reason) == ("aborted", PREEMPTED_CAUSE)
    bound_us = compute_call_service_us(PROMPT_TOKENS, 0, 1000)
    assert result.service_us + result.unconfirmed_service_us >= bound_us


@pytest.mark.parametrize(
    ("fields", "delta"),
    [
        ({}, Delta(reasoning="hmm")),
        ({}, Delta("x")),
        ({"priority": PROMOTED}, Delta()),
        ({"discarded_count": 3}, Delta()),
    ],
    ids=["streamed reasoning", "streamed text", "promoted", "often discarded"],
)
def test_request_that_cannot_move_is_not_preempted(fields, delta):
    harness = Harness()
    harness.dispatch_call(0, **fields)
    harness.send_delta(0, delta)
    harness.advance_time(PREEMPTION_DELAY_S)
    harness.dispatch_call(1, priority=PROMOTED)
    assert list(harness.open_requests) == [0]


@pytest.mark.parametrize("is_streaming", [False, True])
def test_request_is_streamed_only_if_the_client_streams(is_streaming):
    harness = Harness()
    harness.dispatch_call(0, is_streaming=is_streaming)
    body = harness.open_requests[0]
    assert (body["stream"], "stream_options" in body) == (is_streaming, is_streaming)
    assert "stream_interval" not in body


@pytest.mark.parametrize("text", ["a bc", "a c", "a"])
def test_retry_repeats_the_request_and_returns_its_whole_response(text):
    harness = Harness()
    harness.dispatch_call(0, resumed_text="a b", resumed_tokens=2)
    body = harness.open_requests[0]
    assert (len(body["messages"]), body["max_tokens"]) == (1, 1000)
    harness.send_delta(0, Delta(text), 2)
    harness.advance_time(0.0)
    assert harness.open_requests[0] is body
    assert take_deltas(harness) == [OutputDelta(TEXT_CHANNEL, 0, text)]
    result = harness.complete_request(0)
    assert (result.text, result.output_tokens, result.unconfirmed_service_us) == (text, 2, 0)


@settings(derandomize=True, deadline=None)
@given(
    st.sampled_from(["vllm", "generic"]),
    st.sampled_from([1, None]),
    st.lists(st.lists(st.sampled_from(["a", "b", " ", "ab\n"]), max_size=5), min_size=1),
)
def test_each_request_is_streamed_from_its_start_and_the_last_is_the_result(
    kind, token_count, outputs
):
    harness = Harness(kind)
    harness.dispatch_call(0)
    body = harness.open_requests[0]
    for index, tokens in enumerate(outputs):
        if index:
            harness.engine.fail_request(0, "unknown", 0.0)
            harness.engine.retry_request(0, 0.0)
        text = ""
        for token in tokens:
            harness.send_delta(0, Delta(token), token_count)
            if not text:  # The first token does not wait for `report_progress`.
                assert harness.list_reports(Progress)[-1].deltas == [
                    OutputDelta(TEXT_CHANNEL, 0, token)
                ]
            assert take_deltas(harness) == [OutputDelta(TEXT_CHANNEL, len(text), token)]
            text += token
        assert harness.open_requests[0] == body
    result = harness.complete_request(0)
    assert (result.text, result.output_tokens) == (text, len(outputs[-1]))


def test_reasoning_and_tool_arguments_are_streamed_and_repeated_for_a_new_reader():
    harness = Harness()
    harness.dispatch_call(0, is_streaming=True)
    harness.send_delta(0, Delta(reasoning="hmm"))
    harness.send_delta(0, Delta("text"))
    harness.send_delta(0, Delta(tool_calls=[ToolCallDelta(0, None, FunctionDelta("f", "{"))]))
    reasoning, text, tool = take_deltas(harness)
    assert (reasoning, text) == (
        OutputDelta(REASONING_CHANNEL, 0, "hmm"),
        OutputDelta(TEXT_CHANNEL, 0, "text"),
    )
    assert (tool.channel, tool.text, tool.tool_name) == (0, "{", "f")
    harness.send_delta(0, Delta(tool_calls=[ToolCallDelta(0, None, FunctionDelta(None, "}"))]))
    assert take_deltas(harness) == [OutputDelta(0, 1, "}")]
    harness.engine.handle_command(Stream(0, 0), 0.0)
    assert [delta.text for delta in take_deltas(harness)] == ["hmm", "text", "{}"]
    result = harness.complete_request(0)
    assert (result.reasoning, result.text, result.finish_reason) == ("hmm", "text", "stop")
    assert json.loads(result.tool_calls)[0]["id"] == tool.tool_call_id != ""


@pytest.mark.parametrize(
    ("extent", "min_us", "max_us"),
    [("none", 0, 0), ("elapsed", 1000, 1000), ("unknown", 100_000, 200_000)],
)
def test_failed_request_is_charged_only_what_it_can_have_received(extent, min_us, max_us):
    harness = Harness()
    harness.dispatch_call(0)
    harness.engine.fail_request(0, extent, 0.001)
    harness.engine.end_attempt(0, "errored", "cause", 0.5)
    result = harness.get_result(0)
    assert result.service_us == 0
    assert min_us <= result.unconfirmed_service_us <= max_us


def test_response_without_usage_is_charged_its_bound():
    harness = Harness("generic")
    harness.dispatch_call(0)
    harness.send_delta(0, Delta("x"), None)
    result = harness.complete_request(0)
    assert result.service_us + result.unconfirmed_service_us >= compute_call_service_us(5, 0, 1000)


def test_only_sent_requests_are_lost_with_the_server():
    harness = Harness()
    harness.dispatch_call(0)
    harness.dispatch_call(1)
    harness.engine.abandon_attempts("down", 1.0)
    sent, waiting = harness.list_reports(Finished)
    assert (sent.outcome, waiting.outcome, waiting.unconfirmed_service_us) == ("lost", "aborted", 0)
    assert waiting.service_us == 0


@pytest.mark.parametrize(("extent", "outcome"), [("elapsed", "interrupted"), ("none", "aborted")])
def test_error_before_the_loss_of_the_server_counts_if_the_request_can_have_run(extent, outcome):
    harness = Harness()
    harness.dispatch_call(0)
    harness.engine.fail_request(0, extent, 0.5)
    harness.engine.abandon_attempts("down", 1.0)
    assert harness.get_result(0).outcome == outcome


def test_grant_for_a_prompt_with_an_image_covers_the_context_length():
    harness = Harness()
    content = [{"type": "image_url", "image_url": {"url": "data:,"}}]
    harness.prompt_parts = [
        PromptPart(json.dumps([{"role": "user", "content": content}]).encode(), None)
    ]
    harness.dispatch_call(0, ceiling_us=1000)
    (progress,) = harness.list_reports(Progress)
    assert progress.prefill_us >= harness.engine.spec.cost_model.compute_prefill_us(
        0, CONTEXT_TOKENS - 1
    )


def test_call_without_a_slot_returns_to_its_shard_at_no_charge():
    harness = Harness()
    harness.dispatch_call(0)
    harness.dispatch_call(1)
    harness.advance_time(QUEUE_TIMEOUT_S)
    (result,) = harness.list_reports(Finished)
    assert (result.attempt_id, result.outcome) == (1, "aborted")
    assert result.service_us + result.unconfirmed_service_us == 0


def test_call_returns_for_promotion_at_the_threshold():
    harness = Harness()
    harness.dispatch_call(0)
    harness.dispatch_call(1, waited_s=THRESHOLD_S - 9, attempt=2)
    harness.advance_time(9.0)
    assert harness.get_result(1).finish_reason == WAIT_TIMEOUT_CAUSE


def test_slot_count_is_measured_from_the_requests_that_get_tokens():
    harness = Harness(max_num_seqs=None)
    for attempt_id in range(6):
        harness.dispatch_call(attempt_id)
    tracker = LoadTracker(harness.engine.requests)
    for second in range(int(QUEUE_TIMEOUT_S) + 2):
        for attempt_id in range(4):
            harness.generate_tokens(attempt_id, 100)
        load = ServerLoad(4, len(harness.open_requests) - 4, 400 * second)
        tracker.record_load(load, harness.now)
        harness.advance_time(1.0)
    assert list(harness.open_requests) == [0, 1, 2, 3]
    assert [result.outcome for result in harness.list_reports(Finished)] == ["aborted"] * 2
    specs = [status.spec for status in harness.list_reports(EngineStatus) if status.spec]
    assert specs[-1].max_num_seqs == 4

    harness.advance_time(QUEUED_DELAY_S)
    assert harness.engine.spec.max_num_seqs == 5


@pytest.mark.parametrize(
    ("kind", "is_streaming"), [("vllm", True), ("vllm", False), ("generic", True)]
)
def test_withheld_tool_call_keeps_its_attempt_and_the_slots(kind, is_streaming):
    harness = Harness(kind, max_num_seqs=8)
    harness.dispatch_call(0)
    harness.prompt_parts = [PromptPart(b'[{"role":"tools","content":[{}]}]', None), *PROMPT_PARTS]
    harness.dispatch_call(1, is_streaming=is_streaming)
    if kind == "vllm" and is_streaming:
        harness.engine.accept_chunk(1, Chunk([Choice(Delta(""))], Usage(PROMPT_TOKENS, 0)), 0.0)
    for _ in range(60):
        harness.generate_tokens(0, 10)
        harness.advance_time(1.0)
    assert (list(harness.open_requests), harness.engine.requests.slots.count) == ([0, 1], 8)


def test_unstreamed_request_has_time_for_its_output_limit():
    harness = Harness()
    harness.dispatch_call(0, is_streaming=False, sampling=Sampling(50_000))
    harness.advance_time(2 * TOKEN_TIMEOUT_S)
    assert has_silent_decode(harness.engine.requests, harness.now)
    assert list(harness.open_requests) == [0]
    harness.advance_time(2 * TOKEN_TIMEOUT_S)
    assert harness.get_result(0).outcome == "errored"


def test_suspected_server_keeps_its_open_requests_and_returns_new_calls():
    harness = Harness(max_num_seqs=2)
    harness.dispatch_call(0)
    harness.engine.set_suspected(True, 0.0)
    harness.dispatch_call(1)
    harness.advance_time(1.0)
    assert (list(harness.open_requests), harness.get_result(1).outcome) == ([0], "aborted")
    harness.advance_time(TOKEN_TIMEOUT_S)
    assert harness.get_result(0).outcome == "errored"


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.lists(st.tuples(st.sampled_from("ddggttcafw"), st.integers(0, 3)), max_size=60))
def test_no_attempt_is_charged_past_its_ceiling(events):
    harness = Harness(max_num_seqs=2)
    harness.reported_prompt_tokens = 2000
    engine, ceilings_us = harness.engine, []
    for kind, index in events:
        open_ids = list(harness.open_requests)
        if kind == "d":
            ceilings_us.append(1000)
            harness.dispatch_call(
                len(ceilings_us) - 1,
                index * 10**6,
                ceiling_us=1000,
                priority=PROMOTED if index % 2 else Priority(),
            )
        elif kind == "g":
            for progress in engine.snapshot_attempts(harness.now):
                if progress.needs_grant:
                    ceiling_us = progress.service_us + progress.prefill_us
                    ceilings_us[progress.attempt_id] = ceiling_us
                    engine.handle_command(Grant(0, progress.attempt_id, ceiling_us), harness.now)
        elif kind == "a":
            engine.handle_command(Abort(0, index), harness.now)
        elif kind == "w":
            harness.advance_time(index)
        elif open_ids:
            attempt_id = open_ids[index % len(open_ids)]
            body = harness.open_requests[attempt_id]
            if kind == "f":
                del harness.open_requests[attempt_id]
                engine.fail_request(attempt_id, "unknown" if index else "none", harness.now)
                engine.retry_request(attempt_id, harness.now)
            elif kind == "t" and body["max_tokens"] > QUANTUM_TOKENS:
                body["max_tokens"] -= QUANTUM_TOKENS
                harness.generate_tokens(attempt_id, QUANTUM_TOKENS)
            else:
                harness.generate_tokens(attempt_id, body["max_tokens"])
                assert harness.complete_request(attempt_id).output_tokens == 1000
        assert len(harness.open_requests) <= 2
    engine.abandon_attempts("down", harness.now)
    results = harness.list_reports(Finished)
    assert sorted(result.attempt_id for result in results) == list(range(len(ceilings_us)))
    for result in results:
        assert result.service_us + result.unconfirmed_service_us <= ceilings_us[result.attempt_id]
