"""The shard enforces its share of each tenant's limits, whatever the policy."""

from itertools import count

import pytest

from plas.deploy.policies import POLICY_NAMES
from plas.protocol import calls
from plas.protocol.engines import Dispatch
from plas.protocol.settings import TenantSettings
from plas.protocol.usage import MergeUsage
from tests.scheduler.shard_harness import Harness, build_finished

PROGRAM_NUMBERS = count()


def set_limits(harness, shard_share=1.0, **limits):
    harness.shard.set_tenants({"t": TenantSettings(**limits)}, shard_share, harness.now)


def start_program(harness, token_count=10):
    """Return None if a new program is admitted, or else its `retry_after_s`."""
    harness.program_id = f"p{next(PROGRAM_NUMBERS)}"
    replies = harness.submit("a", token_count)
    if not replies or not hasattr(replies[0], "retry_after_s"):
        return None
    assert "the tenant is at its limit" in replies[0].message
    return replies[0].retry_after_s


def build_limited_harness(token_count, shard_share=1.0):
    """Return a harness whose tenant has used `token_count` tokens, of 6,000 per minute."""
    harness = Harness()
    set_limits(harness, shard_share, tokens_per_minute=6000)
    start_program(harness, token_count - 1)
    harness.complete_all()
    return harness


@pytest.mark.parametrize("policy_name", POLICY_NAMES)
def test_shard_enforces_its_share_of_a_limit_on_concurrent_programs(policy_name):
    harness = Harness(name=policy_name)
    set_limits(harness, 0.5, concurrent_programs=4)
    assert start_program(harness) is start_program(harness) is None
    admitted_id = harness.program_id
    assert start_program(harness)
    assert harness.shard.pools.first.tenant_limits.check_new_program("other", harness.now) is None
    harness.program_id = admitted_id
    harness.send(calls.CancelCall, "a")
    assert start_program(harness) is None
    assert start_program(harness)
    harness.program_id = admitted_id
    harness.submit("b")
    assert harness.get_call("b").status in ("waiting", "running")


def test_token_limit_rejects_until_the_excess_is_amortized():
    harness = build_limited_harness(5000)
    assert start_program(harness, 3999) is None
    harness.complete_all()
    assert start_program(harness) == 30
    harness.advance(30, harness.host)
    assert start_program(harness) is None


@pytest.mark.parametrize(
    ("tokens_per_minute", "shard_share", "expected_s"),
    [(None, 0.5, None), (10**8, 0.5, None), (6000, 1.0, 30), (3000, 0.5, 120)],
)
def test_new_limit_or_share_applies_to_the_tokens_used(tokens_per_minute, shard_share, expected_s):
    harness = build_limited_harness(9500, shard_share=0.5)
    harness.advance(10, harness.host)
    set_limits(harness, shard_share, tokens_per_minute=tokens_per_minute)
    assert start_program(harness) == expected_s


@pytest.mark.parametrize("is_takeover", [False, True])
def test_smaller_share_rejects_no_tenant_that_was_within_its_limit(is_takeover):
    harness = build_limited_harness(5000)
    if is_takeover:
        harness.restart()
    set_limits(harness, 0.25, tokens_per_minute=6000)
    assert start_program(harness) is None


@pytest.mark.parametrize(("clock_offset_s", "expected_s"), [(10, 20), (-500, 30)])
def test_takeover_keeps_the_tokens_used(clock_offset_s, expected_s):
    harness = build_limited_harness(9000)
    harness.now += clock_offset_s
    harness.restart()
    set_limits(harness, tokens_per_minute=6000)
    assert start_program(harness) == expected_s


def test_cancelled_call_counts_with_the_output_that_its_engine_reports_later():
    harness = Harness()
    set_limits(harness, tokens_per_minute=6000)
    start_program(harness, 8000)
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.send(calls.CancelCall, "a")
    assert start_program(harness) == 20
    harness.host.report(build_finished(dispatch, "aborted", text="abcd" * 1000))
    assert start_program(harness) == 30


@pytest.mark.parametrize(("token_count", "expected_s"), [(5000, None), (9000, 20)])
def test_excess_of_a_removed_shard_passes_to_its_successor_once(token_count, expected_s):
    [record] = build_limited_harness(token_count).get_usage_records()
    record.origin += 1
    harness = build_limited_harness(5000)
    for _ in range(2):
        harness.get_usage_records(MergeUsage, [record])
        harness.restart()
        set_limits(harness, tokens_per_minute=6000)
    assert start_program(harness) == expected_s
