"""Open bugs in which admission or a server's measured speed follows a wrong estimate."""

from plas.protocol.tiers import StoredContext
from tests.engine import test_tier_learner
from tests.engine.server_harness import build_dispatch
from tests.known_issues.marks import check_promise, parametrize_trigger
from tests.policy.policy_harness import TYPICAL_PROGRAM_US, PlasFleet
from tests.policy.test_admission import get_reason, queue_calls


@parametrize_trigger(
    "earlier_service_us",
    "retries are paced by the tenant's mean program, which adapts over minutes",
    TYPICAL_PROGRAM_US // 2,
    10 * TYPICAL_PROGRAM_US,
)
def test_retry_is_admitted_once_the_engines_keep_up(earlier_service_us):
    fleet = PlasFleet(1)
    for index in range(100):
        fleet.admit_program("t", False, fleet.now)
        fleet.serve_program(f"earlier{index}", "t", earlier_service_us)
    fleet.run_pass(300)
    blocking_call = fleet.submit_call("blocking", 90_000)
    calls = queue_calls(fleet, "t", 60)
    fleet.run_pass(305)
    assert get_reason(fleet, "t") is not None
    for call in calls:
        fleet.policy.release_call(call, None, None, fleet.now)
    fleet.finish_call(blocking_call)
    fleet.run_pass(320)
    fleet.submit_call("running", 100)
    for index in range(30):
        assert get_reason(fleet, "t") is None
        fleet.serve_program(f"short{index}", "t", TYPICAL_PROGRAM_US)
    fleet.run_pass(325)
    with check_promise():
        assert get_reason(fleet, "t", is_retry=True) is None


@parametrize_trigger("is_announced", "an unannounced load looks like a fast prefill", True, False)
def test_loads_from_a_shared_store_do_not_count_as_speed(monkeypatch, is_announced):
    def build_unannounced_dispatch(attempt_id, **fields):
        return build_dispatch(attempt_id, **fields | {"stored": StoredContext()})

    if not is_announced:
        monkeypatch.setattr(test_tier_learner, "build_dispatch", build_unannounced_dispatch)
    fleet = test_tier_learner.Fleet(test_tier_learner.SHARED_TIER)
    fleet.move_conversations(40, pause_s=1.0)
    spec = fleet.get_spec()
    with check_promise():
        test_tier_learner.check_cost_model(spec)
