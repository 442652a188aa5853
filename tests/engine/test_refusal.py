"""A server's `refusal` is part of the result."""

import msgspec

from plas.engine.adapter.chunks import Chunk
from tests.engine.server_harness import Harness


def test_refusal_of_the_server_is_part_of_the_result():
    harness = Harness("generic")
    harness.dispatch_call(0, is_streaming=False)
    chunk = msgspec.convert({"choices": [{"message": {"refusal": "I decline"}}]}, Chunk)
    harness.engine.accept_chunk(0, chunk, 0.0)
    assert b"I decline" in msgspec.msgpack.encode(harness.complete_request(0))


def test_refusal_that_is_no_text_is_ignored():
    for refusal in (False, {}, True):
        harness = Harness("generic")
        harness.dispatch_call(0, is_streaming=False)
        choice = {"message": {"content": "answer", "refusal": refusal}}
        harness.engine.accept_chunk(0, msgspec.convert({"choices": [choice]}, Chunk), 0.0)
        assert b"answer" in msgspec.msgpack.encode(harness.complete_request(0))
