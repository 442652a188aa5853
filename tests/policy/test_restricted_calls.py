"""A call that only some engines may take delays no call that the others can take."""

import pytest

from tests.policy.policy_harness import LONG_PROGRAM_US, PlasFleet


def build_busy_fleet(service_us):
    """Return a fleet whose engine 0 has one slot, and the call that holds that slot."""
    fleet = PlasFleet(0)
    fleet.add_engine(0, max_num_seqs=1, can_preempt=False)
    return fleet, fleet.submit_call("running", 100, service_us=service_us)


@pytest.mark.parametrize("service_us", [0, LONG_PROGRAM_US])
@pytest.mark.parametrize("restriction", ["server_error", "context_length"])
def test_calls_pass_those_that_cannot_use_an_idle_engine(restriction, service_us):
    fleet, running_call = build_busy_fleet(service_us)
    waiting_calls = [
        fleet.submit_call(f"w{index}", 9000, service_us=service_us) for index in range(2)
    ]
    if restriction == "server_error":
        fleet.add_engine(1)
        for call in waiting_calls:
            call.avoided_engines = ("e1",)
    else:
        fleet.add_engine(1, context_tokens=8192)
    for index in range(2):
        fleet.run_pass(1 + index)
        new_call = fleet.submit_call(f"new{index}", 2000, service_us=service_us)
        fleet.run_pass(fleet.now)
        assert fleet.get_engine_index(new_call) == 1
    assert list(map(fleet.get_engine_index, waiting_calls)) == [None, None]
    fleet.finish_call(running_call)
    fleet.run_pass(3)
    assert list(map(fleet.get_engine_index, waiting_calls)) == [0, None]


def test_restricted_call_keeps_its_position_for_its_own_engines():
    fleet, running_call = build_busy_fleet(0)
    fleet.add_engine(1, context_tokens=8192, max_num_seqs=1, can_preempt=False)
    fleet.submit_call("other", 100)
    large_call = fleet.submit_call("large", 9000)
    fleet.run_pass(1)
    small_call = fleet.submit_call("small", 2000)
    fleet.finish_call(running_call)
    fleet.run_pass(2)
    assert (fleet.get_engine_index(large_call), fleet.get_engine_index(small_call)) == (0, None)


def test_call_whose_estimate_fits_no_engine_avoids_the_contexts_that_it_has_overflowed():
    fleet = PlasFleet(0)
    for index, context_tokens in enumerate([1000] * 5 + [2000]):
        fleet.add_engine(index, context_tokens=context_tokens)
    call = fleet.submit_call("p", 3000)
    fleet.policy.release_call(call, fleet.bound_engines.pop(call), None, fleet.now)
    call.min_context_tokens = 1000
    fleet.policy.enqueue_call(call, fleet.now)
    assert fleet.get_engine_index(call) == 5
