"""The original stores return after a restore from before a growth."""

import pytest

from plas.store.connect import clear_rollback
from plas.store.interface import StorePermanentError
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.test_stale_stores import ROLES, SeparateRolesFleet

start_fleet = test_stale_stores.start_fleet

MAX_CLEAR_COUNT = 12


def undo_restore(fleet, stopped_roles=ROLES, kept_cell=None):
    """Add a cell, restore the others, and put their stores back. Return the original results.

    `kept_cell` keeps its restored store.
    """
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
        if cell != kept_cell:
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


def clear_all_stops(fleet, first_cells=()):
    """Clear each of `first_cells`, and then the lowest stopped cell until none stops again."""
    stopped_cells = set(find_stopped_cells(fleet))
    for index in range(MAX_CLEAR_COUNT):
        cell = first_cells[index] if index < len(first_cells) else min(stopped_cells)
        is_stopped = cell in stopped_cells
        Process(fleet.simulation, "command").start(clear_rollback(fleet.config, cell))
        stopped_cells.update(find_stopped_cells(fleet))
        if is_stopped:
            fleet.start(cell)
            stopped_cells.remove(cell)
            stopped_cells.update(find_stopped_cells(fleet))
        if not stopped_cells:
            return
    pytest.fail(f"the cells {stopped_cells} still stop")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a store has the restore's map")
def test_partly_undone_restore_keeps_the_added_cell(start_fleet):
    fleet = start_fleet(2, SeparateRolesFleet)
    undo_restore(fleet, kept_cell=1)
    fleet.start()
    clear_all_stops(fleet)
    assert 2 in fleet.read_slot_map(0).cells


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that cell stores the restore's map")
def test_undone_restore_keeps_the_added_cell_if_a_waiting_cell_is_forced(start_fleet):
    fleet = start_fleet(2, SeparateRolesFleet)
    results = undo_restore(fleet)
    fleet.start()
    clear_all_stops(fleet, [1, 1, 1])  # The second clear forces the cell, which stops again.
    assert fleet.send_requests("GET", "/calls/c0") == results
