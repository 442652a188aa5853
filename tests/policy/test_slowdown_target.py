import pytest

from plas.policy.parameters import PlasParameters
from plas.policy.slowdown_target import SlowdownTarget

PARAMETERS = PlasParameters()
ENGINE_COUNT = 100


def run_traffic(target, duration_s, utilization, young_load, queue_load=0.0):
    """Each program has 1 s of young service, and the caches are full."""
    for _ in range(duration_s):
        target.add_service(round((utilization - young_load) * ENGINE_COUNT * 1e6), False, 600.0)
        for _ in range(round(young_load * ENGINE_COUNT)):
            target.add_admission()
            target.add_service(1_000_000, True, 0.0)
        target.update(1.0, ENGINE_COUNT, 0.9, queue_load)
    return target.value


def test_target_holds_through_a_peak_and_rises_under_lasting_saturation():
    target = SlowdownTarget(PARAMETERS)
    run_traffic(target, 2400, 0.4, 0.15)
    assert run_traffic(target, 900, 0.65, 0.45) == pytest.approx(PARAMETERS.slowdown_target)
    assert 1 / (1 - 0.65) < run_traffic(target, 2400, 0.65, 0.3) < 1 / (1 - 0.7)


@pytest.mark.parametrize(
    ("utilization", "expected"),
    [(0.4, PARAMETERS.slowdown_target), (0.6, PARAMETERS.overload_slowdown_target)],
)
def test_surge_of_admissions_raises_the_target_only_on_a_saturated_fleet(utilization, expected):
    target = SlowdownTarget(PARAMETERS)
    run_traffic(target, 600, utilization, 0.2)
    assert run_traffic(target, 60, 0.7, 0.7) == pytest.approx(expected)


def test_target_returns_gradually_after_a_long_queue():
    target = SlowdownTarget(PARAMETERS)
    normal, high = PARAMETERS.slowdown_target, PARAMETERS.overload_slowdown_target
    assert run_traffic(target, 1, 0.5, 0.2, queue_load=0.3) == pytest.approx(high)
    assert run_traffic(target, 300, 0.5, 0.2) == pytest.approx((normal + high) / 2)
    assert run_traffic(target, 301, 0.5, 0.2) == pytest.approx(normal)
