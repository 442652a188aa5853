"""Open bugs of the adapter. Each test states the right behavior."""

import httpx
import pytest

from plas.engine.adapter.open_requests import TOKEN_TIMEOUT_S
from plas.protocol.engines import Sampling
from tests.engine.helpers import TIMEOUT_S
from tests.engine.mock_server import CONTEXT_TOKENS
from tests.engine.server_fleet import Fleet
from tests.engine.server_harness import Harness


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the adapter drops the limit")
def test_max_tokens_that_the_server_rejects_is_rejected(start_cluster):
    with Fleet(start_cluster) as fleet:
        (server,) = fleet.create_servers(1)
        fleet.start()
        server.scripted_deltas = [{"content": "a"}] * 100  # Canaries also consume these.
        body = {"messages": [{"role": "user", "content": "a"}], "max_tokens": 2 * CONTEXT_TOKENS}
        url = f"{fleet.cluster.url}/v1/chat/completions"
        assert httpx.post(url, json=body, timeout=TIMEOUT_S).status_code == 400


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a hung request resembles one with a long output"
)
def test_hung_unstreamed_request_with_a_large_max_tokens_times_out():
    harness = Harness()
    harness.dispatch_call(0, is_streaming=False, sampling=Sampling(50_000))
    harness.advance_time(2 * TOKEN_TIMEOUT_S)
    assert not harness.open_requests
