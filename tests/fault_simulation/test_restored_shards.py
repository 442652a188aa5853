"""Restores that keep a cell's programs, in whole fleets on virtual time."""

import pytest

from plas.deploy.data_directory import CellSize
from plas.deploy.resize_connection import resize_fleet
from plas.store.interface import StorePermanentError
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.test_stale_stores import SeparateRolesFleet

start_fleet = test_stale_stores.start_fleet


@pytest.mark.parametrize("role", ["gateway", "engine"])
def test_node_reconnects_after_a_serving_cell_has_been_cleared(start_fleet, role):
    fleet = start_fleet()
    results = fleet.run_calls()
    fleet.clear_stop(0)
    fleet.simulation.run_for(5)
    for process in fleet.list_processes(role):
        process.pause(10)
    fleet.simulation.run_for(20)
    assert fleet.run_calls() == results
    assert {type(text) for text in fleet.run_calls("new").values()} == {str}


@pytest.mark.parametrize("restored_cells", [[0], [1], [1, 2], [0, 1]])
@pytest.mark.parametrize(("old_count", "new_count"), [(1, 2), (2, 1)])
def test_cell_from_before_a_change_of_its_shard_count_keeps_its_programs(
    start_fleet, restored_cells, old_count, new_count
):
    fleet = start_fleet(3, SeparateRolesFleet)
    fleet.resize(3, old_count)
    results = fleet.run_calls()
    backup_paths = {cell: fleet.back_up(cell) for cell in restored_cells}
    fleet.start_resize(3, new_count, 6)
    fleet.simulation.run_until(fleet.resize_process.main_task.done, 200, "no resize")
    for cell, path in backup_paths.items():
        fleet.stop(cell, ["store", "scheduler"])
        fleet.restore(cell, path)
    fleet.start()
    assert fleet.send_requests("GET", "/calls/c0") == results
    later_results = fleet.run_calls("c1")
    assert {type(text) for text in later_results.values()} == {str}
    fleet.stop()
    fleet.start()
    fleet.resize(3, new_count)
    assert (fleet.run_calls(), fleet.run_calls("c1")) == (results, later_results)


@pytest.mark.xfail(strict=True, raises=StorePermanentError, reason="each loss has its own stop")
def test_unmarked_store_from_before_a_shrink_needs_one_clear(start_fleet):
    fleet = start_fleet(3, SeparateRolesFleet)
    old_copy = fleet.back_up(1)
    fleet.run_calls()
    fleet.resize(2)
    fleet.stop(1, ["store", "scheduler"])
    fleet.replace_store(1, old_copy)
    fleet.start()
    fleet.expect_stop(1, "lost acknowledged commit")
    fleet.clear_stop(1)
    assert {type(text) for text in fleet.run_calls("new").values()} == {str}


@pytest.mark.parametrize("is_first_cell_lost", [False, True])
def test_cleared_cell_with_other_shards_waits_for_the_first_cell(start_fleet, is_first_cell_lost):
    fleet = start_fleet(2, SeparateRolesFleet)
    results, backup_path = fleet.run_calls(), fleet.back_up(1)
    expected = {key: results[key] for key in sorted(fleet.list_stored_ids(1))}
    fleet.resize(2, 2)
    fleet.stop()
    fleet.restore(1, backup_path)
    fleet.start(1)
    fleet.simulation.run_for(9)
    fleet.clear_stop(1)
    fleet.simulation.run_for(30)
    if is_first_cell_lost:
        fleet.replace_store(0, None)
        fleet.start(0)
        fleet.expect_stop(0, "lost acknowledged commit")
        fleet.clear_stop(0)
    fleet.start()
    assert fleet.send_requests("GET", "/calls/c0", list(expected)) == expected


@pytest.mark.parametrize("is_retired_cell_restored", [False, True])
def test_restore_from_before_the_retirement_of_a_listed_cell(start_fleet, is_retired_cell_restored):
    fleet = start_fleet(2, SeparateRolesFleet)
    results, backup_paths = fleet.run_calls(), [fleet.back_up(0), fleet.back_up(1)]
    program_ids = sorted(results if is_retired_cell_restored else fleet.list_stored_ids(0))
    fleet.apply_sizes([CellSize("sqlite", 1, 1, 1), CellSize("sqlite", 0, 1, 0)])
    fleet.run_command(resize_fleet(fleet.config))
    fleet.simulation.run_for(5)
    fleet.stop()
    fleet.restore(0, backup_paths[0])
    fleet.start(0)
    fleet.gateway_cell = 0
    fleet.simulation.run_for(20)
    if is_retired_cell_restored:
        fleet.restore(1, backup_paths[1])
        fleet.start(1)
    else:
        fleet.clear_stop(0)
    expected = {key: results[key] for key in program_ids}
    assert fleet.send_requests("GET", "/calls/c0", program_ids) == expected
    assert {type(text) for text in fleet.run_calls("new").values()} == {str}


@pytest.mark.xfail(strict=True, raises=StorePermanentError, reason="its position files remain")
def test_cell_that_a_restore_gave_up_is_added_again(start_fleet):
    fleet = start_fleet(1, SeparateRolesFleet)
    results, backup_path, old_sizes = fleet.run_calls(), fleet.back_up(0), fleet.identity.cell_sizes
    fleet.resize(2)
    grown_plan = fleet.plan
    fleet.stop()
    fleet.restore(0, backup_path)
    fleet.replace_store(1, None)
    fleet.apply_sizes(old_sizes)
    fleet.start()
    fleet.simulation.run_for(20)
    fleet.clear_stop(0)
    fleet.simulation.run_for(5)
    fleet.plan = grown_plan  # The added cell gets its former addresses.
    fleet.resize(2)
    assert fleet.run_calls() == results


@pytest.mark.parametrize(("old_shard_count", "new_shard_count"), [(2, 1)])
def test_restore_from_before_a_retirement_and_a_change_of_the_shard_count(
    start_fleet, old_shard_count, new_shard_count
):
    fleet = start_fleet(2, SeparateRolesFleet)
    if old_shard_count > 1:
        fleet.resize(2, old_shard_count)
    results, backup_path = fleet.run_calls(), fleet.back_up(0)
    expected = {key: results[key] for key in sorted(fleet.list_stored_ids(0))}
    kept_size = CellSize("sqlite", new_shard_count, 2, 2)  # Each reverted shard needs an engine.
    fleet.apply_sizes([kept_size, CellSize("sqlite", 0, 1, 0)])
    fleet.run_command(resize_fleet(fleet.config))
    fleet.simulation.run_for(5)
    fleet.stop()
    fleet.restore(0, backup_path)
    fleet.start(0)
    fleet.gateway_cell = 0
    fleet.simulation.run_for(20)
    fleet.clear_stop(0)
    assert fleet.send_requests("GET", "/calls/c0", list(expected)) == expected
    assert {type(text) for text in fleet.run_calls("new").values()} == {str}
    assert fleet.read_slot_map(0).get_shard_count(0) == old_shard_count


POSITION_FILE_COUNTS = [
    1,
    pytest.param(0, marks=pytest.mark.xfail(strict=True, reason="no node knows the later map")),
]


def start_with_position_files(fleet, cell, file_count):
    paths = sorted(fleet.data_directory.rglob(f"*.position-{cell}-*.json"))
    assert len(paths) == 2
    for path in paths[: len(paths) - file_count]:
        path.unlink()
    fleet.start(cell, ["store"])
    fleet._start_process(fleet.list_specs(cell, ["scheduler"])[0].name)
    fleet.simulation.run_for(2)
    fleet.start(cell)
    fleet.simulation.run_for(6)


@pytest.mark.parametrize("file_count", POSITION_FILE_COUNTS)
def test_cleared_cell_with_other_shards_lacks_position_files(start_fleet, file_count):
    fleet = start_fleet(2, SeparateRolesFleet)
    results, backup_path = fleet.run_calls(), fleet.back_up(1)
    fleet.resize(2, 2)
    fleet.stop()
    fleet.restore(1, backup_path)
    start_with_position_files(fleet, 1, file_count)
    fleet.clear_stop(1)
    fleet.simulation.run_for(15)
    fleet.start()
    fleet.simulation.run_for(10)
    assert fleet.send_requests("GET", "/calls/c0") == results


@pytest.mark.parametrize("file_count", POSITION_FILE_COUNTS)
def test_cleared_cell_from_before_a_retirement_lacks_position_files(start_fleet, file_count):
    fleet = start_fleet(2, SeparateRolesFleet)
    backup_path = fleet.back_up(0)
    fleet.apply_sizes([CellSize("sqlite", 1, 1, 1), CellSize("sqlite", 0, 1, 0)])
    fleet.run_command(resize_fleet(fleet.config))
    fleet.simulation.run_for(5)
    fleet.stop()
    fleet.restore(0, backup_path)
    start_with_position_files(fleet, 0, file_count)
    fleet.gateway_cell = 0
    fleet.clear_stop(0)
    fleet.simulation.run_for(15)
    assert list(fleet.read_slot_map(0).cells) == [0]
    assert {type(text) for text in fleet.run_calls().values()} == {str}
