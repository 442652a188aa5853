"""Shared engines under takeovers, partitions, lost hosts, resizes and arbitrary orders."""

from collections import Counter

import pytest

from plas.engine.simulated.engine import SimulatedEngine
from tests.fault_simulation.fleet.faults import Faults
from tests.fault_simulation.fleet.sharing import SharingScenario, SharingServerScenario


@pytest.mark.parametrize(
    ("scenario_type", "seeds"),
    [
        (SharingScenario, range(3)),
        (SharingScenario, range(3, 6)),
        (SharingServerScenario, range(2)),
    ],
)
def test_promises_hold_on_shared_engines_under_seeded_faults(scenario_type, seeds):
    counts = Counter()
    for seed in seeds:
        print(f"seed {seed}")
        counts += scenario_type(seed).run()
    assert counts["order"] and counts["service_check"]


def test_sharing_simulation_catches_attempts_that_run_without_their_lease(monkeypatch):
    monkeypatch.setattr(SimulatedEngine, "set_suspended_attempts", lambda *_: None)
    monkeypatch.setattr(Faults, "KINDS", ("partition:",))
    with pytest.raises(AssertionError, match="F3: "):
        for seed in range(8, 100):
            SharingScenario(seed).run()
