"""Migrate a stopped fleet of release 0.3.0 or 0.4.0 that has several models.

It moves every program into the first model's cells. The stores must be running. If it is
interrupted, run it again. `plas up` runs it by itself.
"""

import argparse
from pathlib import Path

import uvloop

from plas.admin.migration.fleet import migrate_fleet
from plas.admin.recover import RecoveryOptions
from plas.runtime.config import load_config
from plas.runtime.logs import configure_logging


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True, help="the fleet's TOML file")


def run(arguments: argparse.Namespace) -> int:
    configure_logging("info")
    config = load_config(arguments.config)
    slot_map = uvloop.run(migrate_fleet(config, arguments.config, RecoveryOptions(), print))
    print("the fleet needs no further migration")
    cells = [cell for cell in range(len(config.cells)) if config.get_shard_count(cell)]
    if slot_map and (unused_cells := [cell for cell in cells if cell not in slot_map.cells]):
        print(
            f"the cells {unused_cells} have no programs; give them slots with `plas resize`, or "
            "set their `shard_count` to 0 and stop their stores and schedulers"
        )
    return 0
