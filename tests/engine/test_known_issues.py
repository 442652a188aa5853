"""Open bugs of the adapter. Each test states the right behavior."""

import pytest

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
