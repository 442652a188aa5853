"""A router and its engines, as child processes on loopback."""

import contextlib
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import msgspec

from plas.bench.peers.children import Child, fetch_list
from plas.bench.peers.dynamo import start_dynamo
from plas.bench.peers.engines import Fleet, deploy_engines
from plas.bench.peers.routers import DYNAMO_ROUTER_NAMES, RouterSettings, build_router_command
from plas.launcher.topology import LOOPBACK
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


def _start_router(
    stack: PortReservations,
    router: RouterSettings,
    fleet: Fleet,
    engine_urls: list[str],
    port: int,
    log_directory: Path,
) -> list[Child]:
    cache_tokens, metrics_port = ENGINE_PRESETS[fleet.engine_preset], stack.allocate_port(LOOPBACK)
    command = build_router_command(
        router, engine_urls, port, metrics_port, cache_tokens, fleet.time_scale
    )
    child = Child(stack, command, log_directory / f"{router.name}.log")
    child.wait_until_ready(partial(_has_all_workers, f"http://{LOOPBACK}:{port}", len(engine_urls)))
    return [child]


@contextlib.contextmanager
def deploy_peer(router: RouterSettings, fleet: Fleet, log_directory: Path) -> Iterator[Deployment]:
    """Yield once the router serves with all engines. Raises `ConfigError` if it does not start."""
    with deploy_engines(fleet, log_directory) as engines, PortReservations() as stack:
        start = start_dynamo if router.name in DYNAMO_ROUTER_NAMES else _start_router
        port = stack.allocate_port(LOOPBACK)
        children = start(stack, router, fleet, engines.urls, port, log_directory)
        processes = [("router", child.pid) for child in children]
        processes += [("engine", child.pid) for child in engines.children]
        yield Deployment(f"http://{LOOPBACK}:{port}", processes)
