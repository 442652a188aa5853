"""Placement on servers whose speed is an estimate, and the return of calls from a slow one."""

from collections import Counter

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.protocol.cost_model import PS_PER_S, CostModel
from plas.protocol.engines import EngineStatus, ReturnCalls
from tests.policy.policy_harness import PlasFleet

SLOW_MODEL = CostModel(step_overhead_s=2.0)


def submit_calls(fleet, count, prefix="p"):
    return [fleet.submit_call(f"{prefix}{index}", 100) for index in range(count)]


@settings(derandomize=True, deadline=None, max_examples=50)
@given(st.floats(0.01, 100), st.floats(0.01, 100), st.floats(0, 1))
def test_server_that_can_be_as_fast_as_the_fastest_gets_an_equal_share(speed, other_speed, share):
    fleet = PlasFleet(0)
    fleet.add_engine(0, speed=speed, confidence=0.9)
    fleet.add_engine(1, speed=other_speed, confidence=share * min(other_speed / speed, 1))
    counts = Counter(map(fleet.get_engine_index, submit_calls(fleet, 20)))
    assert counts[1] >= 9
    assert counts[0] >= 9 or other_speed > speed


def test_server_that_is_measured_as_slower_gets_no_call_at_low_load():
    fleet = PlasFleet(0)
    fleet.add_engine(0, speed=0.5, confidence=0.8)
    fleet.add_engine(1, confidence=0.8)
    assert set(map(fleet.get_engine_index, submit_calls(fleet, 20))) == {1}


@pytest.mark.parametrize(
    ("cost_model", "fields", "expected_counts"),
    [
        (SLOW_MODEL, {}, [128]),
        (SLOW_MODEL, {"max_num_seqs": 3}, [3]),
        (SLOW_MODEL, {"cache_tokens": 1000}, [6]),
        (CostModel(step_overhead_s=0.03), {}, []),
    ],
)
def test_slow_server_is_asked_for_the_calls_that_a_fast_engine_can_take(
    cost_model, fields, expected_counts
):
    fleet = PlasFleet(0)
    fleet.add_engine(0, cost_model=cost_model, can_preempt=False)
    submit_calls(fleet, 10)
    fleet.add_engine(1, **fields)
    fleet.run_pass(1)
    limit_tokens = fields.get("cache_tokens", 100_000)
    assert fleet.commands == [ReturnCalls(0, count, limit_tokens) for count in expected_counts]


def test_slow_servers_share_the_capacity_of_the_fast_engine():
    fleet = PlasFleet(0)
    for index in range(2):
        fleet.add_engine(index, cost_model=SLOW_MODEL, can_preempt=False)
    submit_calls(fleet, 20)
    fleet.add_engine(2, max_num_seqs=8)
    fleet.run_pass(1)
    assert [(command.engine, command.call_count) for command in fleet.commands] == [(0, 4), (1, 4)]


def test_fast_server_that_has_lost_slots_is_asked_only_for_its_waiting_calls():
    fleet = PlasFleet(0)
    server = fleet.add_engine(0, can_preempt=False)
    submit_calls(fleet, 40)
    fleet.add_engine(1)
    server.spec = msgspec.structs.replace(server.spec, max_num_seqs=4)
    fleet.policy.update_engine(server, EngineStatus(0, 0, 4, 36), 0)
    fleet.run_pass(1)
    assert [command.call_count for command in fleet.commands] == [36]


def test_slow_server_keeps_its_calls_while_the_fast_engine_is_full():
    fleet = PlasFleet(0)
    fleet.add_engine(0, cost_model=SLOW_MODEL, can_preempt=False)
    fleet.add_engine(1, max_num_seqs=4)
    counts = Counter(map(fleet.get_engine_index, submit_calls(fleet, 10)))
    fleet.run_pass(1)
    assert (counts, fleet.commands) == ({0: 6, 1: 4}, [])


def test_sibling_does_not_follow_its_fan_out_to_a_slow_server():
    fleet = PlasFleet(0)
    fleet.add_engine(0, cost_model=SLOW_MODEL, can_preempt=False)
    parent = fleet.submit_call("p", 1000)
    fleet.finish_call(parent)
    assert fleet.get_engine_index(fleet.submit_call("p", 100, parent)) == 0
    fleet.add_engine(1)
    fleet.run_pass(1)
    assert fleet.get_engine_index(fleet.submit_call("p", 100, parent)) == 1


@pytest.mark.parametrize("confidence", [0.0, 0.1, 0.9])
@pytest.mark.parametrize("idle_overhead_s", [0.001, 0.099])
@pytest.mark.parametrize("busy_overhead_s", [0.001, 0.099])
def test_call_stays_among_equal_servers_whose_fits_split_the_step_differently(
    busy_overhead_s, idle_overhead_s, confidence
):
    def add_server(index, overhead_s, **fields):
        model = CostModel(overhead_s, decode_sequence_ps=int((0.1 - overhead_s) * PS_PER_S))
        fleet.add_engine(index, cost_model=model, can_preempt=False, max_num_seqs=1, **fields)

    fleet = PlasFleet(0)
    add_server(0, busy_overhead_s, confidence=0.9)
    submit_calls(fleet, 1)
    add_server(1, idle_overhead_s, confidence=confidence)
    fleet.run_pass(1)
    assert not fleet.commands
