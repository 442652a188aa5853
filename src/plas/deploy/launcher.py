"""Runs a local cluster: writes its files, supervises and reloads it, and reports readiness."""

import logging
import math
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

import httpx
import msgspec
import tomli_w
import uvloop

from plas.deploy.data_directory import (
    CONFIG_FILE,
    IDENTITY_FILE,
    Identity,
    read_json,
    write_atomically,
    write_json,
)
from plas.deploy.reload_status import write_reload_status
from plas.deploy.server_models import ServerModels
from plas.deploy.status_client import create_status_client, fetch_cluster_status
from plas.deploy.supervisor import Supervisor
from plas.deploy.topology import ClusterPlan, Topology
from plas.runtime.config import ClusterConfig, ConfigError, ModelSettings
from plas.runtime.ports import PortReservations, join_address
from plas.runtime.reload import merge_reloaded_config
from plas.runtime.security import build_credentials, check_listen_address
from plas.store.connect import clear_rollback

POLL_INTERVAL_S = 0.05
SERVER_ENROLMENT_TIMEOUT_S = 5.0
"""How long after its first real server serves a cluster is ready without the other servers."""
NEW_PROCESS_TIMEOUT_S = 30.0
"""How long a reload waits for the processes that it has added before it stops the removed ones."""

ClusterLoader = Callable[[bool], tuple[Topology, Identity, ClusterConfig]]
"""Reads the data directory and, given True, the settings. The configuration has no cells yet."""

logger = logging.getLogger(__name__)


def encode_config(config: ClusterConfig) -> bytes:
    """TOML has no null, so unset values are left out."""

    def drop_nulls(value: Any) -> Any:
        if isinstance(value, dict):
            return {key: drop_nulls(item) for key, item in value.items() if item is not None}
        return [drop_nulls(item) for item in value] if isinstance(value, list | tuple) else value

    return tomli_w.dumps(drop_nulls(msgspec.to_builtins(config))).encode()


def is_serving(
    client: httpx.Client, url: str, engine_count: int, needs_all_shards: bool = True
) -> bool:
    try:
        status = fetch_cluster_status(client, url)
    except httpx.HTTPError:
        return False
    has_shards = not (needs_all_shards and status["unavailable_shard_count"])
    return bool(status["engine_count"] >= engine_count and has_shards)


def count_expected_engines(client: httpx.Client, plan: ClusterPlan) -> int:
    """Leave out the cells that an interrupted resize has started, but that are not in the map."""
    try:
        cells = fetch_cluster_status(client, plan.url, "local")["cells"]
    except httpx.HTTPError:
        return plan.topology.engine_count
    mapped_cells = {index for index, cell in enumerate(cells) if cell["shard_count"]}
    hosts = (host for host in plan.placements.values() if host.cell not in mapped_cells)
    return plan.topology.engine_count - sum(host.engine_count for host in hosts)


def fetch_models(client: httpx.Client, url: str) -> list[dict[str, Any]]:
    """Return the models that the gateway at `url` routes to, or none if it does not answer."""
    try:
        return list(fetch_cluster_status(client, url, "local")["models"])
    except httpx.HTTPError:
        return []


def has_configured_models(client: httpx.Client, url: str, config: ClusterConfig) -> bool:
    models = fetch_models(client, url)
    listed = {
        model["name"]: ModelSettings(model["aliases"], model["is_retired"])
        for model in models
        if not model["accepts_any_name"]
    }
    expected = {name: ModelSettings() for name in config.group_cells_by_model()} | config.models
    return {model["name"] for model in models} == expected.keys() and (
        config.models.items() <= listed.items() <= expected.items()
    )


def watch_for_stop(parent_pid: int | None) -> Callable[[], bool]:
    """Return a function that tells whether a stop signal has arrived or the parent has ended."""
    received_signals: list[int] = []
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda number, _frame: received_signals.append(number))
    return lambda: bool(received_signals) or parent_pid not in (None, os.getppid())


class Launcher:
    """Starts the cluster that `load_cluster` describes, and calls it again at each SIGHUP."""

    def __init__(
        self,
        load_cluster: ClusterLoader,
        servers: ServerModels,
        ports: PortReservations,
        lock_fd: int,
    ) -> None:
        topology, identity, config = load_cluster(True)
        check_listen_address(config, join_address(topology.host, 0))
        build_credentials(config, 0)  # Fails here, not in every child, if a TLS file is unusable.
        self._load_cluster = load_cluster
        self._servers = servers
        self._ports = ports
        self._data_dir = topology.data_dir
        self._is_reload_requested = False
        self._adopt_plan(ClusterPlan(topology, identity, ports), identity, config)
        self._supervisor = Supervisor(topology.data_dir, self._plan.url, lock_fd)

    def run(self, should_stop: Callable[[], bool], clears_rollback: bool) -> None:
        had_terminal = sys.stderr.isatty()
        signal.signal(signal.SIGHUP, self._request_reload)
        write_reload_status(self._data_dir, 0.0)
        try:
            if clears_rollback:
                self._clear_rollback()
            self._supervisor.start_children(self._plan.processes)
            threading.Thread(target=self._servers.wait_for_late_servers, daemon=True).start()
            if "" in self._config.group_cells_by_model():
                self._record_stored_model(should_stop)
            self._wait_until_ready(should_stop)
            # Closing the terminal sends SIGHUP too, and must not leave the cluster running.
            while not should_stop() and sys.stderr.isatty() == had_terminal:
                if self._is_reload_requested:
                    self._reload(should_stop)
                self._place_late_servers(should_stop)
                self._supervisor.restart_dead_children()
                self._supervisor.drain_removed_children()
                time.sleep(POLL_INTERVAL_S)
        finally:
            self._supervisor.stop_children()

    def _clear_rollback(self) -> None:
        """Start only the stores, because a scheduler exits while its store records a rollback."""
        self._supervisor.start_children([p for p in self._plan.processes if p.role == "store"])
        for cell in {process.cell for process in self._plan.processes}:
            uvloop.run(clear_rollback(self._config, cell))

    def _request_reload(self, _signal_number: int, _frame: object) -> None:
        self._is_reload_requested = True

    def _adopt_plan(self, plan: ClusterPlan, identity: Identity, config: ClusterConfig) -> None:
        config = msgspec.structs.replace(config, cells=plan.cells)
        config.check_models()
        write_json(self._data_dir / IDENTITY_FILE, identity, sync=True)
        write_atomically(self._data_dir / CONFIG_FILE, encode_config(config), sync=True)
        self._plan, self._config = plan, config

    def _create_client(self) -> httpx.Client:
        auth, tls = self._config.auth, self._config.tls
        return create_status_client(
            next(iter(auth.operator_keys), None), tls.ca_file if tls else None
        )

    def _supervise_until(self, condition: Callable[[], bool], timeout_s: float = math.inf) -> None:
        deadline = time.monotonic() + timeout_s
        while not condition() and time.monotonic() < deadline:
            self._supervisor.restart_dead_children()
            time.sleep(POLL_INTERVAL_S)

    def _record_stored_model(self, should_stop: Callable[[], bool]) -> None:
        """Wait until the cluster names its first model, which the data directory does not."""
        models: list[dict[str, Any]] = []

        def has_name() -> bool:
            self._supervisor.check_startup()
            models[:] = fetch_models(client, self._plan.url)
            return should_stop() or bool(models)

        with self._create_client() as client:
            self._supervise_until(has_name)
        if models:
            identity = read_json(self._data_dir / IDENTITY_FILE, Identity)
            for size in identity.cell_sizes:
                size.model = models[0]["name"]
            write_json(self._data_dir / IDENTITY_FILE, identity, sync=True)
            self._apply_changes(should_stop, reads_settings=False)

    def _place_late_servers(self, should_stop: Callable[[], bool]) -> None:
        if self._servers.has_late_answer.is_set():
            self._servers.has_late_answer.clear()
            try:
                self._apply_changes(should_stop, reads_settings=False)
            except (ConfigError, OSError) as error:
                logger.error("cannot add a server: %s", error)

    def _has_configured_models(self, client: httpx.Client) -> bool:
        urls = self._plan.gateway_urls
        return all(has_configured_models(client, url, self._config) for url in urls)

    def _wait_until_ready(self, should_stop: Callable[[], bool]) -> None:
        def has_engines(engine_count: int, needs_all_shards: bool) -> bool:
            self._supervisor.check_startup()
            self._place_late_servers(should_stop)
            urls = self._plan.gateway_urls
            return should_stop() or (
                all(is_serving(client, url, engine_count, needs_all_shards) for url in urls)
                and self._has_configured_models(client)
            )

        with self._create_client() as client:
            # The servers of one model can be down while those of another one serve.
            self._supervise_until(lambda: has_engines(1, len(self._plan.topology.server_urls) < 2))
            topology = self._plan.topology
            timeout_s = SERVER_ENROLMENT_TIMEOUT_S if topology.server_urls else math.inf
            self._supervise_until(
                lambda: has_engines(count_expected_engines(client, self._plan), True), timeout_s
            )
        if not should_stop():
            print(f"ready {self._plan.url}", flush=True)

    def _apply_changes(self, should_stop: Callable[[], bool], reads_settings: bool) -> None:
        """Raises `ConfigError` or `OSError`."""
        previous_plan, previous_config = self._plan, self._config
        topology, identity, config = self._load_cluster(reads_settings)
        config = merge_reloaded_config(previous_config, config)
        plan = ClusterPlan(topology, identity, self._ports, previous_plan)
        self._adopt_plan(plan, identity, config)
        self._supervisor.start_children(plan.processes)
        previous_models, models = (
            (item.models, item.group_cells_by_model().keys())
            for item in (previous_config, self._config)
        )

        def has_models() -> bool:
            return should_stop() or models == previous_models or self._has_configured_models(client)

        with self._create_client() as client:
            self._supervise_until(
                lambda: (
                    should_stop()
                    or have_replacements_started(client, previous_plan, plan, self._servers.by_url)
                ),
                NEW_PROCESS_TIMEOUT_S,
            )
            self._supervise_until(has_models, NEW_PROCESS_TIMEOUT_S)
            if not has_models():
                raise ConfigError(
                    f"not every gateway has the new models after {NEW_PROCESS_TIMEOUT_S:g} s; they "
                    "apply once the first cell can commit and no resize is in progress"
                )

    def _reload(self, should_stop: Callable[[], bool]) -> None:
        self._is_reload_requested = False
        started_at, message = time.monotonic(), None
        try:
            self._apply_changes(should_stop, reads_settings=True)
            logger.info("reloaded the configuration")
        except (ConfigError, OSError) as error:
            message = str(error)
            logger.error("cannot reload the configuration: %s", error)
        with suppress(OSError):  # A full disk must not end supervision.
            write_reload_status(self._data_dir, started_at, message)


def have_replacements_started(
    client: httpx.Client, previous: ClusterPlan, plan: ClusterPlan, answered_urls: Iterable[str]
) -> bool:
    """Return whether the new engine hosts serve in every cell from which `plan` removes a host."""
    removed = [previous.placements[name] for name in previous.placements.keys() - plan.placements]
    added = [plan.placements[name] for name in plan.placements.keys() - previous.placements]
    replaced = {(p.cell, p.simulated_model) for p in removed if p.engine_count}
    for cell, _ in replaced & {(p.cell, p.simulated_model) for p in added}:
        hosts = [host for host in (*previous.placements.values(), *added) if host.cell == cell]
        urls = {url for p in plan.placements.values() if p.cell == cell for url in p.server_urls}
        absent_urls = {url for host in hosts for url in host.server_urls}
        absent_urls -= urls.intersection(answered_urls)
        counts = (host.engine_count - len(absent_urls & set(host.server_urls)) for host in hosts)
        try:
            status = fetch_cluster_status(client, plan.url, cell)
        except httpx.HTTPError:
            return False
        if status["engine_count"] < sum(counts):
            return False
    return True


def run_cluster(
    load_cluster: ClusterLoader,
    servers: ServerModels,
    lock_fd: int,
    parent_pid: int | None,
    clears_rollback: bool,
) -> None:
    """Return once a stop signal has arrived or the process `parent_pid` has ended."""
    with PortReservations() as ports:
        launcher = Launcher(load_cluster, servers, ports, lock_fd)
        launcher.run(watch_for_stop(parent_pid), clears_rollback)
