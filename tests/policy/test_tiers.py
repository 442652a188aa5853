from plas.protocol.cost_model import HostTier
from plas.protocol.engines import ReleaseContext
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
