"""A shard's decisions while engines restart."""

import pytest

from plas.deploy.policies import POLICY_NAMES
from plas.protocol import calls
from plas.protocol.engines import CONTEXT_OVERFLOW_PREFIX, Dispatch, EngineFailed, EngineJoined
from plas.protocol.settings import Limits

OVERFLOW = {"outcome": "failed", "reason": CONTEXT_OVERFLOW_PREFIX + "40000 tokens"}


@pytest.fixture
def absent_host(build_harness):
    """A host whose engine has failed. The call `c0` has overflowed the remaining, smaller one."""
    harness = build_harness(spec_fields={"context_tokens": 32_000})
    host = harness.add_host(context_tokens=64_000)
    harness.advance(1, harness.host, host)
    host.report(EngineFailed(0))
    harness.submit("c0")
    harness.host.complete_next(**OVERFLOW)
    harness.advance(10, harness.host, host)
    assert not harness.host.take_commands(Dispatch)
    assert harness.get_call("c0").status == "waiting"
    return host


def test_overflowing_call_waits_for_a_larger_engine_to_restart(absent_host):
    harness = absent_host.harness
    absent_host.report(EngineJoined(absent_host.spec))
    harness.advance(1, harness.host, absent_host)
    absent_host.complete_next()
    assert harness.get_call("c0").status == "completed"


def test_overflowing_call_fails_if_the_larger_engine_does_not_return(absent_host):
    harness = absent_host.harness
    harness.advance(300, harness.host, absent_host)
    harness.host.complete_next(**OVERFLOW)
    assert harness.get_call("c0").status == "failed"


def test_call_that_waits_for_a_larger_engine_can_be_cancelled(absent_host):
    harness = absent_host.harness
    assert harness.send(calls.CancelCall, "c0")[0].call.status == "cancelled"
    absent_host.report(EngineJoined(absent_host.spec))
    harness.advance(1, harness.host, absent_host)
    assert not absent_host.take_commands(Dispatch)


@pytest.mark.parametrize("is_takeover", [False, True])
def test_idle_programs_stay_live_while_engines_restart(build_harness, is_takeover):
    harness = build_harness(Limits(live_programs_per_engine=3))
    hosts = [harness.host, harness.add_host()]
    for index in range(6):
        harness.program_id = f"p{index}"
        harness.submit("c0")
        harness.complete_all()
    harness.advance(1, *hosts)
    if is_takeover:
        harness.fail_over()
        hosts = []
    for host in hosts:
        host.report(EngineFailed(0))
    harness.advance(60, *hosts)
    assert len(harness.shard.programs.live) == 6
    harness.advance(300, *hosts)
    assert len(harness.shard.programs.live) == 3


@pytest.mark.parametrize(("model", "is_server"), [("large", False), ("simulated", True)])
def test_engine_type_is_known_before_a_host_attaches(build_harness, model, is_server):
    spec_fields = {"model": model, "is_server": is_server}
    harness = build_harness(Limits(context_tokens=4096), spec_fields=spec_fields)
    harness.submit("c0")
    harness.host.complete_next()
    harness.fail_over()
    [reply] = harness.submit("c1", token_count=6000)
    assert getattr(reply, "code", None) == (None if is_server else "context_limit_exceeded")


def test_overflowing_call_still_waits_after_a_takeover(absent_host):
    harness = absent_host.harness
    harness.restart()
    harness.advance(1, harness.host)
    harness.host.complete_next(**OVERFLOW)
    assert harness.get_call("c0").status == "waiting"


def test_takeover_does_not_extend_the_wait_for_a_larger_engine(absent_host):
    harness = absent_host.harness
    for _ in range(3):
        harness.advance(110, harness.host)
        harness.restart()
        harness.advance(1, harness.host)
        harness.host.complete_next(**OVERFLOW)
    assert harness.get_call("c0").status == "failed"


@pytest.mark.parametrize("takeover_interval_s", [10, 110])
def test_takeover_keeps_the_longest_context_of_a_variant(build_harness, takeover_interval_s):
    harness = build_harness(spec_fields={"context_tokens": 32_000, "variants": ("sql",)})
    host = harness.add_host(context_tokens=64_000, variants=("sql",))
    harness.advance(1, harness.host, host)
    host.report(EngineFailed(0))
    harness.submit("c0", model_name="sql")
    for _ in range(3):
        harness.advance(takeover_interval_s, harness.host)
        harness.restart()
        harness.advance(1, harness.host)
        assert harness.get_call("c0").status != "failed"
        harness.host.complete_next(**OVERFLOW)
    assert harness.get_call("c0").status == ("waiting" if takeover_interval_s == 10 else "failed")


def test_engine_that_fails_before_its_first_tick_is_remembered(build_harness):
    harness = build_harness(spec_fields={"context_tokens": 32_000})
    harness.add_host(context_tokens=64_000).report(EngineFailed(0))
    harness.submit("c0")
    harness.host.complete_next(**OVERFLOW)
    assert harness.get_call("c0").status == "waiting"


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_every_policy_moves_an_overflowing_call_to_a_larger_engine(build_harness, policy):
    harness = build_harness(spec_fields={"context_tokens": 32_000}, name=policy)
    harness.submit("c0")
    host = harness.add_host(context_tokens=64_000)
    harness.host.complete_next(**OVERFLOW)
    harness.advance(1, harness.host, host)
    host.complete_next()
    assert harness.get_call("c0").status == "completed"


def test_overflowing_call_does_not_wait_after_a_reload_has_lowered_the_limit(build_harness):
    harness = build_harness(spec_fields={"context_tokens": 32_000})
    harness.submit("c0")
    harness.advance(1, harness.host, harness.add_host(context_tokens=64_000))
    harness.shard.set_limits(Limits(context_tokens=32_000))
    harness.host.complete_next(**OVERFLOW)
    assert harness.get_call("c0").status == "failed"
