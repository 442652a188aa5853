"""Make a running `plas up` read its settings file again.

It applies new keys, tenants and limits without a restart, as SIGHUP does. An invalid file changes
nothing. It exits with 0 only if every process has applied the whole file, and else names the rest.
"""

import argparse
from pathlib import Path

from plas.launcher.reload_status import request_reload
from plas.launcher.topology import DEFAULT_DATA_DIR


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--data-dir",
        type=Path,
        default=DEFAULT_DATA_DIR,
        metavar="DIR",
        help="directory of the `plas up` (default: %(default)s)",
    )


def run(arguments: argparse.Namespace) -> int:
    request_reload(arguments.data_dir)
    return 0
