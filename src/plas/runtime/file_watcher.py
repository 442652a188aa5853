"""Detects changes of the configuration file and of the TLS files that it names."""

import logging
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from plas.runtime.config import TlsSettings

POLL_INTERVAL_S = 0.25
SETTLE_TIME_S = 1.0
"""New contents must stay equal for this long, because a file can be written in several steps."""

logger = logging.getLogger(__name__)


class FileWatcher:
    """Compares contents by path, so that renames, swapped symlinks and bind mounts work alike."""

    def __init__(self, config_path: Path | None) -> None:
        self._paths = [config_path] if config_path else []
        self._known_contents = self._last_contents = self._read_contents()
        self._changed_at = time.monotonic()

    def add_tls_files(self, tls: TlsSettings | None) -> None:
        self._paths += map(Path, msgspec.structs.astuple(tls) if tls else ())
        self._known_contents = self._read_contents() | self._known_contents

    def accept_contents(self) -> None:
        """Take the current contents as known. Call this before loading the files."""
        self._known_contents = self._last_contents = self._read_contents()

    def poll_change(self) -> bool:
        """Return true once for each new state of the files, when it has settled.

        A state with an empty or missing file is logged instead: a writer has not finished.
        """
        contents, now = self._read_contents(), time.monotonic()
        if contents != self._last_contents:
            self._last_contents, self._changed_at = contents, now
        if contents == self._known_contents or now < self._changed_at + SETTLE_TIME_S:
            return False
        self._known_contents = contents
        for path, content in contents.items():
            if not content:
                logger.error("keeping the previous configuration: %s is empty or unreadable", path)
                return False
        return True

    def _read_contents(self) -> dict[Path, bytes]:
        contents = dict.fromkeys(self._paths, b"")
        for path in self._paths:
            with suppress(OSError):
                if path.is_file():  # Opening a named pipe would block.
                    contents[path] = path.read_bytes()
        return contents
