import pytest

from plas.policy.demand import DemandEstimator
from plas.protocol.engines import Finished
from tests.policy.policy_harness import Fleet


def test_new_owner_asks_for_the_present_engines():
    assert DemandEstimator().compute_desired_speed(2.0, 16.0) == 16


@pytest.mark.parametrize(
    ("rejected_count", "backlog_rate", "expected_speed"), [(0, 0, 8), (2, 0, 16), (0, 1, 10)]
)
def test_demand_includes_rejected_programs_and_the_backlog(
    rejected_count, backlog_rate, expected_speed
):
    estimator = DemandEstimator()
    for _ in range(600):
        estimator.service_us, estimator.admitted_count = 4_000_000, 2
        estimator.rejected_count = rejected_count
        estimator.update(1.0, backlog_rate)
    assert estimator.compute_desired_speed(2.0, 100.0) == pytest.approx(expected_speed, rel=0.001)


def test_the_first_measurement_replaces_the_present_engines():
    estimator = DemandEstimator()
    estimator.service_us = 16_000_000
    estimator.update(4.0, 0.0)
    assert estimator.compute_desired_speed(2.0, 400.0) == pytest.approx(8)


def serve_steady_load(shares, duration_s):
    """Give each fleet its share of 4 s of service per second."""
    for _ in range(duration_s // 4):
        for fleet, share in shares.items():
            call = fleet.submit_call(f"p{len(fleet.programs)}", 100)
            fleet.add_service(call.program, round(16e6 * share))
            fleet.finish_call(call)
            fleet.run_pass(fleet.now + 4)


def build_loaded_fleet():
    fleet = Fleet("plas", 8, slowdown_target=2)
    fleet.run_pass(0.0)
    serve_steady_load({fleet: 1.0}, 100)
    assert fleet.policy.get_desired_engine_count() == pytest.approx(8, rel=0.01)
    return fleet


def test_demand_survives_a_takeover():
    successor = Fleet("plas", 0, slowdown_target=2)
    successor.policy.restore_state(build_loaded_fleet().policy.save_state(), 0.0)
    for index in range(400):
        successor.add_engine(index)
    successor.run_pass(0.0)
    assert successor.policy.get_desired_engine_count() == pytest.approx(8, rel=0.01)


@pytest.mark.parametrize("moved_share", [0.25, 1.0])
def test_demand_moves_with_the_slots(moved_share):
    source, target = build_loaded_fleet(), Fleet("plas", 400, slowdown_target=2)
    target.run_pass(0.0)
    source.policy.add_demand(-8 * moved_share)
    target.policy.add_demand(8 * moved_share)
    shares = {source: 1 - moved_share, target: moved_share}
    for _ in range(10):
        counts = [fleet.policy.get_desired_engine_count() for fleet in shares]
        assert counts == pytest.approx([8 * share for share in shares.values()], abs=0.1)
        serve_steady_load(shares, 8)


def test_the_recompute_of_a_moved_program_is_no_demand():
    fleet = Fleet("plas", 1, slowdown_target=2)
    fleet.run_pass(0.0)
    call = fleet.submit_call("moved", 100, prefix_tokens=40_000, service_us=5_000_000)
    call.parent_tokens = 40_000
    recompute_us = fleet.engines[0].spec.cost_model.compute_prefill_us(0, 40_000)
    service_us = recompute_us + 400_000
    fleet.add_service(call.program, service_us)
    report = Finished(0, 0, service_us, 40_100, 9, "completed", "", b"", "stop", 0, 0, 0, 0)
    fleet.finish_call(call, report)
    fleet.run_pass(4.0)
    assert fleet.policy.get_desired_engine_count() == pytest.approx(0.2, rel=0.01)
