"""A generic server's streams with tools show that it is slow, and its tool calls do not."""

import pytest

from plas.engine.adapter.chunks import Delta, FunctionDelta, ToolCallDelta
from plas.protocol.calls import PromptPart
from tests.engine.server_harness import PROMPT_PARTS, Harness


def build_tool_call(index):
    return Delta(tool_calls=[ToolCallDelta(index, f"call_{index}", FunctionDelta("run", "{}"))])


@pytest.mark.parametrize(
    ("build_delta", "intervals_s", "is_slow"),
    [
        (lambda _index: Delta("x"), [1.0] * 10, True),
        (lambda _index: Delta("x"), ([0.01] * 30 + [20.0]) * 3, False),
        (build_tool_call, [1.0] * 10, False),
    ],
)
def test_only_consecutive_slow_tokens_make_a_server_slow(build_delta, intervals_s, is_slow):
    harness = Harness("generic", max_num_seqs=8)
    harness.prompt_parts = [PromptPart(b'[{"role":"tools","content":[{}]}]', None), *PROMPT_PARTS]
    harness.dispatch_call(0)
    for index, interval_s in enumerate(intervals_s):
        harness.advance_time(interval_s)
        harness.send_delta(0, build_delta(index), None)
    assert (harness.engine.requests.predict_decode_step_s() > 0.5) == is_slow
