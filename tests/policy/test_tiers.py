import pytest

from plas.protocol.cost_model import HostTier
from plas.protocol.engines import ReleaseContext
from plas.protocol.segments import pack_segment
from tests.policy.policy_harness import LONG_PROGRAM_US, PlasFleet


class TieredFleet(PlasFleet):
    def add_engine(self, index):
        return super().add_engine(index, 1_200_000, host_tier=HostTier())

    def submit_follow_up(self, program_id, parent):
        return self.get_engine_index(self.submit_call(program_id, 500, parent))


def test_call_stays_with_its_context_while_moving_gains_less_than_the_load_costs():
    fleet = TieredFleet(1)
    fleet.finish_call(parent := fleet.submit_call("p", 40_000))
    fleet.now = 10.0
    fleet.submit_call("other", 1000)
    fleet.add_engine(1)
    assert fleet.submit_follow_up("p", parent) == 0


def test_call_transfers_its_context_instead_of_waiting_for_a_long_prefill():
    fleet = TieredFleet(1)
    fleet.finish_call(parent := fleet.submit_call("p", 40_000))
    fleet.now = 10.0
    fleet.submit_call("other", 100_000)
    fleet.add_engine(1)
    assert fleet.submit_follow_up("p", parent) == 1


def test_calls_without_slack_share_few_engines_only_while_background_calls_wait():
    for background_count, expected_indexes in ((0, {0, 1, 2, 3}), (200, {0})):
        fleet = TieredFleet(4)
        for index in range(background_count):
            fleet.submit_call(f"long-{index}", 40_000, service_us=LONG_PROGRAM_US)
        fleet.run_pass(5.0)
        calls = [fleet.submit_call(f"new-{index}", 1000) for index in range(12)]
        assert set(map(fleet.get_engine_index, calls)) == expected_indexes


def test_finished_program_frees_its_host_copy_and_a_paused_one_does_not():
    fleet = TieredFleet(1)
    fleet.finish_call(parent := fleet.submit_call("paused", 1000, service_us=LONG_PROGRAM_US))
    for index in range(100):
        fleet.submit_call(f"other-{index}", 11_000, service_us=LONG_PROGRAM_US)
        fleet.submit_call(f"new-{index}", 2000)
    fleet.run_pass(5.0)
    assert fleet.submit_follow_up("paused", parent) is None
    fleet.serve_program("finished", "t", 1000)
    releases = [command for command in fleet.commands if isinstance(command, ReleaseContext)]
    assert {item.program_id: item.frees_host for item in releases} == {
        "paused": False,
        "finished": True,
    }


@pytest.mark.parametrize(("extends_history", "expected_index"), [(True, 0), (False, 1)])
def test_successor_stays_on_its_engine_only_if_it_extends_the_history(
    extends_history, expected_index
):
    fleet, system_prompt = TieredFleet(1), pack_segment(1, 5000)
    fleet.finish_call(first := fleet.submit_call("first", 100, context=system_prompt))
    fleet.run_pass(1000.0)
    fleet.submit_call("other", 1000)
    fleet.add_engine(1)
    fleet.add_program("successor", last_engine="e0")
    history = (first.prompt if extends_history else system_prompt) + pack_segment(2, 100_000)
    call = fleet.submit_call("successor", 500, context=history)
    assert fleet.get_engine_index(call) == expected_index


def test_engine_that_has_offered_a_history_no_longer_counts_as_its_holder():
    fleet, history = TieredFleet(1), pack_segment(1, 100_000)
    fleet.finish_call(fleet.submit_call("first", 500, context=history))
    blocker = fleet.submit_call("blocker", 100_000, prefix_tokens=1)
    fleet.add_engine(1)
    history += pack_segment(2, 500)
    moved = fleet.submit_call("second", 500, context=history)
    assert fleet.get_engine_index(moved) == 1
    fleet.finish_call(moved)
    fleet.run_pass(1000.0)
    assert fleet.get_engine_index(fleet.submit_call("other", 50_000)) == 1
    fleet.finish_call(blocker)
    fleet.run_pass(2000.0)
    assert fleet.get_engine_index(fleet.submit_call("third", 500, context=history)) == 1


@pytest.mark.parametrize(("elapsed_s", "expected_index"), [(2.0, 1), (1000.0, 0)])
def test_long_prefill_avoids_the_engine_of_a_recent_short_turn(elapsed_s, expected_index):
    fleet = TieredFleet(2)
    fleet.finish_call(fleet.submit_call("short", 100))
    fleet.run_pass(elapsed_s)
    assert fleet.get_engine_index(fleet.submit_call("long", 100_000)) == expected_index
