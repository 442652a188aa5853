"""A shard finds the server that holds a call, and refuses a prompt that none can hold."""

import pytest

from plas.policy.eligibility import MAX_OVERFLOW_COUNT
from plas.protocol.engines import Dispatch
from tests.scheduler.shard_harness import build_finished
from tests.scheduler.test_engine_absence import OVERFLOW


def build_servers(build_harness, *context_lengths):
    first_tokens, *other_lengths = context_lengths
    harness = build_harness(spec_fields={"is_server": True, "context_tokens": first_tokens})
    hosts = [harness.add_host(is_server=True, context_tokens=item) for item in other_lengths]
    harness.advance(1, harness.host, *hosts)
    return harness, [harness.host, *hosts]


def run_call(hosts, holder):
    """Let every server but `holder` report an overflow. Return the dispatches."""
    dispatches = []
    while host := next((x for x in hosts if Dispatch in map(type, x.commands)), None):
        dispatches += host.take_commands(Dispatch)
        host.report(build_finished(dispatches[-1], **({} if host is holder else OVERFLOW)))
    return dispatches


@pytest.mark.parametrize("context_tokens", [131_072, None])
def test_prompt_leaves_a_server_without_a_stated_context(build_harness, context_tokens):
    harness, hosts = build_servers(build_harness, None, context_tokens)
    harness.submit("c0", token_count=20_000)
    assert len(run_call(hosts, holder=hosts[1])) == 2
    assert harness.get_call("c0").status == "completed"


@pytest.mark.parametrize("server_count", [2, MAX_OVERFLOW_COUNT + 3])
def test_overflow_tries_a_limited_number_of_such_servers(build_harness, server_count):
    harness, hosts = build_servers(build_harness, *[None] * server_count)
    harness.submit("c0", token_count=20_000)
    assert len(run_call(hosts, holder=None)) == min(server_count, MAX_OVERFLOW_COUNT)
    assert harness.get_call("c0").status == "failed"


def test_only_the_longest_server_may_lower_max_tokens(build_harness):
    harness, hosts = build_servers(build_harness, 32_768, 262_144)
    harness.submit("c0", token_count=20_000)
    dispatches = run_call(hosts, holder=hosts[1])
    assert [item.sampling.has_exact_max_tokens for item in dispatches] == [True, False]
    assert harness.get_call("c0").status == "completed"


@pytest.mark.parametrize("has_open_parent", [False, True])
def test_prompt_far_beyond_every_context_reaches_no_server(build_harness, has_open_parent):
    harness, hosts = build_servers(build_harness, 8192)
    if has_open_parent:
        harness.submit("c0")
        harness.submit("c1", token_count=4_000_000, parent="c0")
        harness.host.complete_next()
        message = harness.get_call("c1").error
    else:
        message = harness.submit("c1", token_count=4_000_000)[0].message
    assert "tokens > 8191 maximum" in message
    assert not run_call(hosts, holder=None)
