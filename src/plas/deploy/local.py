"""A local cluster as a context manager, for tests, demos and benchmarks."""

import os
import select
import signal
import subprocess
from pathlib import Path
from typing import Any, Self

import msgspec

from plas.deploy.data_directory import CONFIG_FILE, read_process_list
from plas.runtime.children import PLAS_COMMAND
from plas.runtime.config import ConfigError

START_TIMEOUT_S = 300.0
STOP_TIMEOUT_S = 60.0


class LocalCluster:
    """Runs `plas up UP_ARGUMENTS` on a free port. The cluster ends if this process dies.

    After `stop`, or after its processes were killed, `start` restarts it on the same directory.
    """

    def __init__(self, data_dir: str | Path, *up_arguments: object) -> None:
        self.data_dir = Path(data_dir)
        self.config_path = self.data_dir / CONFIG_FILE
        self.url = ""
        self._up_arguments = [str(argument) for argument in up_arguments]
        self._process: subprocess.Popen[bytes] | None = None

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    @property
    def pid(self) -> int:
        """The process ID of `plas up`."""
        assert self._process is not None, "the cluster is not started"
        return self._process.pid

    def start(self) -> None:
        """Return once the cluster serves. Raises `ConfigError` if it does not start."""
        self.stop()
        self.data_dir.mkdir(mode=0o700, parents=True, exist_ok=True)
        log_path = self.data_dir / "up.log"
        command = [*PLAS_COMMAND, "up", "--data-dir", str(self.data_dir)]
        command += ["--port", "0", "--parent-pid", str(os.getpid()), *self._up_arguments]
        with open(os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600), "ab") as log:
            self._process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=log,
                start_new_session=True,
            )
        assert self._process.stdout is not None
        try:
            poller = select.poll()
            poller.register(self._process.stdout, select.POLLIN)
            line = self._process.stdout.readline() if poller.poll(START_TIMEOUT_S * 1000) else b""
            if not line.startswith(b"ready "):
                log_tail = log_path.read_text(errors="replace")[-2000:].strip()
                raise ConfigError(f"the cluster in {self.data_dir} did not start: {log_tail}")
        except BaseException:
            self.stop()
            raise
        self.url = line.split()[1].decode()

    def read_processes(self, role: str | None = None) -> list[dict[str, Any]]:
        """Return the current entries of `cluster.json`, all or those of `role`."""
        entries = read_process_list(self.data_dir).processes
        return [msgspec.structs.asdict(entry) for entry in entries if role in (None, entry.role)]

    def read_pids(self) -> list[tuple[str, int]]:
        """Return the role and the ID of each process."""
        return [(entry["role"], entry["pid"]) for entry in self.read_processes()]

    def stop(self) -> None:
        process, self._process = self._process, None
        if process is not None:
            with process:
                process.terminate()
                process.send_signal(signal.SIGCONT)
                try:
                    process.wait(STOP_TIMEOUT_S)
                finally:
                    process.kill()
