"""A resize keeps each model's results and usage in that model's cells, also once it is retired."""

import shutil

import pytest

from plas.client import CallRequest
from plas.deploy.backup_directory import write_manifest
from plas.deploy.data_directory import CellSize, Identity, read_identity
from plas.deploy.local_models import ModelOptions, assign_models
from plas.runtime.config import CellSettings, ClusterConfig, ConfigError, ModelSettings
from tests.models.fleet import build_messages
from tests.operations.helpers import run_plas
from tests.operations.test_resize import resize_cluster

SIMULATED_MODELS = "[models.large]\n[models.small]\n"


def run_calls(fleet, model):
    program_ids = [f"{model}{index}" for index in range(12)]
    for program_id in program_ids:
        request = CallRequest(build_messages(), max_tokens=1, model=model)
        fleet.client.run_call(program_id, "c0", request)
    return program_ids


def test_new_model_gets_the_cells_of_a_served_model_not_of_a_retired_one():
    cells = [CellSize("sqlite", 1, 1, 0, "a", True), CellSize("postgres", 2, 4, 4, "b")]
    identity = Identity(1, 1, "sqlite", "", "", cell_sizes=cells)
    assign_models(identity, ModelOptions([], None, dict.fromkeys("bc", ModelSettings()), {}), False)
    assert identity.cell_sizes[2:] == [CellSize("postgres", 2, 4, 4, "c")]


def test_change_of_the_store_moves_the_results_of_a_retired_model(fleet):
    fleet.start()
    program_ids = run_calls(fleet, "large")
    fleet.start(names=["small"])
    resize_cluster(fleet.data_dir, "--store", "postgres")
    sizes = read_identity(fleet.data_dir).cell_sizes
    assert {size.store_kind for size in sizes if size.engine_count} == {"postgres"}
    assert {fleet.client.get_call(item, "c0").model for item in program_ids} == {"large"}
    assert fleet.count_calls_by_model() == {"large": len(program_ids)}


def test_usage_of_a_removed_shard_stays_in_the_cells_of_its_model(fleet, tmp_path):
    """Cell 0 is copied before the resize and cell 1 after it, as in a slow backup."""
    options = ["--engines=4", "--shards=2"]
    fleet.start(SIMULATED_MODELS, names=[], options=options)
    call_count = len(run_calls(fleet, "small"))
    before_dir, after_dir = tmp_path / "before", tmp_path / "after"
    run_plas("backup", "--data-dir", fleet.data_dir, before_dir).check_returncode()
    resize_cluster(fleet.data_dir, "--model", "small", "--shards", 1)
    run_plas("backup", "--data-dir", fleet.data_dir, after_dir).check_returncode()
    shutil.copytree(before_dir / "store-0", after_dir / "store-0", dirs_exist_ok=True)
    (after_dir / "backup.json").unlink()
    write_manifest(after_dir)
    fleet.data_dir = tmp_path / "restored"
    run_plas("restore", after_dir, "--data-dir", fleet.data_dir).check_returncode()
    fleet.start(SIMULATED_MODELS, names=[], options=options)
    assert fleet.count_calls_by_model() == {"small": call_count}


def test_initial_cell_count_covers_only_the_first_model():
    cells = [CellSettings(model=name) for name in "aba"]
    ClusterConfig(cells, initial_cell_count=1).check_models()
    with pytest.raises(ConfigError, match="only the initial cells of the first model"):
        ClusterConfig(cells, initial_cell_count=2).check_models()
