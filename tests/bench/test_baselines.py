"""Each baseline follows its published rules."""

import pytest

from plas.protocol.engines import ReleaseContext
from tests.policy.policy_harness import Fleet


def test_fcfs_follows_a_long_prefix_match_until_the_load_is_imbalanced():
    fleet = Fleet("fcfs", 2, cache_threshold=0.3, balance_abs_threshold=3)
    calls = [fleet.submit_call(f"p{index}", 100, prefix_tokens=1000) for index in range(5)]
    assert list(map(fleet.get_engine_index, calls)) == [0, 0, 0, 0, 1]


def test_fcfs_ignores_a_short_prefix_match():
    fleet = Fleet("fcfs", 2, cache_threshold=0.3)
    calls = [fleet.submit_call(f"p{index}", 3000, prefix_tokens=1000) for index in range(2)]
    assert list(map(fleet.get_engine_index, calls)) == [0, 1]


def test_fcfs_admission_counts_idle_contexts_and_shared_prefixes_once():
    fleet = Fleet("fcfs-admission", 1, cache_share=0.9, retry_after_s=5)
    for program_id in "ab":
        fleet.finish_call(fleet.submit_call(program_id, 20_000, prefix_tokens=40_000))
    assert fleet.admit_program("t", False, 0.0) is None
    fleet.submit_call("c", 20_000, prefix_tokens=40_000)
    assert fleet.admit_program("t", False, 0.0) == ("backlog", 5)
    fleet.remove_program(fleet.programs["a"])
    assert fleet.admit_program("t", False, 0.0) is None


def test_fcfs_admission_admits_while_one_engine_has_room_and_frees_finished_contexts():
    fleet = Fleet("fcfs-admission", 2, cache_share=0.9, retry_after_s=5)
    fleet.finish_call(fleet.submit_call("a", 99_000))
    fleet.submit_call("b", 85_000)
    assert fleet.admit_program("t", False, 0.0) is None
    fleet.submit_call("c", 6000)
    assert fleet.admit_program("t", False, 0.0) == ("backlog", 5)
    fleet.remove_program(fleet.programs["a"])
    assert fleet.commands == [ReleaseContext(0, "t", "a")]


def test_autellix_pins_long_prompts_only():
    fleet = Fleet("autellix", 2)
    calls = [fleet.submit_call("p", tokens) for tokens in (2049, 2049, 2048)]
    assert list(map(fleet.get_engine_index, calls)) == [0, 0, 1]


def build_thunderagent_fleet(name, **parameters):
    """Return an engine that is over capacity, after a pass has paused `small`."""
    published = {"interval_s": 5, "cache_share": 1, "idle_decay": 1, "acting_token_weight": 1}
    fleet = Fleet(name, 1, **published | parameters)
    small, large = fleet.submit_call("small", 30_000), fleet.submit_call("large", 40_000)
    fleet.finish_call(small)
    fleet.finish_call(large)
    large = fleet.submit_call("large", 35_000, large)
    fleet.run_pass(5.0)
    return fleet, small, large


@pytest.mark.parametrize(
    ("name", "expected"), [("thunderagent", [0, None]), ("thunderagent-merged", [0, 0])]
)
def test_returning_programs_precede_new_ones_unless_merged(name, expected):
    fleet, small, large = build_thunderagent_fleet(name)
    returning = fleet.submit_call("small", 50_000, small)
    new = [fleet.submit_call(program_id, 21_000) for program_id in "ab"]
    assert len(fleet.bound_engines) == 3
    fleet.finish_call(large)
    fleet.remove_program(large.program)
    fleet.run_pass(9.0)
    assert len(fleet.bound_engines) == 3
    fleet.run_pass(10.0)
    resumed = [returning, new[0]] if name == "thunderagent" else new
    assert list(map(fleet.get_engine_index, resumed)) == expected
    assert (returning in fleet.bound_engines) == (name == "thunderagent")


def test_only_the_merged_variant_frees_a_paused_context():
    assert build_thunderagent_fleet("thunderagent")[0].commands == []
    assert build_thunderagent_fleet("thunderagent-merged")[0].commands == [
        ReleaseContext(0, "t", "small")
    ]


@pytest.mark.parametrize(("weight", "expected_count"), [(0.8, 0), (0.9, 1)])
def test_program_in_a_tool_counts_with_the_acting_token_weight(weight, expected_count):
    fleet, _, _ = build_thunderagent_fleet("thunderagent-merged", acting_token_weight=weight)
    assert len(fleet.commands) == expected_count


@pytest.mark.parametrize("pause_order", ["smallest", "largest"])
def test_merged_variant_pauses_in_the_given_order(pause_order):
    fleet = Fleet("thunderagent-merged", 1, cache_share=0.9, pause_order=pause_order)
    for program_id, tokens in (("smallest", 30_000), ("largest", 40_000)):
        fleet.finish_call(fleet.submit_call(program_id, tokens))
    fleet.finish_call(first := fleet.submit_call("running", 1000))
    fleet.submit_call("running", 40_000, first)
    fleet.run_pass(5.0)
    assert fleet.commands == [ReleaseContext(0, "t", pause_order)]


@pytest.mark.parametrize(("idle_decay", "expected"), [(0.5, 0), (1, None)])
def test_idle_decay_makes_room_for_a_paused_program(idle_decay, expected):
    fleet, small, large = build_thunderagent_fleet("thunderagent", idle_decay=idle_decay)
    call = fleet.submit_call("small", 100, small)
    fleet.finish_call(large)
    fleet.run_pass(10.0)
    assert fleet.get_engine_index(call) == expected


def test_thunderagent_forces_a_resume_and_marks_a_running_program():
    fleet, small, _ = build_thunderagent_fleet("thunderagent")
    call = fleet.submit_call("small", 100, small)
    fleet.run_pass(1800.0)
    assert call not in fleet.bound_engines
    fleet.run_pass(1805.0)
    fleet.finish_call(call)
    assert fleet.submit_call("small", 100, call) not in fleet.bound_engines
