"""Priority depends on attained service, on a scale that the policy measures."""

import math
import random

import pytest

from plas.deploy.policies import check_policy_settings
from plas.policy.parameters import REMOVED_PARAMETERS
from plas.policy.priority import ServiceScale
from plas.protocol.settings import PolicySettings
from plas.runtime.config import ConfigError
from tests.policy.policy_harness import LONG_PROGRAM_US, Fleet, PlasFleet, build_full_fleet


def measure_scale_us(services_us):
    scale = ServiceScale()
    for service_us in services_us:
        scale.add_service(0, service_us // 2, service_us // 2)
        scale.add_service(service_us // 2, service_us, service_us - service_us // 2)
    scale.update(0.4, 1.0)
    return scale.scale_us


def sample_services_us(factor=1):
    rng = random.Random(1)
    return [int(factor * rng.lognormvariate(13, 1.5)) for _ in range(2000)]


def test_slowdown_target_rises_with_attained_service():
    fleet = PlasFleet(1)
    calls = [fleet.submit_call(f"p{power}", 100, service_us=2**power) for power in range(15, 30)]
    targets = [fleet.priorities[call].slowdown_target for call in calls]
    assert targets == sorted(targets)
    assert targets[0] < 2.5
    assert targets[-1] == math.inf


def test_call_count_does_not_affect_priority():
    fleet = PlasFleet(1)
    call = first = fleet.submit_call("p", 10)
    for _ in range(500):
        fleet.finish_call(call)
        call = fleet.submit_call("p", 10, call, service_us=100)
    assert fleet.priorities[call].slowdown_target == fleet.priorities[first].slowdown_target


def test_program_with_little_service_passes_long_ones_after_a_long_pause():
    fleet, _ = build_full_fleet()
    long = fleet.submit_call("long", 9000, service_us=600_000_000)
    fleet.add_program("short", age_s=150, attained_service_us=100_000)
    short = fleet.submit_call("short", 9000)
    assert (fleet.get_engine_index(short), fleet.get_engine_index(long)) == (0, None)


def test_queue_serves_the_least_attained_service_first():
    fleet, _ = build_full_fleet()
    calls = [
        fleet.submit_call(f"p{factor}", 70_000, service_us=factor * LONG_PROGRAM_US)
        for factor in (3, 1, 2)
    ]
    fleet.add_engine(1)
    fleet.run_pass(1)
    assert list(map(fleet.get_engine_index, calls)) == [None, 1, None]


def test_long_programs_stay_in_the_background_after_a_takeover():
    fleet = Fleet("plas", 1)
    for index in range(1, 101):
        fleet.add_program(f"p{index}", age_s=10 * index, attained_service_us=10_000 * index**2)
    fleet.run_pass(0)
    for index in range(60, 101):
        fleet.submit_call(f"p{index}", 20_000)
    assert fleet.get_engine_index(fleet.submit_call("new", 5000)) == 0


def test_scale_is_proportional_to_the_service_of_programs():
    expected_us = 100 * measure_scale_us(sample_services_us())
    assert measure_scale_us(sample_services_us(100)) == pytest.approx(expected_us, rel=0.1)


def test_flood_of_tiny_programs_does_not_collapse_the_scale():
    services_us = sample_services_us()
    assert measure_scale_us(services_us + [500] * 100_000) > 0.5 * measure_scale_us(services_us)


def test_equally_long_programs_all_stay_within_the_scale():
    assert measure_scale_us([2_000_000] * 100) > 2_000_000


@pytest.mark.parametrize("name", REMOVED_PARAMETERS)
def test_removed_parameter_names_its_upgrade_step(name):
    with pytest.raises(ConfigError, match=f"'{name}' of policy 'plas' was removed; delete it"):
        check_policy_settings(PolicySettings(parameters={name: 1}))


def measure_two_models(own_first):
    """Return the scale of a model that serves one half of each program."""
    scale = ServiceScale()
    for service_us in sample_services_us():
        half_us = service_us // 2
        scale.add_service(0, half_us, half_us * own_first)
        scale.add_service(half_us, 2 * half_us, half_us * (not own_first))
    restored = ServiceScale()
    restored.restore_state(scale.save_state())
    restored.update(0.6, 1.0)
    return restored


@pytest.mark.parametrize("own_first", [True, False])
def test_scale_covers_the_foreground_share_of_its_own_models_service(own_first):
    scale, halves_us = measure_two_models(own_first), [us // 2 for us in sample_services_us()]
    covered_us = sum(min(max(scale.scale_us - us * (not own_first), 0), us) for us in halves_us)
    assert covered_us / sum(halves_us) == pytest.approx(0.6, abs=0.03)
    assert scale.mean_us == pytest.approx(sum(halves_us) / len(halves_us), rel=0.05)
