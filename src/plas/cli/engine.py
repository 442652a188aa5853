"""Run engines: simulated ones, or adapters of real servers.

With --config, the engines start in the shards of --cell, and serve any shard that needs them. With
--standalone, each simulated engine serves HTTP by itself, first come first served, so that another
router can be measured in front of them. Changed keys and limits apply without a restart.
"""

import argparse
import asyncio
import itertools
import random
import socket
from collections.abc import Callable
from pathlib import Path

import uvloop

from plas.cli.node_config import load_node_config
from plas.cli.options import (
    add_preset_argument,
    add_readiness_argument,
    parse_address,
    parse_non_negative_int,
    parse_positive_float,
    parse_positive_int,
    parse_speeds,
)
from plas.cli.server_options import (
    add_discovery_arguments,
    add_server_arguments,
    build_discovery_source,
    build_server_settings,
)
from plas.engine.clock import ModelClock
from plas.engine.discovery.source import Source
from plas.engine.host.process import run_until_stopped
from plas.engine.host.server import EngineHost
from plas.engine.simulated.context_store import create_shared_store
from plas.engine.simulated.engine import SimulatedEngine
from plas.protocol.cost_model import ENGINE_PRESETS, HOST_TIER_PRESETS
from plas.protocol.engines import SIMULATED_MODEL, EngineSpec
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.ports import join_address
from plas.runtime.reload import start_reloading
from plas.runtime.security import is_loopback


def parse_loopback_address(text: str) -> tuple[str, int]:
    host, port = parse_address(text)
    if not is_loopback(host):
        raise argparse.ArgumentTypeError(
            f"standalone engines have no authentication, so {host!r} must be a loopback address"
        )
    return host, port


def add_arguments(parser: argparse.ArgumentParser) -> None:
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--config", type=Path, help="the fleet's TOML file")
    mode.add_argument(
        "--standalone",
        type=parse_loopback_address,
        metavar="HOST:PORT",
        help="engine i listens on PORT + i, or on a free port if PORT is 0; prints `ready URL...`",
    )
    parser.add_argument("--cell", type=int, default=0, help="index of the cell (default: 0)")
    parser.add_argument(
        "--name",
        default=socket.gethostname(),
        help="name of this host, unique in the fleet (default: the machine's)",
    )
    parser.add_argument(
        "--first-engine-index",
        type=parse_non_negative_int,
        default=0,
        metavar="K",
        help="engine i starts in shard (K + i) // G modulo the shard count (default: %(default)s)",
    )
    # Above 1, a shard sends its prompts to fewer hosts, but the loss of a host takes more of its
    # engines. Raise it if each cell has more than six hosts. See journal/time-budget.md.
    parser.add_argument(
        "--engines-per-shard",
        type=parse_positive_int,
        default=1,
        metavar="G",
        help="number of consecutive engines that start in one shard (default: %(default)s)",
    )
    add_preset_argument(parser)
    parser.add_argument(
        "--engine-speeds",
        type=parse_speeds,
        default=[1.0],
        metavar="X,...",
        help="speeds relative to the cost model, assigned in turn within each shard (default: 1)",
    )
    parser.add_argument(
        "--time-scale",
        type=parse_positive_float,
        metavar="X",
        help="with --standalone: run X times faster (default: 1)",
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
    parser.add_argument(
        "--engines",
        type=parse_positive_int,
        metavar="N",
        help="number of simulated engines, required to simulate a --server-model (default: 1)",
    )
    add_readiness_argument(parser, "the host serves")
    add_server_arguments(parser)
    add_discovery_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    source = build_discovery_source(arguments)
    has_engines = arguments.server_url or source or arguments.engines or arguments.standalone
    if arguments.server_model is not None and not has_engines:
        raise ConfigError(
            "--server-model requires --server-url, --server-dns or --server-selector; to answer "
            f"for {arguments.server_model!r} with the random text of simulated engines, pass "
            "--engines"
        )
    arguments.engines = arguments.engines or 1
    if arguments.standalone:
        if arguments.server_url or arguments.ledger_dir or arguments.readiness_listen:
            raise ConfigError(
                "--server-url and --ledger-dir require --config, not --standalone, and so does "
                "--readiness-listen"
            )
        uvloop.run(_run_standalone(arguments))
        return 0
    if arguments.time_scale:
        raise ConfigError("--time-scale requires --standalone; a fleet's is in its configuration")
    config = load_node_config(arguments.config, arguments.cell)
    uvloop.run(_run_host(config, arguments, source))
    return 0


def _build_spec(arguments: argparse.Namespace, index: int, shard_count: int) -> EngineSpec:
    group_index, offset = divmod(arguments.first_engine_index + index, arguments.engines_per_shard)
    index_in_shard = group_index // shard_count * arguments.engines_per_shard + offset
    cache_tokens = arguments.server_cache_tokens or ENGINE_PRESETS[arguments.engine_preset]
    speed = arguments.engine_speeds[index_in_shard % len(arguments.engine_speeds)]
    host_tier = HOST_TIER_PRESETS.get(arguments.engine_preset)
    name = f"{arguments.name}/{index}"
    model = arguments.server_model or SIMULATED_MODEL
    return EngineSpec(
        index, name, cache_tokens, speed, host_tier=host_tier, model=model, cell=arguments.cell
    )


async def _run_host(
    config: ClusterConfig, arguments: argparse.Namespace, source: Source | None
) -> None:
    host = EngineHost(
        config,
        arguments.cell,
        arguments.name,
        0 if source else len(arguments.server_url) or arguments.engines,
        arguments.ledger_dir,
        arguments.server_url,
        arguments.first_engine_index,
        arguments.engines_per_shard,
    )
    shard_count = config.get_shard_count(arguments.cell) or 1
    services, is_ready = [host.run], host.is_serving
    config_handlers: list[Callable[[ClusterConfig], None]] = []
    servers = None
    if arguments.server_url or source:
        # The adapter loads NumPy and ZeroMQ, which a host of simulated engines does not need.
        from plas.engine.adapter.fleet_model import FleetModel
        from plas.engine.adapter.server_driver import ServerDriver
        from plas.engine.discovery.servers import DiscoveredServers

        model = FleetModel(arguments.server_model, host.list_fleet_models)

        def create_driver(config: ClusterConfig, index: int, url: str) -> ServerDriver:
            spec = _build_spec(arguments, index, shard_count)
            settings = build_server_settings(arguments, url)
            return ServerDriver(host, config, spec=spec, settings=settings, model=model)

        def update_expected_servers() -> None:
            engines = (driver.list_engines().items() for driver in listed_drivers)
            host.set_expected_servers(dict(itertools.chain(*engines)))

        listed_drivers = [create_driver(config, *item) for item in enumerate(arguments.server_url)]
        for driver in listed_drivers:
            driver.on_rank_change = update_expected_servers
        drivers: list[ServerDriver | DiscoveredServers] = [*listed_drivers]
        if source:
            timeout_s = arguments.drain_timeout_s
            servers = DiscoveredServers(host, config, source, create_driver, timeout_s)
            drivers, is_ready = [servers], servers.is_ready
        services += (driver.run for driver in drivers)
        config_handlers += (driver.apply_config for driver in drivers)
    else:
        store = create_shared_store(HOST_TIER_PRESETS.get(arguments.engine_preset))
        for index in range(arguments.engines):
            spec = _build_spec(arguments, index, shard_count)
            host.add_engine(SimulatedEngine(spec, config.policy, random.Random(), None, store))
    if arguments.readiness_listen:
        from plas.runtime.readiness import serve_readiness

        services.append(lambda: serve_readiness(arguments.readiness_listen, is_ready))

    def apply_config(reloaded: ClusterConfig, _is_requested: bool) -> None:
        host.prompts.set_limit(reloaded.limits.prompt_cache_bytes)
        for handle_config in config_handlers:
            handle_config(reloaded)

    async def drain_host() -> None:
        if servers is not None:
            await servers.hand_over()
        await host.drain(arguments.drain_timeout_s)

    path = arguments.config
    start_reloading(
        config,
        path,
        lambda: load_node_config(path, arguments.cell),
        apply_config,
        on_status=host.set_config_status,
    )
    await run_until_stopped([run_service() for run_service in services], drain_host)


async def _run_standalone(arguments: argparse.Namespace) -> None:
    # A host of a fleet loads no benchmark code.
    from plas.bench.standalone import StandaloneEngine, send_streams

    host, first_port = arguments.standalone
    clock = ModelClock(arguments.time_scale or 1.0)
    engines, urls = [], []
    store = create_shared_store(HOST_TIER_PRESETS.get(arguments.engine_preset))
    for index in range(arguments.engines):
        engine = StandaloneEngine(_build_spec(arguments, index, 1), clock, store)
        port = await engine.server.listen(join_address(host, first_port and first_port + index))
        engines.append(engine)
        urls.append(f"http://{join_address(host, port)}")

    async def serve_engines() -> None:
        print("ready", *urls, flush=True)
        await send_streams(engines)

    async def drain_engines() -> None:
        await asyncio.gather(*(item.server.drain(arguments.drain_timeout_s) for item in engines))

    await run_until_stopped([serve_engines()], drain_engines)
