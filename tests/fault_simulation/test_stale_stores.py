"""Empty, rolled-back and restored stores, in whole fleets on virtual time."""

import asyncio
import random
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from plas.deploy.backup import back_up_cluster, back_up_store, restore_backup
from plas.deploy.data_directory import CellSize, Identity, read_identity
from plas.deploy.resize_connection import resize_fleet
from plas.protocol.slots import SlotMap
from plas.runtime.config import CellSettings, ClusterConfig
from plas.store.connect import clear_rollback
from plas.store.interface import StorePermanentError
from tests.fault_simulation.fleet.deployment import Deployment
from tests.fault_simulation.fleet.environment import patch_environment
from tests.fault_simulation.fleet.event_loop import Process, Simulation
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient

PROGRAM_IDS = [f"p{index}" for index in range(20)]
ROLES = ("store", "scheduler", "engine", "gateway")
TIMEOUT_S = 200.0


class Fleet(Deployment):
    """Its schedulers lose their position files at a restart, unless it `has_position_files`."""

    has_position_files = False
    gateway_cell = None

    def build_arguments(self, spec):
        if spec.role == "scheduler" and not self.has_position_files:
            index = spec.arguments.index("--position-file")
            Path(spec.arguments[index + 1]).unlink(missing_ok=True)
        return spec.arguments

    def list_specs(self, cell, roles):
        return [s for s in self.plan.processes if cell in (None, s.cell) and s.role in roles]

    def list_gateway_ports(self):
        specs = self.list_specs(self.gateway_cell, ["gateway"])
        return [int(spec.address.rpartition(":")[2]) for spec in specs]

    def stop(self, cell=None, roles=ROLES):
        for spec in self.list_specs(cell, roles):
            self.processes[spec.name].kill()

    def start(self, cell=None, roles=ROLES):
        for spec in self.list_specs(cell, roles):
            self._start_process(spec.name)

    def resize(self, cell_count, shard_count=1):
        self.start_resize(cell_count, shard_count, cell_count * shard_count)
        self.simulation.run_until(self.resize_process.main_task.done, TIMEOUT_S, "no resize")
        self.simulation.run_for(5)

    def run_command(self, coroutine):
        task = Process(self.simulation, "command").start(coroutine).main_task
        self.simulation.run_until(task.done, TIMEOUT_S, "no reply")
        return task.result()

    def start_requests(self, method, suffix, program_ids=PROGRAM_IDS, tokens=5):
        """The task returns the text, or else the status, of each program's reply."""
        client = HttpClient(self, "t", random.Random(0))
        body = {"messages": [{"role": "user", "content": suffix}], "max_tokens": tokens}
        body["simulation"] = {"output_tokens": tokens}

        async def fetch(program_id):
            path = f"/v1/programs/{program_id}{suffix}"
            reply = await client.fetch(Request(method, path, {}, body if method == "PUT" else None))
            return (reply.body.get("output") or {}).get("content") or reply.status

        async def fetch_all():
            replies = await asyncio.gather(*map(fetch, program_ids))
            return dict(zip(program_ids, replies, strict=True))

        return Process(self.simulation, "clients").start(fetch_all()).main_task

    def send_requests(self, *arguments, **options):
        task = self.start_requests(*arguments, **options)
        self.simulation.run_until(task.done, TIMEOUT_S, "no reply")
        return task.result()

    def run_calls(self, call_id="c0", program_ids=PROGRAM_IDS):
        return self.send_requests("PUT", f"/calls/{call_id}?wait_s=60", program_ids)

    def get_store_path(self, cell):
        return self.data_directory / f"store-{cell}"

    def back_up(self, cell):
        path = self.data_directory.parent / f"backup-{cell}"
        back_up_store(self.config, cell, None, self.get_store_path(cell), path)
        return path

    def restore(self, cell, backup_path):
        shutil.rmtree(self.get_store_path(cell))
        restore_backup(backup_path, self.get_store_path(cell))

    def replace_store(self, cell, unmarked_copy):
        shutil.rmtree(self.get_store_path(cell))
        if unmarked_copy:
            unmarked_copy.rename(self.get_store_path(cell))

    def read_slot_map(self, cell):
        with closing(sqlite3.connect(self.get_store_path(cell) / "store.sqlite")) as connection:
            [(body,)] = connection.execute("SELECT slot_map FROM layout")
        return msgspec.msgpack.decode(body, type=SlotMap)

    def list_stored_ids(self, cell):
        with closing(sqlite3.connect(self.get_store_path(cell) / "store.sqlite")) as connection:
            return {key[2:] for (key,) in connection.execute("SELECT key FROM programs")}

    def expect_stop(self, cell, message):
        """No request is answered before the stop, which outlasts a restart."""
        requests = self.start_requests("GET", "/calls/c0")
        for _ in range(2):
            with pytest.raises(StorePermanentError, match=message):
                self.simulation.run_for(30)
            self.stop(cell, ["scheduler"])
            self.simulation._errors.clear()
            self.start(cell, ["scheduler"])
        self.stop(cell, ["scheduler"])
        assert not requests.done()
        requests.get_loop().kill()

    def clear_stop(self, cell):
        self.run_command(clear_rollback(self.config, cell))
        self.start(cell)


@pytest.fixture
def start_fleet(tmp_path):
    simulation = Simulation(0)

    def start(cell_count=1, fleet_type=Fleet):
        sizes = [CellSize("sqlite", 1, 1, 1)] * cell_count
        identity = Identity(cell_count, 1, "sqlite", "secret", "", cell_sizes=sizes)
        config = ClusterConfig([CellSettings()], initial_cell_count=cell_count, secret="secret")
        (tmp_path / "data").mkdir()
        fleet = fleet_type(simulation, tmp_path / "data", identity, config, 10_000)
        simulation.run_for(5)
        return fleet

    with patch_environment(simulation):
        yield start


class RecordingFleet(Fleet):
    has_position_files = True


class SeparateRolesFleet(Fleet):
    """Its schedulers get only the required options, and none that `plas up` adds."""

    def build_arguments(self, spec):
        if spec.role != "scheduler":
            return spec.arguments
        return spec.arguments[: spec.arguments.index("--listen") + 2]


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("witness", ["gateway", "engine", "file"])
def test_lost_commits_stop_the_cell_until_it_is_cleared(start_fleet, witness, is_empty):
    fleet = start_fleet(1, RecordingFleet if witness == "file" else Fleet)
    old_copy = fleet.back_up(0)
    fleet.run_calls()
    fleet.simulation.run_for(3)
    fleet.stop(0, [role for role in ROLES if role != witness])
    shutil.rmtree(fleet.get_store_path(0))
    if not is_empty:
        old_copy.rename(fleet.get_store_path(0))
    fleet.start()
    fleet.expect_stop(0, "lost acknowledged commit")
    fleet.clear_stop(0)
    assert {type(text) for text in fleet.run_calls("c1").values()} == {str}


@pytest.mark.parametrize("late_cell", [0, 1])
def test_restart_of_every_node_needs_no_other_cell(start_fleet, late_cell):
    fleet = start_fleet(1, RecordingFleet)
    fleet.resize(2)
    results = fleet.run_calls()
    fleet.stop()
    fleet.start(1 - late_cell)
    fleet.gateway_cell = 1 - late_cell
    fleet.simulation.run_for(5)
    reads = {key: fleet.start_requests("GET", "/calls/c0", [key]) for key in results}
    fleet.simulation.run_for(5)
    assert 0 < sum(task.done() for task in reads.values()) < len(results)
    fleet.start()
    assert fleet.run_calls() == results


def test_empty_store_of_a_grown_fleet_waits_for_the_other_cell_and_stops(start_fleet):
    fleet = start_fleet()
    fleet.resize(2)
    fleet.run_calls()
    fleet.stop()
    shutil.rmtree(fleet.get_store_path(0))
    fleet.start(0)
    fleet.gateway_cell = 0
    request = fleet.start_requests("GET", "/calls/c0", ["p0"])
    fleet.simulation.run_for(30)
    assert not request.done()
    fleet.start(1, ["store", "scheduler"])
    fleet.expect_stop(0, "cell 0 is older than")


def test_retired_cell_serves_nothing_from_an_empty_store(start_fleet):
    fleet = start_fleet()
    results = fleet.run_calls()
    fleet.apply_sizes([CellSize("sqlite", 0, 1, 0), CellSize("sqlite", 1, 1, 1)])
    fleet.run_command(resize_fleet(fleet.config))
    fleet.stop()
    shutil.rmtree(fleet.get_store_path(0))
    fleet.start(0)
    fleet.start(1, ROLES[1:])
    repeats = fleet.start_requests("PUT", "/calls/c0?wait_s=60")
    fleet.simulation.run_for(30)
    fleet.start(1)
    fleet.simulation.run_until(repeats.done, TIMEOUT_S, "no reply")
    assert repeats.result() == results


def test_gateway_of_an_added_cell_finds_the_map_after_the_first_cell_has_left(start_fleet):
    fleet = start_fleet()
    results = fleet.run_calls()
    fleet.apply_sizes([CellSize("sqlite", 0, 1, 0), CellSize("sqlite", 1, 1, 1)])
    fleet.run_command(resize_fleet(fleet.config))
    fleet.stop()
    fleet.apply_sizes([CellSize("sqlite", 0, 0, 0), *[CellSize("sqlite", 1, 1, 1)] * 2])
    fleet.start(2)
    fleet.simulation.run_for(10)
    fleet.start(1, ROLES[:3])
    fleet.gateway_cell = 2
    assert fleet.run_calls() == results


@pytest.mark.parametrize("is_marked", [True, False])
def test_cell_from_before_a_growth_neither_serves_nor_keeps_moved_programs(start_fleet, is_marked):
    fleet = start_fleet()
    fleet.run_calls()
    fleet.send_requests("POST", "/finish", PROGRAM_IDS[:6])
    backup_path = fleet.back_up(0)
    fleet.resize(2)
    moved_ids = sorted(fleet.list_stored_ids(1))
    open_ids = [key for key in moved_ids if key not in PROGRAM_IDS[:6]]
    assert len(moved_ids) > len(open_ids) > 0
    results = fleet.run_calls("c1", open_ids)
    fleet.stop()
    if is_marked:
        fleet.restore(0, backup_path)
    else:
        shutil.rmtree(fleet.get_store_path(0))
        backup_path.rename(fleet.get_store_path(0))
        fleet.start(1, ROLES[:3])
        fleet.simulation.run_for(5)
    fleet.start(0)
    fleet.gateway_cell = 0
    if not is_marked:
        fleet.expect_stop(0, "cell 0 is older than")
        fleet.clear_stop(0)
    repeats = fleet.start_requests("PUT", "/calls/c1?wait_s=60", open_ids)
    fleet.simulation.run_for(30)
    fleet.start(1, ROLES[:3])
    fleet.simulation.run_for(30)
    assert repeats.result() == results
    assert fleet.list_stored_ids(0).isdisjoint(moved_ids)
    fleet.start()
    fleet.resize(1)
    assert fleet.run_calls("c1", open_ids) == results


def test_resize_purges_the_stale_copies_that_an_earlier_release_has_accepted(start_fleet):
    fleet = start_fleet()
    fleet.run_calls()
    backup_path = fleet.back_up(0)
    fleet.resize(2)
    moved_ids = sorted(fleet.list_stored_ids(1))
    results = fleet.run_calls("c1", moved_ids[1:])
    fleet.send_requests("DELETE", "", moved_ids[:1])
    fleet.stop()
    query = "SELECT map_version, slot_map FROM layout"
    with closing(sqlite3.connect(fleet.get_store_path(0) / "store.sqlite")) as connection:
        [later_map] = connection.execute(query)
    with closing(sqlite3.connect(backup_path / "store.sqlite")) as connection, connection:
        update = "UPDATE layout SET map_version = ?, slot_map = ?, map_checksum = NULL"
        connection.execute(update, later_map)
    shutil.rmtree(fleet.get_store_path(0))
    backup_path.rename(fleet.get_store_path(0))
    fleet.start()
    fleet.resize(1)
    assert fleet.send_requests("GET", "/calls/c1", moved_ids) == results | {moved_ids[0]: 410}


@pytest.mark.parametrize("has_ended", [False, True])
def test_cell_from_before_a_resize_into_it_stops(start_fleet, has_ended):
    fleet = start_fleet(2)
    fleet.run_calls()
    backup_path = fleet.back_up(0)
    if not has_ended:
        fleet.send_requests("PUT", "/calls/c0?wait_s=0", ["a", "b", "c", "d"], tokens=30_000)
    fleet.apply_sizes([CellSize("sqlite", 1, 1, 1), CellSize("sqlite", 0, 1, 0)])
    resize = Process(fleet.simulation, "resize").start(resize_fleet(fleet.config)).main_task
    fleet.simulation.run_for(30)
    assert resize.done() == has_ended
    fleet.stop(0)
    fleet.restore(0, backup_path)
    fleet.start(0)
    fleet.expect_stop(0, "cell 0 is older than a resize")


def test_unmarked_store_from_before_an_open_resize_stops(start_fleet):
    fleet = start_fleet(2)
    fleet.run_calls()
    backup_path = fleet.back_up(1)
    fleet.send_requests("PUT", "/calls/c0?wait_s=0", ["a", "b", "c", "d"], tokens=30_000)
    fleet.apply_sizes([CellSize("sqlite", 1, 1, 1), CellSize("sqlite", 0, 1, 0)])
    resize = Process(fleet.simulation, "resize").start(resize_fleet(fleet.config))
    fleet.simulation.run_for(30)
    assert not resize.main_task.done()
    resize.kill()
    fleet.stop()
    shutil.rmtree(fleet.get_store_path(1))
    backup_path.rename(fleet.get_store_path(1))
    fleet.start()
    with pytest.raises(StorePermanentError, match="cell 1 is older than a resize"):
        fleet.simulation.run_for(30)


def test_running_nodes_use_a_restored_cell(start_fleet):
    fleet = start_fleet(2, RecordingFleet)
    results = fleet.run_calls()
    backup_path, fleet.gateway_cell = fleet.back_up(1), 0
    for index in range(3):
        fleet.stop(1, ["scheduler"])
        fleet.start()
        fleet.run_calls(f"later{index}")
    fleet.stop(1, ["store", "scheduler"])
    fleet.restore(1, backup_path)
    fleet.start()
    assert fleet.run_calls() == results
    assert {type(text) for text in fleet.run_calls("new").values()} == {str}


@pytest.mark.parametrize("cell_count", [1, 2])
def test_running_nodes_return_to_the_slot_map_of_a_restored_fleet(start_fleet, cell_count):
    fleet = start_fleet(cell_count, RecordingFleet)
    results = fleet.run_calls()
    backup_path = fleet.data_directory.parent / "backup"
    back_up_cluster(fleet.data_directory, backup_path)
    fleet.resize(3, 2)
    fleet.stop(None, ["store", "scheduler"])
    fleet.stop(2)
    shutil.rmtree(fleet.data_directory)
    restore_backup(backup_path, fleet.data_directory, replaces_original=True)
    fleet.apply_sizes(read_identity(fleet.data_directory).cell_sizes)
    fleet.start()
    assert fleet.run_calls() == results
    assert {type(text) for text in fleet.run_calls("new").values()} == {str}


def test_restored_cell_keeps_every_program_if_the_added_cell_is_lost(start_fleet):
    fleet = start_fleet(1, RecordingFleet)
    results, backup_path = fleet.run_calls(), fleet.back_up(0)
    fleet.resize(2)
    fleet.gateway_cell = 0
    fleet.stop(1)
    fleet.stop(0, ["store", "scheduler"])
    fleet.restore(0, backup_path)
    fleet.start(0, ["store", "scheduler"])
    fleet.simulation.run_for(30)
    fleet.run_command(clear_rollback(fleet.config, 0))
    fleet.simulation.run_for(30)
    assert fleet.run_calls() == results


@pytest.mark.parametrize("downtime_s", [5, 60])
@pytest.mark.parametrize("stopped_roles", [["scheduler"], ROLES])
def test_restored_cell_with_its_old_configuration_waits_for_an_added_cell(
    start_fleet, downtime_s, stopped_roles
):
    fleet = start_fleet(1, SeparateRolesFleet)
    backup_path, config_path = fleet.back_up(0), fleet.data_directory / "cluster.toml"
    old_config = config_path.read_bytes()
    fleet.resize(2)
    results, new_config = fleet.run_calls(), config_path.read_bytes()
    fleet.stop(None, stopped_roles)
    fleet.stop(0, ["store"])
    fleet.restore(0, backup_path)
    config_path.write_bytes(old_config)
    fleet.start(0, ["store", "scheduler"])
    fleet.simulation.run_for(downtime_s)
    config_path.write_bytes(new_config)
    slot_map = fleet.read_slot_map(1)
    fleet.start()
    fleet.simulation.run_for(30)
    expected = {key: results[key] for key in results if slot_map.locate_program("t", key)[0]}
    assert expected
    assert fleet.send_requests("GET", "/calls/c0", list(expected)) == expected


def test_fleet_returns_to_before_a_growth_once_the_added_cell_is_given_up(start_fleet):
    fleet = start_fleet(1, SeparateRolesFleet)
    results, backup_path = fleet.run_calls(), fleet.back_up(0)
    old_sizes = fleet.identity.cell_sizes
    fleet.resize(2)
    fleet.stop()
    fleet.restore(0, backup_path)
    fleet.apply_sizes(old_sizes)
    fleet.start()
    repeats = fleet.start_requests("GET", "/calls/c0")
    fleet.simulation.run_for(20)
    assert not repeats.done()
    fleet.clear_stop(0)
    assert fleet.run_calls() == results


@pytest.mark.parametrize("is_empty", [False, True])
def test_default_position_file_reveals_lost_commits_after_a_full_restart(start_fleet, is_empty):
    fleet = start_fleet(1, SeparateRolesFleet)
    old_copy = fleet.back_up(0)
    fleet.run_calls()
    fleet.simulation.run_for(3)
    fleet.stop()
    fleet.replace_store(0, None if is_empty else old_copy)
    fleet.start()
    fleet.expect_stop(0, "lost acknowledged commit")
