"""Run a cell's store: the SQLite server, or one member of replicated PostgreSQL.

A changed certificate applies without a restart.
"""

import argparse
import asyncio
import logging
import signal
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import uvloop

from plas.admin.adopt import adopt_store
from plas.admin.backup.commands import back_up_store
from plas.admin.backup.sets import check_backup_set
from plas.admin.recover import RecoveryOptions, recover_fleet
from plas.admin.recovery_plan import Loss
from plas.cli.node_config import load_node_config
from plas.cli.options import add_readiness_argument
from plas.deploy.data_directory import IDENTITY_FILE, lock_cluster
from plas.deploy.member.context import MemberContext
from plas.protocol.statistics import ConfigStatus
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.files import sync_path
from plas.runtime.ports import join_address
from plas.runtime.reload import start_reloading
from plas.runtime.security import build_credentials, check_listen_address
from plas.store.connect import build_layout, get_sqlite_address
from plas.store.interface import StorePermanentError, StoreUnavailableError
from plas.store.postgres.replication import REPLICATED_STORE
from plas.store.sqlite.server import serve_sqlite

logger = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True, help="the fleet's TOML file")
    parser.add_argument("--cell", type=int, default=0, help="index of the cell (default: 0)")
    parser.add_argument("--data-dir", type=Path, help="directory for the data")
    action = parser.add_mutually_exclusive_group()
    action.add_argument(
        "--clear-rollback",
        action="store_true",
        help="run `plas recover --accept-loss`, giving up each silent cell that the file "
        "omits or retires, and exit",
    )
    action.add_argument(
        "--adopt",
        action="store_true",
        help="give the data in your own PostgreSQL to this `secret` and `fleet_id`, and exit",
    )
    action.add_argument(
        "--backup-to",
        type=Path,
        metavar="DIR",
        help="copy the running store into this new data directory, and exit",
    )
    action.add_argument(
        "--check-backups",
        type=Path,
        nargs="+",
        metavar="DIR",
        help="check that these backups, one of each cell, can be restored together, and exit",
    )
    back_end = parser.add_mutually_exclusive_group()
    back_end.add_argument(
        "--listen",
        metavar="HOST:PORT",
        help="address of the SQLite server (default: the one in the cell's `store` URL)",
    )
    back_end.add_argument(
        "--member", metavar="NAME", help="run this one of the cell's `store_members`"
    )
    add_readiness_argument(parser, "the member could take part in a failover")


def run(arguments: argparse.Namespace) -> int:
    config = load_node_config(arguments.config, arguments.cell)
    is_replicated = config.cells[arguments.cell].store == REPLICATED_STORE
    try:
        if arguments.clear_rollback:
            options = RecoveryOptions(Loss.ANY, gives_up_retired_cells=True)
            uvloop.run(recover_fleet(config, arguments.config, options, print))
        elif arguments.adopt:
            uvloop.run(adopt_store(config, arguments.cell))
        elif arguments.check_backups:
            cells = check_backup_set(arguments.check_backups, config)
            print(f"the backups restore a fleet with the cells {cells}")
        elif arguments.data_dir is None:
            raise ConfigError("--data-dir is required")
        elif is_replicated and not arguments.member:
            raise ConfigError(
                f"cell {arguments.cell} has a replicated store, so --member is required"
            )
        elif arguments.readiness_listen and not arguments.member:
            raise ConfigError("--readiness-listen requires --member")
        elif (arguments.data_dir / IDENTITY_FILE).exists():
            raise ConfigError(
                f"{arguments.data_dir} holds a cluster, so use `plas up` or `plas backup`"
            )
        elif arguments.backup_to:
            back_up_store(
                config, arguments.cell, arguments.member, arguments.data_dir, arguments.backup_to
            )
        else:
            _serve(config, arguments)
    except (OSError, StorePermanentError, StoreUnavailableError) as error:
        raise ConfigError(f"store of cell {arguments.cell}: {error}") from error
    return 0


def _serve(config: ClusterConfig, arguments: argparse.Namespace) -> None:
    with lock_cluster(arguments.data_dir) as lock_fd:
        arguments.data_dir.chmod(0o700)
        sync_path(arguments.data_dir.resolve().parent)
        if arguments.member:
            uvloop.run(_run_member(config, arguments, lock_fd))
        else:
            uvloop.run(_run_sqlite(config, arguments))


def _start_certificate_renewal(
    config: ClusterConfig,
    host: str,
    on_status: Callable[[ConfigStatus], None],
    on_renewal: Callable[[], None] = lambda: None,
) -> None:
    """A store has no other setting that a reload changes, so it does not read the file again."""
    if config.tls is not None:
        start_reloading(config, None, lambda: config, lambda *_: on_renewal(), [host], on_status)


async def _run_sqlite(config: ClusterConfig, arguments: argparse.Namespace) -> None:
    address = arguments.listen or get_sqlite_address(config, arguments.cell)
    check_listen_address(config, address)
    layout = build_layout(config, arguments.cell)
    credentials = build_credentials(config, arguments.cell)
    config_status = ConfigStatus()

    def set_config_status(status: ConfigStatus) -> None:
        nonlocal config_status
        config_status = status

    host = urlsplit(config.cells[arguments.cell].store).hostname or ""
    _start_certificate_renewal(config, host, set_config_status)
    stop_event = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
    async with serve_sqlite(
        arguments.data_dir, address, credentials, layout, lambda: config_status.problem
    ):
        logger.info("serving the SQLite store in %s on %s", arguments.data_dir, address)
        await stop_event.wait()


async def _run_member(config: ClusterConfig, arguments: argparse.Namespace, lock_fd: int) -> None:
    try:
        from plas.deploy.member.supervisor import MemberSupervisor
    except ImportError as error:
        raise ConfigError(f"--member requires `pip install 'plas[postgres]'`: {error}") from error

    context = MemberContext(config, arguments.cell, arguments.member, arguments.data_dir)
    context.inherited_fds.append(lock_fd)
    check_listen_address(config, join_address(context.member.host, context.member.status_port))
    supervisor = MemberSupervisor(context)
    _start_certificate_renewal(
        config, context.member.host, supervisor.set_config_status, supervisor.renew_certificate
    )
    running = asyncio.create_task(supervisor.run(arguments.readiness_listen))

    def stop() -> None:
        if not running.cancelling():
            running.cancel()

    loop = asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGINT, stop)
    loop.add_signal_handler(
        signal.SIGTERM,
        lambda: loop.create_task(supervisor.drain()).add_done_callback(lambda _: stop()),
    )
    with suppress(asyncio.CancelledError):
        await running
