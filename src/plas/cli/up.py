"""Run a local cluster in the foreground.

Prints `ready URL` once all engines serve, restarts processes that die, and stops them all on
SIGINT or SIGTERM. A changed --config file applies by itself. A later run on the same
data directory continues where this one ended.
"""

import argparse
import itertools
import math
import os
import secrets
import tomllib
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec

from plas.cli.options import (
    add_fleet_arguments,
    build_policy_settings,
    parse_non_negative_int,
    parse_positive_float,
    parse_positive_int,
)
from plas.cli.server_options import API_KEY_VARIABLE, add_server_arguments, format_server_arguments
from plas.deploy.data_directory import (
    CONFIG_FILE,
    IDENTITY_FILE,
    CellSize,
    Identity,
    StoreKind,
    lock_cluster,
    read_identity,
    write_json,
)
from plas.deploy.policies import check_policy_settings
from plas.launcher.cluster import ClusterDescription, run_cluster
from plas.launcher.external_cells import add_restored_cells, adopt_stored_cells
from plas.launcher.migration import adopt_cell_models
from plas.launcher.models import (
    ModelOptions,
    assign_models,
    check_server_resize,
    group_servers,
)
from plas.launcher.reload_status import SizeRequest
from plas.launcher.server_models import ServerModels
from plas.launcher.sizing import FleetSize, choose_fleet_size, choose_server_fleet_size
from plas.launcher.topology import (
    DEFAULT_DATA_DIR,
    DEFAULT_PORT,
    LOOPBACK,
    Topology,
    choose_process_count,
    count_usable_cores,
    split_evenly,
)
from plas.protocol.routing import choose_shard_count
from plas.runtime.config import ClusterConfig, ConfigError, LocalSettings, load_settings
from plas.runtime.reload import check_added_tenants, merge_reloaded_config
from plas.runtime.security import is_loopback


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_fleet_arguments(parser)
    add = parser.add_argument
    add("--engine-speeds", metavar="X,Y", help="relative speeds, cycled over the engines")
    add("--host", default=LOOPBACK, help="address of the gateways (default: %(default)s)")
    add(
        "--port",
        type=parse_non_negative_int,
        metavar="P",
        help="port that the gateways share; 0 picks a free one "
        f"(default: {DEFAULT_PORT}, or the next one that no local --server-url has)",
    )
    add(
        "--data-dir",
        type=Path,
        default=DEFAULT_DATA_DIR,
        metavar="DIR",
        help="directory for the store, logs and cluster.json (default: %(default)s)",
    )
    for option, description in (
        ("--gateways", "gateway processes (default: by engines and cores)"),
        ("--schedulers", "scheduler processes (default: by engines and cores)"),
        ("--engine-hosts", "engine host processes (default: by engines and cores)"),
        ("--cells", "cells at creation (default: 1)"),
        ("--shards", "shards per cell at creation (default: by engines)"),
    ):
        add(option, type=parse_positive_int, metavar="N", help=f"number of {description}")
    add(
        "--call-rate",
        type=parse_positive_float,
        metavar="N",
        help="peak calls per second, from which the five options above take their defaults",
    )
    add(
        "--store",
        metavar="sqlite|postgres|URL",
        help="`postgres` runs three replicated members; in a PostgreSQL URL, {cell} stands for "
        "the cell's index (default: as the directory was created, else sqlite)",
    )
    add("--ledger", action="store_true", help="record the engines' work in DIR/ledger")
    add(
        "--time-scale",
        type=parse_positive_float,
        default=1.0,
        metavar="X",
        help="run engines and policy timers X times faster (default: 1)",
    )
    add(
        "--retention-s",
        type=parse_positive_float,
        metavar="S",
        help="delete a program S wall seconds after it finished or went idle (default: never)",
    )
    add(
        "--config",
        type=Path,
        metavar="FILE",
        help="TOML file with batch_pause_s, [auth], [gateway], [limits], [models], [policy], "
        "[postgres_parameters], [tenants] or [tls]",
    )
    add(
        "--first-group-id",
        type=parse_positive_int,
        metavar="GID",
        help="run each process under its own group ID, counted from GID, so that firewall rules "
        "can tell them apart, as those of `plas chaos` do; requires root",
    )
    add(
        "--clear-rollback",
        action="store_true",
        help="first run `plas recover --accept-loss`, without the cells that no longer run",
    )
    add("--parent-pid", type=int, metavar="PID", help="stop once this parent process has ended")
    add_server_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    if arguments.server_url:
        arguments.engines = len(arguments.server_url)
    data_dir = arguments.data_dir.absolute()
    servers = ServerModels(arguments.server_url, os.environ.get(API_KEY_VARIABLE))
    with lock_cluster(data_dir) as lock_fd:
        if parse_store_kind(arguments.store) == "url":
            record_external_cells(arguments, data_dir)
        run_cluster(
            ClusterFiles(arguments, data_dir, servers),
            servers,
            lock_fd,
            arguments.parent_pid,
            arguments.clear_rollback,
        )
    return 0


def record_external_cells(arguments: argparse.Namespace, data_dir: Path) -> None:
    """The database can be older than `data_dir` after a restore, or have outlived a former one."""
    if (identity := read_identity(data_dir)) is None:
        identity = resolve_identity(arguments, data_dir, None)
        has_changed = adopt_stored_cells(identity, arguments.store)
    else:
        has_changed = arguments.clear_rollback and add_restored_cells(identity, arguments.store)
    if has_changed:
        write_json(data_dir / IDENTITY_FILE, identity, sync=True)


class ClusterFiles:
    """Reads the settings file and the data directory, at the start and at each reload."""

    def __init__(
        self, arguments: argparse.Namespace, data_dir: Path, servers: ServerModels
    ) -> None:
        self.settings_path: Path | None = arguments.config
        self._arguments = arguments
        self._data_dir = data_dir
        self._servers = servers

    def read_settings(self) -> LocalSettings:
        """Read the settings file, and ask the servers for their models."""
        path = self.settings_path
        if not path and read_last_config(self._data_dir).get("auth", {}).get("api_keys"):
            raise ConfigError(
                f"{self._data_dir} last ran with API keys; pass --config, with a file that has no "
                "`auth.api_keys` if you mean to turn authentication off"
            )
        settings = load_settings(path, LocalSettings) if path else LocalSettings()
        self._servers.refresh_all()
        return settings

    def describe_cluster(
        self,
        settings: LocalSettings,
        running_config: ClusterConfig | None = None,
        size_request: SizeRequest | None = None,
    ) -> ClusterDescription:
        arguments, data_dir = self._arguments, self._data_dir
        identity = resolve_identity(arguments, data_dir, size_request)
        options = ModelOptions(
            arguments.server_url, arguments.server_model, settings.models, self._servers.by_url
        )
        models = assign_models(identity, options, is_new=read_identity(data_dir) is None)
        config = build_config(arguments, msgspec.structs.replace(settings, models=models), identity)
        check_policy_settings(config.policy)
        # A backup does not know the tenants whose keys were added and removed after it.
        if running_config is None and not identity.is_restored:
            check_added_tenants(read_last_config(data_dir).get("tenants", {}).keys(), config)
        identity.is_restored = False
        config, restart_error = merge_reloaded_config(running_config or config, config)
        topology = build_topology(arguments, data_dir, identity, config)
        return ClusterDescription(settings, topology, identity, config, restart_error)


def read_last_config(data_dir: Path) -> dict[str, Any]:
    """The file is not validated, because another release can have written it."""
    path = data_dir / CONFIG_FILE
    return tomllib.loads(path.read_text("utf-8")) if path.exists() else {}


def parse_store_kind(store: str | None) -> StoreKind | None:
    match store:
        case None | "sqlite" | "postgres":
            return store
    if not store.startswith(("postgresql://", "postgres://")):
        raise ConfigError("--store must be sqlite, postgres or a postgresql:// URL")
    return "url"


def choose_size_by_rate(arguments: argparse.Namespace, cell_count: int) -> FleetSize | None:
    """Return None for simulated engines without `--call-rate`."""
    if urls := arguments.server_url:
        core_count = count_usable_cores()
        return choose_server_fleet_size(len(urls), arguments.call_rate, core_count, cell_count)
    return choose_fleet_size(arguments.call_rate, cell_count) if arguments.call_rate else None


def choose_layout(arguments: argparse.Namespace) -> tuple[int, int]:
    """Return the cells of a new cluster, and the shards of each."""
    cell_count, shard_count = arguments.cells or 1, 1
    if arguments.call_rate and not arguments.cells:
        cell_count = min(choose_fleet_size(arguments.call_rate).cell_count, arguments.engines)
    if size := choose_size_by_rate(arguments, cell_count):
        scheduler_count = arguments.schedulers or size.scheduler_count
        shard_count = min(scheduler_count, arguments.engines) // cell_count
    default_count = max(shard_count, choose_shard_count(arguments.engines // cell_count))
    return cell_count, arguments.shards or default_count


def resolve_identity(
    arguments: argparse.Namespace, data_dir: Path, size_request: SizeRequest | None
) -> Identity:
    """Return the stored identity, which the options must match, or else a new one."""
    store_kind = parse_store_kind(arguments.store)
    cell_count, shard_count = choose_layout(arguments)
    identity = read_identity(data_dir) or Identity(
        cell_count=cell_count,
        shard_count=shard_count,
        store_kind=store_kind or "sqlite",
        secret=secrets.token_hex(32),
        operator_key=secrets.token_hex(16),
        is_new=True,
    )
    adopt_cell_models(identity)
    if size_request is not None:
        if identity.cell_sizes != size_request.previous_sizes:
            raise ConfigError("a reload has changed the cells; run `plas resize` again")
        if arguments.server_url:
            check_server_resize(identity.cell_sizes, size_request.sizes)
        identity.cell_sizes = [msgspec.structs.replace(size) for size in size_request.sizes]
    identity.cell_sizes = identity.cell_sizes or [
        CellSize(identity.store_kind, identity.shard_count, 0, 0)
        for _ in range(identity.cell_count)
    ]
    active = [size for size in identity.cell_sizes if size.shard_count]
    if arguments.engines != identity.engines_option:
        identity.engines_option = arguments.engines
        for position, size in enumerate(active):
            engine_count = split_evenly(arguments.engines, len(active), position)
            size.engine_count = size.target_engine_count = engine_count
            size.model_engine_counts = {}
    for option, value, initial_value, stored_value in (
        ("--cells", arguments.cells, identity.cell_count, len(active)),
        ("--shards", arguments.shards, identity.shard_count, active[0].shard_count),
        ("--store", store_kind, identity.store_kind, active[0].store_kind),
    ):
        if value is None:
            continue
        if value not in (initial_value, stored_value, identity.size_options.get(option)):
            raise ConfigError(
                f"{option} is {value}, but {data_dir} was created with {option} {stored_value}; "
                "start it with that value, then run `plas resize`"
            )
        identity.size_options[option] = value
    uses_url = any(size.store_kind == "url" and size.engine_count for size in identity.cell_sizes)
    if uses_url and store_kind != "url":
        raise ConfigError(f"{data_dir} was created with a PostgreSQL URL; pass it as --store")
    return identity


def build_config(
    arguments: argparse.Namespace, settings: LocalSettings, identity: Identity
) -> ClusterConfig:
    """Return the configuration without cells. Policy options override the file's values."""
    auth = settings.auth
    if (auth.api_keys or auth.operator_keys) and not auth.find_plain_operator_key():
        operator_keys = [*auth.operator_keys, identity.operator_key]
        auth = msgspec.structs.replace(auth, operator_keys=operator_keys)
    policy = build_policy_settings(arguments, settings.policy)
    return ClusterConfig(
        cells=[],
        shard_count=identity.shard_count,
        initial_cell_count=identity.cell_count,
        secret=identity.secret,
        fleet_id=identity.fleet_id,
        model=next(iter(identity.served_models), ""),
        accepts_any_model_name=identity.accepts_any_name,
        time_scale=arguments.time_scale,
        retention_s=arguments.retention_s,
        **msgspec.structs.asdict(msgspec.structs.replace(settings, auth=auth, policy=policy)),
    )


def choose_default_port(server_urls: list[str]) -> int:
    """vLLM also listens on `DEFAULT_PORT` by default, so skip the ports of local servers."""
    server_ports = {
        url.port for url in map(urlsplit, server_urls) if is_loopback(url.hostname or "")
    }
    return next(port for port in itertools.count(DEFAULT_PORT) if port not in server_ports)


def build_topology(
    arguments: argparse.Namespace, data_dir: Path, identity: Identity, config: ClusterConfig
) -> Topology:
    sizes = [size for size in identity.cell_sizes if size.engine_count or size.shard_count]
    engine_count, cell_count = sum(size.engine_count for size in sizes), len(sizes)
    total_shard_count = sum(size.shard_count or 1 for size in sizes)
    for description, count in (
        ("the number of cells", cell_count),
        ("--engine-hosts", arguments.engine_hosts or 1),
    ):
        if max(engine_count, arguments.engines) < count:
            raise ConfigError(f"--engines ({engine_count}) is below {description} ({count})")
    for option in ("gateways", "schedulers", "engine_hosts"):
        count = getattr(arguments, option) or identity.cell_count
        if count < identity.cell_count:
            raise ConfigError(
                f"--{option.replace('_', '-')} ({count}) is below the number of cells "
                f"({identity.cell_count})"
            )
    engine_arguments = ["--engine-preset", arguments.engine_preset]
    engine_arguments += format_server_arguments(arguments)
    if arguments.engine_speeds:
        engine_arguments += [f"--engine-speeds={arguments.engine_speeds}"]
    if arguments.ledger:
        engine_arguments += ["--ledger-dir", str(data_dir / "ledger")]
    default_count = choose_process_count(engine_count, config.time_scale, cell_count)
    defaults = choose_size_by_rate(arguments, cell_count) or FleetSize(
        cell_count, default_count, default_count, default_count
    )

    def scale_count(count: int | None) -> int | None:
        """Keep an option's processes per cell when a resize has changed the number of cells."""
        return count and max(
            cell_count, math.ceil(count * cell_count / (arguments.cells or identity.cell_count))
        )

    return Topology(
        data_dir=data_dir,
        host=arguments.host,
        port=choose_default_port(arguments.server_url)
        if arguments.port is None
        else arguments.port,
        scheme="https" if config.tls else "http",
        store_url=arguments.store or "",
        engine_count=engine_count,
        gateway_count=scale_count(arguments.gateways) or defaults.gateway_count,
        scheduler_count=scale_count(arguments.schedulers)
        or min(defaults.scheduler_count, total_shard_count),
        engine_host_count=scale_count(arguments.engine_hosts) or defaults.engine_host_count,
        engine_arguments=engine_arguments,
        log_level=arguments.log_level,
        first_group_id=arguments.first_group_id,
        server_urls=group_servers(identity, arguments.server_url) if arguments.server_url else {},
    )
