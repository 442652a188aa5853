"""Beside a large batch load, calls without slack leave some engines to long steps."""

from collections import Counter

import pytest

from tests.policy.policy_harness import LONG_PROGRAM_US
from tests.policy.test_batch_class import build_fleet_with_history, list_bound, submit_batch_call


def start_batch_job(batch_load=0.3, engine_count=4):
    """Return a fleet that has measured its load beside one open batch call, and that call."""
    fleet = build_fleet_with_history(batch_load, engine_count)
    call = submit_batch_call(fleet, "job", 100)
    fleet.run_pass(fleet.now + 5)
    return fleet, call


def count_by_engine(fleet, calls):
    return Counter(map(fleet.get_engine_index, list_bound(fleet, calls)))


def start_programs(fleet, program_count, **options):
    """Return the engines of new interactive programs, with the number on each."""
    names = [f"p{len(fleet.programs) + index}" for index in range(program_count)]
    return count_by_engine(fleet, [fleet.submit_call(name, 100, **options) for name in names])


@pytest.mark.parametrize(
    ("batch_load", "engine_count", "expected_count"),
    [(0.1, 4, 4), (0.22, 4, 3), (0.3, 4, 2), (0.3, 1, 1), (0.3, 48, 24)],
)
def test_new_programs_avoid_batch_engines(batch_load, engine_count, expected_count):
    fleet, _ = start_batch_job(batch_load, engine_count)
    assert len(start_programs(fleet, 10 * engine_count)) == expected_count


def test_long_programs_use_batch_engines():
    fleet, _ = start_batch_job()
    other_engines = start_programs(fleet, 20)
    assert not start_programs(fleet, 10, service_us=LONG_PROGRAM_US).keys() & other_engines.keys()


def test_surge_of_new_programs_uses_batch_engines():
    fleet, _ = start_batch_job()
    assert len(start_programs(fleet, 250)) > 2


def test_batch_engines_end_with_the_batch_job():
    fleet, call = start_batch_job()
    fleet.finish_call(call)
    fleet.run_pass(fleet.now + 5)
    assert len(start_programs(fleet, 20)) == 4


def fill_engines(fleet):
    """Return the batch calls that bind beyond what the step time of ordinary engines allows."""
    for load in fleet.policy._pool.loads:
        load.sequence_s *= 4
    return list_bound(fleet, [submit_batch_call(fleet, f"b{index}", 10) for index in range(400)])


def test_batch_engines_take_more_batch_calls():
    fleet, _ = start_batch_job()
    other_engines = start_programs(fleet, 4)
    counts = count_by_engine(fleet, fill_engines(fleet))
    batch_counts = [count for engine, count in counts.items() if engine not in other_engines]
    assert min(batch_counts) > 1.5 * max(counts[engine] for engine in other_engines)


def test_rising_foreground_load_takes_batch_engines_back_once_their_steps_are_short():
    fleet, _ = start_batch_job()
    calls = fill_engines(fleet)
    for index in range(200):
        fleet.serve_program(f"peak{index}", f"tenant{index}", 900_000)
    fleet.run_pass(fleet.now + 5)
    assert len(start_programs(fleet, 8)) == 2
    for call in calls:
        fleet.finish_call(call)
    fleet.run_pass(fleet.now + 5)
    assert len(start_programs(fleet, 40)) == 4


def test_step_limit_falls_as_the_foreground_load_rises():
    fleet, _ = start_batch_job(engine_count=1)
    ratios = []
    for name in ("trough", "peak"):
        ratios.append(fleet.priorities[submit_batch_call(fleet, name, 100)].step_ratio)
        for index in range(40):
            fleet.serve_program(f"{name}{index}", f"tenant{index}", 900_000)
        fleet.run_pass(fleet.now + 5)
    assert ratios == pytest.approx([2.85, 2.43], abs=0.01)
