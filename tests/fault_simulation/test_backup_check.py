"""`plas store --check-backups` names the backup that must be repeated."""

import shutil

import pytest

from plas.admin.backup.sets import check_backup_set
from plas.runtime.config import (
    ConfigError,
)
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


def test_backup_check_names_the_cell_whose_backup_is_from_during_a_resize(start_fleet):
    fleet = start_fleet()
    fleet.start_requests("PUT", "/calls/long", tokens=20_000)  # They keep the resize open.
    fleet.simulation.run_for(2)
    fleet.start_resize(2, 1, 2)
    fleet.simulation.run_for(60)
    assert fleet.read_slot_map(1).resize
    outdated_path = fleet.back_up(1)
    fleet.send_requests("POST", "/calls/long/cancel")
    fleet.simulation.run_until(fleet.resize_process.main_task.done, 200, "no resize")
    current_path = fleet.back_up(0)
    with pytest.raises(ConfigError, match="cell 1"):
        check_backup_set([current_path, outdated_path], fleet.config)
    shutil.rmtree(outdated_path)
    assert check_backup_set([current_path, fleet.back_up(1)], fleet.config) == [0, 1]
