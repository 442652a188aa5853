"""The pauses of one stream are no evidence that its whole server is slow."""

import pytest

from plas.engine.adapter.chunks import Delta
from plas.protocol.engines import Finished, ReturnCalls
from tests.engine.server_harness import CONTEXT_TOKENS, Harness

STEP_S = 0.01
CHUNK_INTERVAL_TOKENS = 300


@pytest.mark.parametrize("has_hidden_tokens", [False, True])
def test_stream_with_hidden_tokens_moves_no_running_call(has_hidden_tokens):
    harness = Harness("generic", max_num_seqs=8)
    harness.dispatch_call(0, is_streaming=False)
    harness.dispatch_call(1)
    for index in range(3 * CHUNK_INTERVAL_TOKENS + 1):
        harness.advance_time(STEP_S)
        if not has_hidden_tokens or index % CHUNK_INTERVAL_TOKENS == 0:
            harness.send_delta(1, Delta("a"), token_count=None)
    # A shard sends `ReturnCalls` if another server's steps are five times shorter.
    if harness.engine.requests.predict_decode_step_s() > 5 * STEP_S:
        harness.engine.handle_command(ReturnCalls(0, 8, CONTEXT_TOKENS), harness.now)
        harness.advance_time(STEP_S)
    assert not harness.list_reports(Finished)
