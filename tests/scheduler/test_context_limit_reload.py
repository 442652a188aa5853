"""An admitted call keeps the `context_tokens` of its admission."""

import msgspec
import pytest

from plas.engine.adapter.token_count import DEFAULT_LIMIT_TOKENS
from plas.protocol import calls
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.protocol.settings import Limits
from tests.engine.server_harness import Harness as ServerHarness


def submit_long_call(harness, call_id, **fields):
    sampling = Sampling(100, context_tokens=DEFAULT_LIMIT_TOKENS)
    return harness.send(calls.Submit, call_id, 1, pack_segment(1, 20_000), b"x", sampling, **fields)


@pytest.mark.parametrize("fields", [{}, {"parent": "c0"}])
def test_lower_limit_applies_only_to_new_calls(build_harness, fields):
    harness = build_harness(limits := Limits(concurrent_calls_per_program=1))
    harness.submit("c0")
    submit_long_call(harness, "c1", **fields)
    harness.shard.set_limits(msgspec.structs.replace(limits, context_tokens=8192))
    assert submit_long_call(harness, "c2", **fields)[0].code == "context_limit_exceeded"
    harness.host.complete_next()
    dispatch = harness.host.complete_next()
    assert dispatch.prompt_tokens >= 20_000
    assert dispatch.sampling.max_tokens == 100


def test_higher_limit_gives_a_waiting_call_no_max_tokens():
    harness = ServerHarness("generic")
    sampling = Sampling(50_000, has_default_max_tokens=True, context_tokens=50_000)
    harness.dispatch_call(0, sampling=sampling)
    assert not {"max_tokens", "max_completion_tokens"} & harness.open_requests[0].keys()
