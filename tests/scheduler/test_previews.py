"""A shard relays the batches of its hosts' previews without decoding them."""

import msgspec
import pytest

from plas.protocol import calls
from plas.protocol.calls import Wait
from plas.protocol.engines import (
    REASONING_CHANNEL,
    TEXT_CHANNEL,
    Dispatch,
    EngineDraining,
    OutputDelta,
    PreviewBatches,
    Progress,
    Stream,
)
from tests.scheduler.shard_harness import GATEWAY_PEER, build_finished


@pytest.fixture
def harness(build_harness):
    return build_harness(spec_fields={"is_server": True})


def build_batches(dispatch, token_count=7):
    token_counts = msgspec.msgpack.encode({dispatch.attempt_id: token_count, 0: 99})
    return PreviewBatches(0, 1, {GATEWAY_PEER: b"batch"}, token_counts)


def build_progress(dispatch, offset, text):
    deltas = [OutputDelta(TEXT_CHANNEL, offset, text)]
    return Progress(0, dispatch.attempt_id, 10, 100, 1, 0, "", deltas=deltas, output_tokens=1)


def relay_reports(harness, *reports):
    """Return the messages that leave without a commit."""
    harness.shard.handle_frame(harness.host.build_frame(*reports), harness.now)
    return [message for _, message in harness.shard.take_ready(harness.now, 0).messages]


def test_host_gets_the_routes_of_all_streams_again_in_each_generation(harness):
    [first] = harness.submit("c0", wait=Wait.STREAM)
    [dispatch] = harness.host.take_commands(Dispatch)
    assert dispatch.stream_routes == ((GATEWAY_PEER, first.request_id),)
    [second] = harness.submit("c0", wait=Wait.STREAM)
    harness.host.attach(build_progress(dispatch, 0, "a"))
    routes = ((GATEWAY_PEER, first.request_id), (GATEWAY_PEER, second.request_id))
    assert [item.stream_routes for item in harness.host.take_commands(Stream)] == [routes] * 2


def test_only_the_first_delta_of_a_stream_passes_earlier_batches(harness):
    harness.submit("c0", wait=Wait.STREAM)
    harness.submit("c1", wait=Wait.STREAM)
    started, new = harness.host.take_commands(Dispatch)
    harness.host.report(build_progress(started, 0, "a"))
    reports = build_batches(started), build_progress(started, 3, "b"), build_progress(new, 0, "c")
    first_delta, batches, later_delta = relay_reports(harness, *reports)
    assert (first_delta.text, first_delta.attempt) == ("c", new.attempt)
    assert (batches, later_delta.text) == (calls.TextDeltas(0, [b"batch"]), "b")


def test_joining_stream_has_no_delta_that_a_batch_could_pass(harness):
    harness.submit("c0", wait=Wait.STREAM)
    [dispatch] = harness.host.take_commands(Dispatch)
    request = calls.GetCall(100, 0, "t", harness.program_id, "c0", Wait.STREAM)
    harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
    [outcome] = harness.database.commit([harness.take_batch()])
    relay_reports(harness, build_progress(dispatch, 5, "f"))
    harness.shard.complete_batch(outcome.reads, harness.now)
    harness.take_batch(0)
    assert harness.host.take_commands(Stream)
    repeated = relay_reports(harness, build_progress(dispatch, 0, "abcdef"))
    assert [item.text for item in repeated if item.request_id == 100] == ["abcdef"]


@pytest.mark.parametrize("ending", ["cancellation", "failure", "deletion"])
def test_call_that_ends_early_counts_its_previewed_tokens(harness, ending):
    harness.submit("c0", wait=Wait.STREAM)
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.host.report(build_progress(dispatch, 0, "a"), build_batches(dispatch))
    if ending == "deletion":
        harness.send(calls.DeleteProgram)
    elif ending == "failure":
        harness.host.report(build_finished(dispatch, "failed", text=""))
    else:
        harness.send(calls.CancelCall, "c0")
    assert sum(record.usage.output_tokens for record in harness.get_usage_records()) == 7


def test_cancelled_stream_counts_the_tokens_previewed_after_a_cancelled_drain(harness):
    harness.submit("c0", wait=Wait.STREAM)
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.host.report(EngineDraining(0))
    harness.host.attach(build_progress(dispatch, 0, "a"))
    harness.host.report(build_batches(dispatch))
    harness.send(calls.CancelCall, "c0")
    assert sum(record.usage.output_tokens for record in harness.get_usage_records()) == 7


def test_joining_stream_starts_with_the_first_channel(harness):
    first = harness.submit("c0", wait=Wait.STREAM)
    [dispatch] = harness.host.take_commands(Dispatch)
    reasoning = build_progress(dispatch, 0, "reasoning")
    reasoning.deltas[0].channel = REASONING_CHANNEL
    harness.host.report(reasoning)
    second = harness.submit("c0", wait=Wait.STREAM)
    text = build_progress(dispatch, 0, "text")
    text.continues_deltas = True
    harness.host.report(text)
    assert [delta.text for delta in first[1:]] == ["reasoning", "text"]
    reasoning.deltas += text.deltas
    harness.host.report(reasoning)
    assert [delta.text for delta in second[1:]] == ["reasoning", "text"]
