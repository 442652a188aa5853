"""Check or finalize a rolling upgrade to this release.

A fleet keeps writing the previous release's formats, and can be rolled back, until --finalize.
Without that option, the command changes nothing, lists each node that is old or does not answer,
and exits with 1 if there is one.
"""

import argparse
import sys
from functools import partial

import uvloop

from plas.admin.upgrade import check_upgrade, finalize_upgrade
from plas.cli.fleet_options import add_location_arguments
from plas.cli.options import parse_non_negative_float
from plas.deploy.data_directory import CONFIG_FILE
from plas.protocol.versions import PROTOCOL_VERSION
from plas.runtime.config import load_config


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_location_arguments(parser)
    parser.add_argument(
        "--finalize",
        action="store_true",
        help="migrate the stores and start to use the new formats; this cannot be undone",
    )
    parser.add_argument(
        "--timeout-s",
        type=parse_non_negative_float,
        default=60.0,
        metavar="S",
        help="how long --finalize waits for old and absent nodes (default: %(default)g)",
    )


def run(arguments: argparse.Namespace) -> int:
    config = load_config(arguments.config or arguments.data_dir / CONFIG_FILE)
    fleet_version, obstacles = PROTOCOL_VERSION, list[str]()
    if arguments.finalize:
        uvloop.run(finalize_upgrade(config, arguments.timeout_s, partial(print, file=sys.stderr)))
    else:
        fleet_version, obstacles = uvloop.run(check_upgrade(config))
    print(f"the fleet version is {fleet_version or 'unknown'}", *obstacles, sep="\n")
    if fleet_version < PROTOCOL_VERSION and not obstacles:
        print(f"every node supports version {PROTOCOL_VERSION}; --finalize raises it")
    return 1 if obstacles else 0
