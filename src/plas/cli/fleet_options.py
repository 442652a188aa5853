"""The options by which a command finds a running fleet."""

import argparse
from pathlib import Path

from plas.launcher.topology import DEFAULT_DATA_DIR


def add_location_arguments(parser: argparse.ArgumentParser) -> None:
    location = parser.add_mutually_exclusive_group()
    location.add_argument(
        "--config", type=Path, metavar="FILE", help="the TOML file of a fleet of separate roles"
    )
    location.add_argument(
        "--data-dir",
        type=Path,
        default=DEFAULT_DATA_DIR,
        metavar="DIR",
        help="directory of a running `plas up` (default: %(default)s)",
    )
