"""A recovery loses nothing more if it has missed a rollback, an added cell or a delayed map."""

import asyncio
import shutil
import signal
import sqlite3
from contextlib import closing
from unittest.mock import patch

import pytest
import uvloop
from msgspec.structs import replace

from plas.admin import resize
from plas.admin.recover import RecoveryOptions, recover_fleet
from plas.admin.recovery_plan import Loss
from plas.admin.resize_connection import FleetConnection, resize_fleet
from plas.deploy.data_directory import CellSize
from plas.gateway.owners import Owners
from plas.runtime.config import ConfigError
from plas.scheduler.resize import exports
from plas.scheduler.resize.imports import Importer
from plas.scheduler.server import position_file
from plas.store.interface import StorePermanentError
from plas.store.sqlite.client import SqliteClient
from plas.store.sqlite.messages import ExchangeSlotMap, Release
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.test_recovery import (
    STATEFUL_ROLES,
    expect_results,
    put_back,
    run_until_cells_have_stopped,
    select_results,
)
from tests.fault_simulation.test_stale_stores import (
    PROGRAM_IDS,
    ROLES,
    TIMEOUT_S,
    Fleet,
    RecordingFleet,
    SeparateRolesFleet,
)

start_fleet = test_stale_stores.start_fleet

MISSED_CELL_FINDING = (
    "cell 0 returns 50% of the slots that it has served since a recovery missed cell 1; it "
    "discards its results of each program that both have; to keep those instead, pass --lost-cell 1"
)


def interrupt_resize(fleet, shard_counts, step_name):
    """Kill the coordinator before its method `step_name`, and leave the resize open."""
    reached_steps = []

    async def wait_forever(*_):
        reached_steps.append(step_name)
        await asyncio.Event().wait()

    fleet.apply_sizes([CellSize("sqlite", count, 1, count) for count in shard_counts])
    with (
        patch.object(resize.Coordinator, step_name, wait_forever),
        patch.object(resize, "MOVED_CALLS_PER_ENGINE_S", 1000),
    ):
        process = Process(fleet.simulation, "resize").start(resize_fleet(fleet.config))
        fleet.simulation.run_until(lambda: reached_steps, TIMEOUT_S, "no resize")
    fleet.simulation.run_for(1)
    process.kill()


def take_snapshot(fleet, cell):
    """Unlike `plas backup`, this works during a resize."""
    directory = fleet.data_directory.parent / f"snapshot-{cell}"
    directory.mkdir()
    with closing(sqlite3.Connection(fleet.get_store_path(cell) / "store.sqlite")) as connection:
        connection.execute("VACUUM INTO ?", (str(directory / "store.sqlite"),))
    return directory


def recover_from_snapshot(fleet, cell, snapshot, reads_position_files=False):
    fleet.stop()
    if not reads_position_files:
        fleet.config_path = fleet.data_directory / "other" / "cluster.toml"
    fleet.replace_store(cell, snapshot)
    fleet.start(None, ["store"])
    fleet.recover()
    fleet.stop(None, ["scheduler"])


@pytest.mark.parametrize("reads_position_files", [False, True])
def test_rolled_back_source_of_a_move_serves_no_outgoing_program(start_fleet, reads_position_files):
    fleet = start_fleet(1, RecordingFleet)
    results = fleet.run_calls()
    fleet.send_requests("PUT", "/calls/long?wait_s=0", tokens=500)
    interrupt_resize(fleet, [1, 1], "_finish_resize")
    snapshot = take_snapshot(fleet, 0)
    outgoing_ids = list(select_results(results, fleet.read_slot_map(0), 1))
    fleet.send_requests("GET", "/calls/long?wait_s=60")
    moved_results = fleet.run_calls("moved", outgoing_ids[::2])
    recover_from_snapshot(fleet, 0, snapshot, reads_position_files)
    fleet.start(None, ["gateway", "engine"])
    # A new gateway has the initial slot map, and so sends these to the source.
    requests = fleet.start_requests("PUT", "/calls/new?wait_s=60")
    fleet.simulation.run_for(1)
    fleet.start()
    fleet.simulation.run_until(requests.done, TIMEOUT_S, "no reply")
    fleet.run_command(resize_fleet(fleet.config))
    assert {type(text) for text in requests.result().values()} == {str}
    expect_results(fleet, requests.result(), "new")
    expect_results(fleet, moved_results, "moved")
    expect_results(fleet, results)


@pytest.mark.parametrize("is_marked", [False, True])
@pytest.mark.parametrize("later_shard_count", [1, 2])
def test_backup_of_a_source_supplies_the_programs_that_have_not_moved(
    start_fleet, is_marked, later_shard_count
):
    fleet = start_fleet(1, SeparateRolesFleet)
    results, backup_path = fleet.run_calls(), fleet.back_up(0)
    fleet.resize(1, later_shard_count)
    interrupt_resize(fleet, [0, 1], "_finish_resize")
    outgoing_ids = list(select_results(results, fleet.read_slot_map(0), 1))
    moved_results = fleet.run_calls("moved", outgoing_ids[::2])
    fleet.stop(0, STATEFUL_ROLES)
    put_back(fleet, 0, backup_path, is_marked)
    fleet.start(0, ["store"])
    fleet.recover(Loss.RESTORE if is_marked else Loss.ANY)
    new_results = fleet.expect_new_results()
    fleet.run_command(resize_fleet(fleet.config))
    expect_results(fleet, results)
    expect_results(fleet, moved_results, "moved")
    expect_results(fleet, new_results, "new")


@pytest.mark.parametrize("early_count", [1, 3, 4])
@pytest.mark.parametrize("has_open_call", [False, True])
def test_import_restarts_if_its_source_is_rolled_back(
    start_fleet, monkeypatch, early_count, has_open_call
):
    """The target has the first three of four calls."""
    monkeypatch.setattr(exports, "PAGE_CALL_COUNT", 3)
    fleet, import_program = start_fleet(), Importer.import_program
    interrupt_resize(fleet, [1, 1], "_move_slots")
    results = [fleet.run_calls(f"c{index}") for index in range(early_count - has_open_call)]
    if has_open_call:
        fleet.send_requests("PUT", f"/calls/c{len(results)}?wait_s=0", tokens=200)
    snapshot = take_snapshot(fleet, 0)
    for index in range(len(results), 4):
        fleet.send_requests("PUT", f"/calls/c{index}?wait_s=60", tokens=200)
    interrupt_resize(fleet, [1, 1], "_finish_resize")

    def import_first_page(importer, peer, request, now):
        if not request.page.offset:
            import_program(importer, peer, request, now)

    with patch.object(Importer, "import_program", import_first_page):
        fleet.start_requests("GET", "/calls/c0")
        fleet.simulation.run_for(5)
        assert fleet.list_stored_ids(1)
        recover_from_snapshot(fleet, 0, snapshot)
    fleet.start()
    fleet.run_command(resize_fleet(fleet.config))
    for index, expected in enumerate(results):
        expect_results(fleet, expected, f"c{index}")
    fleet.expect_new_results()


def recover_with_stale_file(fleet, running_role, lost_cells=()):
    """Restore cell 0 from before a growth. Return the results that only cell 1 has."""
    backup_path, stale_config = fleet.back_up(0), fleet.config
    fleet.resize(2)
    results = select_results(fleet.run_calls(), fleet.read_slot_map(1), 1)
    fleet.stop(roles=[role for role in ROLES if role != running_role])
    fleet.restore(0, backup_path)
    fleet.start(0, ["store"])
    with patch.multiple(fleet, config=stale_config, config_path=backup_path / "cluster.toml"):
        fleet.recover(lost_cells=lost_cells)
    return results


@pytest.mark.parametrize("witness", ["file", "gateway", "engine", "cell"])
def test_recovery_that_missed_an_added_cell_stops_and_is_corrected(start_fleet, witness):
    fleet = start_fleet(1, SeparateRolesFleet if witness == "file" else Fleet)
    results = recover_with_stale_file(fleet, witness)
    if witness == "cell":
        fleet.simulation.run_for(5)
        fleet.start(1, STATEFUL_ROLES)
    with pytest.raises(StorePermanentError, match="the last recovery did not know cell 1"):
        fleet.simulation.run_for(20)
    run_until_cells_have_stopped(fleet)
    fleet.start(1)
    fleet.recover()
    fleet.start()
    expect_results(fleet, results)
    later_results = fleet.expect_new_results()
    fleet.resize(1)
    expect_results(fleet, results)
    expect_results(fleet, later_results, "new")


@pytest.mark.parametrize("is_repeated", [False, True])
def test_added_cell_keeps_its_programs_if_no_witness_remembers_it(start_fleet, is_repeated):
    fleet = start_fleet()
    stale_config, results = fleet.config, recover_with_stale_file(fleet, None)
    if is_repeated:
        fleet.stop(0, ["scheduler"])
        with patch.object(fleet, "config", stale_config):
            fleet.recover()
    fleet.start(0)
    fleet.gateway_cell = 0
    fleet.expect_new_results()
    fleet.start(1, ["store"])
    with pytest.raises(ConfigError, match="cell 1"):
        fleet.recover(Loss.NONE)
    assert MISSED_CELL_FINDING in fleet.recover()
    fleet.start()
    expect_results(fleet, results)


@pytest.mark.parametrize("release_count", [None, 0, 1])
def test_return_of_a_missed_cell_keeps_the_programs_of_both_cells(start_fleet, release_count):
    """A first recovery ends after `release_count` releases."""
    fleet = start_fleet()
    results = recover_with_stale_file(fleet, None)
    fleet.start(0)
    fleet.gateway_cell = 0
    fleet.expect_new_results("conflict")
    new_results = fleet.run_calls("new", [f"new-{key}" for key in PROGRAM_IDS])
    fleet.start(1, ["store"])
    release, releases = SqliteClient.release, []

    async def release_until_interrupted(*arguments):
        releases.append(arguments)
        if len(releases) > release_count:
            await asyncio.sleep(1)
            raise ConfigError("interrupted")
        return await release(*arguments)

    if release_count is not None:
        with (
            patch.object(SqliteClient, "release", release_until_interrupted),
            pytest.raises(ConfigError, match="interrupted"),
        ):
            fleet.recover()
    fleet.recover()
    fleet.start()
    for cell_count in (None, 2, 1):
        if cell_count:
            fleet.resize(cell_count)
        expect_results(fleet, results)
        expect_results(fleet, new_results, "new")


@pytest.mark.parametrize("is_restored", [False, True])
def test_results_in_the_slots_of_a_missed_cell_are_named_and_can_be_kept(start_fleet, is_restored):
    fleet = start_fleet()
    recover_with_stale_file(fleet, None)
    fleet.start(0)
    fleet.gateway_cell = 0
    new_results = fleet.expect_new_results()
    if is_restored:
        shutil.rmtree(fleet.data_directory.parent / "backup-0")
        backup_path = fleet.back_up(0)
        fleet.stop(0, STATEFUL_ROLES)
        fleet.restore(0, backup_path)
    fleet.start(None, ["store"])
    lines, options = [], RecoveryOptions(Loss.RESTORE)
    with pytest.raises(ConfigError, match="--accept-loss"):
        uvloop.run(recover_fleet(fleet.config, fleet.config_path, options, lines.append))
    assert MISSED_CELL_FINDING in lines
    fleet.stop(1)
    fleet.recover(lost_cells=[1])
    expect_results(fleet, new_results, "new")


def test_missed_cell_is_given_up_while_the_other_cells_serve(start_fleet):
    fleet = start_fleet()
    recover_with_stale_file(fleet, None)
    fleet.start(0)
    fleet.gateway_cell = 0
    new_results = fleet.expect_new_results()
    fleet.start(1, ["store"])
    lines, options = [], RecoveryOptions(Loss.ANY, [1])
    for _ in range(2):
        fleet.run_command(recover_fleet(fleet.config, fleet.config_path, options, lines.append))
    assert lines == ["cell 1 is given up", "cell 0 gets 1 shards with 100% of the slots"]
    fleet.start(1, ["scheduler"])
    with pytest.raises(StorePermanentError, match="has given up cell 1"):
        fleet.simulation.run_for(20)
    run_until_cells_have_stopped(fleet)
    expect_results(fleet, new_results, "new")


def test_cell_that_is_given_up_needs_no_entry_in_the_file(start_fleet):
    fleet = start_fleet(1, SeparateRolesFleet)
    recover_with_stale_file(fleet, "gateway", lost_cells=[1])
    fleet.start(0)
    fleet.gateway_cell = 0
    fleet.expect_new_results()


def test_map_from_before_a_shrink_reveals_no_missed_cell(start_fleet):
    fleet = start_fleet(1, RecordingFleet)
    small_config = fleet.config
    fleet.resize(2)
    old_files = {path: path.read_bytes() for path in fleet.data_directory.glob("position-0*.json")}
    assert old_files
    fleet.resize(1)
    results, backup_path = fleet.run_calls(), fleet.back_up(0)
    fleet.stop()
    fleet.restore(0, backup_path)
    for path, content in old_files.items():
        path.write_bytes(content)
    fleet.start(0, ["store"])
    with patch.object(fleet, "config", small_config):
        fleet.recover()
    fleet.start()
    expect_results(fleet, results)


@pytest.mark.parametrize("stops_store_first", [False, True])
def test_position_file_has_the_last_commit_after_a_clean_stop(
    start_fleet, monkeypatch, stops_store_first
):
    monkeypatch.setattr(position_file, "COMMIT_INTERVAL_S", 1000)
    fleet = start_fleet(1, RecordingFleet)
    fleet.run_calls()
    snapshot = take_snapshot(fleet, 0)
    fleet.run_calls("last", PROGRAM_IDS[:1])
    fleet.stop(0, ["gateway", "engine", *["store"] * stops_store_first])
    schedulers = fleet.list_processes("scheduler")
    for process in schedulers:
        process.send_signal(signal.SIGTERM)
    fleet.simulation.run_until(lambda: not any(p.is_alive for p in schedulers), 20, "no exit")
    fleet.stop()
    fleet.replace_store(0, snapshot)
    fleet.start()
    fleet.expect_stop(0, "lost acknowledged commit")


def test_delayed_slot_map_moves_no_program_during_a_recovery(start_fleet, monkeypatch):
    """Cell 0 has decided a step of the resize, which reaches the intact cells after its restore."""
    fleet, call = start_fleet(3, SeparateRolesFleet), SqliteClient._call
    results, backup_path = fleet.run_calls(), fleet.back_up(0)
    interrupt_resize(fleet, [1, 0, 1], "_move_slots")
    slot_map, requests = fleet.read_slot_map(1), []
    delayed_map = replace(
        slot_map,
        version=slot_map.version + 1,
        assignment=slot_map.resize.target,
        resize=replace(slot_map.resize, progress=1.0),
    )
    moving_ids = list(select_results(select_results(results, slot_map, 1), delayed_map, 2))
    fleet.stop(0)
    fleet.restore(0, backup_path)
    fleet.start(0, ["store"])
    fleet.gateway_cell = 1

    async def deliver_map():
        owners = Owners(fleet.config, 2, role="remote")
        task = asyncio.create_task(owners.cells.run())
        for _ in range(10):
            await asyncio.sleep(0.1)
            for cell in (1, 2):
                FleetConnection(owners).offer_slot_map(cell, delayed_map)
        task.cancel()

    def start_calls():
        requests.append(fleet.start_requests("PUT", "/calls/new?wait_s=60", moving_ids))

    async def delay_new_map(client, operation):
        simulation = fleet.simulation
        if simulation.running_process.name == "command" and isinstance(
            operation, ExchangeSlotMap | Release
        ):
            if not requests:
                simulation.call_at(0.0, Process(simulation, "resize").start, deliver_map())
                simulation.call_at(simulation.now + 3, start_calls)
                requests.append(None)
            await asyncio.sleep(8)
        return await call(client, operation)

    monkeypatch.setattr(SqliteClient, "_call", delay_new_map)
    fleet.recover(Loss.RESTORE)
    fleet.simulation.run_until(requests[-1].done, TIMEOUT_S, "no reply")
    fleet.simulation.run_for(5)
    assert {type(text) for text in requests[-1].result().values()} == {str}
    expect_results(fleet, requests[-1].result(), "new")
