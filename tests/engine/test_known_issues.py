"""Open bugs of the adapter. Each test states the right behavior."""

import msgspec
import pytest

from plas.engine.adapter.chunks import Chunk
from plas.engine.adapter.open_requests import TOKEN_TIMEOUT_S
from plas.protocol.engines import Sampling
from tests.engine.server_harness import Harness


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a hung request resembles one with a long output"
)
def test_hung_unstreamed_request_with_a_large_max_tokens_times_out():
    harness = Harness()
    harness.dispatch_call(0, is_streaming=False, sampling=Sampling(50_000))
    harness.advance_time(2 * TOKEN_TIMEOUT_S)
    assert not harness.open_requests


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a result has no field for a refusal")
def test_refusal_of_the_server_is_part_of_the_result():
    harness = Harness("generic")
    harness.dispatch_call(0, is_streaming=False)
    chunk = msgspec.convert({"choices": [{"message": {"refusal": "I decline"}}]}, Chunk)
    harness.engine.accept_chunk(0, chunk, 0.0)
    assert b"I decline" in msgspec.msgpack.encode(harness.complete_request(0))
