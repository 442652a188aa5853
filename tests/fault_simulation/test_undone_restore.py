"""The original stores return after a restore from before a growth."""

import pytest

from plas.store.interface import StorePermanentError
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.test_stale_stores import ROLES, SeparateRolesFleet

start_fleet = test_stale_stores.start_fleet


def undo_restore(fleet, stopped_roles=ROLES):
    """Add a cell, restore the others, and put their stores back. Return the original results."""
    old_sizes = fleet.identity.cell_sizes
    old_cells, directory = range(len(old_sizes)), fleet.data_directory.parent
    backup_paths = [fleet.back_up(cell).rename(directory / f"old-{cell}") for cell in old_cells]
    fleet.resize(len(old_sizes) + 1)
    results, grown_plan, grown_sizes = fleet.run_calls(), fleet.plan, fleet.identity.cell_sizes
    fleet.stop()
    originals = [fleet.back_up(cell) for cell in range(len(grown_sizes))]
    for cell in old_cells:
        fleet.restore(cell, backup_paths[cell])
    fleet.apply_sizes(old_sizes)
    fleet.start()
    fleet.simulation.run_for(20)
    fleet.clear_stop(0)
    fleet.run_calls("temporary")
    fleet.simulation.run_for(5)
    fleet.stop(roles=stopped_roles)
    for cell, original in enumerate(originals):
        fleet.replace_store(cell, original)
    fleet.plan = grown_plan
    fleet.apply_sizes(grown_sizes)
    return results


def delete_position_files(fleet):
    for path in list(fleet.data_directory.rglob("*.position-0-*.json")):
        path.unlink()


@pytest.mark.parametrize("keeps_position_files", [False, True])
def test_undone_restore_keeps_the_added_cell(start_fleet, keeps_position_files):
    fleet = start_fleet(1, SeparateRolesFleet)
    results = undo_restore(fleet)
    if not keeps_position_files:
        delete_position_files(fleet)
    fleet.start()
    if keeps_position_files:
        fleet.expect_stop(0, "lost acknowledged commit")
        fleet.clear_stop(0)
    assert fleet.send_requests("GET", "/calls/c0") == results
    fleet.stop()
    fleet.start()
    fleet.resize(1)
    assert fleet.send_requests("GET", "/calls/c0") == results


def find_stopped_cells(fleet):
    """Run `fleet`, and end the schedulers of each cell that stops."""
    stopped_cells = set()
    while True:
        try:
            fleet.simulation.run_for(20)
            return sorted(stopped_cells)
        except StorePermanentError:
            for spec in fleet.list_specs(None, ["scheduler"]):
                if fleet.processes[spec.name].main_task.done():
                    stopped_cells.add(spec.cell)
                    fleet.stop(spec.cell, ["scheduler"])
            fleet.simulation._errors.clear()


@pytest.mark.parametrize("clear_order", [(0, 1), (1, 0)])
@pytest.mark.parametrize(("cell_count", "running_role"), [(1, "gateway"), (2, None)])
def test_each_stopped_cell_needs_one_clear(start_fleet, cell_count, running_role, clear_order):
    fleet = start_fleet(cell_count, SeparateRolesFleet)
    results = undo_restore(fleet, [role for role in ROLES if role != running_role])
    fleet.start()
    assert find_stopped_cells(fleet) == [0, 1]
    for cell in clear_order:
        fleet.clear_stop(cell)
        fleet.simulation.run_for(20)
    assert fleet.send_requests("GET", "/calls/c0") == results
