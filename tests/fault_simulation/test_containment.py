"""An exception costs only its shard, its server or its request."""

from unittest.mock import patch

import pytest

from plas.scheduler.pools.statistics import Interval
from tests.fault_simulation.fleet.containment import POINTS, ContainmentScenario


@pytest.mark.parametrize(("seed", "point"), list(enumerate(POINTS)))
def test_other_programs_see_no_error(seed, point):
    assert ContainmentScenario(seed, point=point).run()[point]


def test_shard_borrows_an_engine_while_its_only_one_is_in_quarantine():
    assert ContainmentScenario(122).run()["engine_report"]


def test_simulation_fails_on_a_contained_exception_that_it_has_not_injected():
    with (
        patch.object(Interval, "get_tenant", side_effect=ZeroDivisionError),
        pytest.raises(ZeroDivisionError),
    ):
        ContainmentScenario(0, point="tick").run()
