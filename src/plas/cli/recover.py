"""Let a fleet serve again after a store has been restored, emptied or rolled back.

It reads every store, prints a plan, and fits the slot map to the data that is left. The stores must
be running. If it is interrupted, run it again.
"""

import argparse

import uvloop

from plas.admin.recover import RecoveryOptions, recover_fleet
from plas.admin.recovery_plan import Loss
from plas.cli.fleet_options import add_location_arguments
from plas.cli.options import parse_non_negative_int
from plas.deploy.data_directory import CONFIG_FILE
from plas.launcher.reload_status import find_launcher
from plas.runtime.config import ConfigError, load_config
from plas.runtime.logs import configure_logging


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_location_arguments(parser)
    parser.add_argument(
        "--accept-loss",
        action="store_true",
        help="apply a plan that loses acknowledged results, whose calls can then run again",
    )
    parser.add_argument(
        "--lost-cell",
        type=parse_non_negative_int,
        action="append",
        default=[],
        metavar="N",
        help="give up this cell's store instead of waiting for it; can be repeated",
    )


def run(arguments: argparse.Namespace) -> int:
    configure_logging("info")
    if arguments.config is None:
        try:
            find_launcher(arguments.data_dir)
        except ConfigError as error:
            raise ConfigError(f"{error}; start it with `plas up --clear-rollback`") from error
    config_path = arguments.config or arguments.data_dir / CONFIG_FILE
    options = RecoveryOptions(Loss.ANY if arguments.accept_loss else Loss.NONE, arguments.lost_cell)
    slot_map = uvloop.run(recover_fleet(load_config(config_path), config_path, options, print))
    if slot_map is not None:
        print("recovered; back up every cell now")
    elif arguments.accept_loss:
        print("no store needs a recovery")
    else:
        print("no store needs a recovery; after a restore by other tools, pass --accept-loss")
    return 0
