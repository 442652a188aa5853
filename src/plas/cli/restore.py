"""Verify a backup, and copy it to a new or empty data directory.

A restored cluster is another fleet, which can run beside the original. The backup of one store
joins the fleet whose configuration file starts it.
"""

import argparse

from plas.admin.backup.commands import restore_backup
from plas.cli import backup
from plas.runtime.logs import configure_logging


def add_arguments(parser: argparse.ArgumentParser) -> None:
    backup.add_arguments(parser)
    parser.add_argument(
        "--replace",
        action="store_true",
        help="keep the fleet ID and the ports of the original cluster, which must have stopped, "
        "so that the nodes which you started with its cluster.toml join the copy",
    )


def run(arguments: argparse.Namespace) -> int:
    configure_logging("info")
    restore_backup(arguments.backup, arguments.data_dir, arguments.replace)
    print(f"restored {arguments.backup} to {arguments.data_dir}")
    return 0
