"""Decoding a read at once gives the same answer, counts and previews as decoding each event."""

import asyncio
import itertools
import json
from collections import defaultdict
from unittest.mock import Mock, patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.engine.adapter.client import ServerError, _ResponseParser
from plas.engine.adapter.connection import Connection
from plas.engine.adapter.stream_poller import StreamPoller
from plas.protocol.engines import (
    REASONING_CHANNEL,
    TEXT_CHANNEL,
    Abort,
    OutputDelta,
    Previews,
    Progress,
    Stream,
)
from tests.engine.server_harness import Harness

TOKENS = st.sampled_from(
    ["a", "f" * 200, " b", "\n", '"', "\\", "é", "😀", "data:", "\ndata: {}\n\n", "}", ""]
)
NULL_FIELDS = dict.fromkeys(["role", "content", "reasoning_content", "tool_calls"])
"""SGLang sends these in every delta."""
DONE_EVENT = b"data: [DONE]\n\n"


def build_event(delta, token_count, finish_reason=None, separator=b"\n\n", created=1):
    choices = [{"delta": delta, "finish_reason": finish_reason}]
    chunk = {"model": "m", "created": created, "choices": choices}
    if token_count is not None:
        chunk["usage"] = {"prompt_tokens": 9, "completion_tokens": token_count}
    return b"data: " + json.dumps(chunk, ensure_ascii=False).encode() + separator


def build_fragment(index, arguments, **function):
    return {"tool_calls": [{"index": index, "function": {"arguments": arguments, **function}}]}


@st.composite
def draw_streams(draw):
    """Return the events of a response, and its text by channel."""
    deltas, texts, tool_count = [{"role": "assistant", "content": ""}], defaultdict(str), 0
    kinds = ["content", "reasoning", "reasoning_content", "both", "new_tool", "earlier_tool"]
    for kind in draw(st.lists(st.sampled_from(kinds), min_size=1, max_size=4)):
        channel = TEXT_CHANNEL if kind == "content" else REASONING_CHANNEL
        if kind.endswith("tool"):
            is_new = kind == "new_tool" or not tool_count
            channel = tool_count if is_new else draw(st.integers(0, tool_count - 1))
            if is_new:
                deltas.append(build_fragment(channel, "", name="run"))
                deltas[-1]["tool_calls"][0]["id"] = f"call_{channel}"
                tool_count += 1
        for token in ["x", *draw(st.lists(TOKENS, max_size=8))]:
            texts[channel] += token
            fields = ["reasoning", "reasoning_content"] if kind == "both" else [kind]
            is_tool = channel >= 0
            deltas.append(
                build_fragment(channel, token) if is_tool else dict.fromkeys(fields, token)
            )
    null_fields = draw(st.sampled_from([{}, NULL_FIELDS]))
    step = draw(st.sampled_from([None, 1, 3]))
    separator = draw(st.sampled_from([b"\n\n", b"\r\n\r\n"]))
    time_step = draw(st.sampled_from([0, 0.4]))
    events = [
        build_event(
            null_fields | delta, step and step * index, None, separator, 8 + int(time_step * index)
        )
        for index, delta in enumerate(deltas)
    ]
    events.append(build_event({}, step and step * len(deltas), "stop", separator))
    for index in draw(st.lists(st.integers(1, len(events)), max_size=1)):
        events.insert(index, b": keep-alive\n\n")
    return [*events, DONE_EVENT], texts


def split_sequence(sequence, offsets):
    offsets = sorted({0, len(sequence), *(offset % len(sequence) for offset in offsets)})
    return [sequence[start:end] for start, end in itertools.pairwise(offsets)]


def frame_chunks(pieces):
    return b"".join(b"%x\r\n%b\r\n" % (len(piece), piece) for piece in pieces)


class StreamReader:
    """Connects a scripted socket to an engine as an enrolment does."""

    def __init__(self, is_polled=True, is_streaming=True):
        self.harness = harness = Harness()
        harness.dispatch_call(0, is_streaming=is_streaming)
        self.engine = engine = harness.engine
        self.request = engine.requests.by_attempt[0]
        self.poller, self.is_polled = StreamPoller(engine), is_polled
        self.socket = Mock(connect_ex=lambda _: 0, sendmsg=lambda buffers: len(buffers[0]))
        self.response = asyncio.Future(loop=Mock())
        loop = Mock(create_future=lambda: self.response)
        with (
            patch("plas.engine.adapter.connection.open_socket", lambda _: self.socket),
            patch("asyncio.get_running_loop", lambda: loop),
        ):
            self.connection = Connection(0, None, None)
        parser = _ResponseParser(lambda chunk: engine.accept_chunk(0, chunk, harness.now))
        self.connection.send_request([b"request"], parser.parse, 0.0)
        self.read(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")

    def read(self, data, is_wakeup=False):
        """Return whether the response has ended."""
        self.harness.now += 0.1
        self.socket.recv.side_effect = [data, BlockingIOError(), BlockingIOError()]
        if is_wakeup or not self.poller.streams:
            self.connection.read()
        self.poller.read_streams(self.harness.now)
        has_output = self.request.attempt.output.completion.has_output
        if self.is_polled and has_output and not self.poller.streams:
            self.poller.add_stream(0, self.connection)
        return self.response.done() and bool(self.response.result())

    def read_events(self, events):
        self.read(frame_chunks(events))

    def list_previews(self):
        """Return the offset, the text and the token count of each."""
        return [
            (*item[3:], report.token_counts[0])
            for report in self.harness.list_reports(Previews)
            for item in report.items_by_connection[1]
        ]

    def assemble_previews(self):
        texts = defaultdict(str)
        for report in self.engine.reports:
            deltas = report.deltas or () if isinstance(report, Progress) else ()
            if isinstance(report, Previews):
                deltas = [OutputDelta(*item[2:]) for item in report.items_by_connection[1]]
            for delta in deltas:
                assert delta.offset == len(texts[delta.channel])
                texts[delta.channel] += delta.text
        return texts


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    draw_streams(),
    st.lists(st.integers(0, 10_000), max_size=2),
    st.lists(st.integers(0, 10_000), max_size=12),
    st.randoms(use_true_random=False),
)
def test_answer_is_that_of_the_server_for_any_split(stream, cuts, merges, generator):
    """`cuts` and `merges` change the HTTP chunks. Most reads end with one, and some do not."""
    events, expected_texts = stream
    boundaries = list(itertools.accumulate(map(len, events)))
    kept_boundaries = set(boundaries) - {boundaries[index % len(events)] for index in merges}
    pieces = split_sequence(b"".join(events), [*kept_boundaries, *cuts])
    data, read_offsets = b"", []
    for piece in pieces:
        data += frame_chunks([piece])
        read_offsets += [
            len(data) - size for size in generator.choice([[], [0], [0], [2], [-1], [9]])
        ]
    reader, reference = StreamReader(), StreamReader(is_polled=False)
    for read in split_sequence(data, [*read_offsets, *cuts]):
        has_ended = reader.read(read, is_wakeup=generator.randrange(10) == 9)
        assert has_ended == reference.read(read)
        if generator.randrange(10) == 9:
            reader.engine.report_progress(reader.harness.now, 0.0, streaming_only=False)
        assert reader.request.received_at == reference.request.received_at
        assert reader.request.attempt.build_work(0.0).service_us == (
            reference.request.attempt.build_work(0.0).service_us
        )
        assert reader.assemble_previews() == reference.assemble_previews()
        if has_ended:
            break
    for item in (reader, reference):
        item.engine.complete_request(0, item.harness.now)
    assert reader.assemble_previews() == expected_texts
    result = reader.harness.get_result(0)
    assert result == reference.harness.get_result(0)
    texts = {TEXT_CHANNEL: result.text, REASONING_CHANNEL: result.reasoning}
    for index, tool_call in enumerate(json.loads(result.tool_calls or b"[]")):
        texts[index] = tool_call["function"]["arguments"]
    assert {channel: text for channel, text in texts.items() if text} == expected_texts


@pytest.mark.parametrize("has_usage", [True, False])
@pytest.mark.parametrize("null_fields", [{}, NULL_FIELDS])
@pytest.mark.parametrize("field", ["content", "reasoning", "reasoning_content", "arguments"])
def test_run_is_one_preview_and_a_cancellation_counts_its_tokens(field, null_fields, has_usage):
    reader = StreamReader()
    is_tool = field == "arguments"
    deltas = [build_fragment(0, token) if is_tool else {field: token} for token in "abcde"]
    if is_tool:
        deltas[0] = build_fragment(0, "a", name="run")
    events = [
        build_event(null_fields | delta, count if has_usage else None)
        for count, delta in enumerate(deltas, 1)
    ]
    reader.read_events(events[:2])
    reader.read_events(events[2:])
    assert reader.list_previews() == [(2, "cde", 5)]
    reader.engine.handle_command(Abort(0, 0), reader.harness.now)
    assert reader.harness.get_result(0).decode_tokens == 5


def test_run_is_previewed_only_once_a_client_reads_it():
    reader = StreamReader(is_streaming=False)
    events = [build_event({"content": token}, count) for count, token in enumerate("abc", 1)]
    reader.read_events(events[:1])
    reader.read_events(events[1:2])
    assert not reader.assemble_previews()
    reader.engine.handle_command(Stream(0, 0, ((1, 0),)), reader.harness.now)
    reader.read_events(events[2:])
    assert reader.assemble_previews() == {TEXT_CHANNEL: "abc"}


def test_run_continues_through_chunks_of_several_events():
    reader = StreamReader()
    events = [build_event({"content": token}, count) for count, token in enumerate("abcdef", 1)]
    reader.read_events([b"".join(events[:2])])
    reader.read_events([b"".join(events[2:5]), events[5]])
    assert reader.list_previews() == [(2, "cdef", 6)]


def test_run_continues_when_the_creation_time_changes_again():
    reader = StreamReader()
    events = [build_event({"content": "a"}, count, created=count) for count in range(1, 13)]
    reader.read_events(events[:2])
    reader.read_events(events[2:])
    assert reader.list_previews() == [(2, "a" * 10, 12)]


@pytest.mark.parametrize("first_created", [1, 2])
def test_error_in_place_of_another_field_is_decoded(first_created):
    reader = StreamReader()
    first_event = build_event({"content": "a"}, 1, created=first_created)
    reader.read_events([first_event, build_event({"content": "b"}, 2)])
    with pytest.raises(ServerError, match="error event"):
        reader.read_events([build_event({"content": "c"}, 3).replace(b"model", b"error")])


def test_finish_reason_of_the_length_of_null_is_decoded():
    reader = StreamReader()
    reader.read_events([build_event({"content": "a"}, 1)])
    reader.read_events([build_event({"content": "b"}, 2, "ok")])
    assert reader.request.attempt.output.completion.finish_reason == "ok"


@pytest.mark.parametrize("is_wakeup", [False, True])
def test_read_that_ends_inside_the_size_of_a_chunk_starts_no_run(is_wakeup):
    reader = StreamReader()
    events = [build_event({"content": token}, count) for count, token in enumerate("abcd", 1)]
    reader.read_events(events[:1])
    reader.read_events(events[1:2])
    data = frame_chunks(events[2:])
    reader.read(data[:1], is_wakeup)
    reader.read(data[1:])
    assert len(reader.list_previews()) == 1
    assert reader.assemble_previews() == {TEXT_CHANNEL: "abcd"}


def test_removed_stream_delivers_its_unread_tokens():
    reader = StreamReader()
    events = [build_event({"content": token}, count) for count, token in enumerate("abc", 1)]
    reader.read_events(events[:1])
    reader.socket.recv.side_effect = [frame_chunks(events[1:])]
    reader.poller.remove_stream(0).read()
    reader.engine.handle_command(Abort(0, 0), reader.harness.now)
    assert reader.harness.get_result(0).decode_tokens == 3


def test_each_stream_of_a_call_gets_the_previews():
    reader = StreamReader()
    events = [build_event({"content": token}, count) for count, token in enumerate("abc", 1)]
    reader.read_events(events[:1])
    reader.read_events(events[1:2])
    reader.engine.reports.clear()
    reader.engine.handle_command(Stream(0, 0, ((1, 0), (2, 0))), reader.harness.now)
    reader.read_events(events[2:])
    [previews] = reader.harness.list_reports(Previews)
    assert previews.items_by_connection[1] == previews.items_by_connection[2]
    assert reader.assemble_previews() == {TEXT_CHANNEL: "abc"}
