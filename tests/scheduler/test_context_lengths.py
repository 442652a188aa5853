"""A shard finds the server that holds a call, and refuses a prompt that none can hold."""

import pytest

from plas.policy.eligibility import MAX_OVERFLOW_COUNT
from plas.protocol.calls import Submit
from plas.protocol.engines import Dispatch, EngineFailed, EngineJoined
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.scheduler.pools.variants import RESTART_TIMEOUT_S
from tests.scheduler.shard_harness import build_finished
from tests.scheduler.test_engine_absence import OVERFLOW

SAMPLINGS = {
    "max_tokens": Sampling(400),
    "no_max_tokens": Sampling(262_144, has_default_max_tokens=True),
    "default_max_tokens": Sampling(400, has_default_max_tokens=True),
    "truncation": Sampling(400, truncates_prompt=True),
}


def submit_call(harness, call_id, token_count, sampling, **fields):
    segments = pack_segment(1, token_count)
    return harness.send(Submit, call_id, 1, segments, call_id.encode(), sampling, **fields)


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


@pytest.mark.parametrize("kind", ["default_max_tokens", "truncation"])
def test_only_the_longest_server_may_shorten_an_underestimated_call(build_harness, kind):
    harness, hosts = build_servers(build_harness, 32_768, 262_144)
    submit_call(harness, "c0", 20_000, sampling := SAMPLINGS[kind])
    first, second = (item.sampling for item in run_call(hosts, holder=hosts[1]))
    assert first.has_exact_max_tokens and not first.truncates_prompt
    assert not second.has_exact_max_tokens
    assert second.truncates_prompt == sampling.truncates_prompt


@pytest.mark.parametrize("kind", SAMPLINGS)
@pytest.mark.parametrize("is_restarted", [False, True])
def test_call_waits_for_the_only_server_that_holds_its_output(build_harness, kind, is_restarted):
    harness, hosts = build_servers(build_harness, 32_768, 262_144)
    hosts[1].report(EngineFailed(0))
    submit_call(harness, "c0", 32_700, SAMPLINGS[kind])
    harness.submit("small")
    harness.advance(10, *hosts)
    assert [item.call_id for item in run_call(hosts, holder=hosts[0])] == ["small"]
    if is_restarted:
        hosts[1].report(EngineJoined(hosts[1].spec))
    harness.advance(1 if is_restarted else RESTART_TIMEOUT_S, *hosts)
    assert len(run_call(hosts, holder=hosts[is_restarted])) == 1
    assert harness.get_call("c0").status == "completed"


@pytest.mark.parametrize("variants", [(), ("sql",)])
def test_queued_calls_wait_for_the_long_server_after_its_crash(build_harness, variants):
    fields = {"is_server": True, "can_preempt": False, "max_num_seqs": 1, "variants": variants}
    harness = build_harness(spec_fields=fields | {"context_tokens": 32_768})
    hosts = [harness.host, harness.add_host(context_tokens=262_144, **fields)]
    harness.advance(1, *hosts)
    for call_id in ("c0", "c1", "c2"):
        submit_call(harness, call_id, 32_700, Sampling(400), model_name="".join(variants))
    [dispatch] = hosts[1].take_commands(Dispatch)
    hosts[1].report(EngineFailed(0), build_finished(dispatch, outcome="lost"))
    harness.advance(10, *hosts)
    assert not hosts[0].take_commands(Dispatch)
    hosts[1].report(EngineJoined(hosts[1].spec))
    for _ in range(3):
        harness.advance(1, *hosts)
        run_call(hosts, holder=hosts[1])
    assert {harness.get_call(item).status for item in ("c0", "c1", "c2")} == {"completed"}


def test_call_waits_for_the_long_server_if_the_short_one_restarts_first(build_harness):
    harness, hosts = build_servers(build_harness, 32_768, 262_144)
    harness.submit("first")
    harness.complete_all()
    for host in hosts:
        host.report(EngineFailed(0))
    submit_call(harness, "c0", 32_700, Sampling(400))
    for host in hosts:
        host.report(EngineJoined(host.spec))
        harness.advance(1, *hosts)
    assert len(run_call(hosts, holder=hosts[1])) == 1
    assert harness.get_call("c0").status == "completed"


def test_only_the_longest_server_may_lower_max_tokens(build_harness):
    harness, hosts = build_servers(build_harness, 32_768, 262_144)
    harness.submit("c0", token_count=20_000)
    dispatches = run_call(hosts, holder=hosts[1])
    assert [item.sampling.has_exact_max_tokens for item in dispatches] == [True, False]
    assert [item.longest_context_tokens for item in dispatches] == [262_144, 0]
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


@pytest.mark.parametrize(("token_count", "dispatch_count"), [(524_288, 1), (524_289, 0)])
def test_prompt_that_may_be_truncated_has_a_higher_limit(
    build_harness, token_count, dispatch_count
):
    harness, hosts = build_servers(build_harness, 8192)
    submit_call(harness, "c0", token_count, SAMPLINGS["truncation"])
    assert len(run_call(hosts, holder=hosts[0])) == dispatch_count
