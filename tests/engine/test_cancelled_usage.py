"""The usage of a cancelled call on a real server."""

import pytest

from plas.engine.adapter.chunks import Usage
from plas.protocol.engines import Abort
from plas.protocol.segments import pack_segment
from tests.engine.server_harness import Harness

PROMPT_TOKENS = 50_000


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_cached_prompt_does_not_count_as_prefill(is_cancelled):
    """`/v1/usage` counts the prompt tokens of a cancelled call without prefill as cached."""
    harness, prompt = Harness(), pack_segment(1, PROMPT_TOKENS)
    harness.reported_prompt_tokens = PROMPT_TOKENS
    harness.dispatch_call(1, prompt=prompt, program_id="p")
    harness.generate_tokens(1, 5)
    harness.complete_request(1, Usage(PROMPT_TOKENS, 5, {"cached_tokens": 0}))
    harness.dispatch_call(2, prompt=prompt, program_id="p")
    harness.generate_tokens(2, 5)
    [progress] = harness.engine.snapshot_attempts(harness.now)
    assert progress.cached_tokens > 0.9 * PROMPT_TOKENS
    if is_cancelled:
        harness.engine.handle_command(Abort(0, 2), harness.now)
    else:
        harness.complete_request(2, Usage(PROMPT_TOKENS, 5, {"cached_tokens": PROMPT_TOKENS - 2}))
    assert harness.get_result(2).prefill_tokens < PROMPT_TOKENS / 10


def test_cancelled_unstreamed_request_reports_an_upper_bound_of_its_work():
    harness = Harness()
    harness.dispatch_call(0, is_streaming=False)
    harness.advance_time(30)
    harness.engine.handle_command(Abort(0, 0), harness.now)
    assert harness.get_result(0).unconfirmed_service_us > 0
