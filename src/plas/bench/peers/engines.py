"""The servers that every router gets: standalone engines, or vLLM with a sleeping worker."""

import contextlib
import tempfile
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import msgspec

from plas.bench.peers.children import Child, fetch_list
from plas.bench.simulated_vllm.server import (
    build_server_command,
    unlink_host_caches,
    write_server_files,
)
from plas.bench.simulated_vllm.settings import WorkerSettings
from plas.launcher.topology import LOOPBACK, split_evenly
from plas.protocol.cost_model import ENGINE_PRESETS, HOST_TIER_PRESETS
from plas.runtime.children import PLAS_COMMAND
from plas.runtime.ports import PortReservations


class Fleet(msgspec.Struct, frozen=True):
    engine_count: int
    engine_preset: str = "small-cache"
    time_scale: float = 1.0
    engine_host_count: int = 1
    """The number of processes that standalone engines are divided among."""
    vllm_program: str | None = None
    """The `vllm` executable, or None for standalone engines."""
    vllm_arguments: list[str] = []


class Engines(msgspec.Struct):
    urls: list[str]
    children: list[Child]
    """With vLLM, there is one for each of `urls`."""


@contextlib.contextmanager
def deploy_engines(fleet: Fleet, log_directory: Path) -> Iterator[Engines]:
    """Yield once every engine serves. Raises `ConfigError` if one does not start."""
    log_directory.mkdir(parents=True, exist_ok=True)
    with PortReservations() as stack:
        if fleet.vllm_program is None:
            yield _start_standalone(stack, fleet, log_directory)
        else:
            yield _start_vllm(stack, fleet, fleet.vllm_program, log_directory)


def _start_standalone(stack: PortReservations, fleet: Fleet, log_directory: Path) -> Engines:
    hosts = []
    tier = HOST_TIER_PRESETS.get(fleet.engine_preset)
    # Only the engines of one process share a store.
    host_count = 1 if tier and tier.is_shared else fleet.engine_host_count
    for index in range(min(host_count, fleet.engine_count)):
        engine_count = split_evenly(fleet.engine_count, host_count, index)
        command = [*PLAS_COMMAND, "engine", f"--standalone={LOOPBACK}:0"]
        command += [f"--engines={engine_count}", f"--engine-preset={fleet.engine_preset}"]
        command += [f"--time-scale={fleet.time_scale}", "--log-level=debug"]  # Logs their lag.
        hosts.append(Child(stack, command, log_directory / f"engine-{index}.log"))
    urls = [url for host in hosts for url in host.wait_until_ready(host.read_ready_urls)]
    return Engines(urls, hosts)


def _start_vllm(
    stack: PortReservations, fleet: Fleet, program: str, log_directory: Path
) -> Engines:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="plas-vllm-")))
    write_server_files(directory)
    stack.callback(unlink_host_caches, directory)
    preset = fleet.engine_preset
    settings = WorkerSettings(
        ENGINE_PRESETS[preset], fleet.time_scale, HOST_TIER_PRESETS.get(preset)
    )
    engines = Engines([], [])
    for index in range(fleet.engine_count):
        port = stack.allocate_port(LOOPBACK)
        command = build_server_command(
            program, directory, LOOPBACK, port, settings, fleet.vllm_arguments
        )
        engines.children.append(Child(stack, command, log_directory / f"vllm-{index}.log"))
        engines.urls.append(f"http://{LOOPBACK}:{port}")
    for child, url in zip(engines.children, engines.urls, strict=True):
        child.wait_until_ready(partial(fetch_list, f"{url}/v1/models", "data"))
    return engines
