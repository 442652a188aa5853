"""`plas up` keeps the models of real servers through restarts and restores."""

import json

import pytest

from plas.deploy.backup_directory import write_manifest
from tests.models.fleet import build_messages
from tests.operations.helpers import run_plas


@pytest.mark.parametrize("is_released_backup", [False, True])
def test_backup_with_a_retired_model_starts(fleet, tmp_path, is_released_backup):
    headers, backup_dir = {"X-Program-Id": "p", "X-Call-Id": "c0"}, tmp_path / "backup"
    fleet.start()
    fleet.send_chat("large", build_messages(), headers).raise_for_status()
    fleet.start(names=["small"])
    run_plas("backup", "--data-dir", fleet.data_dir, backup_dir).check_returncode()
    if is_released_backup:
        identity = json.loads((backup_dir / "identity.json").read_text())
        identity["cell_sizes"][0]["target_engine_count"] = 1  # As release 0.3.0 wrote it.
        (backup_dir / "identity.json").write_text(json.dumps(identity))
        (backup_dir / "backup.json").unlink()
        write_manifest(backup_dir)
    fleet.data_dir = tmp_path / "restored"
    run_plas("restore", backup_dir, "--data-dir", fleet.data_dir).check_returncode()
    fleet.start(names=["small"])
    assert fleet.client.get_call("p", "c0").model == "large"
    assert fleet.get_answering_model("small") == "small"


@pytest.mark.parametrize("option", ["--cells=2", "--engines=3"])
def test_resize_changes_neither_cells_nor_engines_of_real_servers(fleet, option):
    fleet.servers["small"].model["id"] = "large"
    fleet.start()
    result = run_plas("resize", "--data-dir", fleet.data_dir, option)
    assert (result.returncode, "cannot change" in result.stderr) == (2, True)
