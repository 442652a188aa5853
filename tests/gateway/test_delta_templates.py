"""Previews that a template renders yield the same stream as those that the renderer does."""

import json
import random
import re
from unittest.mock import patch

import pytest
from msgspec import msgpack

from plas.gateway.compatible.rendering import Renderer
from plas.protocol import calls
from plas.protocol.engines import REASONING_CHANNEL, TEXT_CHANNEL
from tests.http.background import wait_until

MESSAGES = [{"role": "user", "content": "a"}]
HEADERS = {"X-Program-Id": "program", "X-Call-Id": "call"}
BODIES = {
    "/v1/chat/completions": {"messages": MESSAGES},
    "/v1/messages": {"messages": MESSAGES, "max_tokens": 100},
    "/v1/responses": {"input": "a", "store": False},
}
TEXTS = {
    REASONING_CHANNEL: 'a "thought" of 100%d\n',
    TEXT_CHANNEL: "an answer with é, 😀, \\ and %b",
    0: '{"input": "first argument"}',
    1: '{"input": "second argument"}',
}


def draw_deltas(seed):
    """Return consecutive spans of each channel, of which a failover repeats some."""
    generator, deltas = random.Random(seed), []
    for channel, text in TEXTS.items():
        offset = 0
        while offset < len(text):
            end = offset + generator.randint(1, 5)
            deltas.append((channel, offset, text[offset:end]))
            if channel == TEXT_CHANNEL and generator.random() < 0.3:
                deltas.append((REASONING_CHANNEL, end, TEXTS[REASONING_CHANNEL][end:]))
            offset = generator.randrange(end) if generator.random() < 0.1 else end
    return deltas


def build_batch(submit, channel, offset, text, attempt=0):
    previews = [(submit.request_id, attempt, channel, offset, text)]
    return calls.TextDeltas(0, [msgpack.encode(previews)])


def read_stream(scripted, path, body, deltas, is_batched):
    request = scripted.send("POST", path, {"model": "m", "stream": True, **body}, HEADERS)
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send(calls.Admitted(submit.request_id, "call", 1, created_unix_s=1))
    for channel, offset, text in deltas:
        if is_batched and offset:
            scripted.owner.send(build_batch(submit, channel, offset, text))
        else:
            fields = (offset, text, channel, f"id{channel}", "run")
            scripted.owner.send(calls.TextDelta(submit.request_id, *fields))
    tool_calls = [
        {"id": f"id{index}", "function": {"name": "run", "arguments": TEXTS[index]}}
        for index in range(2)
    ]
    scripted.owner.send_call(
        submit,
        call_id="call",
        created_unix_s=1,
        text=TEXTS[TEXT_CHANNEL],
        reasoning=TEXTS[REASONING_CHANNEL],
        tool_calls=json.dumps(tool_calls).encode(),
    )
    return request.read_remaining_events()


@pytest.mark.parametrize(
    ("path", "body"),
    [
        *BODIES.items(),
        ("/v1/responses", BODIES["/v1/responses"] | {"tools": [{"type": "custom", "name": "run"}]}),
    ],
)
def test_batched_previews_yield_the_same_events(scripted, path, body):
    for seed in range(5):
        deltas = draw_deltas(seed)
        with patch.object(Renderer, "open_template", return_value=None):
            events = read_stream(scripted, path, body, deltas, is_batched=False)
        assert len(events) > 20
        assert read_stream(scripted, path, body, deltas, is_batched=True) == events


def test_previews_of_another_attempt_than_that_of_the_latest_delta_are_dropped(scripted):
    path = "/v1/chat/completions"
    request = scripted.send("POST", path, {"model": "m", "stream": True, **BODIES[path]}, HEADERS)
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send(calls.Admitted(submit.request_id, "call", 1, created_unix_s=1))
    scripted.owner.send(calls.TextDelta(submit.request_id, 0, "a", TEXT_CHANNEL, attempt=2))
    for attempt, text in ((1, "x"), (2, "b")):
        scripted.owner.send(build_batch(submit, TEXT_CHANNEL, 1, text, attempt))
    scripted.owner.send_call(submit, call_id="call", text="abc")
    assert re.findall(r'"content":"(\w+)"', str(request.read_remaining_events())) == list("abc")


def test_previews_for_a_client_that_does_not_read_count_as_unsent_bytes(scripted):
    path, text, preview_count = "/v1/chat/completions", "x" * 100_000, 300
    request = scripted.send("POST", path, {"model": "m", "stream": True, **BODIES[path]}, HEADERS)
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send(calls.Admitted(submit.request_id, "call", 1, created_unix_s=1))
    scripted.owner.send(calls.TextDelta(submit.request_id, 0, text, TEXT_CHANNEL))
    for index in range(1, preview_count):
        scripted.owner.send(build_batch(submit, TEXT_CHANNEL, index * len(text), text))
    wait_until(lambda: scripted.gateway.owners.reply_count > preview_count)
    assert scripted.gateway.server.unsent_bytes > preview_count * len(text) // 3
    scripted.owner.send_call(submit, call_id="call", text=text * preview_count)
    assert str(request.read_remaining_events()).count(text) == preview_count


def test_socket_of_a_template_is_unusable_once_its_descriptor_can_be_reused(scripted):
    path = "/v1/chat/completions"
    request = scripted.send("POST", path, {"model": "m", "stream": True, **BODIES[path]}, HEADERS)
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send(calls.Admitted(submit.request_id, "call", 1, created_unix_s=1))
    scripted.owner.send(calls.TextDelta(submit.request_id, 0, "a", TEXT_CHANNEL))
    [operation] = scripted.gateway.owners.cells.iterate_operations()
    wait_until(lambda: operation._template and operation._template.chunk_socket)
    chunk_socket = operation._template.chunk_socket
    assert chunk_socket.fileno() >= 0
    request.close()
    wait_until(lambda: chunk_socket.fileno() < 0)
