"""One `plas recover` resolves each restore, in whole fleets on virtual time."""

import shutil

import pytest

from plas.admin.backup.commands import back_up_cluster, restore_backup
from plas.admin.recover import prepare_local_stores
from plas.admin.recovery_plan import Loss
from plas.admin.resize_connection import resize_fleet
from plas.deploy.data_directory import CellSize, read_identity
from plas.runtime.config import ConfigError
from plas.store.interface import StorePermanentError
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.test_stale_stores import (
    PROGRAM_IDS,
    ROLES,
    Fleet,
    RecordingFleet,
    SeparateRolesFleet,
)

start_fleet = test_stale_stores.start_fleet

STATEFUL_ROLES = ["store", "scheduler"]


def select_results(results, slot_map, cell):
    selected = {
        k: text for k, text in results.items() if slot_map.locate_program("t", k)[0] == cell
    }
    assert selected
    return selected


def expect_results(fleet, expected, call_id="c0"):
    assert fleet.send_requests("GET", f"/calls/{call_id}", list(expected)) == expected


def put_back(fleet, cell, backup_path, is_marked):
    (fleet.restore if is_marked else fleet.replace_store)(cell, backup_path)


def retire_cell(fleet, cell):
    """Give `cell` no shards but keep its addresses, and then stop the fleet."""
    sizes = list(fleet.identity.cell_sizes)
    sizes[cell] = CellSize("sqlite", 0, 1, 0)
    fleet.apply_sizes(sizes)
    fleet.run_command(resize_fleet(fleet.config))
    fleet.simulation.run_for(5)
    fleet.stop()


def run_until_cells_have_stopped(fleet):
    while True:
        try:
            return fleet.simulation.run_for(20)
        except StorePermanentError:
            fleet.simulation._errors.clear()


@pytest.mark.parametrize("accepted_loss", [Loss.NONE, Loss.ANY])
def test_healthy_fleet_needs_no_recovery(start_fleet, accepted_loss):
    fleet = start_fleet(2, SeparateRolesFleet)
    fleet.run_calls()
    slot_map = fleet.read_slot_map(0)
    assert fleet.recover(accepted_loss) == []
    assert fleet.read_slot_map(0) == slot_map


@pytest.mark.parametrize("stopped_roles", [STATEFUL_ROLES, ["store"]])
def test_running_nodes_use_a_restored_cell_and_the_other_cell_keeps_serving(
    start_fleet, stopped_roles
):
    fleet = start_fleet(2, RecordingFleet)
    results = fleet.run_calls()
    backup_path, fleet.gateway_cell = fleet.back_up(1), 0
    for index in range(3):
        fleet.stop(1, ["scheduler"])
        fleet.start()
        fleet.run_calls(f"later{index}")
    fleet.stop(1, stopped_roles)
    fleet.restore(1, backup_path)
    fleet.start()
    epochs = fleet.list_epochs(0)
    fleet.recover()
    assert fleet.run_calls() == results
    fleet.expect_new_results()
    assert fleet.list_epochs(0) == epochs


@pytest.mark.parametrize("cell_count", [1, 2])
def test_running_nodes_return_to_the_slot_map_of_a_restored_cluster(start_fleet, cell_count):
    fleet = start_fleet(cell_count, RecordingFleet)
    results = fleet.run_calls()
    backup_path = fleet.data_directory.parent / "backup"
    back_up_cluster(fleet.data_directory, backup_path)
    fleet.resize(3, 2)
    fleet.stop(None, STATEFUL_ROLES)
    fleet.stop(2)
    shutil.rmtree(fleet.data_directory)
    restore_backup(backup_path, fleet.data_directory, replaces_original=True)
    fleet.apply_sizes(read_identity(fleet.data_directory).cell_sizes)
    fleet.start()
    fleet.recover(Loss.RESTORE, gives_up_retired_cells=True)  # As `plas up` does.
    assert fleet.run_calls() == results
    fleet.expect_new_results()


@pytest.mark.parametrize("is_marked", [True, False])
def test_cell_from_before_a_growth_neither_serves_nor_keeps_moved_programs(start_fleet, is_marked):
    fleet = start_fleet()
    results = fleet.run_calls()
    fleet.send_requests("POST", "/finish", PROGRAM_IDS[:6])
    backup_path = fleet.back_up(0)
    fleet.resize(2)
    moved_ids = sorted(fleet.list_stored_ids(1))
    open_ids = [key for key in moved_ids if key not in PROGRAM_IDS[:6]]
    assert len(moved_ids) > len(open_ids) > 0
    later_results = fleet.run_calls("c1", open_ids)
    fleet.stop()
    put_back(fleet, 0, backup_path, is_marked)
    fleet.start(None, ["store"])
    assert "cell 0 discards its older copy of 50% of the slots" in fleet.recover()
    fleet.start()
    assert fleet.run_calls("c1", open_ids) == later_results
    expect_results(fleet, results)
    fleet.simulation.run_for(5)
    assert fleet.list_stored_ids(0).isdisjoint(moved_ids)
    fleet.resize(1)
    assert fleet.run_calls("c1", open_ids) == later_results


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
        fleet.stop(cell, STATEFUL_ROLES)
        fleet.restore(cell, path)
    fleet.start()
    fleet.recover(Loss.RESTORE)
    expect_results(fleet, results)
    later_results = fleet.expect_new_results("c1")
    fleet.stop()
    fleet.start()
    fleet.resize(3, new_count)
    assert (fleet.run_calls(), fleet.run_calls("c1")) == (results, later_results)


@pytest.mark.parametrize("fleet_type", [Fleet, SeparateRolesFleet])
@pytest.mark.parametrize("starts_first", [False, True])
@pytest.mark.parametrize("engine_counts", [(2, 2), (3, 2), (2, 3)])
def test_unmarked_store_keeps_the_programs_that_a_resize_left_in_their_cell(
    start_fleet, fleet_type, starts_first, engine_counts
):
    fleet = start_fleet(2, fleet_type)
    results, old_copy, old_map = fleet.run_calls(), fleet.back_up(0), fleet.read_slot_map(0)
    fleet.apply_sizes([CellSize("sqlite", 2, count, count) for count in engine_counts])
    fleet.run_command(resize_fleet(fleet.config))
    new_map = fleet.read_slot_map(1)
    expected = select_results(results, old_map, 0) | select_results(results, new_map, 1)
    fleet.stop()
    fleet.replace_store(0, old_copy)
    fleet.start(None, ROLES if starts_first else ["store"])
    run_until_cells_have_stopped(fleet)
    fleet.recover()
    fleet.start()
    expect_results(fleet, expected)
    later_results = fleet.expect_new_results()
    fleet.run_command(resize_fleet(fleet.config))
    expect_results(fleet, expected)
    expect_results(fleet, later_results, "new")


@pytest.mark.parametrize("stopped_roles", [["store"], ROLES])
def test_unmarked_store_from_before_a_shrink_needs_one_recovery(start_fleet, stopped_roles):
    fleet = start_fleet(3, SeparateRolesFleet)
    old_copy = fleet.back_up(1)
    results = fleet.run_calls()
    fleet.resize(2)
    fleet.stop(1, stopped_roles)
    fleet.replace_store(1, old_copy)
    fleet.start(1)
    run_until_cells_have_stopped(fleet)
    assert any(line.startswith("no store has 16.7% of the slots") for line in fleet.recover())
    expect_results(fleet, select_results(results, fleet.read_slot_map(0), 0))
    fleet.expect_new_results()


def test_unmarked_store_is_recovered_before_a_remote_position_file_reveals_it(start_fleet):
    fleet = start_fleet(1, SeparateRolesFleet)
    results, old_copy = fleet.run_calls(), fleet.back_up(0)
    fleet.run_calls("lost")
    fleet.simulation.run_for(3)
    fleet.stop()
    fleet.replace_store(0, old_copy)
    fleet.start(0, ["store"])
    with pytest.raises(ConfigError, match="lost acknowledged commit"):
        fleet.recover(Loss.NONE)
    fleet.config_path = fleet.data_directory / "other" / "cluster.toml"
    fleet.recover()
    fleet.start()
    assert fleet.run_calls() == results


@pytest.mark.parametrize("is_target_restored", [False, True])
def test_restore_during_a_resize_keeps_what_the_intact_cell_has(start_fleet, is_target_restored):
    fleet = start_fleet(2, SeparateRolesFleet)
    results, old_map = fleet.run_calls(), fleet.read_slot_map(0)
    restored_cell = 0 if is_target_restored else 1
    backup_path = fleet.back_up(restored_cell)
    fleet.send_requests("PUT", "/calls/c0?wait_s=0", ["a", "b", "c", "d"], tokens=30_000)
    fleet.apply_sizes([CellSize("sqlite", 1, 1, 1), CellSize("sqlite", 0, 1, 0)])
    resize = Process(fleet.simulation, "resize").start(resize_fleet(fleet.config))
    fleet.simulation.run_for(30)
    assert not resize.main_task.done()
    resize.kill()
    later_results = fleet.run_calls("c1")
    fleet.stop(restored_cell, STATEFUL_ROLES)
    fleet.restore(restored_cell, backup_path)
    fleet.start()
    if is_target_restored:
        finding = "cell 0 lacks its part of 50% of the slots, .*; those programs are lost"
        with pytest.raises(ConfigError, match=finding):
            fleet.recover(Loss.RESTORE)
    fleet.recover()
    fleet.send_requests("POST", "/calls/c0/cancel", ["a", "b", "c", "d"])
    for _ in range(2):
        expect_results(fleet, select_results(results, old_map, 0))
        if not is_target_restored:
            expect_results(fleet, later_results, "c1")
        fleet.run_command(resize_fleet(fleet.config))
    assert list(fleet.read_slot_map(0).cells) == [0]


@pytest.mark.parametrize("fleet_type", [Fleet, SeparateRolesFleet])
@pytest.mark.parametrize("cell", [0, 1])
@pytest.mark.parametrize("is_retired_cell_restored", [False, True])
def test_restore_from_before_a_retirement(start_fleet, fleet_type, cell, is_retired_cell_restored):
    fleet = start_fleet(2, fleet_type)
    expected, backup_paths = fleet.run_calls(), [fleet.back_up(0), fleet.back_up(1)]
    old_map, retired_cell = fleet.read_slot_map(0), 1 - cell
    retire_cell(fleet, retired_cell)
    fleet.gateway_cell = cell
    for restored_cell in (cell, retired_cell)[: 1 + is_retired_cell_restored]:
        fleet.restore(restored_cell, backup_paths[restored_cell])
        fleet.start(restored_cell)
    if not is_retired_cell_restored:
        expected = select_results(expected, old_map, cell)
    fleet.recover(gives_up_retired_cells=True)
    expect_results(fleet, expected)
    fleet.expect_new_results()
    fleet.run_command(resize_fleet(fleet.config))
    expect_results(fleet, expected)


@pytest.mark.parametrize("is_running", [False, True])
def test_intact_cell_takes_the_slots_of_a_lost_cell_without_a_restart(start_fleet, is_running):
    fleet = start_fleet(2, SeparateRolesFleet)
    expected = select_results(fleet.run_calls(), fleet.read_slot_map(0), 1)
    fleet.gateway_cell, schedulers = 1, fleet.list_specs(1, ["scheduler"])
    processes = [fleet.processes[spec.name] for spec in schedulers]
    fleet.stop(0, ["scheduler"] if is_running else ROLES)
    if not is_running:
        with pytest.raises(ConfigError, match="--lost-cell 0"):
            fleet.recover()
    with pytest.raises(ConfigError, match=r"cell 0 is given up.*--accept-loss"):
        fleet.recover(Loss.NONE, [0])
    fleet.recover(lost_cells=[0])
    if is_running:
        with pytest.raises(StorePermanentError, match="has given up cell 0"):
            fleet.simulation.run_for(5)
        fleet.stop(0)
        fleet.simulation._errors.clear()
    expect_results(fleet, expected)
    fleet.expect_new_results()
    assert all(process.is_alive for process in processes)


@pytest.mark.parametrize("cell", [0, 1])
def test_lost_initial_cell_is_added_again_with_an_empty_store(start_fleet, cell):
    fleet = start_fleet(2, SeparateRolesFleet)
    fleet.run_calls()
    fleet.stop(cell, STATEFUL_ROLES)
    fleet.recover(lost_cells=[cell])
    results = fleet.expect_new_results()
    fleet.replace_store(cell, None)
    fleet.start()
    fleet.run_command(resize_fleet(fleet.config))
    expect_results(fleet, results, "new")
    assert fleet.list_stored_ids(cell)


def test_old_configuration_does_not_give_up_an_added_cell(start_fleet):
    fleet = start_fleet(1, SeparateRolesFleet)
    backup_path, old_config = fleet.back_up(0), fleet.config
    fleet.resize(2)
    fleet.stop(0, STATEFUL_ROLES)
    fleet.restore(0, backup_path)
    fleet.start()
    fleet.config = old_config
    with pytest.raises(ConfigError, match="has cell 1, but the configuration has no store"):
        fleet.recover()


@pytest.mark.parametrize("stopped_roles", [ROLES, STATEFUL_ROLES])
@pytest.mark.parametrize("pause_s", [0, 20])
def test_cell_that_a_recovery_gave_up_is_added_again(start_fleet, stopped_roles, pause_s):
    fleet = start_fleet(1, SeparateRolesFleet)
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
    fleet.recover(lost_cells=[1])
    assert fleet.run_calls() == results
    fleet.plan = grown_plan  # The added cell gets its former addresses and position files.
    for spec in fleet.list_specs(0, ["scheduler"]):
        fleet.processes[spec.name].pause(pause_s)
    fleet.resize(2)
    assert fleet.run_calls() == results
    fleet.stop()
    fleet.start()
    assert fleet.run_calls() == results


@pytest.mark.parametrize("starts_first", [False, True])
@pytest.mark.parametrize(
    ("cell_count", "running_role", "kept_cell"),
    [(1, None, None), (1, "gateway", None), (2, None, None), (2, None, 1), (2, "gateway", 0)],
)
def test_undone_restore_keeps_the_added_cell(
    start_fleet, cell_count, running_role, kept_cell, starts_first
):
    """`kept_cell` keeps its restored store."""
    fleet = start_fleet(cell_count, SeparateRolesFleet)
    old_sizes, old_map = fleet.identity.cell_sizes, fleet.read_slot_map(0)
    backup_paths = [
        fleet.back_up(c).rename(fleet.data_directory / f"old-{c}") for c in old_map.cells
    ]
    fleet.resize(cell_count + 1)
    results, grown_plan, grown_sizes = fleet.run_calls(), fleet.plan, fleet.identity.cell_sizes
    fleet.stop()
    originals = [fleet.back_up(cell) for cell in range(len(grown_sizes))]
    for cell, path in enumerate(backup_paths):
        fleet.restore(cell, path)
    fleet.apply_sizes(old_sizes)
    fleet.start()
    fleet.recover(lost_cells=[cell_count])
    temporary_results = fleet.run_calls("temporary")
    fleet.simulation.run_for(5)
    fleet.stop(roles=[role for role in ROLES if role != running_role])
    for cell, original in enumerate(originals):
        if cell != kept_cell:
            fleet.replace_store(cell, original)
    fleet.plan = grown_plan
    fleet.apply_sizes(grown_sizes)
    fleet.stop(None, ["scheduler"])
    fleet.start(None, ROLES if starts_first else ["store"])
    run_until_cells_have_stopped(fleet)
    fleet.recover()
    fleet.start()
    if kept_cell is not None:
        kept_results = select_results(temporary_results, old_map, kept_cell)
        expect_results(fleet, kept_results, "temporary")
        results = {key: text for key, text in results.items() if key not in kept_results}
    assert cell_count in fleet.read_slot_map(0).cells
    expect_results(fleet, results)
    fleet.resize(1)
    expect_results(fleet, results)


@pytest.mark.parametrize("accepted_loss", [Loss.RESTORE, Loss.ANY])
def test_start_during_a_shrink_waits_for_the_store_of_the_retiring_cell(start_fleet, accepted_loss):
    fleet = start_fleet(2, RecordingFleet)
    results = fleet.run_calls()
    fleet.apply_sizes([CellSize("sqlite", 1, 1, 1), CellSize("sqlite", 0, 1, 0)])
    fleet.stop()
    fleet.start(0, ["store"])
    fleet.simulation.call_at(fleet.simulation.now + 100, fleet.start, 1, ["store"])
    fleet.run_command(
        prepare_local_stores(fleet.config, fleet.config_path, False, accepted_loss, str)
    )
    fleet.start()
    expect_results(fleet, results)
