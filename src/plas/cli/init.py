"""Initialize the stores of a new fleet, which its schedulers wait for.

It waits for the store of every cell in the file. It changes nothing in a fleet that has been used,
and fails if one of that fleet's stores is empty. `plas up` runs it at its first start.
"""

import argparse
from pathlib import Path

import uvloop

from plas.admin.initialize import initialize_fleet
from plas.runtime.config import load_config
from plas.runtime.logs import configure_logging


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True, help="the fleet's TOML file")


def run(arguments: argparse.Namespace) -> int:
    configure_logging("info")
    cells = uvloop.run(initialize_fleet(load_config(arguments.config)))
    print(f"initialized the cells {cells}" if cells else "the fleet is initialized already")
    return 0
