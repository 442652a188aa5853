"""Open bugs of the adapter. Each test states the right behavior."""

import msgspec
import pytest

from plas.engine.adapter.chunks import Chunk, Completion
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="one call with an ID per fragment has equal deltas"
)
def test_tool_call_without_arguments_stays_apart_from_the_next_with_its_index_and_name():
    completion = Completion()
    for call_id, arguments in (("a", ""), ("b", '{"path":"src"}')):
        call = {"index": 0, "id": call_id, "function": {"name": "run", "arguments": arguments}}
        chunk = {"choices": [{"delta": {"tool_calls": [call]}}]}
        completion.add_chunk(msgspec.convert(chunk, Chunk))
    assert len(completion.tool_calls) == 2
