"""Open bugs of the adapter. Each test states the right behavior."""

import msgspec
import pytest

from plas.engine.adapter.chunks import Chunk, Completion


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
