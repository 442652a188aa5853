"""Runs a local cluster: writes its files, supervises and reloads it, and reports readiness."""

import logging
import math
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, Protocol

import httpx
import msgspec
import tomli_w
import uvloop

from plas.admin.recover import prepare_local_stores
from plas.admin.recovery_plan import Loss
from plas.deploy.data_directory import CONFIG_FILE, IDENTITY_FILE, Identity, read_json, write_json
from plas.deploy.status_client import create_status_client
from plas.launcher.migration import migrate_local_stores, plan_former_cells
from plas.launcher.new_stores import check_new_stores
from plas.launcher.readiness import (
    count_expected_engines,
    count_ranks_per_server,
    fetch_models,
    has_configured_models,
    have_all_servers_enrolled,
    have_replacements_started,
    is_serving,
)
from plas.launcher.reload_status import (
    RELOAD_STATUS_FILE,
    SIZE_REQUEST_FILE,
    SIZE_STATUS_FILE,
    SizeRequest,
    read_size_request,
)
from plas.launcher.retired_stores import delete_stores, record_store_urls
from plas.launcher.retirement import RetiredHosts
from plas.launcher.server_models import ServerModels
from plas.launcher.supervisor import Supervisor
from plas.launcher.topology import LOOPBACK, ClusterPlan, Topology, get_connect_host
from plas.protocol.statistics import ConfigStatus
from plas.runtime.config import ClusterConfig, ConfigError, LocalSettings
from plas.runtime.file_watcher import FileWatcher
from plas.runtime.files import write_atomically
from plas.runtime.ports import PortReservations, join_address
from plas.runtime.reload import check_implicit_retirement, write_reload_status
from plas.runtime.security import check_certificate, check_listen_address

POLL_INTERVAL_S = 0.05
SERVER_ENROLMENT_TIMEOUT_S = 5.0
"""How long after its first real server serves a cluster is ready without the other servers."""
NEW_PROCESS_TIMEOUT_S = 30.0
"""How long a reload waits for the processes that it has added before it stops the removed ones."""
RELOAD_CONFIRMATION_TIMEOUT_S = 30.0
STARTUP_WARNING_INTERVAL_S = 60.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ClusterDescription:
    settings: LocalSettings
    topology: Topology
    identity: Identity
    config: ClusterConfig
    """It has no cells yet."""
    restart_error: str | None
    """Names the changes of `settings` that `config` lacks, because they need a restart."""


class ClusterSource(Protocol):
    settings_path: Path | None

    def read_settings(self) -> LocalSettings: ...

    def describe_cluster(
        self,
        settings: LocalSettings,
        running_config: ClusterConfig | None = None,
        size_request: SizeRequest | None = None,
    ) -> ClusterDescription:
        """Read the data directory, and change nothing. Raises `ConfigError`."""


def encode_config(config: ClusterConfig) -> bytes:
    """Unset values are left out: TOML has no null, and the previous release rejects a new key."""

    def drop_nulls(value: Any) -> Any:
        if isinstance(value, dict):
            return {key: drop_nulls(item) for key, item in value.items() if item not in (None, [])}
        return [drop_nulls(item) for item in value] if isinstance(value, list | tuple) else value

    return tomli_w.dumps(drop_nulls(msgspec.to_builtins(config))).encode()


def watch_for_stop(parent_pid: int | None) -> Callable[[], bool]:
    """Return a function that tells whether a stop signal has arrived or the parent has ended."""
    received_signals: list[int] = []
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda number, _frame: received_signals.append(number))
    return lambda: bool(received_signals) or parent_pid not in (None, os.getppid())


class Launcher:
    """Starts the cluster that `source` describes, and applies reloads, resizes and late servers.

    No wait that lacks a timeout blocks the main loop, so a cluster that is not ready reloads too.
    """

    def __init__(
        self,
        source: ClusterSource,
        servers: ServerModels,
        ports: PortReservations,
        lock_fd: int,
        should_stop: Callable[[], bool],
    ) -> None:
        self._is_reload_requested = False
        signal.signal(signal.SIGHUP, self._request_reload)
        self._watcher = FileWatcher(source.settings_path)
        settings = source.read_settings()
        self._watcher.add_tls_files(settings.tls)
        self._answered_urls = set(servers.by_url)
        cluster = source.describe_cluster(settings)
        self._source = source
        self._servers = servers
        self._ports = ports
        self._should_stop = should_stop
        self._data_dir = cluster.topology.data_dir
        self._last_size_request: SizeRequest | None = None
        self._retired_hosts = RetiredHosts(self._create_client)
        self._adopt_cluster(cluster, None)
        self._supervisor = Supervisor(self._data_dir, self._plan.url, lock_fd)

    def run(self, clears_rollback: bool) -> None:
        had_terminal = sys.stderr.isatty()
        for name in (SIZE_REQUEST_FILE, SIZE_STATUS_FILE, RELOAD_STATUS_FILE):
            (self._data_dir / name).unlink(missing_ok=True)
        write_reload_status(self._data_dir / RELOAD_STATUS_FILE, 0.0)
        self._supervisor.publish_config_status(ConfigStatus())
        try:
            if self._cluster.identity.unmigrated_cells and not self._migrate_cells(clears_rollback):
                return
            if clears_rollback:
                self._run_with_stores(self._plan, self._prepare_stores(Loss.ANY))
            self._supervisor.start_children(self._plan.processes)
            threading.Thread(target=self._servers.wait_for_late_servers, daemon=True).start()
            startup, warned_at = self._iterate_startup(), time.monotonic()
            # Closing the terminal sends SIGHUP too, and must not leave the cluster running.
            while not self._should_stop() and sys.stderr.isatty() == had_terminal:
                self._apply_requests()
                if awaited_event := next(startup, None):
                    self._supervisor.check_startup()
                    if time.monotonic() > warned_at + STARTUP_WARNING_INTERVAL_S:
                        warned_at = time.monotonic()
                        logger.warning("waiting for %s; see %s/logs", awaited_event, self._data_dir)
                self._supervisor.restart_dead_children()
                self._supervisor.drain_removed_children(self._retired_hosts.select_needed_hosts)
                time.sleep(POLL_INTERVAL_S)
        finally:
            self._supervisor.stop_children()

    def _run_with_stores(self, plan: ClusterPlan, steps: Iterator[str]) -> bool:
        """Start only the stores, which no scheduler serves yet. Return false at a stop."""
        self._supervisor.start_children([p for p in plan.processes if p.role == "store"])
        for _ in steps:
            if self._should_stop():
                return False
            self._supervisor.check_startup()
            self._supervisor.restart_dead_children()
            time.sleep(POLL_INTERVAL_S)
        return True

    def _migrate_cells(self, accepts_loss: bool) -> bool:
        """Empty the `unmigrated_cells`, and delete their stores. Return false at a stop."""
        cluster, data_dir = self._cluster, self._data_dir
        identity, cells = cluster.identity, set(cluster.identity.unmigrated_cells)
        plan = plan_former_cells(self._plan, identity, self._ports)
        config = msgspec.structs.replace(self._config, cells=plan.cells)
        write_atomically(data_dir / CONFIG_FILE, encode_config(config), sync=True)
        command = migrate_local_stores(config, data_dir, Loss.ANY if accepts_loss else Loss.RESTORE)
        if not self._run_with_stores(plan, _wait_for_command(command)):
            return False
        record_store_urls(data_dir, cells)
        self._supervisor.stop_children()
        delete_stores(data_dir, cells, cells)
        identity.unmigrated_cells = {}
        self._adopt_cluster(cluster, self._plan)
        return True

    def _prepare_stores(self, accepted_loss: Loss) -> Iterator[str]:
        """Yield until the stores are initialized or recovered. Raises `ConfigError`."""
        identity_path, config_path = self._data_dir / IDENTITY_FILE, self._data_dir / CONFIG_FILE
        is_new = read_json(identity_path, Identity).is_new
        command = prepare_local_stores(
            self._config, config_path, is_new, accepted_loss, logger.info
        )
        yield from _wait_for_command(command)
        if is_new:
            identity = msgspec.structs.replace(read_json(identity_path, Identity), is_new=False)
            write_json(identity_path, identity, sync=True)

    def _request_reload(self, _signal_number: int, _frame: object) -> None:
        self._is_reload_requested = True

    def _adopt_cluster(self, cluster: ClusterDescription, previous: ClusterPlan | None) -> None:
        """Validate `cluster`, and only then write its files."""
        config, host = cluster.config, cluster.topology.host
        check_listen_address(config, join_address(host, 0))
        if config.tls:
            for connect_host in (LOOPBACK, get_connect_host(host)):
                check_certificate(config.tls, connect_host)
        plan = ClusterPlan(cluster.topology, cluster.identity, self._ports, previous)
        config = msgspec.structs.replace(config, cells=plan.cells)
        config.check_models()
        check_new_stores(plan.cells, previous.cells if previous else [])
        write_json(self._data_dir / IDENTITY_FILE, cluster.identity, sync=True)
        write_atomically(self._data_dir / CONFIG_FILE, encode_config(config), sync=True)
        self._written_at = time.monotonic()
        self._settings, self._plan, self._config = cluster.settings, plan, config
        self._cluster = cluster
        self._retired_hosts.apply_plan(plan, cluster.identity.retired_models)

    def _create_client(self) -> httpx.Client:
        auth, tls = self._config.auth, self._config.tls
        return create_status_client(auth.find_plain_operator_key(), tls.ca_file if tls else None)

    def _supervise_until(self, condition: Callable[[httpx.Client], bool], timeout_s: float) -> bool:
        """Return whether `condition` has become true."""
        deadline = time.monotonic() + timeout_s
        with self._create_client() as client:
            while not condition(client):
                if self._should_stop() or time.monotonic() > deadline:
                    return False
                self._supervisor.restart_dead_children()
                time.sleep(POLL_INTERVAL_S)
        return True

    def _poll_until(
        self, event: str, condition: Callable[[httpx.Client], object], timeout_s: float = math.inf
    ) -> Iterator[str]:
        """Yield `event` until `condition` is true. A reload in between can change the keys."""
        deadline = time.monotonic() + timeout_s
        while True:
            config = self._config
            with self._create_client() as client:
                while self._config is config:
                    if condition(client) or time.monotonic() > deadline:
                        return
                    yield event

    def _iterate_startup(self) -> Iterator[str]:
        """Yield what the cluster is waiting for, until it is ready."""
        models: list[dict[str, Any]] = []
        yield from self._prepare_stores(Loss.RESTORE)

        def has_name(client: httpx.Client) -> bool:
            models[:] = fetch_models(client, self._plan.url)
            return bool(models) or self._has_named_models()

        def has_engines(client: httpx.Client, engine_count: int, needs_all_shards: bool) -> bool:
            urls = self._plan.gateway_urls
            return all(is_serving(client, url, engine_count, needs_all_shards) for url in urls)

        if not self._has_named_models():
            yield from self._poll_until("the name of the first model", has_name)
        if not self._has_named_models():
            self._record_stored_model(models[0]["name"])
        # The servers of one model can be down while those of another one serve.
        yield from self._poll_until(
            "an engine, the shards and the models, which an interrupted `plas resize` can block",
            lambda client: (
                has_engines(client, 1, len(self._plan.topology.server_urls) < 2)
                and self._has_configured_models(client)
            ),
        )
        yield from self._poll_until(
            "all engines",
            lambda client: (
                has_engines(client, count_expected_engines(client, self._plan), True)
                and have_all_servers_enrolled(client, self._plan)
                and self._has_configured_models(client)
            ),
            SERVER_ENROLMENT_TIMEOUT_S if self._plan.topology.server_urls else math.inf,
        )
        if not self._should_stop():
            print(f"ready {self._plan.url}", flush=True)

    def _record_stored_model(self, name: str) -> None:
        """The cluster has named its first model, which the data directory does not."""
        identity = read_json(self._data_dir / IDENTITY_FILE, Identity)
        identity.served_models = [name]
        write_json(self._data_dir / IDENTITY_FILE, identity, sync=True)
        self._apply_changes(self._settings)

    def _has_named_models(self) -> bool:
        return bool(self._config.model)

    def _has_configured_models(self, client: httpx.Client) -> bool:
        urls = self._plan.gateway_urls
        return all(has_configured_models(client, url, self._config) for url in urls)

    def _apply_requests(self) -> None:
        if self._is_reload_requested:
            self._is_reload_requested, started_at = False, time.monotonic()
            self._watcher.accept_contents()
            error = _attempt_change("reload the configuration", self._reload)
            write_reload_status(self._data_dir / RELOAD_STATUS_FILE, started_at, error)
        elif self._config.watch_files and self._watcher.poll_change():
            _attempt_change("reload the configuration", partial(self._reload, is_requested=False))
        request = read_size_request(self._data_dir)
        if request is not None and request != self._last_size_request:
            self._last_size_request = request
            error = _attempt_change("resize", lambda: self._apply_changes(self._settings, request))
            write_reload_status(self._data_dir / SIZE_STATUS_FILE, request.requested_at, error)
        if (answered_urls := set(self._servers.by_url)) != self._answered_urls:
            self._answered_urls = answered_urls
            _attempt_change("add a server", lambda: self._apply_changes(self._settings))

    def _apply_changes(
        self,
        settings: LocalSettings,
        size_request: SizeRequest | None = None,
        is_requested: bool = True,
    ) -> ClusterDescription:
        """Raises `ConfigError` or `OSError`."""
        cluster = self._source.describe_cluster(settings, self._config, size_request)
        if not is_requested:
            removed_names = {*self._cluster.identity.served_models} - {
                *cluster.identity.served_models
            }
            retired_names = [name for name, model in settings.models.items() if model.retired]
            check_implicit_retirement(removed_names, retired_names)
        previous_plan = self._plan
        with self._create_client() as client:
            ranks_per_server = count_ranks_per_server(client, previous_plan)
        self._adopt_cluster(cluster, previous_plan)
        self._supervisor.start_children(self._plan.processes)
        self._supervise_until(
            lambda client: have_replacements_started(
                client, previous_plan, self._plan, self._servers.by_url, ranks_per_server
            ),
            NEW_PROCESS_TIMEOUT_S,
        )
        return cluster

    def _reload(self, is_requested: bool = True) -> None:
        """Raise `ConfigError` unless every process has applied the whole settings file."""
        try:
            cluster = self._apply_changes(self._source.read_settings(), None, is_requested)
        except Exception as error:
            problem = f"`plas up` has rejected its settings: {error}"
            self._supervisor.publish_config_status(ConfigStatus(problem))
            raise
        self._supervisor.publish_config_status(ConfigStatus("", cluster.restart_error or ""))
        errors: list[str] = []

        def has_ended(client: httpx.Client) -> bool:
            errors_by_name = self._supervisor.list_reload_errors(self._written_at)
            errors[:] = (
                f"{name} has not applied the file: {error or 'it does not answer'}"
                for name, error in errors_by_name.items()
            )
            if not errors and self._has_named_models() and not self._has_configured_models(client):
                errors.append(
                    "not every gateway has the new models; they apply once the first cell commits"
                )
                return False
            return None not in errors_by_name.values()

        self._supervise_until(has_ended, RELOAD_CONFIRMATION_TIMEOUT_S)
        if cluster.restart_error:
            errors.append(cluster.restart_error)
        if errors:
            raise ConfigError(f"{'; '.join(errors)}; everything else is applied")
        logger.info("reloaded the configuration")


def _wait_for_command(command: Coroutine[Any, Any, None]) -> Iterator[str]:
    """Yield until `command` has ended. It runs in a daemon thread, as it can wait for ever."""
    outcome: Future[None] = Future()

    def run_command() -> None:
        try:
            outcome.set_result(uvloop.run(command))
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=run_command, daemon=True).start()
    while not outcome.done():
        yield "the stores"
    outcome.result()


def _attempt_change(description: str, apply_change: Callable[[], object]) -> str | None:
    """Return the error of `apply_change`, which must not end supervision."""
    try:
        apply_change()
    except (ConfigError, OSError) as error:
        logger.error("cannot %s: %s", description, error)
        return str(error)
    except Exception as error:
        logger.exception("cannot %s", description)
        return repr(error)
    return None


def run_cluster(
    source: ClusterSource,
    servers: ServerModels,
    lock_fd: int,
    parent_pid: int | None,
    clears_rollback: bool,
) -> None:
    """Return once a stop signal has arrived or the process `parent_pid` has ended."""
    with PortReservations() as ports:
        Launcher(source, servers, ports, lock_fd, watch_for_stop(parent_pid)).run(clears_rollback)
