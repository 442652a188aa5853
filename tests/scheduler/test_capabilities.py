"""A shard's decisions about a capability that only some of its servers have."""

import pytest

from plas.protocol import calls
from plas.protocol.engines import CONTEXT_OVERFLOW_PREFIX, Dispatch, EngineFailed
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.scheduler.pools.variants import RESTART_TIMEOUT_S

PARSERLESS = {"is_server": True, "missing_capabilities": {"tools": "it lacks a parser"}}
REJECTION = {"outcome": "failed", "reason": "no parser", "error_status": 400}


@pytest.fixture
def harness(build_harness):
    """Its own host has the longer context, and no tool parser."""
    harness = build_harness(spec_fields=PARSERLESS | {"context_tokens": 64_000})
    harness.add_host(is_server=True, context_tokens=8000)
    harness.advance(5, *harness.hosts.values())
    return harness


def submit_tool_call(harness, call_id="c0", offers_tools=True, **fields):
    sampling = Sampling(32_000, offers_tools=offers_tools)
    return harness.send(calls.Submit, call_id, 1, pack_segment(1, 100), b"[]", sampling, **fields)


def test_longer_server_without_the_capability_causes_no_overflow_and_no_retry(harness):
    submit_tool_call(harness)
    dispatch = harness.hosts[2].complete_next(outcome="failed", reason=CONTEXT_OVERFLOW_PREFIX)
    assert not (dispatch.longest_context_tokens or dispatch.sampling.has_exact_max_tokens)
    assert harness.get_call("c0").status == "failed"


@pytest.mark.parametrize("has_returned", [False, True])
@pytest.mark.parametrize("takeover_count", [0, 2])
def test_call_waits_for_the_only_capable_server_to_restart(harness, has_returned, takeover_count):
    harness.hosts[2].report(EngineFailed(0))
    submit_tool_call(harness)
    for _ in range(takeover_count):
        harness.advance(100, harness.host)
        harness.restart()
    harness.advance(RESTART_TIMEOUT_S - 10 - 100 * takeover_count, harness.host)
    assert not harness.host.take_commands(Dispatch)
    host = harness.add_host(is_server=True) if has_returned else harness.host
    harness.advance(15, harness.host, host)
    host.complete_next(**{} if has_returned else REJECTION)
    assert harness.get_call("c0").status == ("completed" if has_returned else "failed")


def test_new_owner_waits_for_the_host_of_the_capable_server(harness):
    submit_tool_call(harness)
    harness.hosts[2].complete_next()
    harness.restart()
    submit_tool_call(harness, "c1")
    assert not harness.host.take_commands(Dispatch)
    harness.hosts[2].attach()
    harness.advance(2, *harness.hosts.values())
    assert harness.complete_all() == [harness.hosts[2].peer]


def test_rejection_by_the_only_server_of_a_variant_is_final(harness):
    host = harness.add_host(variants=("sql",), **PARSERLESS)
    submit_tool_call(harness, model_name="sql")
    host.complete_next(**REJECTION)
    assert harness.get_call("c0").status == "failed"


def test_repeat_finds_a_call_whose_tools_an_earlier_release_has_not_announced(harness):
    submit_tool_call(harness, offers_tools=False)
    harness.complete_all()
    harness.restart()
    assert submit_tool_call(harness)[0].call.status == "completed"
    assert not harness.complete_all()
