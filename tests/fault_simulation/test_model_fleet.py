"""Whole fleets whose programs use several models, with rollouts under faults."""

from collections import Counter

import pytest

from plas.scheduler.core import model_selection
from tests.fault_simulation.fleet.models import ROLLOUT_STEPS, ModelFleetScenario


def test_promises_hold_across_models_under_seeded_faults():
    counts = Counter()
    for seed in range(6):
        print(f"seed {seed}")
        counts += ModelFleetScenario(seed).run()
    assert counts.keys() >= {*ROLLOUT_STEPS, "call_in_old", "call_in_new", "resize"} - {"initial"}


@pytest.mark.parametrize(
    ("function_name", "message"),
    [("bind_alias", "model: call .* ran in"), ("check_repeated_call", "P1: .* in another model")],
)
def test_model_simulation_catches_broken_build(function_name, message, monkeypatch):
    monkeypatch.setattr(model_selection, function_name, lambda *_: None)
    with pytest.raises(AssertionError, match=message):
        for seed in range(40):
            ModelFleetScenario(seed).run()
