import pytest

from plas.policy.demand import DemandEstimator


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
