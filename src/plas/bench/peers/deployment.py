"""A peer router and its standalone engines, as child processes on loopback."""

import contextlib
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import TypeVar

import httpx
import msgspec

from plas.bench.peers.routers import LOOPBACK, RouterSettings, build_router_command
from plas.deploy.topology import split_evenly
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.runtime.children import PLAS_COMMAND, spawn_child
from plas.runtime.config import ConfigError
from plas.runtime.ports import PortReservations

START_TIMEOUT_S = 120.0

Result = TypeVar("Result")


class Fleet(msgspec.Struct, frozen=True):
    engine_count: int
    engine_preset: str
    time_scale: float
    engine_host_count: int


class Deployment(msgspec.Struct):
    url: str
    processes: list[tuple[str, int]]
    """Role and process ID."""


class _Child:
    def __init__(self, stack: contextlib.ExitStack, command: list[str], log_path: Path) -> None:
        log_path.unlink(missing_ok=True)
        self._log_path = log_path
        self.process: subprocess.Popen[bytes] = stack.enter_context(spawn_child(command, log_path))
        stack.callback(self.process.kill)

    def read_log(self) -> str:
        return self._log_path.read_text(errors="replace")

    def wait_until_ready(self, probe: Callable[[], Result | None]) -> Result:
        deadline = time.monotonic() + START_TIMEOUT_S
        while not (result := probe()):
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise ConfigError(f"{self._log_path.stem} did not start: {self.read_log()[-2000:]}")
            time.sleep(0.2)
        return result


def _read_engine_urls(child: _Child) -> list[str] | None:
    for line in child.read_log().splitlines(keepends=True):
        if line.startswith("ready ") and line.endswith("\n"):
            return line.split()[1:]
    return None


def _has_all_workers(url: str, engine_count: int) -> bool:
    """sglang-router serves before all of its workers have registered."""
    try:
        workers = httpx.get(f"{url}/workers", trust_env=False).json()["workers"]
    except (httpx.HTTPError, ValueError, KeyError):
        return False
    return bool(sum(worker["is_healthy"] for worker in workers) == engine_count)


@contextlib.contextmanager
def deploy_peer(router: RouterSettings, fleet: Fleet, log_directory: Path) -> Iterator[Deployment]:
    log_directory.mkdir(parents=True, exist_ok=True)
    with PortReservations() as stack:
        hosts = []
        for index in range(min(fleet.engine_host_count, fleet.engine_count)):
            engine_count = split_evenly(fleet.engine_count, fleet.engine_host_count, index)
            command = [*PLAS_COMMAND, "engine", f"--standalone={LOOPBACK}:0"]
            command += [f"--engines={engine_count}", f"--engine-preset={fleet.engine_preset}"]
            command += [f"--time-scale={fleet.time_scale}"]
            hosts.append(_Child(stack, command, log_directory / f"engine-{index}.log"))
        worker_urls = [
            url for host in hosts for url in host.wait_until_ready(partial(_read_engine_urls, host))
        ]
        port, metrics_port = stack.allocate_port(LOOPBACK), stack.allocate_port(LOOPBACK)
        cache_tokens = ENGINE_PRESETS[fleet.engine_preset]
        command = build_router_command(
            router, worker_urls, port, metrics_port, cache_tokens, fleet.time_scale
        )
        child = _Child(stack, command, log_directory / f"{router.name}.log")
        url = f"http://{LOOPBACK}:{port}"
        child.wait_until_ready(partial(_has_all_workers, url, fleet.engine_count))
        engine_processes = [("engine", host.process.pid) for host in hosts]
        yield Deployment(url, [("router", child.process.pid), *engine_processes])
