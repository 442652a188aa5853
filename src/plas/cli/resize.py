"""Add or remove cells, shards and engines of a running fleet.

It returns when all data has moved. If it is interrupted, the fleet keeps serving; run it again.
With --config, each cell gets the shards that the file states, and programs in proportion to the
capacity of its engines.
"""

import argparse
import sys

import uvloop

from plas.admin.resize_connection import resize_fleet
from plas.cli.fleet_options import add_location_arguments
from plas.cli.options import parse_positive_int
from plas.launcher.resize import resize_local_cluster
from plas.runtime.config import ConfigError, load_config
from plas.runtime.logs import configure_logging


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_location_arguments(parser)
    for option, description in (
        ("--cells", "number of cells"),
        ("--shards", "shards per cell (default: unchanged, or as the engines require)"),
        ("--engines", "engines per model"),
    ):
        parser.add_argument(option, type=parse_positive_int, metavar="N", help=description)
    parser.add_argument(
        "--model", metavar="NAME", help="the model to which --engines applies (default: each)"
    )
    parser.add_argument(
        "--store", choices=("sqlite", "postgres"), help="move to cells with this kind of store"
    )


def run(arguments: argparse.Namespace) -> int:
    configure_logging("info")
    size = (arguments.model, arguments.cells, arguments.shards, arguments.engines, arguments.store)
    if arguments.config is None:
        moved_count = resize_local_cluster(arguments.data_dir, *size)
    elif any(size):
        raise ConfigError(
            "--model, --cells, --shards, --engines and --store require --data-dir; with --config, "
            "set each cell's shard_count in the file"
        )
    else:
        _, moved_count = uvloop.run(resize_fleet(load_config(arguments.config)))
        print("back up every cell now: earlier backups may not fit later ones", file=sys.stderr)
    print(f"resized; {moved_count:,} programs moved")
    return 0
