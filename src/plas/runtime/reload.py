"""Applies a changed configuration file to a running process."""

import asyncio
import logging
import math
import os
import signal
import time
from collections.abc import Callable, Collection, Set
from contextlib import suppress
from pathlib import Path

import msgspec

from plas.protocol.failures import contain_errors
from plas.protocol.statistics import ConfigStatus
from plas.runtime.config import ClusterConfig, ConfigError, TlsSettings
from plas.runtime.file_watcher import POLL_INTERVAL_S, FileWatcher
from plas.runtime.security import (
    check_certificate,
    check_validity_period,
    expire_authorities,
    is_certificate_valid,
    read_certificate,
    renew_credentials,
)
from plas.runtime.supervision import start_background_task
from plas.runtime.timers import compute_aligned_delay_s

RESTART_KEYS = (
    "secret",
    "fleet_id",
    "tls",
    "time_scale",
    "batch_pause_s",
    "policy",
    "postgres_parameters",
    "watch_files",
)
"""Keys of the configuration that a running process cannot change."""
STATUS_FILE_VARIABLE = "PLAS_RELOAD_STATUS_FILE"
"""A supervisor sets it to the path at which its child must write its `ReloadStatus`."""
SUPERVISOR_STATUS_FILE = "supervisor.status"
"""Beside that path, it holds the `ConfigStatus` of the supervisor's settings, if not empty."""
MAX_PROBLEM_LENGTH = 400
"""Each ping repeats the text."""
CERTIFICATE_CHECK_INTERVAL_S = 60.0
SHORTER_RETENTION_MESSAGE = "a shorter retention_s takes effect at SIGHUP or at the next start"

logger = logging.getLogger(__name__)


class ReloadStatus(msgspec.Struct):
    pid: int
    started_at: float
    """`time.monotonic()` at the start of the last reload that has ended."""
    error: str | None


def write_reload_status(path: Path, started_at: float, error: str | None = None) -> None:
    with suppress(OSError):  # A full disk must not end the process. The reader times out.
        temporary_path = path.with_suffix(".tmp")
        temporary_path.write_bytes(
            msgspec.json.encode(ReloadStatus(os.getpid(), started_at, error))
        )
        temporary_path.replace(path)


def read_reload_status(path: Path) -> ReloadStatus | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=ReloadStatus)
    except FileNotFoundError:
        return None


def check_added_tenants(previous_names: Set[str], config: ClusterConfig) -> None:
    """A table that outlasts its tenant's keys is valid, so that nothing blocks their removal."""
    unknown_names = config.tenants.keys() - previous_names - set(config.auth.api_keys.values())
    if unknown_names and config.auth.api_keys:
        raise ConfigError(f"[tenants] names {sorted(unknown_names)}, which no API key maps to")


def merge_reloaded_config(
    current: ClusterConfig, reloaded: ClusterConfig
) -> tuple[ClusterConfig, str | None]:
    """Return `reloaded` with the current values of `RESTART_KEYS`, and an error if any differs.

    Raises `ConfigError` if `reloaded` turns authentication off, as a truncated file would, or adds
    settings for a tenant without a key, as a misspelled name would.
    """
    if current.auth.api_keys and not reloaded.auth.api_keys:
        raise ConfigError("`auth.api_keys` is empty; turning authentication off requires a restart")
    check_added_tenants(current.tenants.keys(), reloaded)
    kept_values = {
        key: getattr(current, key)
        for key in RESTART_KEYS
        if getattr(current, key) != getattr(reloaded, key)
    }
    error = f"changes to {', '.join(kept_values)} take effect at the next start"
    return msgspec.structs.replace(reloaded, **kept_values), error if kept_values else None


def check_implicit_retirement(removed_names: Set[str], retired_names: Collection[str]) -> None:
    """Guard a reload that nobody has requested: an unfinished list of models cancels no call."""
    if names := sorted(removed_names - {"", *retired_names}):
        raise ConfigError(
            f"the file would end the models {names} and cancel their calls; set `retired = true` "
            "in their tables, or confirm it with `plas reload` or SIGHUP"
        )


def keep_longer_retention(current: ClusterConfig, reloaded: ClusterConfig) -> ClusterConfig:
    """Guard a reload that nobody has requested: an unfinished number deletes no program."""
    if (reloaded.retention_s or math.inf) >= (current.retention_s or math.inf):
        return reloaded
    logger.warning(SHORTER_RETENTION_MESSAGE)
    return msgspec.structs.replace(reloaded, retention_s=current.retention_s)


def start_reloading(
    config: ClusterConfig,
    config_path: Path | None,
    load_config: Callable[[], ClusterConfig],
    apply_config: Callable[[ClusterConfig, bool], None],
    own_hosts: Collection[str | None] = (),
    on_status: Callable[[ConfigStatus], None] = lambda _: None,
    is_scheduler: bool = False,
) -> None:
    """Reload at each SIGHUP, and when `config_path` or a TLS file changes. Call it before serving.

    `apply_config` gets the result of `load_config`, and whether an operator has requested the
    reload. If either raises `ConfigError`, the process logs the error and keeps its configuration.

    A listening process passes `own_hosts`. A new certificate must then pass each check that the
    initial one passes. A gateway's host is None: its clients can use any name and authority.

    `on_status` gets each change of what the process has not applied, for `plas status`. A
    scheduler also reports an ignored `retention_s`, and what its supervisor has not applied.
    """
    hosts = [None, *filter(None, own_hosts)] if own_hosts else []
    verified_hosts = [h for h in hosts if config.tls and is_certificate_valid(config.tls, h)]
    loop = asyncio.get_running_loop()
    expiry_task: asyncio.Task[None] | None = None
    reloads: set[asyncio.Task[None]] = set()
    lock = asyncio.Lock()
    watcher = FileWatcher(config_path)
    watcher.add_tls_files(config.tls)
    reload_problem, pending_change, supervisor_status = "", "", ConfigStatus()
    # Without a reload, the process keeps presenting this one after its file has been renewed.
    loaded_certificate = read_certificate(config.tls) if config.tls and own_hosts else b""

    def publish_config_status() -> None:
        problem = reload_problem or supervisor_status.problem
        if config.tls and own_hosts and not problem:
            try:
                check_validity_period(config.tls.certificate_file, loaded_certificate)
            except ConfigError as error:
                problem = str(error)
        change = pending_change or supervisor_status.pending_change
        on_status(ConfigStatus(problem[:MAX_PROBLEM_LENGTH], change))

    def poll_certificate() -> None:
        """Open connections outlast their certificate, so nothing else shows its expiry."""
        loop.call_later(CERTIFICATE_CHECK_INTERVAL_S, poll_certificate)
        publish_config_status()

    def poll_supervisor(path: Path) -> None:
        nonlocal supervisor_status
        loop.call_later(compute_aligned_delay_s(POLL_INTERVAL_S), poll_supervisor, path)
        previous_status, supervisor_status = supervisor_status, ConfigStatus()
        with suppress(OSError):
            supervisor_status = msgspec.json.decode(path.read_bytes(), type=ConfigStatus)
        if supervisor_status != previous_status:
            publish_config_status()

    def renew_tls(tls: TlsSettings) -> None:
        nonlocal expiry_task, loaded_certificate
        for host in verified_hosts:
            check_certificate(tls, host)
        renew_credentials(tls)
        loaded_certificate = read_certificate(tls)
        if expiry_task is not None:
            expiry_task.cancel()
        expiry_task = start_background_task(lambda: expire_authorities(tls))

    def report_status(started_at: float, error: str | None) -> None:
        if path := os.environ.get(STATUS_FILE_VARIABLE):
            write_reload_status(Path(path), started_at, error)

    def read_config() -> ClusterConfig | ConfigError:
        try:
            return load_config()
        except ConfigError as error:
            return error

    async def reload_config(is_requested: bool) -> None:
        """A thread parses the file, which takes 10 ms per 1,000 API keys."""
        nonlocal reload_problem
        async with lock:
            started_at, has_failed = time.monotonic(), True
            watcher.accept_contents()
            with contain_errors("task", "a reload of the configuration"):
                result = await asyncio.to_thread(read_config)
                report_status(started_at, apply_result(result, is_requested, is_forced=True))
                has_failed = False
            if has_failed:
                reload_problem = "its last reload has failed; see its log"
            publish_config_status()

    def start_reload(is_requested: bool = True) -> asyncio.Task[None]:
        reloads.add(task := asyncio.create_task(reload_config(is_requested)))
        task.add_done_callback(reloads.discard)
        return task

    def apply_result(
        result: ClusterConfig | ConfigError, is_requested: bool, is_forced: bool
    ) -> str | None:
        """Return the error, if any."""
        nonlocal config, reload_problem, pending_change
        try:
            if isinstance(result, ConfigError):
                raise result
            reloaded, message = merge_reloaded_config(config, result)
            if message:
                logger.warning("%s", message)
            if not is_requested:
                reloaded = keep_longer_retention(config, reloaded)
            if is_forced or reloaded != config:
                if reloaded.tls is not None:
                    renew_tls(reloaded.tls)
                apply_config(reloaded, is_requested)
                config = reloaded
                logger.info("reloaded the configuration")
            ignores_retention = is_scheduler and reloaded.retention_s != result.retention_s
            reload_problem = SHORTER_RETENTION_MESSAGE if ignores_retention else ""
            pending_change = message or ""
        except ConfigError as error:
            message, reload_problem = str(error), f"it has rejected its files: {error}"
            logger.error("keeping the previous configuration: %s", error)
        return message

    def poll_files() -> None:
        loop.call_later(compute_aligned_delay_s(POLL_INTERVAL_S), poll_files)
        if watcher.poll_change():
            start_reload(is_requested=False)

    loop.add_signal_handler(signal.SIGHUP, start_reload)
    report_status(0.0, None)  # Without a status, the supervisor relies on the following read.
    # SIGHUP was ignored while the process started. A start confirms the file, as SIGHUP does.
    started_at = time.monotonic()
    watcher.accept_contents()
    report_status(started_at, apply_result(read_config(), is_requested=True, is_forced=False))
    if config.tls and own_hosts:
        poll_certificate()
    else:
        publish_config_status()
    if is_scheduler and (status_path := os.environ.get(STATUS_FILE_VARIABLE)):
        poll_supervisor(Path(status_path).with_name(SUPERVISOR_STATUS_FILE))
    # A supervisor watches the files itself, and validates them before it sends SIGHUP.
    if config.watch_files and STATUS_FILE_VARIABLE not in os.environ:
        loop.call_later(POLL_INTERVAL_S, poll_files)
