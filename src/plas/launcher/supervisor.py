"""Runs the processes of a local cluster and restarts those that die."""

import logging
import os
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from plas.deploy.data_directory import (
    PROCESSES_FILE,
    ProcessEntry,
    ProcessList,
    Role,
    write_json,
)
from plas.launcher.log_forwarding import LogForwarder
from plas.protocol.statistics import ConfigStatus
from plas.runtime.children import PLAS_COMMAND, spawn_child
from plas.runtime.config import ConfigError
from plas.runtime.huge_pages import GLIBC_ENVIRONMENT
from plas.runtime.reload import STATUS_FILE_VARIABLE, SUPERVISOR_STATUS_FILE, read_reload_status

STOP_TIMEOUT_S = 10.0
DRAIN_TIMEOUT_S = 150.0
"""A removed process is killed this long after SIGTERM. An engine host drains for up to 120 s."""
DRAIN_ORDER: dict[Role, int] = {"gateway": 0, "engine": 0, "scheduler": 1, "store": 2}
"""A removed process gets SIGTERM after the removed processes that depend on its role have ended."""
MIN_RESTART_DELAY_S = 0.1
MAX_RESTART_DELAY_S = 5.0
STABLE_UPTIME_S = 10.0
LOG_TAIL_BYTES = 2000
RELOAD_SUBDIRECTORY = "reloads"

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ProcessSpec:
    role: Role
    name: str
    cell: int
    arguments: list[str]
    """Of `plas ROLE`."""
    address: str | None = None
    data_dir: Path | None = None
    group_id: int | None = None


@dataclass
class Child:
    spec: ProcessSpec
    process: subprocess.Popen[bytes]
    started_at: float
    log: LogForwarder
    restart_delay_s: float = 0.0
    restart_at: float | None = None
    kill_at: float | None = None
    """Set when a removed process gets SIGTERM."""


class Supervisor:
    def __init__(self, data_dir: Path, url: str, lock_fd: int) -> None:
        (data_dir / RELOAD_SUBDIRECTORY).mkdir(exist_ok=True)
        self._data_dir = data_dir
        self._url = url
        self._lock_fd = lock_fd
        self._children: list[Child] = []
        self._removed_children: list[Child] = []
        self._needed_children: list[Child] = []
        """The removed children that are still restarted."""
        self._is_process_list_stale = True

    def start_children(self, specs: list[ProcessSpec]) -> None:
        """Make `specs` the supervised processes, and send SIGHUP to those that already run.

        The other running processes continue until `drain_removed_children` stops them.
        """
        previous_children = {child.spec.name: child for child in self._children}
        for spec in specs:
            if child := previous_children.pop(spec.name, None):
                child.spec = spec
                child.process.send_signal(signal.SIGHUP)
            else:
                log = LogForwarder(spec.name, self._get_log_path(spec))
                self._children.append(Child(spec, self._spawn(spec), time.monotonic(), log))
        for child in previous_children.values():
            self._children.remove(child)
            self._removed_children.append(child)
        self._is_process_list_stale = True
        self._write_process_list()

    def list_reload_errors(self, written_at: float) -> dict[str, str | None]:
        """Return the processes that do not use the configuration written before `written_at`.

        The value is None while a process has not answered. One that has no status has yet to read
        the file, and so has the replacement of one that has ended.
        """
        errors: dict[str, str | None] = {}
        for child in self._children:
            status = read_reload_status(self._get_status_path(child.spec))
            if status is None or child.process.poll() is not None:
                continue
            if status.started_at < written_at:
                errors[child.spec.name] = None
            elif status.error is not None:
                errors[child.spec.name] = status.error
        return errors

    def drain_removed_children(self, select_needed: Callable[[list[str]], set[str]]) -> None:
        """Advance the graceful stop of the processes that `start_children` has removed.

        `select_needed` gets the names of those without a SIGTERM, and returns the ones to keep.
        """
        removed = self._removed_children
        needed_names = select_needed([c.spec.name for c in removed if c.kill_at is None])
        self._needed_children = [child for child in removed if child.spec.name in needed_names]
        children = [c for c in removed if c.spec.name in needed_names or c.process.poll() is None]
        self._removed_children = children
        first_stage = min((DRAIN_ORDER[child.spec.role] for child in children), default=0)
        for child in children:
            if child.spec.name in needed_names:
                continue
            if child.kill_at is None and DRAIN_ORDER[child.spec.role] == first_stage:
                child.kill_at = time.monotonic() + DRAIN_TIMEOUT_S
                child.process.terminate()
            elif child.kill_at is not None and time.monotonic() > child.kill_at:
                child.process.kill()

    def check_startup(self) -> None:
        """Raise `ConfigError` if a process has failed, which a restart would only repeat."""
        for child in self._children:
            if (child.process.poll() or 0) > 0:
                log_path = self._get_log_path(child.spec)
                log_tail = log_path.read_bytes()[-LOG_TAIL_BYTES:].decode(errors="replace")
                last_line = log_tail.strip().rpartition("\n")[2]
                raise ConfigError(
                    f"{child.spec.name} exited with code {child.process.returncode}: "
                    f"{last_line} (see {log_path})"
                )

    def restart_dead_children(self) -> None:
        """Restart the processes that have exited, and forward all processes' new warnings."""
        now = time.monotonic()
        for child in (*self._children, *self._needed_children):
            exit_code = child.process.poll()
            child.log.forward_new_problems()
            if exit_code is None:
                continue
            if child.restart_at is None:
                child.restart_at = now + self._update_restart_delay(child, now)
                message = f"exited with code {exit_code}; restarting it"
                child.log.report_problem(logging.WARNING, message)
            if now >= child.restart_at:
                try:
                    child.process = self._spawn(child.spec)
                except OSError as error:
                    logger.error("cannot restart %s: %s", child.spec.name, error)
                    child.restart_at = now + MAX_RESTART_DELAY_S
                else:
                    child.started_at, child.restart_at = now, None
                    self._is_process_list_stale = True
        self._write_process_list()

    def stop_children(self) -> None:
        """Stop the stores last, so that the other roles see no outage while they exit."""
        self._children += self._removed_children
        for is_store in (False, True):
            processes = [c.process for c in self._children if (c.spec.role == "store") == is_store]
            for process in processes:
                process.send_signal(signal.SIGINT)
                process.send_signal(signal.SIGCONT)
            deadline = time.monotonic() + STOP_TIMEOUT_S
            for process in processes:
                with suppress(subprocess.TimeoutExpired):
                    process.wait(deadline - time.monotonic())
                process.kill()
                process.wait()
        self._children.clear()
        self._needed_children.clear()
        self._is_process_list_stale = True
        self._write_process_list()

    @staticmethod
    def _update_restart_delay(child: Child, now: float) -> float:
        """Back off from a process that keeps failing by itself, not from one that is killed."""
        if child.process.returncode <= 0 or now - child.started_at > STABLE_UPTIME_S:
            child.restart_delay_s = 0.0
        else:
            delay_s = max(2 * child.restart_delay_s, MIN_RESTART_DELAY_S)
            child.restart_delay_s = min(delay_s, MAX_RESTART_DELAY_S)
        return child.restart_delay_s

    def _get_log_path(self, spec: ProcessSpec) -> Path:
        return self._data_dir / "logs" / f"{spec.name}.log"

    def publish_config_status(self, status: ConfigStatus) -> None:
        """Make the schedulers report `status` to `plas status`, until the next call."""
        path = self._data_dir / RELOAD_SUBDIRECTORY / SUPERVISOR_STATUS_FILE
        with suppress(OSError):
            path.unlink() if status == ConfigStatus() else write_json(path, status)

    def _get_status_path(self, spec: ProcessSpec) -> Path:
        return self._data_dir / RELOAD_SUBDIRECTORY / f"{spec.name}.json"

    def _spawn(self, spec: ProcessSpec) -> subprocess.Popen[bytes]:
        command = [*PLAS_COMMAND, spec.role, *spec.arguments]
        log_path, status_path = self._get_log_path(spec), self._get_status_path(spec)
        status_path.unlink(missing_ok=True)
        environment = {STATUS_FILE_VARIABLE: str(status_path)}
        if spec.role != "store" and GLIBC_ENVIRONMENT.keys().isdisjoint(os.environ):
            environment |= GLIBC_ENVIRONMENT
        # The child inherits the mask, so a reload cannot kill it before it has a handler.
        previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
        try:
            return spawn_child(command, log_path, [self._lock_fd], spec.group_id, environment)
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)

    def _write_process_list(self) -> None:
        if not self._is_process_list_stale:
            return
        entries = [
            ProcessEntry(
                role=child.spec.role,
                name=child.spec.name,
                pid=child.process.pid,
                address=child.spec.address,
                data_dir=str(child.spec.data_dir) if child.spec.data_dir else None,
                cell=child.spec.cell,
            )
            for child in self._children
        ]
        # A full disk must not end supervision. The next poll writes again.
        with suppress(OSError):
            write_json(self._data_dir / PROCESSES_FILE, ProcessList(self._url, entries))
            self._is_process_list_stale = False
