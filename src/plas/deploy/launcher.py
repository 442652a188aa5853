"""Runs a local cluster: writes its files, supervises it, and reports when it is ready."""

import os
import signal
import time
from collections.abc import Callable
from typing import Any

import httpx
import msgspec
import tomli_w

from plas.deploy.data_directory import (
    CONFIG_FILE,
    IDENTITY_FILE,
    Identity,
    write_atomically,
    write_json,
)
from plas.deploy.status_client import create_status_client, fetch_cluster_status
from plas.deploy.supervisor import Supervisor
from plas.deploy.topology import ClusterPlan, Topology
from plas.runtime.config import ClusterConfig
from plas.runtime.ports import PortReservations, join_address
from plas.runtime.security import build_credentials, check_listen_address

POLL_INTERVAL_S = 0.05


def encode_config(config: ClusterConfig) -> bytes:
    """TOML has no null, so unset values are left out."""

    def drop_nulls(value: Any) -> Any:
        if isinstance(value, dict):
            return {key: drop_nulls(item) for key, item in value.items() if item is not None}
        return [drop_nulls(item) for item in value] if isinstance(value, list | tuple) else value

    return tomli_w.dumps(drop_nulls(msgspec.to_builtins(config))).encode()


def is_serving(client: httpx.Client, url: str, engine_count: int) -> bool:
    try:
        status = fetch_cluster_status(client, url)
    except httpx.HTTPError:
        return False
    return bool(status["engine_count"] >= engine_count and not status["unavailable_shard_count"])


def watch_for_stop(parent_pid: int | None) -> Callable[[], bool]:
    """Return a function that tells whether a stop signal has arrived or the parent has ended."""
    received_signals: list[int] = []
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda number, _frame: received_signals.append(number))
    return lambda: bool(received_signals) or parent_pid not in (None, os.getppid())


def run_cluster(
    topology: Topology,
    identity: Identity,
    config: ClusterConfig,
    lock_fd: int,
    parent_pid: int | None,
) -> None:
    """Return once stopped. `config.cells` is replaced by the planned cells."""
    check_listen_address(config, join_address(topology.host, 0))
    build_credentials(config, 0)  # Fails here, not in every child, if a TLS file is unusable.
    operator_key = config.auth.operator_keys[0] if config.auth.operator_keys else None
    with (
        PortReservations() as ports,
        create_status_client(operator_key, config.tls.ca_file if config.tls else None) as client,
    ):
        plan = ClusterPlan(topology, identity, ports)
        config = msgspec.structs.replace(config, cells=plan.cells)
        write_json(topology.data_dir / IDENTITY_FILE, identity, sync=True)
        write_atomically(topology.data_dir / CONFIG_FILE, encode_config(config))
        should_stop = watch_for_stop(parent_pid)
        supervisor = Supervisor(topology.data_dir, plan.url, lock_fd)
        pending_urls = list(plan.gateway_urls)
        try:
            supervisor.start_children(plan.processes)
            while not should_stop():
                if pending_urls:
                    supervisor.check_startup()
                    while pending_urls and is_serving(
                        client, pending_urls[-1], topology.engine_count
                    ):
                        pending_urls.pop()
                    if not pending_urls:
                        print(f"ready {plan.url}", flush=True)
                supervisor.restart_dead_children()
                time.sleep(POLL_INTERVAL_S)
        finally:
            supervisor.stop_children()
