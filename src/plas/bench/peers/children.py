"""The child processes of a benchmark, which listen on loopback and end with an `ExitStack`."""

import contextlib
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import httpx

from plas.runtime.children import spawn_child
from plas.runtime.config import ConfigError

START_TIMEOUT_S = 480.0
"""vLLM takes minutes to import on a busy machine."""

Result = TypeVar("Result")


class Child:
    def __init__(self, stack: contextlib.ExitStack, command: list[str], log_path: Path) -> None:
        log_path.unlink(missing_ok=True)
        self._log_path = log_path
        self._process = stack.enter_context(spawn_child(command, log_path))
        self.pid = self._process.pid
        stack.callback(self.send_signal, signal.SIGKILL)

    def send_signal(self, signal_number: int) -> None:
        """Signal the child and the processes that it has started."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.pid, signal_number)

    def read_log(self) -> str:
        return self._log_path.read_text(errors="replace")

    def read_ready_urls(self) -> list[str]:
        """Return the URLs of the child's line `ready URL...`, or none until it has printed one."""
        for line in self.read_log().splitlines(keepends=True):
            if line.startswith("ready ") and line.endswith("\n"):
                return line.split()[1:]
        return []

    def wait_until_ready(self, probe: Callable[[], Result | None]) -> Result:
        """Return the first true result of `probe`. Raises `ConfigError` if the child ends."""
        deadline = time.monotonic() + START_TIMEOUT_S
        while not (result := probe()):
            if self._process.poll() is not None or time.monotonic() > deadline:
                raise ConfigError(f"{self._log_path.stem} did not start: {self.read_log()[-2000:]}")
            time.sleep(0.2)
        return result


def fetch_list(url: str, key: str) -> list[Any]:
    """Return the member `key` of the JSON object at `url`, or no items if it is not served yet."""
    try:
        return list(httpx.get(url, trust_env=False).json()[key])
    except (httpx.HTTPError, ValueError, KeyError):
        return []
