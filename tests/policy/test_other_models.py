"""A program's call in one model, while another model caches its context."""

import pytest

from plas.policy.batching import create_request
from plas.protocol.cost_model import CostModel
from plas.protocol.priority import Priority
from plas.scheduler.state.entities import PoolMember
from tests.policy.policy_harness import LONG_PROGRAM_US, PlasFleet


def call_second_model(first_call, parent=None):
    """Return the priority of the next call of a long program, which another policy serves."""
    fleet, program = PlasFleet(1), first_call.program
    member = PoolMember(program.tenant, program.program_id, "second")
    program.members = {"second": member} | program.members
    fleet.programs[program.program_id] = program
    fleet.policy.add_program(program, member, fleet.now)
    call = fleet.submit_call(program.program_id, 3000, parent)
    assert call.member is member
    return fleet.priorities[call]


@pytest.mark.parametrize(("is_switch", "expected_tokens"), [(False, 20_000), (True, 0)])
def test_side_call_carries_the_context_that_waits_for_it(is_switch, expected_tokens):
    fleet = PlasFleet(1)
    fleet.finish_call(first := fleet.submit_call("p", 20_000, service_us=LONG_PROGRAM_US))
    assert call_second_model(first, first if is_switch else None).held_tokens == expected_tokens


def test_context_stops_counting_as_load_during_a_call_in_another_model():
    fleet = PlasFleet(1)
    fleet.finish_call(first := fleet.submit_call("p", 60_000, service_us=LONG_PROGRAM_US))
    blocker = fleet.submit_call("short", 100)
    waiting = fleet.submit_call("waiting", 10_000, service_us=LONG_PROGRAM_US)
    fleet.run_pass(1.0)
    assert waiting not in fleet.bound_engines
    call_second_model(first)
    fleet.run_pass(2.0)
    assert waiting in fleet.bound_engines
    fleet.finish_call(waiting)
    fleet.finish_call(blocker)
    fleet.run_pass(100.0)
    assert fleet.engines[0].policy_state.context_tokens == 0


def test_engine_ranks_a_background_call_by_the_contexts_of_all_models():
    def compute_level(prompt_tokens, held_tokens):
        return create_request(
            None,
            Priority(held_tokens=held_tokens),
            attained_service_us=LONG_PROGRAM_US,
            prompt_tokens=prompt_tokens,
            cost_model=CostModel(),
            now=0.0,
        ).level

    assert compute_level(3000, 40_000) < compute_level(30_000, 0) < compute_level(3000, 0)
