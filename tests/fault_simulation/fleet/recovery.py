"""One seeded run: stores are replaced under load and resizes, and recoveries crash midway."""

import asyncio
import logging
import shutil
import sqlite3
import tempfile
from collections import Counter
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from unittest.mock import patch

import msgspec
from msgspec.structs import replace

from plas.admin.recover import RecoveryOptions, recover_fleet
from plas.admin.recovery_plan import Loss
from plas.admin.resize_connection import resize_fleet
from plas.deploy.data_directory import CellSize, Identity
from plas.launcher.resize import plan_cell_sizes
from plas.protocol.settings import PolicySettings
from plas.protocol.slots import SlotMap
from plas.runtime.config import CellSettings, ClusterConfig, ConfigError
from plas.store.interface import StorePermanentError
from plas.store.sqlite.client import SqliteClient
from plas.store.sqlite.messages import ExchangeSlotMap, Hold, Release
from plas.store.sqlite.recovery import read_state, record_restore
from tests.fault_simulation.fleet.deployment import Deployment
from tests.fault_simulation.fleet.environment import patch_environment
from tests.fault_simulation.fleet.event_loop import Process, Simulation
from tests.fault_simulation.fleet.faults import Faults
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient

PROGRAM_COUNT = 24
ROUND_COUNT = 2
TIMEOUT_S = 240.0
DAMAGE_KINDS = ("restore", "restore", "roll_back", "roll_back", "empty", "lose")
FAULT_KINDS = ("partition:", "reset_connection:", "slow_disk:store", "kill:store", "kill:scheduler")

logger = logging.getLogger(__name__)


@dataclass
class Result:
    program_id: str
    call_id: str
    text: str = field(repr=False)
    sent_at: float
    received_at: float


@dataclass
class Snapshot:
    """Unlike a backup, it can be from the middle of a resize."""

    path: Path
    taken_at: float
    slot_map: SlotMap


def list_owner_cells(slot_map, program_id):
    slot = slot_map.compute_slot("t", program_id)
    return {slot_map.get_source().get_shard(slot)[0], slot_map.assignment.get_shard(slot)[0]}


class RecoveryScenario:
    """No acknowledged result may be lost without `--accept-loss`. Even with it, each result must
    remain that an intact store has, or that was acknowledged after the damage.
    """

    crash_points = (Hold, ExchangeSlotMap, Release)
    """The store operations during which a recovery can be killed."""

    def __init__(self, seed, policy="plas"):
        self.simulation = Simulation(seed)
        self.rng = rng = self.simulation.create_rng("scenario")
        self.counts = Counter()
        self.simulation.disk_latency_s = rng.choice([0.001, 0.02])
        cell_count, shard_count = rng.randint(1, 3), rng.randint(1, 2)
        sizes = [CellSize("sqlite", shard_count, 2, 2)] * cell_count
        self.identity = Identity(cell_count, shard_count, "sqlite", "secret", "", cell_sizes=sizes)
        self.config = ClusterConfig(
            cells=[CellSettings()] * cell_count,
            shard_count=shard_count,
            initial_cell_count=cell_count,
            secret="secret",
            policy=PolicySettings(name=policy, idle_timeout_s=rng.choice([1.0, 1000.0])),
        )
        self.results = []
        self._snapshots = {}
        self._call_numbers = count()
        self._resize = self._recovery = None
        self._is_damaged = self._is_loss_accepted = False
        self._remaining_write_count = 0
        """The recovery is killed when this reaches 0."""

    def run(self):
        with ExitStack() as stack:
            self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            stack.enter_context(patch_environment(self.simulation))
            stack.enter_context(patch.object(SqliteClient, "_call", self._wrap_store_call()))
            stack.enter_context(patch.object(self.simulation, "record_error", self._record_error))
            self.deployment = Deployment(
                self.simulation, self.directory, self.identity, self.config, 10_000
            )
            self._restart_exited_schedulers()
            self._client = HttpClient(self.deployment, "t", self.rng)
            Process(self.simulation, "clients").start(self._run_clients())
            for _ in range(ROUND_COUNT):
                self._run_round()
            # A recovery can end before the write that was drawn for its crash.
            for _ in range(ROUND_COUNT):
                if not self.counts["crashed_recovery"]:
                    self._run_round()
            self._start_resize()
            self.simulation.run_until(self._resize.main_task.done, TIMEOUT_S, "no resize")
            assert self._resize.main_task.result(), "the resize after a recovery has failed"
            self._check_results(lambda _: True)
        return self.counts

    def _run_round(self):
        simulation, rng = self.simulation, self.rng
        for _ in range(rng.randint(1, 3)):
            simulation.run_for(rng.uniform(2, 5))
            self._take_snapshots()
            if rng.random() < 0.6:
                self._start_resize()
            simulation.run_for(rng.uniform(2, 5))
        damages, slot_map = self._damage_stores()
        damaged_at = simulation.now
        lost_cells = [cell for cell, damage in damages.items() if damage == "lose"]
        simulation.run_for(rng.choice([0, 3]))
        if rng.random() < 0.5:
            self._run_recovery(RecoveryOptions(Loss.NONE, lost_cells))
            simulation.run_for(3)
        self._is_loss_accepted, options = True, RecoveryOptions(Loss.ANY, lost_cells)
        for _ in range(rng.randint(1, 3)):
            if rng.random() < 0.3:
                Faults(self.deployment).inject_fault(rng.choice(FAULT_KINDS))
            self._run_recovery(options, rng.randint(1, 5))
            simulation.run_for(rng.choice([0, 0.1, 3]))
        assert self._run_recovery(options), "the repeat of a recovery has failed"
        self._is_damaged = False

        def must_remain(result):
            cells = list_owner_cells(slot_map, result.program_id)
            if result.sent_at > damaged_at or cells.isdisjoint(damages):
                return True
            [snapshot, *others] = damages.values()
            return (
                isinstance(snapshot, Snapshot)
                and not (others or snapshot.slot_map.resize)
                and result.received_at < snapshot.taken_at
                and cells == list_owner_cells(snapshot.slot_map, result.program_id)
                and len(cells) == 1
            )

        self._check_results(must_remain)
        self._is_loss_accepted = False

    async def _run_clients(self):
        await asyncio.gather(*(self._run_program(f"p{index}") for index in range(PROGRAM_COUNT)))

    async def _run_program(self, program_id):
        """Alternate between a new call and a read of an earlier one."""
        while True:
            await asyncio.sleep(self.rng.uniform(0, 4))
            call_id, token_count = f"c{next(self._call_numbers)}", self.rng.choice([5, 5, 300])
            body = {"messages": [{"role": "user", "content": call_id}]}
            body["simulation"] = {"output_tokens": token_count}
            path, sent_at = f"/v1/programs/{program_id}/calls/{call_id}", self.simulation.now
            reply = await self._client.fetch(Request("PUT", f"{path}?wait_s=60", {}, body))
            if reply.status == 200:
                text = reply.body["output"]["content"]
                self.results.append(Result(program_id, call_id, text, sent_at, reply.received_at))
            if results := [result for result in self.results if result.program_id == program_id]:
                result, was_accepted = self.rng.choice(results), self._is_loss_accepted
                if not await self._is_stored(result) and result in self.results:
                    is_accepted = was_accepted or self._is_loss_accepted
                    assert is_accepted, f"P1: {result} was lost without --accept-loss"

    async def _is_stored(self, result):
        path = f"/v1/programs/{result.program_id}/calls/{result.call_id}"
        reply = await self._client.fetch(Request("GET", path))
        return (reply.body.get("output") or {}).get("content") == result.text

    def _check_results(self, must_remain):
        """Forget the results whose loss was accepted."""

        async def check_result(result):
            if not await self._is_stored(result):
                assert not must_remain(result), f"P1: the recovery has lost {result}"
                self.results.remove(result)
                self.counts["lost_result"] += 1

        async def check_all():
            await asyncio.gather(*map(check_result, list(self.results)))

        task = Process(self.simulation, "checks").start(check_all()).main_task
        self.simulation.run_until(task.done, TIMEOUT_S, "P5: the recovered fleet did not answer")

    def _start_resize(self):
        """The retired cells keep running, so that their stores can be damaged too."""

        async def resize():
            with suppress(ConfigError):  # A recovery can have ended it.
                await resize_fleet(self.deployment.config)
                return True

        if self._resize is not None:
            self._resize.kill()
        cell_count, shard_count = self.rng.randint(1, 3), self.rng.randint(1, 2)
        logger.info("resizing to %d cells of %d shards", cell_count, shard_count)
        sizes = self.deployment.identity.cell_sizes
        sizes = plan_cell_sizes(sizes, cell_count, shard_count, 2 * cell_count, None)
        self.deployment.apply_sizes(sizes)
        self._resize = Process(self.simulation, "resize").start(resize())

    def _list_cells(self):
        return [spec.cell for spec in self.deployment.plan.processes if spec.role == "store"]

    def _connect(self, cell):
        """`sqlite3.connect` would advance the simulation."""
        return closing(sqlite3.Connection(self.directory / f"store-{cell}" / "store.sqlite"))

    def _read_slot_map(self, cell):
        with self._connect(cell) as connection:
            body = read_state(connection).slot_map
        return msgspec.msgpack.decode(body, type=SlotMap) if body else None

    def _take_snapshots(self):
        for cell in self._list_cells():
            if slot_map := self._read_slot_map(cell):
                path = self.directory / f"snapshot-{cell}-{self.simulation.now}"
                with self._connect(cell) as connection:
                    connection.execute("VACUUM INTO ?", (str(path),))
                snapshot = Snapshot(path, self.simulation.now, slot_map)
                self._snapshots.setdefault(cell, []).append(snapshot)

    def _damage_stores(self):
        """Return the `Snapshot` or the kind of each cell's damage, and the last map before it."""
        deployment, rng = self.deployment, self.rng
        slot_maps = {cell: self._read_slot_map(cell) for cell in self._list_cells()}
        slot_map = max(filter(None, slot_maps.values()), key=lambda item: item.version)
        candidates = sorted(filter(slot_map.has_slots, self._snapshots.keys() & slot_maps.keys()))
        cells = rng.sample(candidates, min(len(candidates), rng.choice([1, 1, 2, 3])))
        self.counts["damage_during_resize"] += slot_map.resize is not None
        self._is_damaged = True
        for cell in cells:
            deployment.processes[f"store-{cell}"].kill()
        self.simulation.run_for(1.5)  # The position files lag by up to 1 s, which is a limit.
        slot_maps = [self._read_slot_map(cell) for cell in self._list_cells()]
        slot_map = max(filter(None, slot_maps), key=lambda item: item.version)
        damages = {cell: self._damage_store(cell, rng.choice(DAMAGE_KINDS)) for cell in cells}
        return damages, slot_map

    def _damage_store(self, cell, kind):
        deployment, directory = self.deployment, self.directory / f"store-{cell}"
        sizes = list(deployment.identity.cell_sizes)
        sizes[cell] = replace(sizes[cell], shard_count=0, engine_count=0, target_engine_count=0)
        if kind == "lose" and not any(size.shard_count for size in sizes):
            kind = "empty"
        logger.info("damaging the store of cell %d: %s", cell, kind)
        self.counts[kind] += 1
        for spec in deployment.plan.processes:
            if (spec.cell, spec.role) == (cell, "scheduler") and self.rng.random() < 0.7:
                deployment.processes[spec.name].kill()
        shutil.rmtree(directory)
        if kind == "lose":
            if self._resize is not None:
                self._resize.kill()
            deployment.apply_sizes(sizes)
            return kind
        deployment.restart_process(f"store-{cell}")
        if kind == "empty":
            return kind
        snapshot = self.rng.choice(self._snapshots[cell])
        directory.mkdir()
        shutil.copy(snapshot.path, directory / "store.sqlite")
        if kind == "restore":
            with self._connect(cell) as connection, connection:
                record_restore(connection, 0)
        return snapshot

    def _run_recovery(self, options, write_count=0):
        """Return whether the command has succeeded. It crashes during write `write_count`."""

        async def recover():
            deployment = self.deployment
            try:
                await recover_fleet(deployment.config, deployment.config_path, options, logger.info)
            except ConfigError as error:
                logger.info("the recovery has failed: %s", error)
                return False
            return True

        self._remaining_write_count = write_count
        self._recovery = Process(self.simulation, "recover").start(recover())
        task = self._recovery.main_task
        self.simulation.run_until(task.done, TIMEOUT_S, "a recovery did not end")
        self.counts["crashed_recovery" if task.cancelled() else "recovery"] += 1
        return not task.cancelled() and task.result()

    def _wrap_store_call(self):
        simulation, call = self.simulation, SqliteClient._call

        async def call_and_count(client, operation):
            is_write = isinstance(operation, self.crash_points)
            if is_write and simulation.running_process is self._recovery:
                await asyncio.sleep(self.rng.choice([0, 0.1, 1]) * self.rng.random())
                self._remaining_write_count -= 1
                if self._remaining_write_count == 0:
                    kill_at = simulation.now + self.rng.choice([0.0005, 0.05])
                    simulation.call_at(kill_at, self._recovery.kill)
            return await call(client, operation)

        return call_and_count

    def _record_error(self, error):
        """A scheduler may stop only between the damage and the end of its recovery."""
        if self._is_damaged and isinstance(error, StorePermanentError):
            logger.info("a scheduler has stopped: %s", error)
        else:
            Simulation.record_error(self.simulation, error)

    def _restart_exited_schedulers(self):
        for process in self.deployment.list_processes("scheduler"):
            if not process.is_alive:
                self.deployment.restart_process(process.name)
        self.simulation.call_at(self.simulation.now + 1, self._restart_exited_schedulers)
