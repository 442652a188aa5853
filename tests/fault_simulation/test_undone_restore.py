"""The original stores return after a restore from before a growth."""

import pytest

from plas.store.interface import StorePermanentError
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.test_stale_stores import SeparateRolesFleet

start_fleet = test_stale_stores.start_fleet

RAISED_MAP = pytest.mark.xfail(
    strict=True, raises=StorePermanentError, reason="the restore's map has the highest version"
)


@pytest.mark.parametrize("keeps_position_files", [False, pytest.param(True, marks=RAISED_MAP)])
def test_undone_restore_keeps_the_added_cell(start_fleet, keeps_position_files):
    fleet = start_fleet(1, SeparateRolesFleet)
    backup_path = fleet.back_up(0).rename(fleet.data_directory.parent / "old-backup")
    old_sizes = fleet.identity.cell_sizes
    fleet.resize(2)
    results, grown_plan, grown_sizes = fleet.run_calls(), fleet.plan, fleet.identity.cell_sizes
    fleet.stop()
    originals = [fleet.back_up(0), fleet.back_up(1)]
    fleet.restore(0, backup_path)
    fleet.apply_sizes(old_sizes)
    fleet.start()
    fleet.simulation.run_for(20)
    fleet.clear_stop(0)
    fleet.run_calls("temporary")
    fleet.simulation.run_for(5)
    fleet.stop()
    for cell, original in enumerate(originals):
        fleet.replace_store(cell, original)
    if not keeps_position_files:
        for path in list(fleet.data_directory.rglob("*.position-0-*.json")):
            path.unlink()
    fleet.plan = grown_plan
    fleet.apply_sizes(grown_sizes)
    fleet.start()
    if keeps_position_files:
        fleet.expect_stop(0, "lost acknowledged commit")
        fleet.clear_stop(0)
    assert fleet.send_requests("GET", "/calls/c0") == results
