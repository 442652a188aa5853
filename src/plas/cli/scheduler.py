"""Run a scheduler, which owns some of a cell's shards."""

import argparse
import asyncio
import logging
import signal
import socket
from pathlib import Path

import uvloop

from plas.cli.node_config import load_node_config
from plas.deploy.policies import create_policy
from plas.protocol import rpc
from plas.protocol.wire import ToScheduler
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.garbage_collection import run_collections
from plas.runtime.ports import join_address
from plas.runtime.reload import start_reloading
from plas.runtime.security import (
    build_credentials,
    check_certificate,
    check_listen_address,
    is_certificate_valid,
    is_wildcard,
)
from plas.runtime.supervision import report_loop_error, supervise_task
from plas.runtime.tuning import tune_interpreter
from plas.scheduler.server.driver import SchedulerServer
from plas.scheduler.server.log_purger import LogPurger
from plas.scheduler.server.ownership import Ownership
from plas.scheduler.server.position_file import PositionFile, build_default_path
from plas.scheduler.server.startup import StartupCheck
from plas.scheduler.server.upgrade import MigrationGuard
from plas.scheduler.server.witness import CellWitness
from plas.store.connect import build_layout, create_store
from plas.store.interface import Store, StorePermanentError, StoreUnavailableError

HANDOVER_TIMEOUT_S = 10.0

logger = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True, help="the fleet's TOML file")
    parser.add_argument("--cell", type=int, default=0, help="index of the cell (default: 0)")
    parser.add_argument("--name", help="unique in the cell (default: the advertised address)")
    parser.add_argument("--listen", metavar="HOST:PORT", required=True)
    parser.add_argument(
        "--advertise",
        metavar="HOST:PORT",
        help="address by which other nodes reach this one (default: --listen, with the host name "
        "in place of 0.0.0.0 or ::)",
    )
    parser.add_argument(
        "--position-file",
        type=Path,
        metavar="FILE",
        help="record the store's progress here, so that an empty or rolled-back store stops the "
        "cell also after a restart of every node; keep it off the store's disk (default: a file in "
        "$STATE_DIRECTORY, or else beside --config)",
    )
    parser.add_argument(
        "--allow-model-rollback",
        action="store_true",
        help="apply the file's models at the start even if the fleet has replaced them, as SIGHUP "
        "does; use it only if the file cannot be stale",
    )


def run(arguments: argparse.Namespace) -> int:
    config = load_node_config(arguments.config, arguments.cell)
    check_listen_address(config, arguments.listen)
    tune_interpreter()
    try:
        uvloop.run(_serve(config, arguments))
    except* StorePermanentError as group:
        raise ConfigError(str(group.exceptions[0])) from None
    return 0


def resolve_advertised_address(address: str) -> str:
    """Every node of the cell connects to the result, so it is validated before it is stored."""
    try:
        host, port = rpc.split_address(address)
    except ValueError as error:
        raise ConfigError(f"--advertise: {error}") from error
    if port == 0:
        raise ConfigError(f"other nodes cannot connect to {address}; choose a port other than 0")
    return join_address(socket.gethostname() if is_wildcard(host) else host, port)


async def _open_store(
    config: ClusterConfig, arguments: argparse.Namespace, store: Store, server: SchedulerServer
) -> None:
    layout = build_layout(config, arguments.cell)
    guard = MigrationGuard(config, arguments.cell, arguments.listen, store)
    last_message = ""
    while True:
        try:
            await guard.wait_until_safe()
            await store.open(layout)
            return await server.slot_maps.synchronize()
        except StoreUnavailableError as error:
            if str(error) != last_message:
                last_message = str(error)
                logger.info("waiting for the store: %s", error)
            await asyncio.sleep(0.1)


async def _listen(
    config: ClusterConfig, arguments: argparse.Namespace, server: SchedulerServer
) -> asyncio.Server:
    try:
        return await rpc.serve(
            arguments.listen,
            build_credentials(
                config, arguments.cell, lambda: server.slot_maps.current.get_fleet_version()
            ),
            ToScheduler,
            server.receive_messages,
            server.forget_connection,
            server.accept_connection,
        )
    except OSError as error:
        raise ConfigError(f"cannot listen on {arguments.listen}: {error}") from error


def _check_own_certificate(config: ClusterConfig, cell: int, address: str) -> None:
    """Nodes connect to the advertised `address`, and to the addresses that the file lists."""
    hosts = (rpc.split_address(item)[0] for item in config.cells[cell].schedulers)
    if config.tls and not any(is_certificate_valid(config.tls, host) for host in hosts):
        check_certificate(config.tls, rpc.split_address(address)[0])


async def _serve(config: ClusterConfig, arguments: argparse.Namespace) -> None:
    address = resolve_advertised_address(arguments.advertise or arguments.listen)
    name = arguments.name or address
    _check_own_certificate(config, arguments.cell, address)
    store = create_store(config, arguments.cell)
    server = SchedulerServer(
        config, name, store, create_policy, arguments.cell, arguments.allow_model_rollback
    )
    server.monitor.address = address
    start_reloading(
        config,
        arguments.config,
        lambda: load_node_config(arguments.config, arguments.cell),
        server.apply_config,
        [rpc.split_address(address)[0]],
        server.monitor.config_check.set_reload_status,
        is_scheduler=True,
    )
    check = StartupCheck(config, arguments.cell, server.slot_maps, server.monitor)
    witness = CellWitness(config, arguments.cell, server.slot_maps)
    ownership = Ownership(
        server, store, check, name, address, len(config.cells[arguments.cell].schedulers)
    )
    position_file = PositionFile(
        arguments.position_file or build_default_path(arguments.config, arguments.cell, name),
        store,
        server.slot_maps,
        (config.fleet_id, arguments.cell),
        witness,
    )
    listener = None
    tasks: list[asyncio.Task[None]] = []
    try:
        await _open_store(config, arguments, store, server)
        position_file.report_positions()
        # Not earlier: a refused connection tells peers that the previous process has ended.
        listener = await _listen(config, arguments, server)
        # A scheduler that cannot keep its lease or commit must make way for the others.
        tasks += map(asyncio.create_task, (ownership.run(), server.run_commits()))
        jobs = (
            server.run_ticks,
            server.run_pacing,
            server.balancing.link.run,
            server.monitor.poll_store_status,
            server.traces.run,
            LogPurger(store, server.shards, server.slot_maps).run,
            position_file.run_updates,
            witness.run,
            lambda: run_collections(lambda: server.dropped_shard_count),
        )
        fatal_types = ConfigError, StorePermanentError
        tasks += (asyncio.create_task(supervise_task(job, fatal_types=fatal_types)) for job in jobs)
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(report_loop_error)

        def start_handover() -> None:
            ownership.is_stopping = True
            loop.call_later(HANDOVER_TIMEOUT_S, tasks[0].cancel)

        loop.add_signal_handler(signal.SIGTERM, start_handover)
        logger.info("scheduler %s serves on %s", name, arguments.listen)
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in done:
            if not task.cancelled():
                task.result()
                await ownership.remove_scheduler(name, ownership.incarnation)
    finally:
        check.close()
        for task in tasks:
            task.cancel()
        if listener is not None:
            listener.close()
        server.close_connections()
        position_file.close()
        await store.close()
        await server.traces.close()
