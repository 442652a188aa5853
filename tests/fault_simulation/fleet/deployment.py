"""Runs the processes that `plas up` would start, from their command lines, and resizes them."""

import argparse
import asyncio
import importlib
import shutil
import signal
from itertools import count
from unittest.mock import patch

from msgspec.structs import replace

from plas.admin.initialize import initialize_fleet
from plas.admin.recover import prepare_local_stores
from plas.admin.recovery_plan import Loss
from plas.admin.resize_connection import resize_fleet
from plas.deploy.data_directory import CONFIG_FILE, IDENTITY_FILE, write_json
from plas.launcher.cluster import encode_config
from plas.launcher.resize import plan_cell_sizes
from plas.launcher.topology import LOOPBACK, ClusterPlan, Topology
from plas.runtime.config import load_config
from plas.runtime.files import write_atomically
from tests.fault_simulation.fleet.event_loop import Process

RESTART_DELAY_S = 0.1


class VirtualPorts:
    """Replaces `PortReservations`. A restored fleet gets other ports than its original."""

    def __init__(self, first_port):
        self._ports = count(first_port)

    def allocate_port(self, _host, _preferred_port):
        return next(self._ports)


def load_command(role):
    module, parser = importlib.import_module(f"plas.cli.{role}"), argparse.ArgumentParser()
    module.add_arguments(parser)
    parser.add_argument("--log-level")
    return module.run, parser


# An import during a run would draw from its entropy, and so change the first run of a process.
COMMANDS = {role: load_command(role) for role in ("store", "scheduler", "gateway", "engine")}


class Deployment:
    def __init__(self, simulation, data_directory, identity, config, first_port):
        self.simulation, self.data_directory = simulation, data_directory
        self.identity, self.config = identity, config
        self.ledger_directory = data_directory / "ledger"
        self.processes = {}
        """By name, the last incarnation of each process of `plan`."""
        self.plan = self.resize_process = None
        self._ports = VirtualPorts(first_port)
        self.apply_sizes(identity.cell_sizes)
        self.config_path = data_directory / CONFIG_FILE
        if identity.is_restored:
            command = prepare_local_stores(self.config, self.config_path, False, Loss.RESTORE, str)
        else:
            command = initialize_fleet(self.config)
        Process(simulation, "launcher").start(command)

    def list_processes(self, role):
        return [self.processes[spec.name] for spec in self.plan.processes if spec.role == role]

    def list_gateway_ports(self):
        return [int(url.rpartition(":")[2]) for url in self.plan.gateway_urls]

    def apply_sizes(self, sizes):
        """Write the files of `plas up`. Start, reload and stop processes to match them."""
        self.identity = replace(self.identity, cell_sizes=sizes)
        cell_count = sum(size.engine_count > 0 for size in sizes)
        topology = Topology(
            data_dir=self.data_directory,
            host=LOOPBACK,
            port=0,
            scheme="http",
            store_url="",
            engine_count=sum(size.engine_count for size in sizes),
            gateway_count=2,
            scheduler_count=2 * cell_count,
            engine_host_count=cell_count,
            engine_arguments=["--ledger-dir", str(self.ledger_directory)],
            log_level="info",
        )
        self.plan = ClusterPlan(topology, self.identity, self._ports, self.plan)
        # The children of `plas up` reload only at its signal.
        self.config = replace(self.config, cells=self.plan.cells, watch_files=False)
        write_json(self.data_directory / IDENTITY_FILE, self.identity)
        write_atomically(self.data_directory / CONFIG_FILE, encode_config(self.config))
        names = [spec.name for spec in self.plan.processes]
        for name, process in list(self.processes.items()):
            process.send_signal(signal.SIGHUP if name in names else signal.SIGTERM)
            if name not in names:
                del self.processes[name]
        for name in names:
            if name not in self.processes:
                self._start_process(name)

    def build_arguments(self, spec):
        return spec.arguments

    def restart_process(self, name, delay_s=RESTART_DELAY_S):
        self.processes[name].kill()
        self.simulation.call_at(self.simulation.now + delay_s, self._start_process, name)

    def start_resize(self, cell_count, shard_count, engine_count):
        """Take the steps of `plas resize --data-dir`, in a process that a fault can kill."""

        async def resize():
            previous_sizes = self.identity.cell_sizes
            sizes = plan_cell_sizes(previous_sizes, cell_count, shard_count, engine_count, None)
            await self._apply_sizes_outside_process(sizes)
            engine_counts = {cell: size.target_engine_count for cell, size in enumerate(sizes)}
            await resize_fleet(load_config(self.data_directory / CONFIG_FILE), engine_counts)
            sizes = self.identity.cell_sizes  # A reload can have changed the models.
            sizes = [replace(size, engine_count=size.target_engine_count) for size in sizes]
            stores = self.list_processes("store")
            await self._apply_sizes_outside_process(sizes)
            for store in stores:
                while store.is_alive and store not in self.processes.values():
                    await asyncio.sleep(0.1)
            for cell, size in enumerate(sizes):
                if not size.shard_count:
                    shutil.rmtree(self.data_directory / f"store-{cell}", ignore_errors=True)

        self.resize_process = Process(self.simulation, "resize").start(resize())

    async def _apply_sizes_outside_process(self, sizes):
        self.identity = replace(self.identity, cell_sizes=sizes)
        self.simulation.call_at(0.0, lambda: self.apply_sizes(self.identity.cell_sizes))
        await asyncio.sleep(0.1)

    def _start_process(self, name):
        spec = next((spec for spec in self.plan.processes if spec.name == name), None)
        if spec is None or (name in self.processes and self.processes[name].is_alive):
            return
        run, parser = COMMANDS[spec.role]
        process = self.processes[name] = Process(self.simulation, name)
        with patch("uvloop.run", process.start):
            run(parser.parse_args(self.build_arguments(spec)))
