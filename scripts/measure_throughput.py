"""Run `plas bench` against a fleet whose roles are on separate machines.

Start the same command on every machine, with that machine's --host. Each one starts its role at
--start-at, prints its measurements as one line of JSON, stops, and removes its data.
The machines authenticate each other with $PLAS_FLEET_SECRET.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import psutil
import tomli_w

from plas.bench.live.resources import measure_roles
from plas.cli.bench import TIME_SCALE
from plas.launcher.sizing import choose_fleet_size
from plas.launcher.topology import split_evenly
from scripts.scale_out.fleet import derive_key

STARTUP_S = 20
WARMUP_S = 15
SHUTDOWN_DELAY_S = 8
MEMBER_COUNT = 3
FIRST_PORTS = {"scheduler": 7100, "gateway": 8100}
FIRST_MEMBER_PORTS = {
    "postgres_port": 5400,
    "status_port": 7400,
    "etcd_peer_port": 2400,
    "etcd_client_port": 2300,
    "patroni_port": 8000,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="this machine")
    for role in ("store", "scheduler", "gateway", "engine", "client"):
        parser.add_argument(f"--{role}-machines", nargs="+", required=True, metavar="HOST")
    for name, default in (
        ("engines", 400),
        ("programs", 40_000),
        ("rate", 20_000),
        ("duration-s", 300),
        ("seed", 1),
    ):
        parser.add_argument(f"--{name}", type=int, default=default, help="default: %(default)s")
    for name in ("cells", "schedulers", "gateways", "engine-hosts"):
        parser.add_argument(f"--{name}", type=int, help="default: by --rate")
    parser.add_argument("--start-at", type=float, required=True, metavar="UNIX_TIME")
    parser.add_argument("--directory", type=Path, required=True, help="a new directory")
    parser.add_argument("--config", default="", metavar="TOML", help="further configuration")
    arguments = parser.parse_args()
    size = choose_fleet_size(arguments.rate, arguments.cells)
    arguments.cells = size.cell_count
    arguments.schedulers = arguments.schedulers or size.scheduler_count
    arguments.engine_hosts = arguments.engine_hosts or size.engine_host_count
    arguments.workers = arguments.gateways = arguments.gateways or size.gateway_count
    return arguments


def list_addresses(arguments: argparse.Namespace, role: str) -> list[str]:
    """Return the address of each process of `role`. Process i is in cell i modulo --cells."""
    hosts, count = getattr(arguments, f"{role}_machines"), getattr(arguments, f"{role}s")
    # The loss of a machine must not take all schedulers of a cell.
    run_length = arguments.cells if role == "scheduler" else 1
    return [
        f"{hosts[index // run_length % len(hosts)]}:{FIRST_PORTS[role] + index}"
        for index in range(count)
    ]


def describe_cell(arguments: argparse.Namespace, cell: int) -> dict:
    hosts = arguments.store_machines
    stride = len(hosts) // MEMBER_COUNT
    return {
        "store": "postgres",
        "schedulers": list_addresses(arguments, "scheduler")[cell :: arguments.cells],
        "store_members": [
            {"name": f"db{index}", "host": hosts[(cell + index * stride) % len(hosts)]}
            | {
                name: port + cell * MEMBER_COUNT + index
                for name, port in FIRST_MEMBER_PORTS.items()
            }
            for index in range(MEMBER_COUNT)
        ],
    }


def write_config(arguments: argparse.Namespace) -> Path:
    config = {
        "cells": [describe_cell(arguments, cell) for cell in range(arguments.cells)],
        "shard_count": arguments.schedulers // arguments.cells,
        "secret": derive_key("secret"),
        "time_scale": TIME_SCALE,
        "auth": {"api_keys": {derive_key("tenant"): "bench"}},
    }
    path = arguments.directory / "fleet.toml"
    path.write_text(tomli_w.dumps(config | tomllib.loads(arguments.config)))
    return path


def list_server_commands(arguments: argparse.Namespace) -> list[list]:
    """Return the arguments of `plas` for each server process of this machine."""
    config_path, commands = write_config(arguments), []

    def add_command(host: str, role: str, index: int, *options: object) -> None:
        if host == arguments.host:
            cell = index % arguments.cells
            commands.append([role, f"--config={config_path}", f"--cell={cell}", *options])

    for cell in range(arguments.cells):
        data_option = f"--data-dir={arguments.directory / 'store' / str(cell)}"
        for member in describe_cell(arguments, cell)["store_members"]:
            add_command(member["host"], "store", cell, f"--member={member['name']}", data_option)
    for role in FIRST_PORTS:
        for index, address in enumerate(list_addresses(arguments, role)):
            add_command(address.rpartition(":")[0], role, index, f"--listen={address}")
    first_indexes = [0] * arguments.cells
    for index in range(arguments.engine_hosts):
        count = split_evenly(arguments.engines, arguments.engine_hosts, index)
        add_command(
            arguments.engine_machines[index % len(arguments.engine_machines)],
            "engine",
            index,
            f"--name=host{index}",
            f"--engines={count}",
            f"--first-engine-index={first_indexes[index % arguments.cells]}",
            "--engine-preset=large-cache",
        )
        first_indexes[index % arguments.cells] += count
    return commands


def start_process(command: list, log_path: Path) -> subprocess.Popen:
    with log_path.open("ab") as log:
        return subprocess.Popen(
            [sys.executable, "-m", "plas", *map(str, command)], stdout=log, stderr=log
        )


def take_sample(processes: list[tuple[str, int]]) -> dict[str, float]:
    """Return this machine's cumulative counters."""
    cpu = psutil.cpu_times()
    return {
        "machine_cpu_us": 1e6 * (cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq),
        "steal_us": 1e6 * cpu.steal,
        "disk_bytes": psutil.disk_io_counters().write_bytes,
        **{f"{role}_cpu_us": 1e6 * usage.cpu_s for role, usage in measure_roles(processes).items()},
    }


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0.0, unix_s - time.time()))


def measure_servers(arguments: argparse.Namespace, commands: list[list]) -> dict:
    """Run `commands`, and return what this machine used per offered call."""
    processes = [
        (command[0], start_process(command, arguments.directory / f"{command[0]}.log"))
        for command in commands
    ]
    try:
        pids = [(role, process.pid) for role, process in processes]
        sleep_until(arguments.start_at + STARTUP_S + WARMUP_S)
        first = take_sample(pids)
        time.sleep(arguments.duration_s)
        last = take_sample(pids)
        memory_bytes = sum(usage.memory_bytes for usage in measure_roles(pids).values())
        free_gb = shutil.disk_usage(arguments.directory).free >> 30
        time.sleep(SHUTDOWN_DELAY_S)
    finally:
        for _, process in processes:
            process.kill()
            process.wait()
        time.sleep(1)  # The database servers end with their member.
        shutil.rmtree(arguments.directory / "store", ignore_errors=True)
    call_count = arguments.rate * arguments.duration_s
    per_call = {name: round((last[name] - first[name]) / call_count) for name in last}
    return {"per_offered_call": per_call, "memory_mb": memory_bytes >> 20, "free_disk_gb": free_gb}


def measure_clients(arguments: argparse.Namespace) -> dict:
    """Send this machine's share of the load, and return its figures."""
    report_path, log_path = arguments.directory / "report.json", arguments.directory / "bench.log"
    command = ["bench", f"--warmup-s={WARMUP_S}", f"--report={report_path}"]
    machines = arguments.client_machines
    index = machines.index(arguments.host)
    addresses = list_addresses(arguments, "gateway")[index :: len(machines)]
    command += [f"--url=http://{address}" for address in addresses]
    for name in ("rate", "programs", "workers"):
        command.append(f"--{name}={split_evenly(getattr(arguments, name), len(machines), index)}")
    seed = arguments.seed * len(machines) + index
    command += [f"--duration-s={arguments.duration_s}", f"--seed={seed}"]
    os.environ["PLAS_API_KEY"] = derive_key("tenant")
    sleep_until(arguments.start_at + STARTUP_S)
    if start_process(command, log_path).wait():
        sys.exit(log_path.read_text())
    report = json.loads(report_path.read_text())
    names = ("calls_per_s", "added_latency_ms", "mean_policy_queue_ms", "rejection_count", "roles")
    interval_p99_ms = {
        round(interval["end_s"]): round(interval["added_latency_p99_ms"] or 0)
        for interval in report["intervals"]
    }
    return {name: report[name] for name in names} | {"interval_p99_ms": interval_p99_ms}


def main() -> None:
    arguments = parse_arguments()
    arguments.directory.mkdir(mode=0o700, parents=True)
    sleep_until(arguments.start_at)
    if arguments.host in arguments.client_machines:
        result = measure_clients(arguments)
    else:
        result = measure_servers(arguments, list_server_commands(arguments))
    print(json.dumps(result))


if __name__ == "__main__":
    main()
