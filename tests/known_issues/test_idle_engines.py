"""Open bugs in which a call waits beside spare capacity."""

from plas.policy.deadlines import RESERVE_IDLE_S
from tests.balancing.test_balancer import SETTLE_S, build_fleet
from tests.known_issues.marks import check_promise, parametrize_trigger
from tests.policy.test_deadlines import StoreFleet
from tests.policy.test_idle_engines import list_reserved


@parametrize_trigger("idle_s", "the reserve stays free for due calls", RESERVE_IDLE_S, 1)
def test_idle_reserved_server_takes_a_queued_call(idle_s):
    fleet = StoreFleet(8)
    fleet.reserve_engine()
    (reserved,) = list_reserved(fleet)
    reserved.policy_state.released_at = fleet.now
    calls = []
    for index in range(20):
        fleet.add_program(f"p{index}", age_s=600)
        calls.append(fleet.submit_call(f"p{index}", 200_000))
    fleet.run_pass(fleet.now + idle_s)
    engines = [fleet.bound_engines.get(call) for call in calls]
    assert None in engines
    with check_promise():
        assert reserved in engines


@parametrize_trigger("lender_demand", "a lender needs a quarter of the borrower's load", 0.4, 2.0)
def test_overloaded_shard_borrows_from_one_with_spare_capacity(lender_demand):
    fleet = build_fleet(4, 4)
    fleet.demands = {(0, 0): {0: 6.0}, (1, 0): {0: lender_demand}}
    fleet.run_for(SETTLE_S)
    with check_promise():
        assert len(fleet.list_engines((0, 0))) > 4
