"""One seeded run: agents, faults, resizes and backups at once. Then the checks, and a restore."""

import asyncio
import logging
import tempfile
from collections import Counter
from contextlib import ExitStack
from copy import deepcopy
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

from plas.admin.backup.commands import back_up_cluster, restore_backup
from plas.deploy.data_directory import CONFIG_FILE, CellSize, Identity, read_identity
from plas.protocol.settings import PolicySettings
from plas.runtime.config import (
    CellSettings,
    ClusterConfig,
    ConfigError,
    GatewaySettings,
    load_config,
)
from tests.fault_simulation.cluster import SMALL_LOG_LIMITS
from tests.fault_simulation.fleet import checks
from tests.fault_simulation.fleet.agents import TENANTS, Agent, delete_tenant
from tests.fault_simulation.fleet.deployment import Deployment
from tests.fault_simulation.fleet.environment import patch_environment
from tests.fault_simulation.fleet.event_loop import Process, Simulation
from tests.fault_simulation.fleet.faults import Faults
from tests.fault_simulation.fleet.http_client import HttpClient

FAULT_DURATION_S = 30.0
RECOVERY_LIMIT_S = 240.0

logger = logging.getLogger(__name__)


@dataclass
class Backup:
    directory: Path
    started_at: float
    ended_at: float


class FleetScenario:
    deployment_type, agent_type = Deployment, Agent
    cell_count_range = 1, 2

    def __init__(self, seed, policy="plas"):
        self.simulation = Simulation(seed)
        self.rng = rng = self.simulation.create_rng("scenario")
        self.counts = Counter()
        """Of faults, resizes and backups."""
        # With an odd seed, programs expire quickly and commits are slow, so that the two overlap.
        self.has_retention_races = has_races = bool(seed % 2)
        self.simulation.disk_latency_s = 0.15 if has_races else rng.choice([0.001, 0.02])
        cell_count, shard_count = self._draw_size()
        sizes = [CellSize("sqlite", shard_count, shard_count, shard_count)] * cell_count
        self.identity = Identity(cell_count, shard_count, "sqlite", "secret", "", cell_sizes=sizes)
        time_scale = rng.choice([1.0, 1.0, 40.0])
        self.config = ClusterConfig(
            cells=[CellSettings()] * cell_count,
            shard_count=shard_count,
            initial_cell_count=cell_count,
            secret="secret",
            time_scale=time_scale,
            retention_s=2.0 if has_races else rng.choice([None, None, 6.0]),
            policy=PolicySettings(
                name=policy,
                grant_us=round(250_000 * time_scale),
                idle_timeout_s=(0.5 if has_races else rng.choice([2.0, 1000.0])) * time_scale,
            ),
            # The check of deleted text searches the files of a backup.
            gateway=GatewaySettings(min_compressed_bytes=1 << 30),
        )
        self.resizes = [self._draw_size() for _ in range(rng.randint(0, 2) + has_races)]
        """The counts of cells, and of shards per cell, that are still to come."""
        self.backups = []

    def _draw_size(self):
        """Return a count of cells, and of shards per cell."""
        return self.rng.randint(*self.cell_count_range), self.rng.randint(1, 2)

    def run(self):
        """Return how often each fault was injected."""
        with ExitStack() as stack:
            self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            if self.has_retention_races or self.rng.random() < 0.5:
                stack.enter_context(patch("plas.scheduler.resize.exports.PAGE_BYTES", 1))
            if self.rng.random() < 0.5:
                limits = partial(replace, SMALL_LOG_LIMITS)
                stack.enter_context(patch("plas.scheduler.shard.LogLimits", limits))
            stack.enter_context(patch_environment(self.simulation))
            self._run_under_faults()
            self._check_histories()
            self._check_backups()
        return self.counts

    def _run_under_faults(self):
        simulation, rng, directory = self.simulation, self.rng, self.directory / "data"
        directory.mkdir()
        self.deployment = self.deployment_type(
            simulation, directory, self.identity, self.config, 10_000
        )
        self.agents = [
            self.agent_type(self.deployment, f"agent{i}") for i in range(rng.randint(20, 50))
        ]
        clients = self._start_clients(agent.run(FAULT_DURATION_S * 0.7) for agent in self.agents)
        self._start_faults(FAULT_DURATION_S)
        simulation.call_at(rng.uniform(2, 15), self._continue_resizes)
        while simulation.now < FAULT_DURATION_S:
            simulation.run_for(rng.uniform(2, 15))
            self._take_backup()
        simulation.run_until(clients.done, RECOVERY_LIMIT_S, "P5: the agents did not end")
        self._check_healed_fleet()
        if rng.random() < 0.5:
            self._run_clients(map(Agent.delete_all_programs, self.agents))
        else:
            self.resizes.append(self._draw_size())
            self._start_faults(FAULT_DURATION_S / 3)
            simulation.run_for(rng.uniform(0, FAULT_DURATION_S / 3))
            self._run_clients(delete_tenant(self.deployment, name, self.agents) for name in TENANTS)
        self._check_healed_fleet()

    def _check_healed_fleet(self):
        def is_healed():
            return not self.resizes and self.simulation.now >= self.faults_end_at

        self.simulation.run_until(is_healed, RECOVERY_LIMIT_S, "a resize did not end")
        self._run_clients(map(Agent.resubmit_all_calls, self.agents))
        assert self._take_backup(), "backup: a healthy fleet has no backup"

    def _start_faults(self, duration_s):
        simulation, rng = self.simulation, self.rng
        self.faults_end_at = simulation.now + duration_s
        simulation.sockets.late_probability = rng.choice([0.0, 0.01, 0.1])
        kinds = rng.sample(Faults.KINDS, rng.randint(1, len(Faults.KINDS)))
        faults, first_at = Faults(self.deployment), simulation.now + rng.uniform(1, 5)
        simulation.call_at(first_at, self._inject_fault, faults, kinds)

    def _start_clients(self, coroutines):
        async def run_all():
            await asyncio.gather(*coroutines)

        return Process(self.simulation, "clients").start(run_all()).main_task

    def _run_clients(self, coroutines):
        task = self._start_clients(coroutines)
        self.simulation.run_until(task.done, RECOVERY_LIMIT_S, "P4: a resubmission got no reply")

    def _inject_fault(self, faults, kinds):
        simulation = self.simulation
        if simulation.now >= self.faults_end_at:
            simulation.sockets.late_probability = 0.0
            return
        logger.info("injecting the fault %s", kind := self.rng.choice(kinds))
        faults.inject_fault(kind)
        self.counts[kind] += 1
        due_at = simulation.now + self.rng.expovariate(0.4)
        simulation.call_at(due_at, self._inject_fault, faults, kinds)

    def _continue_resizes(self):
        """Start the next resize once the last one has ended, or repeat an interrupted one."""
        deployment, process = self.deployment, self.deployment.resize_process
        if process is not None and not process.is_alive:
            deployment.resize_process = None
            if not process.main_task.cancelled():
                del self.resizes[0]
                self.counts["resize"] += 1
        elif process is None and self.resizes:
            cell_count, shard_count = self.resizes[0]
            logger.info("resizing to %d cells of %d shards", cell_count, shard_count)
            deployment.start_resize(cell_count, shard_count, cell_count * shard_count)
        self.simulation.call_at(
            self.simulation.now + self.rng.uniform(0, 3), self._continue_resizes
        )

    def _take_backup(self):
        directory, started_at = self.directory / f"backup{len(self.backups)}", self.simulation.now
        try:
            back_up_cluster(self.deployment.data_directory, directory)
        except ConfigError as error:
            logger.info("the backup of %.3f s failed: %s", started_at, error)
            assert not directory.exists(), "backup: a failed backup has left its directory"
            self.counts["failed_backup"] += 1
            return False
        self.backups.append(Backup(directory, started_at, self.simulation.now))
        self.counts["backup"] += 1
        return True

    def _check_histories(self):
        self.simulation.close()
        runs = checks.read_ledgers(self.deployment.ledger_directory)
        checks.check_single_runs(runs)
        for agent in self.agents:
            checks.check_replies(agent.history)
            checks.check_deletions(agent.history, runs, self.config.retention_s)

    def _check_backups(self):
        self.deployment.plan.processes.clear()  # No pending restart takes place.
        for index, backup in enumerate(self.backups):
            histories = [deepcopy(agent.history) for agent in self.agents]
            checks.check_deleted_text(histories, backup)
            logger.info("restoring the backup of %.3f s", backup.started_at)
            directory = self.directory / f"restored{index}"
            try:
                restore_backup(backup.directory, directory)
            except ConfigError as error:
                raise AssertionError(f"backup: the restore failed: {error}") from error
            config = replace(load_config(directory / CONFIG_FILE), retention_s=1e9)
            identity, first_port = read_identity(directory), 11_000 + 1000 * index
            restored = self.deployment_type(
                self.simulation, directory, identity, config, first_port
            )
            self._check_restored_fleet(restored, histories, backup)
            self.simulation.close()

    def _check_restored_fleet(self, deployment, histories, backup):
        self._run_clients(
            checks.check_restored_calls(
                HttpClient(deployment, history.tenant, self.simulation.create_rng(history.name)),
                history,
                backup,
                self.config.retention_s,
            )
            for history in histories
        )
