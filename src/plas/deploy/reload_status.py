"""The file by which another command asks `plas up` to reload, and learns the outcome."""

import signal
import time
from pathlib import Path

import msgspec
import psutil

from plas.deploy.data_directory import write_json
from plas.runtime.config import ConfigError

STATUS_FILE = "up.json"
RELOAD_TIMEOUT_S = 120.0


class ReloadStatus(msgspec.Struct):
    pid: int
    """Of `plas up`."""
    started_at: float
    """`time.monotonic()` at the start of the last reload that has ended."""
    error: str | None


def write_reload_status(data_dir: Path, started_at: float, error: str | None = None) -> None:
    write_json(data_dir / STATUS_FILE, ReloadStatus(psutil.Process().pid, started_at, error))


def read_reload_status(data_dir: Path) -> ReloadStatus:
    return msgspec.json.decode((data_dir / STATUS_FILE).read_bytes(), type=ReloadStatus)


def request_reload(data_dir: Path) -> None:
    """Make the `plas up` of `data_dir` reload, and wait until its new processes have started.

    Raises `ConfigError` if it is not running or has rejected its new settings.
    """
    requested_at = time.monotonic()
    try:
        process = psutil.Process(read_reload_status(data_dir).pid)
        # The file outlives a killed `plas up`, whose process ID can then belong to another program.
        if str((data_dir / "lock").resolve()) not in [file.path for file in process.open_files()]:
            raise psutil.NoSuchProcess(process.pid)
        process.send_signal(signal.SIGHUP)
    except (FileNotFoundError, psutil.Error):
        raise ConfigError(f"no `plas up` of this user is running on {data_dir}") from None
    while (status := read_reload_status(data_dir)).started_at < requested_at:
        if not process.is_running() or time.monotonic() > requested_at + RELOAD_TIMEOUT_S:
            raise ConfigError(f"`plas up` on {data_dir} did not finish its reload")
        time.sleep(0.05)
    if status.error is not None:
        raise ConfigError(status.error)
