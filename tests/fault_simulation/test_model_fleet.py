"""Whole fleets whose programs use several models, with rollouts under faults."""

from collections import Counter

from tests.fault_simulation.fleet.models import ROLLOUT_STEPS, ModelFleetScenario


def test_promises_hold_across_models_under_seeded_faults():
    counts = Counter()
    for seed in range(6):
        print(f"seed {seed}")
        counts += ModelFleetScenario(seed).run()
    assert counts.keys() >= {*ROLLOUT_STEPS, "call_in_old", "call_in_new", "resize"} - {"initial"}
