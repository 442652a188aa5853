"""Another cell reveals that all machines of a cell were restored from snapshots."""

from pathlib import Path

import pytest

from plas.admin.recovery_plan import Loss
from plas.runtime.config import ConfigError
from tests.fault_simulation.test_stale_stores import RecordingFleet, start_fleet

__all__ = ["start_fleet"]


def roll_back_cell(fleet, cell):
    """Stop every node, and put back the store and the position files of `cell`."""
    arguments = [spec.arguments for spec in fleet.list_specs(cell, ["scheduler"])]
    paths = [Path(items[items.index("--position-file") + 1]) for items in arguments]
    old_files, old_copy = {path: path.read_bytes() for path in paths}, fleet.back_up(cell)
    fleet.expect_new_results("c0")
    fleet.simulation.run_for(5)
    fleet.stop()
    fleet.replace_store(cell, old_copy)
    for path, content in old_files.items():
        path.write_bytes(content)


@pytest.mark.parametrize("cell", [0, 1, 2])
def test_rollback_of_a_cell_is_detected_after_a_restart_of_every_node(start_fleet, cell):
    fleet = start_fleet(2, RecordingFleet)
    fleet.resize(3)
    roll_back_cell(fleet, cell)
    fleet.start()
    fleet.expect_stop(cell, "lost acknowledged commit")
    fleet.recover()
    fleet.expect_new_results()


def test_recovery_reads_what_another_cell_has_witnessed(start_fleet):
    fleet = start_fleet(2, RecordingFleet)
    roll_back_cell(fleet, 1)
    fleet.start(None, ["store"])
    with pytest.raises(ConfigError, match="cell 1: the store has lost acknowledged commit"):
        fleet.recover(Loss.NONE)
