"""Back up the data directory of `plas up`, also while the cluster runs."""

import argparse
from pathlib import Path

from plas.admin.backup.commands import back_up_cluster
from plas.launcher.topology import DEFAULT_DATA_DIR
from plas.runtime.logs import configure_logging


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("backup", type=Path, metavar="BACKUP", help="directory of the backup")
    parser.add_argument(
        "--data-dir",
        type=Path,
        default=DEFAULT_DATA_DIR,
        metavar="DIR",
        help="data directory of the cluster (default: %(default)s)",
    )


def run(arguments: argparse.Namespace) -> int:
    configure_logging("info")
    back_up_cluster(arguments.data_dir, arguments.backup)
    print(f"backed up {arguments.data_dir} to {arguments.backup}")
    return 0
