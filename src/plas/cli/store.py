"""Run a cell's store: the SQLite server, or one member of replicated PostgreSQL."""

import argparse
import asyncio
import logging
import signal
from pathlib import Path

import uvloop

from plas.cluster.config import ClusterConfig, ConfigError, load_config
from plas.cluster.security import build_credentials, check_listen_address
from plas.store.connect import get_sqlite_address
from plas.store.data_directory import lock_data_directory
from plas.store.interface import Layout, StoreRefusedError, StoreUnavailableError
from plas.store.sqlite_server import serve_sqlite

logger = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True, help="the fleet's TOML file")
    parser.add_argument("--cell", type=int, default=0, help="index of the cell (default: 0)")
    parser.add_argument("--data-dir", type=Path, required=True, help="directory for the data")
    parser.add_argument(
        "--listen",
        metavar="HOST:PORT",
        help="address of the SQLite server (default: the one in the cell's `store` URL)",
    )


def run(arguments: argparse.Namespace) -> int:
    config = load_config(arguments.config)
    if not 0 <= arguments.cell < len(config.cells):
        raise ConfigError(
            f"--cell is {arguments.cell}, but {arguments.config} has {len(config.cells)} cells"
        )
    with lock_data_directory(arguments.data_dir):
        uvloop.run(_run_sqlite(config, arguments))
    return 0


def _create_stop_event() -> asyncio.Event:
    stop_event = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
    return stop_event


async def _run_sqlite(config: ClusterConfig, arguments: argparse.Namespace) -> None:
    address = arguments.listen or get_sqlite_address(config, arguments.cell)
    check_listen_address(config, address)
    layout = Layout(arguments.cell, len(config.cells), config.shard_count)
    credentials = build_credentials(config, arguments.cell)
    stop_event = _create_stop_event()
    try:
        async with serve_sqlite(arguments.data_dir, address, credentials, layout):
            logger.info("serving the SQLite store in %s on %s", arguments.data_dir, address)
            await stop_event.wait()
    except (OSError, StoreRefusedError, StoreUnavailableError) as error:
        raise ConfigError(f"cannot serve {arguments.data_dir} on {address}: {error}") from error
