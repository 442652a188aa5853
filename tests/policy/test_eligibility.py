"""Placement, promotion, moves, admission and the bound agree on the engines for a call."""

from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.deploy.policies import POLICY_NAMES
from plas.policy import binding
from plas.policy.call_queue import CallQueue
from plas.policy.heap import GroupedHeap
from plas.policy.placement import Placement
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.protocol.engines import EngineStatus
from plas.protocol.priority import Priority
from plas.protocol.sampling import Sampling
from plas.scheduler.state.entities import OpenCall
from tests.policy.policy_harness import LONG_PROGRAM_US, THRESHOLD_S, Fleet, PlasFleet
from tests.policy.random_fleet import RandomFleet
from tests.policy.test_migration import SLOW_MODEL
from tests.policy.test_promotion import run_until

CACHE_TOKENS = ENGINE_PRESETS["small-cache"]
UNLIMITED = Sampling(262_144, has_default_max_tokens=True, context_tokens=262_144)
NARROW_ENGINES = {
    # The fields of the only engine for the calls, those of the other engines, and of the calls
    "context": ({}, {"context_tokens": 32_768}, {}),
    "adapter": ({"variants": ("sql",)}, {}, {"variant": "sql"}),
}


def build_narrow_fleet(kind, other_count):
    """Return a fleet whose engine 0 alone takes large calls with the returned fields."""
    own_fields, other_fields, call_fields = NARROW_ENGINES[kind]
    fleet = PlasFleet(0, restore_watermark=1e-9)
    fleet.add_engine(0, CACHE_TOKENS, **own_fields)
    for index in range(other_count):
        fleet.add_engine(1 + index, CACHE_TOKENS, **other_fields)
    fleet.submit_call("blocker", 40_000, **call_fields)
    return fleet, call_fields | {"service_us": LONG_PROGRAM_US}


@pytest.mark.parametrize("seed", [*range(8), 201, 462])
def test_no_call_waits_beside_an_idle_engine_or_runs_on_a_wrong_one(seed):
    counts = RandomFleet(seed).run()
    assert all(counts[name] for name in ("FOREGROUND", "EXCESS", "BATCH", "restricted"))


@pytest.mark.parametrize("policy_name", POLICY_NAMES)
@pytest.mark.parametrize(
    ("prompt_tokens", "fields"),
    [
        (100, {"variant": "sql"}),
        (32_700, {"sampling": Sampling(400)}),
        (100, {"sampling": Sampling(500_000)}),
        (100, {"sampling": UNLIMITED}),
    ],
)
def test_call_goes_to_the_engine_with_its_adapter_and_room_for_its_output(
    policy_name, prompt_tokens, fields
):
    fleet = Fleet(policy_name, 0)
    fleet.add_engine(0, CACHE_TOKENS, context_tokens=32_768)
    fleet.add_engine(1, CACHE_TOKENS, context_tokens=262_144, variants=("sql",))
    calls = [fleet.submit_call(f"p{index}", prompt_tokens, **fields) for index in range(6)]
    assert set(map(fleet.get_engine_index, calls)) == {1}


@pytest.mark.parametrize("context_lengths", [(131_072, 262_144), (8186, 8190)])
def test_calls_without_a_limit_use_all_engines_with_ample_or_equal_room(context_lengths):
    fleet = PlasFleet(0)
    for index, context_tokens in enumerate(context_lengths):
        fleet.add_engine(index, CACHE_TOKENS, context_tokens=context_tokens)
    calls = [fleet.submit_call(f"p{index}", 100, sampling=UNLIMITED) for index in range(6)]
    assert set(map(fleet.get_engine_index, calls)) == {0, 1}


@pytest.mark.parametrize("kind", NARROW_ENGINES)
def test_fan_outs_pass_a_program_once_beside_an_idle_engine(kind):
    fleet, fields = build_narrow_fleet(kind, 1)
    for index in range(5 * 64):
        fleet.submit_call(f"wide-{index // 64}", 60_000, **fields)
    run_until(fleet, 5)
    call = fleet.submit_call("p", 60_000, **fields)
    bound_at = run_until(fleet, THRESHOLD_S + 30)
    assert call in bound_at
    assert sum(time_s < bound_at[call] for time_s in bound_at.values()) < 20


@pytest.mark.parametrize("kind", NARROW_ENGINES)
def test_backlog_of_one_engine_keeps_the_bound_and_rejects_no_other_program(kind):
    fleet, fields = build_narrow_fleet(kind, 7)
    bound_s = fleet.policy.get_worst_case_bound_s(201_000)
    calls = [fleet.submit_call(f"p{i}", 200_000, is_checked=True, **fields) for i in range(260)]
    calls = list(filter(None, calls))
    assert 30 < len(calls) < 60
    fleet.run_pass(10)
    assert all(fleet.submit_call(f"small{i}", 1000, is_checked=True) for i in range(50))
    assert fleet.policy.get_worst_case_bound_s(201_000) == bound_s
    assert run_until(fleet, bound_s - 100).keys() >= set(calls)


def test_admitted_program_cannot_join_the_full_engine_of_an_adapter():
    fleet, fields = build_narrow_fleet("adapter", 7)
    parents = [fleet.submit_call(f"p{index}", 100) for index in range(260)]
    for parent in parents:
        fleet.finish_call(parent)
    calls = [fleet.submit_call(f"p{i}", 200_000, is_checked=True, **fields) for i in range(260)]
    assert 30 < len(list(filter(None, calls))) < 60
    assert fleet.submit_call("p259", 200_000, is_checked=True)


def test_backlog_on_the_long_engine_rejects_no_program_for_the_busy_short_one():
    fleet, fields = build_narrow_fleet("context", 1)
    fleet.submit_call("running", 1000)
    for index in range(40):
        fleet.submit_call(f"p{index}", 200_000, **fields)
    fleet.run_pass(10)
    assert fleet.submit_call("large", 40_000, is_checked=True) is None
    assert fleet.submit_call("small", 1000, is_checked=True)


def test_batch_backlog_of_one_adapter_delays_no_batch_program_for_other_engines():
    fleet, _ = build_narrow_fleet("adapter", 1)

    def submit_batch_call(program_id, **fields):
        fleet.add_program(program_id, is_batch=True)
        return fleet.submit_call(program_id, 200_000, is_checked=True, **fields)

    calls = [submit_batch_call(f"p{index}", variant="sql") for index in range(50)]
    assert None in calls
    call = submit_batch_call("base")
    fleet.run_pass(1)
    assert fleet.get_engine_index(call) == 1


def test_slow_server_returns_only_the_calls_that_another_engine_can_take():
    fleet = PlasFleet(0)
    fleet.add_engine(0, cost_model=SLOW_MODEL, can_preempt=False, variants=("sql",))
    fleet.submit_call("tuned", 100, variant="sql")
    base_call = fleet.submit_call("base", 100)
    fleet.add_engine(1)
    with patch.object(OpenCall, "get_attempt_id", lambda call: 7 if call is base_call else 8):
        fleet.run_pass(1)
    assert fleet.commands.pop().attempt_ids == [7]
    fleet.finish_call(base_call)
    fleet.run_pass(2)
    assert not fleet.commands


def test_changing_exclusions_cost_no_placement_per_queued_call():
    fleet = PlasFleet(0)
    engines = [fleet.add_engine(i, max_num_seqs=1, can_preempt=False) for i in range(20)]
    for index in range(1000):
        fleet.submit_call(f"p{index}", 5000, is_long_stream=True)
    with patch.object(Placement, "select_engine", return_value=None) as select_engine:
        for index, engine in enumerate(engines):
            status = EngineStatus(index, 0, 1, 0, excluded_tenants=("t",))
            fleet.policy.update_engine(engine, status, fleet.now)
            fleet.run_pass(fleet.now + 0.01)
    assert select_engine.call_count <= 2 * len(engines)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.sampled_from(["push", "pop", "skip", "reset"]), st.integers(0, 99))))
def test_grouped_heap_returns_the_least_key_outside_the_skipped_groups(operations):
    heap, keys, skipped = GroupedHeap(), {}, set()
    for index, (name, value) in enumerate(operations):
        if name == "push":
            keys[index] = value
            heap.push(index % 4, index, value)
        elif name == "pop" and keys:
            item = list(keys)[value % len(keys)]
            assert heap.pop(item % 4, item) == keys.pop(item)
        elif name != "pop":
            skipped = skipped | {value % 4} if name == "skip" else set()
        expected = min((key for item, key in keys.items() if item % 4 not in skipped), default=None)
        assert keys.get(heap.peek(skipped)) == expected


def test_backlog_changes_its_class_over_several_rounds(monkeypatch):
    monkeypatch.setattr(binding, "MAX_MOVES_PER_ROUND", 10)
    fleet = PlasFleet(0)
    fleet.add_engine(0, max_num_seqs=1, can_preempt=False)
    for index in range(26):
        fleet.submit_call(f"p{index}", 5000)
    move_counts = []
    with (
        patch.object(binding, "compute_priority", return_value=Priority()),
        patch.object(
            CallQueue, "move_call", autospec=True, side_effect=CallQueue.move_call
        ) as move,
    ):
        for _ in range(4):
            fleet.run_pass(1)
            move_counts.append(move.call_count)
    assert move_counts == [10, 20, 25, 25]
