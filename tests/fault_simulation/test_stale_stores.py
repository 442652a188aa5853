"""What stops a scheduler: empty, rolled-back and restored stores, on virtual time."""

import asyncio
import random
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
import uvloop

from plas.admin.backup.commands import back_up_store, restore_backup
from plas.admin.initialize import initialize_fleet
from plas.admin.recover import RecoveryOptions, recover_fleet
from plas.admin.recovery_plan import Loss
from plas.admin.resize_connection import resize_fleet
from plas.deploy.data_directory import CellSize, Identity
from plas.protocol.slots import SlotMap
from plas.runtime.config import CellSettings, ClusterConfig, ConfigError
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

    def list_epochs(self, cell):
        with closing(sqlite3.connect(self.get_store_path(cell) / "store.sqlite")) as connection:
            return connection.execute("SELECT epoch FROM shards").fetchall()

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

    def expect_no_reply(self, program_ids=PROGRAM_IDS):
        requests = [self.start_requests("GET", "/calls/c0", [key]) for key in program_ids]
        self.simulation.run_for(20)
        assert not any(task.done() for task in requests)
        for task in requests:
            task.get_loop().kill()

    def recover(self, accepted_loss=Loss.ANY, lost_cells=(), **options):
        """Run `plas recover`, and start the cells again. Return the lines of the plan."""
        lines, options = [], RecoveryOptions(accepted_loss, lost_cells, **options)
        uvloop.run(recover_fleet(self.config, self.config_path, options, lines.append))
        for cell in range(len(self.config.cells)):
            if self.list_specs(cell, ["store"]) and self.processes[f"store-{cell}"].is_alive:
                self.start(cell, ["scheduler"])
        return lines

    def expect_new_results(self, call_id="new"):
        results = self.run_calls(call_id)
        assert {type(text) for text in results.values()} == {str}
        return results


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
def test_lost_commits_stop_the_cell_until_it_is_recovered(start_fleet, witness, is_empty):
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
    with pytest.raises(ConfigError, match=r"lost acknowledged commit.*--accept-loss"):
        fleet.recover(Loss.NONE)
    fleet.recover()
    fleet.expect_new_results()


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


@pytest.mark.parametrize(("cell_count", "cell"), [(1, 0), (2, 0), (2, 1)])
def test_empty_store_is_not_served_although_nothing_remembers_it(start_fleet, cell_count, cell):
    fleet = start_fleet()
    if cell_count > 1:
        fleet.resize(cell_count)
    fleet.run_calls()
    fleet.stop()
    fleet.replace_store(cell, None)
    fleet.start(cell)
    fleet.expect_no_reply()


@pytest.mark.parametrize("cell", [0, 1])
def test_init_rejects_the_empty_store_of_a_used_fleet(start_fleet, cell):
    fleet = start_fleet()
    fleet.resize(2)
    assert uvloop.run(initialize_fleet(fleet.config)) == []
    fleet.stop()
    fleet.replace_store(cell, None)
    fleet.start(None, ["store"])
    with pytest.raises(ConfigError, match=f"cell {cell} is empty, but its fleet is not new"):
        uvloop.run(initialize_fleet(fleet.config))


def test_running_gateway_stops_a_store_that_was_emptied_and_initialized_again(start_fleet):
    fleet = start_fleet()
    fleet.run_calls()
    fleet.stop(0, ["store", "scheduler"])
    fleet.replace_store(0, None)
    fleet.start(0, ["store"])
    assert uvloop.run(initialize_fleet(fleet.config)) == [0]
    fleet.start()
    fleet.expect_stop(0, "lost acknowledged commit")


@pytest.mark.parametrize("cell", [0, 1])
def test_empty_store_stops_once_another_cell_answers(start_fleet, cell):
    fleet = start_fleet(1, SeparateRolesFleet)
    fleet.resize(2)
    fleet.run_calls()
    fleet.stop(cell)
    fleet.replace_store(cell, None)
    fleet.start()
    fleet.expect_stop(cell, f"the store of cell {cell} is empty")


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


def test_restored_store_is_not_served_before_its_recovery(start_fleet):
    fleet = start_fleet()
    results, backup_path = fleet.run_calls(), fleet.back_up(0)
    fleet.stop()
    fleet.restore(0, backup_path)
    fleet.start()
    fleet.expect_no_reply()
    with pytest.raises(ConfigError, match=r"is a backup.*--accept-loss"):
        fleet.recover(Loss.NONE)
    fleet.expect_no_reply()
    fleet.recover()
    assert fleet.run_calls() == results


def test_store_from_before_two_opposite_resizes_stops(start_fleet):
    fleet = start_fleet(2)
    old_copy, old_assignment = fleet.back_up(1), fleet.read_slot_map(1).assignment
    fleet.resize(2, 2)
    fleet.resize(2, 1)
    assert fleet.read_slot_map(1).assignment == old_assignment
    fleet.stop()
    fleet.replace_store(1, old_copy)
    fleet.start()
    with pytest.raises(StorePermanentError, match="cell 1 is older than a resize"):
        fleet.simulation.run_for(30)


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
