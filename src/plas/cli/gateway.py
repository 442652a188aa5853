"""Run a gateway: the HTTP APIs in front of the schedulers.

SIGTERM stops accepting requests and exits once the open ones are answered. SIGINT exits at once.
Changed keys, limits and certificates apply without a restart.
"""

import argparse
import asyncio
import logging
import signal
from hashlib import blake2b
from pathlib import Path

import uvloop

from plas.cli.node_config import load_node_config
from plas.gateway.server import build_gateway, listen, serve
from plas.protocol.statistics import ConfigStatus
from plas.runtime.config import ClusterConfig
from plas.runtime.garbage_collection import run_collections
from plas.runtime.reload import start_reloading
from plas.runtime.supervision import report_loop_error
from plas.runtime.tuning import tune_interpreter

DEFAULT_ADDRESS = "127.0.0.1:8000"

logger = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True, help="the fleet's TOML file")
    parser.add_argument("--cell", type=int, default=0, help="default: %(default)s")
    parser.add_argument(
        "--listen",
        action="append",
        metavar="HOST:PORT",
        help=f"can be repeated; default: {DEFAULT_ADDRESS}",
    )
    parser.add_argument(
        "--reuse-port", action="store_true", help="share the ports with other gateways"
    )


def run(arguments: argparse.Namespace) -> int:
    config = load_node_config(arguments.config, arguments.cell)
    uvloop.run(_run_gateway(config, arguments))
    return 0


async def _run_gateway(config: ClusterConfig, arguments: argparse.Namespace) -> None:
    drain_requested = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, drain_requested.set)
    gateway = build_gateway(config, arguments.cell)
    addresses = arguments.listen or [DEFAULT_ADDRESS]

    def set_config_status(status: ConfigStatus) -> None:
        gateway.owners.cells.own_link.directory.config_status = status

    start_reloading(
        config,
        arguments.config,
        lambda: load_node_config(arguments.config, arguments.cell),
        lambda reloaded, _is_requested: gateway.apply_config(reloaded),
        own_hosts=[None],
        on_status=set_config_status,
    )
    ports = await listen(gateway, addresses, arguments.reuse_port)
    if arguments.reuse_port:
        gateway.owners.cells.own_link.directory.listener_id = _build_listener_id(addresses, ports)
    logger.info("listening on %s", ", ".join(addresses))
    tune_interpreter()
    asyncio.get_running_loop().set_exception_handler(report_loop_error)
    await serve(gateway, drain_requested, [*gateway.monitors, run_collections])


def _build_listener_id(addresses: list[str], ports: list[int]) -> str:
    """Return a value that is equal only for the same addresses in one network namespace."""
    try:
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        namespace = Path("/proc/self/ns/net").readlink()
    except OSError:
        return ""
    identity = f"{boot_id} {namespace} {sorted(zip(addresses, ports, strict=True))}"
    return blake2b(identity.encode(), digest_size=8).hexdigest()
