"""The files by which another command asks `plas up` for a change, and learns the outcome.

Only `plas up` writes the identity and the configuration of its data directory, so no change can
overwrite another one, and a change that it rejects leaves no trace.
"""

import signal
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil

from plas.deploy.data_directory import CellSize, read_json, write_json
from plas.runtime.config import ConfigError
from plas.runtime.reload import read_reload_status

RELOAD_STATUS_FILE = "up.json"
SIZE_REQUEST_FILE = "resize-request.json"
SIZE_STATUS_FILE = "resize-status.json"
RELOAD_TIMEOUT_S = 120.0


class SizeRequest(msgspec.Struct):
    requested_at: float
    """`time.monotonic()`, which the status of this request repeats as its `started_at`."""
    previous_sizes: list[CellSize]
    """The request fails unless these are still the identity's `cell_sizes`."""
    sizes: list[CellSize]


def find_launcher(data_dir: Path) -> psutil.Process:
    """Return the `plas up` that runs on `data_dir`, or raise `ConfigError`."""
    with suppress(psutil.Error):
        if status := read_reload_status(data_dir / RELOAD_STATUS_FILE):
            process = psutil.Process(status.pid)
            # The file outlives a killed `plas up`, whose process ID another program can then have.
            if str((data_dir / "lock").resolve()) in [file.path for file in process.open_files()]:
                return process
    raise ConfigError(f"no `plas up` of this user is running on {data_dir}")


def request_reload(data_dir: Path) -> None:
    """Make the `plas up` of `data_dir` read its settings file.

    Raises `ConfigError` unless each of its processes has applied the whole file.
    """
    requested_at, launcher = time.monotonic(), find_launcher(data_dir)
    with suppress(psutil.NoSuchProcess):
        launcher.send_signal(signal.SIGHUP)
    _wait_for_status(launcher, data_dir / RELOAD_STATUS_FILE, requested_at)


def request_sizes(data_dir: Path, previous_sizes: list[CellSize], sizes: list[CellSize]) -> None:
    """Make the `plas up` of `data_dir` run cells of `sizes`. The caller holds the resize's lock."""
    request, launcher = (
        SizeRequest(time.monotonic(), previous_sizes, sizes),
        find_launcher(data_dir),
    )
    write_json(data_dir / SIZE_REQUEST_FILE, request)
    _wait_for_status(launcher, data_dir / SIZE_STATUS_FILE, request.requested_at)


def read_size_request(data_dir: Path) -> SizeRequest | None:
    try:
        return read_json(data_dir / SIZE_REQUEST_FILE, SizeRequest)
    except ConfigError:
        return None


def _wait_for_status(launcher: psutil.Process, path: Path, requested_at: float) -> None:
    while (status := read_reload_status(path)) is None or status.started_at < requested_at:
        if not launcher.is_running() or time.monotonic() > requested_at + RELOAD_TIMEOUT_S:
            raise ConfigError(f"`plas up` on {path.parent} did not finish its reload")
        time.sleep(0.05)
    if status.error is not None:
        raise ConfigError(status.error)
