"""Nodes crash or pause during each phase of a rolling upgrade, under load."""

import asyncio
import json
import os
import random
import signal
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest

from plas.store.interface import SCHEMA_VERSION
from tests.acceptance.load import run_load
from tests.acceptance.verdict import check_run
from tests.upgrades.fleet import CURRENT_RELEASE, MixedFleet, build_environment
from tests.upgrades.next_release import NEXT_SCHEMA_VERSION, NEXT_VERSION
from tests.upgrades.test_rolling_upgrade import MAX_DURATION_S, WORKER_COUNT

SEED = int(os.environ.get("PLAS_TEST_SEED", 0))
FAULT_DURATION_S = 5.0
"""It outlasts the leases of schedulers and engine hosts."""
PARTIAL_FINALIZATION = f"""
import asyncio, pathlib, sys
from plas.admin.stores import STORE_TIMEOUT_S, FleetStores
from plas.runtime.config import load_config

async def migrate_first_cell():
    async with FleetStores(load_config(pathlib.Path(sys.argv[1])), STORE_TIMEOUT_S) as stores:
        await stores.migrate_schemas([0], {NEXT_VERSION})

asyncio.run(migrate_first_cell())
"""


class FaultyUpgrade:
    def __init__(self, fleet, next_release):
        self._fleet, self._next_release, self._rng = fleet, next_release, random.Random(SEED)
        self._releases = dict.fromkeys((node.name for node in fleet.nodes), CURRENT_RELEASE)

    def run(self):
        fleet, rng = self._fleet, self._rng
        steps = fleet.list_steps(has_parallel_roles=True)
        for nodes, release in (
            (steps[0], self._next_release),
            (steps[0], CURRENT_RELEASE),
            *((nodes, self._next_release) for nodes in steps),
        ):
            others = [node for node in fleet.nodes if node not in nodes and node.role != "store"]
            with self._inject_fault(rng.choice(others), nodes):
                self._releases |= {node.name: release for node in nodes}
                fleet.stop_nodes(nodes, lambda n: fleet.start_node(n, self._releases[n.name]))
        self._interrupt_finalization()
        result = fleet.run_command(self._next_release, "upgrade", "--finalize")
        assert result.returncode == 0, result.stderr
        with self._inject_fault(rng.choice(fleet.select_nodes("scheduler"))):
            assert fleet.fetch_versions()[0] == NEXT_VERSION

    def _interrupt_finalization(self):
        """Migrate only the first cell, as a killed command can, and let each of its roles fail."""
        arguments = [sys.executable, "-c", PARTIAL_FINALIZATION, self._fleet.config_path]
        subprocess.run(arguments, env=build_environment(self._next_release), check=True)
        versions = [self._fleet.read_store(cell)[0]["schema_version"] for cell in range(2)]
        assert versions == [NEXT_SCHEMA_VERSION, SCHEMA_VERSION]
        for role in ("store", "scheduler"):
            nodes = [node for node in self._fleet.select_nodes(role) if node.cell == 0]
            with self._inject_fault(self._rng.choice(nodes)):
                pass

    @contextmanager
    def _inject_fault(self, node, restarted_nodes=()):
        """Kill or pause `node`. A drain that cannot reach an owner also loses its attempts."""
        is_kill, started_at = self._rng.random() < 0.5, time.time()
        kind = f"{'kill' if is_kill else 'pause'}-{node.name}"
        print(kind, "while restarting", [item.name for item in restarted_nodes], flush=True)
        node.process.send_signal(signal.SIGKILL if is_kill else signal.SIGSTOP)
        yield
        time.sleep(max(0.0, started_at + FAULT_DURATION_S - time.time()))
        if is_kill:
            node.process.wait()
            self._fleet.start_node(node, self._releases[node.name])
        else:
            node.process.send_signal(signal.SIGCONT)
        self._fleet.wait_until_healthy()
        hosts = [item.name for item in (node, *restarted_nodes) if item.role == "engine"]
        fault = {"kind": kind, "started_at": started_at, "ended_at": time.time()}
        with (self._fleet.directory / "faults.jsonl").open("a") as file:
            print(json.dumps(fault | {"engine_hosts": hosts}), file=file)


@pytest.mark.parametrize("store_kinds", [["sqlite", "sqlite"], ["members", "external"]], ids=max)
def test_promises_hold_with_a_fault_in_each_phase(tmp_path, next_release, store_kinds):
    async def upgrade_under_load():
        task = asyncio.create_task(asyncio.to_thread(FaultyUpgrade(fleet, next_release).run))
        load = run_load(fleet.urls, tmp_path, MAX_DURATION_S, WORKER_COUNT, 0, SEED, task.done)
        await asyncio.gather(load, task)

    with MixedFleet(tmp_path, store_kinds, replica_count=2) as fleet:
        fleet.configure(shard_count=2, time_scale=3)
        fleet.start()
        asyncio.run(upgrade_under_load())
    assert check_run(tmp_path, tmp_path / "ledger")
    assert [n.name for n in fleet.nodes if "Traceback" in fleet.get_log_path(n).read_text()] == []
