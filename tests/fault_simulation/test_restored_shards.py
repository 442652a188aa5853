"""Restores that keep a cell's programs, in whole fleets on virtual time."""

import pytest

from plas.deploy.data_directory import CellSize
from plas.deploy.resize_connection import resize_fleet
from plas.scheduler.server.store_check import OPTIONAL_ANSWER_TIMEOUT_S
from plas.store.interface import StorePermanentError
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.test_stale_stores import ROLES, SeparateRolesFleet

start_fleet = test_stale_stores.start_fleet


def select_results(results, slot_map, cell):
    selected = {
        key: results[key] for key in results if slot_map.locate_program("t", key)[0] == cell
    }
    assert selected
    return selected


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


def mark_extra_stop(value, reason):
    mark = pytest.mark.xfail(strict=True, raises=StorePermanentError, reason=reason)
    return pytest.param(value, marks=mark)


@pytest.mark.parametrize("clear_count", [2, mark_extra_stop(1, "each loss has its own stop")])
def test_unmarked_store_from_before_a_shrink_is_cleared(start_fleet, clear_count):
    fleet = start_fleet(3, SeparateRolesFleet)
    old_copy = fleet.back_up(1)
    fleet.run_calls()
    fleet.resize(2)
    fleet.stop(1, ["store", "scheduler"])
    fleet.replace_store(1, old_copy)
    fleet.start()
    fleet.expect_stop(1, "lost acknowledged commit")
    fleet.clear_stop(1)
    if clear_count == 2:
        clear_next_stop(fleet, 1)
    assert {type(text) for text in fleet.run_calls("new").values()} == {str}


@pytest.mark.parametrize("is_first_cell_lost", [False, True])
def test_cleared_cell_with_other_shards_waits_for_the_first_cell(start_fleet, is_first_cell_lost):
    fleet = start_fleet(2, SeparateRolesFleet)
    results, backup_path = fleet.run_calls(), fleet.back_up(1)
    expected = select_results(results, fleet.config.build_initial_map(), 1)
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
    own_results = select_results(results, fleet.config.build_initial_map(), 0)
    program_ids = sorted(results if is_retired_cell_restored else own_results)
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


def restore_from_before_a_growth(fleet, stopped_roles=ROLES):
    """Add cell 1 and give it up by a restore of cell 0. Return the results of the backup."""
    results, backup_path, old_sizes = fleet.run_calls(), fleet.back_up(0), fleet.identity.cell_sizes
    fleet.resize(2)
    grown_plan = fleet.plan
    fleet.run_calls()
    fleet.stop(1)
    fleet.stop(0, stopped_roles)
    fleet.restore(0, backup_path)
    fleet.replace_store(1, None)
    fleet.apply_sizes(old_sizes)
    fleet.start()
    fleet.simulation.run_for(20)
    fleet.clear_stop(0)
    fleet.simulation.run_for(5)
    fleet.plan = grown_plan  # The added cell gets its former addresses.
    return results


@pytest.mark.parametrize("stopped_roles", [ROLES, ["store", "scheduler"]])
@pytest.mark.parametrize("is_cleared", [True, mark_extra_stop(False, "its position files remain")])
def test_cell_that_a_restore_gave_up_is_added_again(start_fleet, stopped_roles, is_cleared):
    fleet = start_fleet(1, SeparateRolesFleet)
    results = restore_from_before_a_growth(fleet, stopped_roles)
    fleet.start_resize(2, 1, 2)
    if is_cleared:
        clear_next_stop(fleet, 1, "lost acknowledged commit")
    fleet.simulation.run_until(fleet.resize_process.main_task.done, 200, "no resize")
    assert fleet.run_calls() == results
    fleet.stop()
    fleet.start()
    assert fleet.run_calls() == results


def expect_immediate_stop(fleet, cell):
    """During any delay, a scheduler without a position file could serve the store."""
    fleet.start(cell)
    with pytest.raises(StorePermanentError, match="lost acknowledged commit"):
        fleet.simulation.run_for(OPTIONAL_ANSWER_TIMEOUT_S / 2)
    fleet.stop(cell, ["scheduler"])
    fleet.simulation._errors.clear()
    fleet.start(cell)
    fleet.expect_stop(cell, "lost acknowledged commit")


@pytest.mark.parametrize("stopped_cell", [1, None])
def test_added_cell_that_has_lost_its_store_stops(start_fleet, stopped_cell):
    fleet = start_fleet(1, SeparateRolesFleet)
    fleet.resize(2)
    fleet.run_calls()
    fleet.stop(stopped_cell)
    fleet.replace_store(1, None)
    expect_immediate_stop(fleet, 1)


def test_unmarked_stores_of_all_cells_return_to_before_a_shrink(start_fleet):
    fleet = start_fleet(2, SeparateRolesFleet)
    results, old_copies = fleet.run_calls(), [fleet.back_up(0), fleet.back_up(1)]
    retire_cell(fleet, 1)
    for cell, old_copy in enumerate(old_copies):
        fleet.replace_store(cell, old_copy)
    expect_immediate_stop(fleet, 0)
    fleet.start(1, ["store"])
    fleet.clear_stop(0)
    fleet.clear_stop(1)
    assert fleet.send_requests("GET", "/calls/c0") == results


@pytest.mark.parametrize(("old_shard_count", "new_shard_count"), [(2, 1), (1, 2)])
def test_restore_from_before_a_retirement_and_a_change_of_the_shard_count(
    start_fleet, old_shard_count, new_shard_count
):
    fleet = start_fleet(2, SeparateRolesFleet)
    if old_shard_count > 1:
        fleet.resize(2, old_shard_count)
    results, backup_path = fleet.run_calls(), fleet.back_up(0)
    expected = select_results(results, fleet.config.build_initial_map(), 0)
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
    # An added shard has only the retired cell's slots, so it needs no revert.
    assert fleet.read_slot_map(0).get_shard_count(0) == 2


def retire_cell(fleet, cell):
    """Give `cell` no shards but keep its addresses, and then stop the fleet."""
    sizes = list(fleet.identity.cell_sizes)
    sizes[cell] = CellSize("sqlite", 0, 1, 0)
    fleet.apply_sizes(sizes)
    fleet.run_command(resize_fleet(fleet.config))
    fleet.simulation.run_for(5)
    fleet.stop()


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


@pytest.mark.parametrize("file_count", [1, 0])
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
    if not file_count:
        clear_next_stop(fleet, 1)
    fleet.simulation.run_for(10)
    assert fleet.send_requests("GET", "/calls/c0") == results


def clear_next_stop(fleet, cell, message=None):
    with pytest.raises(StorePermanentError, match=message or f"cell {cell} is older than"):
        fleet.simulation.run_for(30)
    fleet.stop(cell, ["scheduler"])
    fleet.simulation._errors.clear()
    fleet.clear_stop(cell)


@pytest.mark.parametrize("cell", [0, 1])
def test_unmarked_store_with_other_shards_keeps_its_programs(start_fleet, cell):
    fleet = start_fleet(2)
    results, old_copy = fleet.run_calls(), fleet.back_up(cell)
    fleet.resize(2, 2)
    fleet.stop()
    fleet.replace_store(cell, old_copy)
    fleet.start(1 - cell)
    fleet.simulation.run_for(5)
    fleet.start()
    clear_next_stop(fleet, cell)
    assert fleet.send_requests("GET", "/calls/c0") == results


def test_intact_cell_keeps_its_programs_after_the_first_cell_was_cleared_alone(start_fleet):
    fleet = start_fleet(2)
    results, backup_path = fleet.run_calls(), fleet.back_up(0)
    fleet.resize(2, 2)
    fleet.stop()
    fleet.restore(0, backup_path)
    fleet.start(0)
    fleet.clear_stop(0)
    fleet.simulation.run_for(15)
    fleet.start()
    clear_next_stop(fleet, 1)
    assert fleet.send_requests("GET", "/calls/c0") == results


@pytest.mark.parametrize(("cell", "file_count"), [(0, 1), (0, 0), (1, 0)])
def test_cleared_cell_from_before_a_retirement_lacks_position_files(start_fleet, cell, file_count):
    fleet = start_fleet(2, SeparateRolesFleet)
    results, backup_path = fleet.run_calls(), fleet.back_up(cell)
    expected = select_results(results, fleet.config.build_initial_map(), cell)
    retire_cell(fleet, 1 - cell)
    fleet.restore(cell, backup_path)
    start_with_position_files(fleet, cell, file_count)
    fleet.gateway_cell = cell
    fleet.clear_stop(cell)
    fleet.simulation.run_for(15)
    assert list(fleet.read_slot_map(cell).cells) == [cell]
    assert fleet.send_requests("GET", "/calls/c0", list(expected)) == expected
    assert {type(text) for text in fleet.run_calls("new").values()} == {str}
    fleet.run_command(resize_fleet(fleet.config))


def test_cell_from_before_a_removal_waits_for_a_clear_without_position_files(start_fleet):
    fleet = start_fleet(2)
    backup_path = fleet.back_up(0)
    fleet.resize(1)
    fleet.stop()
    fleet.restore(0, backup_path)
    fleet.start()
    fleet.simulation.run_for(20)
    fleet.clear_stop(0)
    assert {type(text) for text in fleet.run_calls().values()} == {str}


def test_cleared_cell_waits_for_a_cell_that_can_have_the_retired_cells_programs(start_fleet):
    fleet = start_fleet(3)
    results, backup_path = fleet.run_calls(), fleet.back_up(0)
    expected = select_results(results, fleet.config.build_initial_map(), 0)
    retire_cell(fleet, 1)
    expected |= select_results(results, fleet.read_slot_map(2), 2)
    fleet.restore(0, backup_path)
    fleet.start(0)
    fleet.gateway_cell = 0
    fleet.clear_stop(0)
    fleet.simulation.run_for(30)
    fleet.start(2)
    assert fleet.send_requests("GET", "/calls/c0", list(expected)) == expected
    assert {type(text) for text in fleet.run_calls("new").values()} == {str}


@pytest.mark.parametrize("engine_counts", [(3, 2), (2, 3)])
@pytest.mark.parametrize("is_cleared_alone", [True, False])
def test_clear_keeps_the_programs_that_a_resize_left_in_their_cell(
    start_fleet, engine_counts, is_cleared_alone
):
    fleet = start_fleet(2)
    results, backup_path = fleet.run_calls(), fleet.back_up(0)
    fleet.apply_sizes([CellSize("sqlite", 2, count, count) for count in engine_counts])
    fleet.run_command(resize_fleet(fleet.config))
    fleet.simulation.run_for(5)
    expected = {}
    for cell in (0, 1):
        own_results = select_results(results, fleet.config.build_initial_map(), cell)
        expected |= select_results(own_results, fleet.read_slot_map(cell), cell)
    fleet.stop(None if is_cleared_alone else 0)
    fleet.restore(0, backup_path)
    fleet.start(0)
    if is_cleared_alone:
        fleet.clear_stop(0)
        fleet.simulation.run_for(15)
        fleet.start()
        clear_next_stop(fleet, 1)
    elif engine_counts[0] > engine_counts[1]:
        clear_next_stop(fleet, 0)
    assert fleet.send_requests("GET", "/calls/c0", list(expected)) == expected
    later_results = fleet.run_calls("new")
    assert {type(text) for text in later_results.values()} == {str}
    fleet.run_command(resize_fleet(fleet.config))
    assert fleet.send_requests("GET", "/calls/c0", list(expected)) == expected
    assert fleet.send_requests("GET", "/calls/new") == later_results
