"""A server's recomputes, which no response reports, are charged with an upper bound (P3)."""

import json
from contextlib import closing
from unittest.mock import patch

import pytest

from plas.engine.adapter.attempt import compute_call_service_us
from plas.engine.adapter.chunks import Choice, Chunk, Delta, Timings, Usage
from plas.engine.adapter.conversation import AssembledPrompt, build_conversation, extend_prompt
from plas.engine.adapter.server_load import ServerLoad
from plas.protocol.calls import PromptPart
from plas.protocol.chat import TOOLS_ROLE
from plas.protocol.engines import Finished, Progress
from plas.protocol.priority import Priority
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from tests.engine.server_harness import CONTEXT_TOKENS, Harness, build_dispatch
from tests.engine.virtual_server import VirtualServer

LONG_TOKENS = CONTEXT_TOKENS // 2
RECOMPUTE_US = compute_call_service_us(LONG_TOKENS + 1, 0, 1)


def start_streams(kind, prompt_tokens=LONG_TOKENS, **fields):
    harness = Harness(kind, max_num_seqs=4)
    harness.reported_prompt_tokens = prompt_tokens
    for attempt_id in range(2):
        prompt = pack_segment(attempt_id, prompt_tokens)
        harness.dispatch_call(attempt_id, prompt=prompt, priority=Priority(2), **fields)
        harness.advance_time(1.0)
        harness.generate_tokens(attempt_id, 1)
    return harness


def complete_streams(harness):
    usage = Usage(harness.reported_prompt_tokens, 1, {"cached_tokens": 0})
    return [harness.complete_request(index, usage).unconfirmed_service_us for index in range(2)]


def record_load(harness, **fields):
    harness.engine.recomputes.record_load(ServerLoad(2, 0, 0, **fields), harness.now)


@pytest.mark.parametrize("preemption_count", [0, 3])
def test_each_counted_preemption_is_charged_to_each_open_request(preemption_count):
    harness = start_streams("vllm")
    for count in (0, preemption_count):
        record_load(harness, preemption_count=count)
    assert complete_streams(harness) == [preemption_count * RECOMPUTE_US] * 2


@pytest.mark.parametrize(
    ("kind", "prompt_tokens", "used_tokens", "expected_us"),
    [
        ("sglang", LONG_TOKENS, CONTEXT_TOKENS, RECOMPUTE_US),
        ("sglang", LONG_TOKENS, LONG_TOKENS, 0),
        ("generic", LONG_TOKENS, 0, RECOMPUTE_US),
        ("generic", 1000, 0, 0),
        ("llama.cpp", LONG_TOKENS, 0, 0),
    ],
)
def test_server_without_a_counter_can_have_recomputed_only_with_a_full_cache(
    kind, prompt_tokens, used_tokens, expected_us
):
    harness = start_streams(kind, prompt_tokens)
    record_load(harness, used_tokens=used_tokens)
    assert complete_streams(harness) == [expected_us] * 2


def test_grant_rises_with_the_preemptions_in_case_the_host_is_lost():
    harness = start_streams("vllm", ceiling_us=10 * RECOMPUTE_US)
    for count in (0, 20):
        record_load(harness, preemption_count=count)
    harness.advance_time(1.0)
    requests = [report for report in harness.list_reports(Progress) if report.needs_grant]
    assert {report.attempt_id for report in requests} == {0, 1}
    assert min(report.prefill_us for report in requests) > 20 * RECOMPUTE_US


def test_result_waits_for_the_counter_if_the_cache_can_be_full():
    counts = {"num_requests_running": 2, "num_requests_waiting": 0, "generation_tokens_total": 0}
    counts["num_preemptions_total"] = 0
    with closing(VirtualServer("vllm")) as server:
        server.report_load = lambda: "".join(f"vllm:{k} {v}\n" for k, v in counts.items())
        for attempt_id in range(3):
            server.dispatch_call(attempt_id, "x" * LONG_TOKENS)
        server.run_for(1.5)
        counts["num_preemptions_total"] = 50
        server.answer_request(0)
        [result] = (report for report in server.engine.reports if isinstance(report, Finished))
    assert result.unconfirmed_service_us >= 50 * compute_call_service_us(11, 0, 1)


def start_many_streams(count):
    harness = Harness("vllm", max_num_seqs=count)
    harness.reported_prompt_tokens = LONG_TOKENS
    for attempt_id in range(count):
        prompt = pack_segment(attempt_id, LONG_TOKENS)
        harness.dispatch_call(attempt_id, prompt=prompt, priority=Priority(2))
        harness.generate_tokens(attempt_id, 1)
    assert len(harness.engine.requests.by_attempt) == count
    return harness


def test_burst_of_ends_visits_each_request_a_few_times_and_charges_each_end():
    harness = start_many_streams(128)
    requests, usage = harness.engine.requests, Usage(LONG_TOKENS, 1, {"cached_tokens": 0})
    with patch.object(requests, "get_progress", wraps=requests.get_progress) as get_progress:
        results = [harness.complete_request(index, usage) for index in range(100)]
    assert get_progress.call_count < 4 * 128
    charges_us = [result.unconfirmed_service_us for result in results]
    assert charges_us == [count * RECOMPUTE_US for count in range(1, 101)]


def test_recent_bound_follows_new_and_ended_requests():
    harness = start_many_streams(64)
    requests = harness.engine.requests
    requests.bound_context_tokens(harness.now)
    for attempt_id in range(10):
        harness.complete_request(attempt_id)
    harness.dispatch_call(64, priority=Priority(2))
    new_tokens = requests.by_attempt[64].max_prompt_tokens
    assert requests.bound_context_tokens(harness.now) == 54 * (LONG_TOKENS + 4) + new_tokens


def test_grant_rises_with_the_overflows_in_case_the_host_is_lost():
    harness = start_many_streams(32)
    for attempt_id in range(20):
        harness.complete_request(attempt_id)
    harness.advance_time(1.0)
    assert harness.engine.requests.by_attempt[31].attempt.unchecked_preemption_count == 20


def test_progress_has_the_servers_count_of_the_prompt():
    harness = Harness()
    harness.reported_prompt_tokens = 630
    harness.dispatch_call(0)
    harness.generate_tokens(0, 1)
    assert harness.list_reports(Progress)[-1].prompt_tokens == 630


def test_progress_has_the_prompt_count_in_the_timings_of_llama_cpp():
    harness = Harness("llama.cpp")
    harness.dispatch_call(0)
    chunk = Chunk([Choice(Delta("a"))], timings=Timings(cache_n=600, prompt_n=30, predicted_n=1))
    harness.engine.accept_chunk(0, chunk, 0.0)
    progress = harness.list_reports(Progress)[-1]
    assert (progress.prompt_tokens, progress.cached_tokens) == (630, 600)


def dispatch_unstreamed(harness, attempt_id, prompt):
    """Start a call whose `prompt` is an `AssembledPrompt`."""
    harness.engine.handle_command(build_dispatch(attempt_id, sampling=Sampling(10)), harness.now)
    harness.engine.accept_conversation(attempt_id, build_conversation(prompt, b""), harness.now)
    harness.advance_time(1.0)


def extend_by_message(prompt, message):
    return extend_prompt(prompt, [PromptPart(json.dumps([message]).encode(), None)])


def extend_by_text(prompt, byte_count):
    return extend_by_message(prompt, {"role": "user", "content": "x" * byte_count})


def complete_unstreamed(harness, attempt_id, prompt_tokens):
    usage = Usage(prompt_tokens, 1, {"cached_tokens": 0})
    return harness.complete_request(attempt_id, usage).unconfirmed_service_us


@pytest.mark.parametrize(("prompt_tokens", "expected_count"), [(1000, 0), (LONG_TOKENS, 20)])
def test_later_counts_clear_the_overflows_that_a_long_call_has_seen(prompt_tokens, expected_count):
    harness = Harness("generic", max_num_seqs=4)
    for attempt_id in range(21):
        dispatch_unstreamed(harness, attempt_id, extend_by_text(AssembledPrompt(), CONTEXT_TOKENS))
        if attempt_id:
            complete_unstreamed(harness, attempt_id, prompt_tokens)
    recompute_us = compute_call_service_us(prompt_tokens + 1, 0, 1)
    assert complete_unstreamed(harness, 0, prompt_tokens) == expected_count * recompute_us


@pytest.mark.parametrize(("new_bytes", "is_charged"), [(100, False), (CONTEXT_TOKENS, True)])
def test_follow_ups_are_bounded_by_the_counts_of_their_parents(new_bytes, is_charged):
    harness = Harness("generic", max_num_seqs=4)
    parents = [extend_by_text(AssembledPrompt(), CONTEXT_TOKENS // 2) for _ in range(3)]
    for attempt_id, parent in enumerate(parents):
        dispatch_unstreamed(harness, attempt_id, parent)
        complete_unstreamed(harness, attempt_id, CONTEXT_TOKENS // 8)
    for attempt_id, parent in enumerate(parents, 3):
        dispatch_unstreamed(harness, attempt_id, extend_by_text(parent, new_bytes))
    assert bool(complete_unstreamed(harness, 3, CONTEXT_TOKENS // 8)) == is_charged


@pytest.mark.parametrize("reveals_tool", [False, True])
def test_count_of_a_parent_does_not_bound_a_follow_up_that_changes_its_tools(reveals_tool):
    function = {"name": "large", "description": "x" * CONTEXT_TOKENS, "defer_loading": True}
    tools = {"role": TOOLS_ROLE, "content": [{"type": "function", "function": function}]}
    changes = {"tool_changes": [{"name": "large"}]} if reveals_tool else {}
    message = {"role": "system", "content": "", "source_api": "messages"} | changes
    harness = Harness("generic", max_num_seqs=4)
    parents = [extend_by_text(extend_by_message(AssembledPrompt(), tools), 10) for _ in range(3)]
    for attempt_id, parent in enumerate(parents):
        dispatch_unstreamed(harness, attempt_id, parent)
        complete_unstreamed(harness, attempt_id, 100)
    for attempt_id, parent in enumerate(parents, 3):
        dispatch_unstreamed(harness, attempt_id, extend_by_message(parent, message))
    prompt_tokens = CONTEXT_TOKENS // 2 if reveals_tool else 100
    assert bool(complete_unstreamed(harness, 3, prompt_tokens)) == reveals_tool


@pytest.mark.parametrize(("duration_s", "output_share"), [(1, 0.4), (1000, 0.4), (1, 0.05)])
def test_unstreamed_outputs_can_fill_the_cache_faster_than_predicted(duration_s, output_share):
    harness, output_tokens = Harness("generic", max_num_seqs=4), int(output_share * CONTEXT_TOKENS)
    for attempt_id in range(3):
        harness.dispatch_call(attempt_id, sampling=Sampling(LONG_TOKENS), is_streaming=False)
    harness.now += duration_s
    result = harness.complete_request(0, Usage(10, output_tokens, {"cached_tokens": 0}))
    assert bool(result.unconfirmed_service_us) == (3 * output_share > 1)
