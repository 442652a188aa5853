"""Runs the processes of a local cluster and restarts those that die."""

import logging
import signal
import subprocess
import time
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
from plas.runtime.children import PLAS_COMMAND, spawn_child
from plas.runtime.config import ConfigError
from plas.runtime.huge_pages import build_huge_page_environment

STOP_TIMEOUT_S = 10.0
MIN_RESTART_DELAY_S = 0.1
MAX_RESTART_DELAY_S = 5.0
STABLE_UPTIME_S = 10.0
LOG_TAIL_BYTES = 2000
HUGE_PAGE_ROLES = ("engine",)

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
    restart_delay_s: float = 0.0
    restart_at: float | None = None


class Supervisor:
    def __init__(self, data_dir: Path, url: str, lock_fd: int) -> None:
        self._data_dir = data_dir
        self._url = url
        self._lock_fd = lock_fd
        self._children: list[Child] = []
        self._is_process_list_stale = True

    def start_children(self, specs: list[ProcessSpec]) -> None:
        for spec in specs:
            self._children.append(Child(spec, self._spawn(spec), time.monotonic()))
        self._write_process_list()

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
        now = time.monotonic()
        for child in self._children:
            if child.process.poll() is None:
                continue
            if child.restart_at is None:
                child.restart_at = now + self._update_restart_delay(child, now)
                logger.warning(
                    "process exited; restarting it",
                    extra={"child": child.spec.name, "exit_code": child.process.returncode},
                )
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

    def _spawn(self, spec: ProcessSpec) -> subprocess.Popen[bytes]:
        command = [*PLAS_COMMAND, spec.role, *spec.arguments]
        environment = build_huge_page_environment() if spec.role in HUGE_PAGE_ROLES else None
        log_path = self._get_log_path(spec)
        return spawn_child(command, log_path, [self._lock_fd], spec.group_id, environment)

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
