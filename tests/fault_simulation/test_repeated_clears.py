"""Open bugs in which one restore needs a second `--clear-rollback`."""

import pytest

from plas.store.interface import StorePermanentError
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.test_restored_shards import (
    restore_from_before_a_growth,
    start_with_position_files,
)
from tests.fault_simulation.test_stale_stores import SeparateRolesFleet

start_fleet = test_stale_stores.start_fleet


def mark_second_stop(reason):
    return pytest.mark.xfail(strict=True, raises=StorePermanentError, reason=reason)


@mark_second_stop("the lost commits stop the cell before it knows of the missed resize")
@pytest.mark.parametrize("keeps_schedulers", [False, True])
def test_unmarked_store_needs_one_clear_without_another_cells_map(start_fleet, keeps_schedulers):
    fleet = start_fleet(3, SeparateRolesFleet)
    old_copy = fleet.back_up(1)
    fleet.run_calls()
    fleet.resize(2)
    if keeps_schedulers:
        fleet.stop(1, ["store"])
    else:
        fleet.stop()
    fleet.replace_store(1, old_copy)
    fleet.start(1)
    fleet.expect_stop(1, "lost acknowledged commit|older than a resize")
    fleet.start(0)
    fleet.clear_stop(1)
    assert {type(text) for text in fleet.run_calls("new").values()} == {str}


@mark_second_stop("no node knows the later map at the first clear")
def test_cell_with_other_shards_needs_one_clear_without_position_files(start_fleet):
    fleet = start_fleet(2, SeparateRolesFleet)
    results, backup_path = fleet.run_calls(), fleet.back_up(1)
    fleet.resize(2, 2)
    fleet.stop()
    fleet.restore(1, backup_path)
    start_with_position_files(fleet, 1, 0)
    fleet.clear_stop(1)
    fleet.simulation.run_for(15)
    fleet.start()
    fleet.simulation.run_for(10)
    assert fleet.send_requests("GET", "/calls/c0") == results


@mark_second_stop("only a serving cell's map shows that the position files are obsolete")
def test_cell_that_a_restore_gave_up_is_added_while_no_other_cell_serves(start_fleet):
    fleet = start_fleet(1, SeparateRolesFleet)
    results = restore_from_before_a_growth(fleet)
    for spec in fleet.list_specs(0, ["scheduler"]):
        fleet.processes[spec.name].pause(20)
    fleet.resize(2)
    assert fleet.run_calls() == results
