"""The usage of a cancelled call on a real server."""

import pytest

from plas.engine.adapter.attempt import compute_call_service_us
from plas.engine.adapter.chunks import Usage
from plas.engine.adapter.load_tracker import LoadTracker
from plas.engine.adapter.server_load import ServerLoad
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


def test_aborted_unstreamed_request_reports_the_decodes_that_load_reports_have_shown():
    def abort_request(running_count, waiting_count):
        harness = Harness()
        harness.dispatch_call(0, is_streaming=False)
        tracker = LoadTracker(harness.engine.requests)
        for second in range(1, 6):  # The counter includes 400 tokens of earlier requests.
            harness.advance_time(1)
            load = ServerLoad(running_count, waiting_count, 400 + 50 * second)
            tracker.record_load(load, harness.now)
        harness.engine.handle_command(Abort(0, 0), harness.now)
        result = harness.get_result(0)
        return result.service_us, result.service_us + result.unconfirmed_service_us

    queued_us, charge_us = abort_request(0, 1)
    assert queued_us == 0
    assert abort_request(4, 1) == (0, charge_us)  # It waits behind another client's requests.
    assert abort_request(1, 0) == (compute_call_service_us(10, 10, 200), charge_us)
