"""A router and its engines, as child processes on loopback."""

import contextlib
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import msgspec

from plas.bench.peers.children import Child, fetch_list
from plas.bench.peers.engines import Fleet, deploy_engines
from plas.bench.peers.routers import RouterSettings, build_router_command
from plas.deploy.topology import LOOPBACK
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.runtime.ports import PortReservations


class Deployment(msgspec.Struct):
    url: str
    processes: list[tuple[str, int]]
    """Role and process ID."""


def _has_all_workers(url: str, engine_count: int) -> bool:
    """sglang-router serves before all of its workers have registered."""
    workers = fetch_list(f"{url}/workers", "workers")
    return bool(sum(worker["is_healthy"] for worker in workers) == engine_count)


@contextlib.contextmanager
def deploy_peer(router: RouterSettings, fleet: Fleet, log_directory: Path) -> Iterator[Deployment]:
    with deploy_engines(fleet, log_directory) as engines, PortReservations() as stack:
        port, metrics_port = stack.allocate_port(LOOPBACK), stack.allocate_port(LOOPBACK)
        cache_tokens = ENGINE_PRESETS[fleet.engine_preset]
        command = build_router_command(
            router, engines.urls, port, metrics_port, cache_tokens, fleet.time_scale
        )
        child = Child(stack, command, log_directory / f"{router.name}.log")
        url = f"http://{LOOPBACK}:{port}"
        child.wait_until_ready(partial(_has_all_workers, url, fleet.engine_count))
        engine_processes = [("engine", host.pid) for host in engines.children]
        yield Deployment(url, [("router", child.pid), *engine_processes])
