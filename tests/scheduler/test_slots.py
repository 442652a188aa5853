"""A large context takes several of the slots that limit the programs with an open call."""

import pytest

from plas.policy.slots import count_slots
from plas.protocol import calls
from plas.protocol.settings import Limits
from plas.scheduler.pools import runnable_calls


def get_code(replies):
    return replies[0].code if isinstance(replies[0], calls.Error) else None


@pytest.mark.parametrize("parent", [None, "c0"])
def test_large_call_beside_an_open_one_takes_slots_until_its_program_is_idle(build_harness, parent):
    harness = build_harness(Limits(active_programs_per_engine=10))
    for harness.program_id in "ab":
        harness.submit("c0")
    fields = {"parent": parent, "depends_on": (parent,)} if parent else {}
    harness.program_id = "a"
    assert get_code(harness.submit("c1", 200_000, **fields)) is None
    harness.program_id = "b"
    assert get_code(harness.submit("c1", 200_000, **fields)) == "shard_at_capacity"
    assert get_code(harness.submit("c2", 30_000, **fields)) is None
    while harness.complete_all():
        pass
    harness.program_id = "a"
    assert get_code(harness.submit("c2")) is None
    harness.program_id = "b"
    assert get_code(harness.submit("c1", 200_000, **fields)) is None


def test_reload_changes_the_limit_and_the_bound(harness):
    bound_s = harness.get_stats().worst_case_bound_s
    harness.shard.set_limits(Limits(active_programs_per_engine=2))
    codes = [get_code(harness.submit("c0")) for harness.program_id in "abc"]
    assert codes == [None, None, "program_rejected"]
    assert harness.get_stats().worst_case_bound_s < bound_s - 400


@pytest.mark.parametrize("token_count", [100, 60_000])
def test_burst_within_one_commit_keeps_the_limit(build_harness, monkeypatch, token_count):
    monkeypatch.setattr(runnable_calls, "MAX_QUEUED_CALLS_PER_ROUND", 4)
    harness = build_harness(Limits(active_programs_per_engine=20))
    for harness.program_id in map(str, range(60)):
        harness.submit("c0")
        harness.host.complete_next()
    with monkeypatch.context() as patch:
        patch.setattr(harness, "commit", lambda: None)
        for harness.program_id in map(str, range(60)):
            harness.submit("c1", token_count)
        harness.program_id = "8"
        harness.send(calls.CancelCall, "c1")
    slots = harness.shard.pools.first.policy._slots
    assert 15 < harness.shard.pools.first.open_call_count * count_slots(token_count) <= 20
    harness.commit()
    while harness.complete_all():
        pass
    assert (slots.used_count, slots.program_count) == (0, 0)
