"""Runs one machine's roles, and samples their CPU time and their cell's counters."""

import json
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import httpx
import msgspec
import psutil

from plas.bench.history import Outage
from plas.deploy.data_directory import CONFIG_FILE, lock_cluster, read_process_list
from plas.deploy.status_client import create_status_client
from plas.launcher.cluster import watch_for_stop
from plas.launcher.supervisor import ProcessSpec, Supervisor
from plas.launcher.topology import split_evenly
from scripts.scale_out.fleet import (
    FIRST_GATEWAY_PORT,
    FIRST_SCHEDULER_PORT,
    STORE_PORT,
    Fleet,
    derive_key,
)
from scripts.scale_out.records import OUTAGES_FILE

SAMPLES_FILE = "samples.jsonl"
SAMPLE_INTERVAL_S = 10
POLL_INTERVAL_S = 0.25


def list_processes(fleet: Fleet, directory: Path, store_directory: Path) -> list[ProcessSpec]:
    host, cell = fleet.host, fleet.get_cell()
    specs = []

    def add_process(role, name, *options):
        arguments = ["--config", directory / CONFIG_FILE, "--cell", cell, *options]
        specs.append(ProcessSpec(role, name, cell, [str(argument) for argument in arguments]))

    if host == fleet.servers[cell]:
        add_process(
            "store", "store", "--data-dir", store_directory, f"--listen={host}:{STORE_PORT}"
        )
    first_engine_index = fleet.list_servers(cell).index(host) * fleet.engines_per_server
    for index in range(fleet.processes_per_role):
        engine_count = split_evenly(fleet.engines_per_server, fleet.processes_per_role, index)
        add_process(
            "engine",
            f"engine-{index}",
            f"--name={host}/{index}",
            f"--engines={engine_count}",
            f"--first-engine-index={first_engine_index}",
            f"--ledger-dir={directory / 'ledger'}",
        )
        first_engine_index += engine_count
        if host in fleet.list_control_servers(cell):
            port = FIRST_SCHEDULER_PORT + index
            add_process("scheduler", f"scheduler-{index}", f"--listen={host}:{port}")
            port = FIRST_GATEWAY_PORT + index
            add_process("gateway", f"gateway-{index}", f"--listen={host}:{port}")
    return specs


def take_sample(fleet: Fleet, directory: Path, client: httpx.Client) -> dict:
    cpu_s, memory_bytes = Counter(), 0
    for entry in read_process_list(directory).processes:
        with suppress(psutil.Error):
            process = psutil.Process(entry.pid)
            cpu_s[entry.role] += round(sum(process.cpu_times()[:2]), 2)
            memory_bytes += process.memory_info().rss
    sample = {
        "time_s": round(time.time(), 2),
        "cpu_s": cpu_s,
        "memory_mb": memory_bytes >> 20,
        "machine_cpu_percent": psutil.cpu_percent(),
    }
    if "store" in cpu_s and (status := fleet.fetch_cell_status(client)):
        sample["cell"] = {
            "engines": status["engine_count"],
            "live_programs": status["live_program_count"],
            "calls": status["counters"].get("calls_completed", 0),
            "epochs": sum(shard["epoch"] for shard in status["shards"]),
        }
    return sample


def record_outage(fleet: Fleet, directory: Path, started_at: float) -> None:
    outage = Outage("machine killed", fleet.host, started_at, time.time(), (f"{fleet.host}/",))
    with (directory / "results" / OUTAGES_FILE).open("ab") as file:
        file.write(msgspec.json.encode(outage) + b"\n")


def run_server(fleet: Fleet, directory: Path, store_directory: Path) -> None:
    """A second start records an outage, from the last heartbeat until the cell serves again."""
    should_stop, heartbeat_path = watch_for_stop(None), directory / "heartbeat"
    killed_at = heartbeat_path.stat().st_mtime if heartbeat_path.exists() else None
    with (
        lock_cluster(directory) as lock_fd,
        create_status_client(derive_key("operator"), None) as client,
        (directory / "results" / SAMPLES_FILE).open("a", buffering=1) as samples,
    ):
        supervisor, last_period = Supervisor(directory, "", lock_fd), None
        try:
            supervisor.start_children(list_processes(fleet, directory, store_directory))
            while not should_stop():
                time.sleep(POLL_INTERVAL_S)
                if killed_at is None:
                    heartbeat_path.touch()
                elif fleet.is_cell_serving(client):
                    record_outage(fleet, directory, killed_at)
                    killed_at = None
                # All machines sample at the same multiples of the interval.
                if last_period != (last_period := time.time() // SAMPLE_INTERVAL_S):
                    print(json.dumps(take_sample(fleet, directory, client)), file=samples)
                    supervisor.restart_dead_children()
        finally:
            supervisor.stop_children()
