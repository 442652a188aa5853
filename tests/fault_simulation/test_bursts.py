"""No event of a scheduler or a gateway exceeds its ceiling in a burst, under any faults."""

import pytest

from plas.runtime.budget import CpuBudget
from tests.fault_simulation.fleet.bursts import BurstScenario


@pytest.mark.parametrize("seed", [0, 2])
def test_each_event_stays_below_the_ceiling_in_a_burst_under_faults(seed):
    assert BurstScenario(seed).run()["backup"] > 0


def test_fleet_simulation_catches_an_event_without_a_budget(monkeypatch):
    monkeypatch.setattr(CpuBudget, "is_spent", lambda _: False)
    monkeypatch.setattr("plas.scheduler.server.driver.MAX_REQUESTS_PER_COMMIT", 1 << 30)
    monkeypatch.setattr("plas.scheduler.core.loader.MAX_REQUESTS_PER_EVENT", 1 << 30)
    with pytest.raises(AssertionError, match="work: an event of scheduler"):
        for seed in range(0, 20, 2):
            BurstScenario(seed).run()
