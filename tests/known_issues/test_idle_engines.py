"""An open bug in which a call waits beside an idle engine."""

from plas.policy.deadlines import RESERVE_IDLE_S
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
