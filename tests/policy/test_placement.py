"""Placement of `plas`, with the failures reported of other routers."""

import cProfile
import pstats
from collections import Counter

import pytest

from plas.policy.engines import EnginePool
from plas.protocol.engines import EngineStatus
from tests.policy.policy_harness import LONG_PROGRAM_US, PlasFleet, build_full_fleet


@pytest.mark.parametrize("engine_count", [4, 100])
def test_burst_on_a_popular_prefix_is_spread_before_any_engine_reports(engine_count):
    fleet = PlasFleet(engine_count)
    fleet.run_pass(0.0)
    calls = [
        fleet.submit_call(f"p{index}", 500, prefix_tokens=2000) for index in range(8 * engine_count)
    ]
    counts = Counter(map(fleet.get_engine_index, calls))
    assert len(counts) == engine_count
    assert max(counts.values()) <= 9


def test_new_program_follows_a_long_prefix_until_its_engine_is_full():
    fleet = PlasFleet(4)
    calls = [fleet.submit_call(f"p{index}", 100, prefix_tokens=25_000) for index in range(4)]
    assert list(map(fleet.get_engine_index, calls)) == [0, 0, 0, 1]


def test_reported_sharing_lets_an_engine_take_more_programs():
    fleet = PlasFleet(1)
    for _ in range(20):
        fleet.policy.update_engine(fleet.engines[0], EngineStatus(0, 0, 0, 0, 0.1), 0)
    calls = [fleet.submit_call(f"p{index}", 100, prefix_tokens=30_000) for index in range(20)]
    assert None not in map(fleet.get_engine_index, calls)


def test_late_turn_stays_with_its_cache_under_imbalance():
    fleet = PlasFleet(1)
    parent = fleet.submit_call("long", 40_000, service_us=LONG_PROGRAM_US)
    for index in range(30):
        fleet.submit_call(f"p{index}", 500)
    fleet.add_engine(1)
    fleet.finish_call(parent)
    fleet.run_pass(1)
    assert fleet.get_engine_index(fleet.submit_call("long", 700, parent)) == 0


def test_programs_leave_a_thrashing_engine_for_idle_ones():
    fleet = PlasFleet(1)
    calls = [
        fleet.submit_call(f"p{index}", 5000, service_us=LONG_PROGRAM_US) for index in range(10)
    ]
    for index in (1, 2, 3):
        fleet.add_engine(index)
    for turn in range(1, 4):
        for index, call in enumerate(calls):
            fleet.finish_call(call)
            calls[index] = fleet.submit_call(f"p{index}", 6000, call)
            fleet.run_pass(turn + index / 2 + 5 * turn)
    counts = Counter(map(fleet.get_engine_index, calls))
    assert counts.keys() >= {0, 1, 2, 3}
    assert counts[0] <= 4


def test_uncached_background_call_binds_late_and_a_foreground_one_at_once():
    fleet, calls = build_full_fleet(2)
    long, foreground = (
        fleet.submit_call("long", 8000, service_us=LONG_PROGRAM_US),
        fleet.submit_call("foreground", 3000),
    )
    assert (fleet.get_engine_index(long), fleet.get_engine_index(foreground)) == (None, 0)
    fleet.finish_call(calls[1])
    fleet.remove_program(calls[1].program)
    fleet.run_pass(1)
    assert fleet.get_engine_index(long) == 1
    assert fleet.list_releases() == [(1, "long-1")]


def test_small_context_is_paused_before_a_large_one_and_resumes_in_place():
    fleet = PlasFleet(1)
    small, large = (
        fleet.submit_call(f"p{n}", n, service_us=LONG_PROGRAM_US) for n in (5000, 40_000)
    )
    foreground = fleet.submit_call("foreground", 42_000)
    fleet.finish_call(small)
    paused = fleet.submit_call("p5000", 100, small)
    fleet.finish_call(large)
    assert fleet.get_engine_index(fleet.submit_call("p40000", 100, large)) == 0
    assert fleet.get_engine_index(paused) is None
    assert fleet.list_releases() == [(0, "p5000")]
    fleet.finish_call(foreground)
    fleet.run_pass(10)
    assert fleet.get_engine_index(paused) == 0


def test_compaction_releases_the_earlier_context():
    fleet = PlasFleet(1)
    fleet.finish_call(fleet.submit_call("p", 60_000))
    compacted = fleet.submit_call("p", 10_000)
    assert [command.kept_prompt for command in fleet.commands] == [compacted.prompt]


def test_contexts_are_kept_once_programs_return_to_them_after_a_subagent():
    fleet = PlasFleet(1)
    call = fleet.submit_call("p", 20_000)
    for _ in range(20):
        fleet.finish_call(call)
        fleet.commands.clear()
        fleet.finish_call(fleet.submit_call("p", 1000))
        call = fleet.submit_call("p", 100, call)
    assert fleet.commands == []


def test_promoted_recompute_avoids_an_engine_with_calls_without_slack():
    fleet = PlasFleet(1)
    for index in range(5):
        fleet.submit_call(f"foreground-{index}", 13_000)
    fleet.add_engine(1)
    fleet.submit_call("long", 80_000, service_us=LONG_PROGRAM_US)
    call = fleet.submit_call("queued", 9000, service_us=LONG_PROGRAM_US)
    fleet.run_pass(120)
    assert fleet.get_engine_index(call) == 1


@pytest.mark.parametrize(("new_tokens", "expected_indexes"), [(500, {0}), (30_000, {0, 1, 2, 3})])
def test_fan_out_spreads_only_if_its_branches_are_large(new_tokens, expected_indexes):
    fleet = PlasFleet(4)
    parent = fleet.submit_call("p", 10_000)
    fleet.finish_call(parent)
    branches = [fleet.submit_call("p", new_tokens, parent) for _ in range(12)]
    fleet.run_pass(120)
    assert set(map(fleet.get_engine_index, branches)) == expected_indexes


def test_evicted_context_no_longer_attracts_its_program():
    fleet = PlasFleet(2)
    parent = fleet.submit_call("p", 20_000)
    fleet.finish_call(parent)
    fleet.run_pass(10)
    fleet.submit_call("other", 1000)
    fleet.policy.update_engine(fleet.engines[0], EngineStatus(0, 0, 0, 0, 1, [("t", "p")]), 10)
    assert fleet.get_engine_index(fleet.submit_call("p", 100, parent)) == 1


def test_new_owner_sends_a_follow_up_to_the_stored_engine():
    fleet = PlasFleet(3)
    parent = fleet.submit_call("p", 20_000)
    program = parent.program
    successor = PlasFleet(3)
    program.get_member().last_engine = "e2"
    successor.programs["p"] = program
    successor.policy.add_program(program, program.get_member(), 0)
    assert successor.get_engine_index(successor.submit_call("p", 100, parent)) == 2


def test_restarted_engine_outlives_its_old_handle():
    fleet = PlasFleet(1)
    parent = fleet.submit_call("p", 20_000)
    restarted = fleet.add_engine(0)
    fleet.policy.remove_engine(fleet.engines[0], 0)
    fleet.finish_call(parent)
    assert fleet.bound_engines[fleet.submit_call("p", 100, parent)] is restarted


def test_tiny_foreground_call_passes_a_queue_of_foreground_programs():
    fleet = PlasFleet(1)
    calls = [fleet.submit_call(f"p{index}", 40_000) for index in range(3)]
    calls.append(fleet.submit_call("tiny", 10))
    assert list(map(fleet.get_engine_index, calls)) == [0, 0, None, 0]


def count_function_calls(engine_count, program_count):
    """Return the Python calls that 100 programs of two calls cost beside `program_count` others."""
    fleet = PlasFleet(engine_count)
    for index in range(program_count):
        fleet.submit_call(f"background-{index}", 100)
    with cProfile.Profile() as profile:
        for index in range(100):
            fleet.admit_program("t", False, 0)
            parent = fleet.submit_call(f"p{index}", 5000)
            fleet.finish_call(parent)
            fleet.finish_call(fleet.submit_call(f"p{index}", 100, parent))
            fleet.remove_program(parent.program)
    return pstats.Stats(profile).total_calls


def test_work_per_call_does_not_grow_with_programs_or_engines():
    assert count_function_calls(500, 10_000) < 1.1 * count_function_calls(20, 10)


def test_calls_that_share_a_prefix_use_the_free_slots_of_all_engines():
    fleet = PlasFleet(0)
    for index in range(4):
        fleet.add_engine(index, cache_tokens=1_000_000, max_num_seqs=4)
    calls = [fleet.submit_call(f"p{index}", 100, prefix_tokens=25_000) for index in range(17)]
    assert Counter(map(fleet.get_engine_index, calls)) == {0: 4, 1: 4, 2: 4, 3: 4, None: 1}


def test_long_prompt_skips_an_idle_engine_with_a_short_context():
    fleet = PlasFleet(0)
    fleet.add_engine(0, context_tokens=32_768)
    fleet.add_engine(1)
    calls = [fleet.submit_call(f"p{index}", 60_000) for index in range(3)]
    for now in range(120, 130):
        fleet.run_pass(now)
    assert list(map(fleet.get_engine_index, calls)) == [1, 1, 1]


def test_follow_up_leaves_its_cache_on_a_very_slow_engine():
    fleet = PlasFleet(0)
    fleet.add_engine(0, speed=0.05)
    parent = fleet.submit_call("p", 10_000)
    fleet.add_engine(1)
    fleet.finish_call(parent)
    fleet.run_pass(1)
    assert fleet.get_engine_index(fleet.submit_call("p", 100, parent)) == 1


def test_retry_avoids_the_engine_that_failed_it_and_caches_its_context():
    fleet = PlasFleet(2)
    parent = fleet.submit_call("p", 30_000)
    fleet.finish_call(parent)
    call = fleet.submit_call("p", 100, parent)
    fleet.policy.release_call(call, fleet.engines[0], None, 0)
    call.avoided_engines = ("e0",)
    fleet.policy.enqueue_call(call, 0)
    assert fleet.get_engine_index(call) == 1


@pytest.mark.parametrize(
    ("last_engine", "extends_history", "expected_releases"),
    [("", False, [(0, "p9")]), ("e1", False, [(1, "p9")]), ("e1", True, [])],
)
def test_inferred_end_releases_a_context_unless_successors_extend_it(
    last_engine, extends_history, expected_releases
):
    fleet, history = PlasFleet(2), b""
    for index in range(10):
        fleet.commands.clear()
        fleet.add_program(f"p{index}", last_engine=last_engine if index else "")
        call = fleet.submit_call(f"p{index}", 2000, context=history)
        history = call.prompt if extends_history else b""
        fleet.finish_call(call)
        call.program.record.has_ended = True
        fleet.remove_program(call.program)
    assert fleet.list_releases() == expected_releases


def test_large_pool_applies_additions_together_and_then_uses_every_engine(monkeypatch):
    fleet, sizes = PlasFleet(0), []
    apply_changes = EnginePool.apply_changes
    monkeypatch.setattr(
        EnginePool,
        "apply_changes",
        lambda pool: (sizes.append(len(pool.loads)), apply_changes(pool)),
    )
    engines = [fleet.add_engine(index) for index in range(401)]
    assert sum(sizes) < 40 * len(engines)
    fleet.policy.remove_engine(engines.pop(), fleet.now)
    engines.append(fleet.add_engine(500))
    fleet.run_pass(fleet.now)
    calls = [fleet.submit_call(f"p{index}", 500) for index in range(3 * len(engines))]
    assert set(map(fleet.get_engine_index, calls)) == {*range(400), 500}
