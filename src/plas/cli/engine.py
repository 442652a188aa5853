"""Run an engine host with simulated engines."""

import argparse
import random
import socket
from pathlib import Path

import uvloop

from plas.cli.options import parse_non_negative_int, parse_positive_float, parse_positive_int
from plas.cluster.config import ClusterConfig, ConfigError, load_config
from plas.engine.cost_model import ENGINE_PRESETS
from plas.engine.host import EngineHost
from plas.engine.process import run_until_stopped
from plas.engine.simulated import SimulatedEngine
from plas.protocol.engines import EngineSpec


def parse_speeds(text: str) -> list[float]:
    return [parse_positive_float(part) for part in text.split(",")]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True, help="the fleet's TOML file")
    parser.add_argument("--cell", type=int, default=0, help="index of the cell (default: 0)")
    parser.add_argument(
        "--name",
        default=socket.gethostname(),
        help="name of this host, unique in the fleet (default: the machine's)",
    )
    parser.add_argument(
        "--engines",
        type=parse_positive_int,
        default=1,
        metavar="N",
        help="number of simulated engines (default: %(default)s)",
    )
    parser.add_argument(
        "--first-engine-index",
        type=parse_non_negative_int,
        default=0,
        metavar="K",
        help="engine i starts in shard (K + i) modulo the shard count (default: %(default)s)",
    )
    parser.add_argument(
        "--engine-preset",
        choices=list(ENGINE_PRESETS),
        default="small-cache",
        help="size of each engine's cache (default: %(default)s)",
    )
    parser.add_argument(
        "--engine-speeds",
        type=parse_speeds,
        default=[1.0],
        metavar="X,...",
        help="speeds relative to the cost model, assigned in turn within each shard (default: 1)",
    )
    parser.add_argument(
        "--ledger-dir", type=Path, metavar="DIR", help="append the work of each attempt to a file"
    )
    parser.add_argument(
        "--drain-timeout-s",
        type=parse_positive_float,
        default=120.0,
        metavar="S",
        help="how long running calls may take to end after SIGTERM (default: %(default)s)",
    )


def run(arguments: argparse.Namespace) -> int:
    config = load_config(arguments.config)
    if not 0 <= arguments.cell < len(config.cells):
        raise ConfigError(
            f"--cell is {arguments.cell}, but {arguments.config} has {len(config.cells)} cells"
        )
    uvloop.run(_run_host(config, arguments))
    return 0


async def _run_host(config: ClusterConfig, arguments: argparse.Namespace) -> None:
    host = EngineHost(config, arguments.cell, arguments.name, arguments.ledger_dir)
    speeds = arguments.engine_speeds
    for index in range(arguments.engines):
        index_in_shard, shard = divmod(arguments.first_engine_index + index, config.shard_count)
        spec = EngineSpec(
            index,
            f"{arguments.name}/{index}",
            ENGINE_PRESETS[arguments.engine_preset],
            speeds[index_in_shard % len(speeds)],
        )
        host.add_engine(SimulatedEngine(spec, config.policy, random.Random()), shard)
    await run_until_stopped([host.run()], lambda: host.drain(arguments.drain_timeout_s))
