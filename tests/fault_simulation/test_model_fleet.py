"""Whole fleets whose programs use several models, with rollouts under faults."""

from collections import Counter

import pytest

from plas.admin.backup import commands as backup_commands
from plas.deploy.data_directory import read_identity
from plas.scheduler.core import model_selection
from tests.fault_simulation.fleet.models import (
    ROLLOUT_STEPS,
    ModelDeployment,
    ModelFleetScenario,
    configure_models,
)
from tests.fault_simulation.test_stale_stores import Fleet, start_fleet

__all__ = ["start_fleet"]


class ModelFleet(Fleet, ModelDeployment):
    def __init__(self, simulation, data_directory, identity, config, first_port):
        identity, config = configure_models(identity, config, ROLLOUT_STEPS["initial"])
        super().__init__(simulation, data_directory, identity, config, first_port)


def test_backup_lists_a_model_that_is_added_while_it_runs(start_fleet, tmp_path, monkeypatch):
    """The stores have the model, and `plas up` can retire only one that the directory lists."""
    fleet, copy_cell = start_fleet(fleet_type=ModelFleet), backup_commands._copy_cell

    def add_model_and_copy(*arguments):
        fleet.reload_models(ROLLOUT_STEPS["add_model"])
        fleet.simulation.run_for(5)
        return copy_cell(*arguments)

    monkeypatch.setattr(backup_commands, "_copy_cell", add_model_and_copy)
    backup_commands.back_up_cluster(fleet.data_directory, tmp_path / "backup")
    assert read_identity(tmp_path / "backup").served_models == ["old", "small", "new"]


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
