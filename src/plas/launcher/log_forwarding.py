"""Repeats the warnings and errors of child processes in the log of their supervisor."""

import json
import logging
import re
import time
from pathlib import Path

REPEAT_INTERVAL_S = 60.0
MAX_WARNINGS_PER_INTERVAL = 20
MAX_READ_BYTES = 4 << 20

# A log record of `runtime/logs.py`, or the message with which `cli/main.py` ends a command.
_PROBLEM = re.compile(
    rb'^(?:\{"time": "[^"]*", "level": "(warning|error|critical)", '
    rb'.*?"message": ("(?:[^"\\]|\\.)*")|plas \w+: error: (.*))',
    re.MULTILINE,
)

logger = logging.getLogger(__name__)


class LogForwarder:
    """Follows one log file from its current end. Equal messages appear once per interval."""

    def __init__(self, name: str, path: Path) -> None:
        self._name = name
        self._path = path
        self._offset = path.stat().st_size if path.exists() else 0
        self._recent_messages: set[str] = set()
        self._interval_started_at = time.monotonic()

    def forward_new_problems(self) -> None:
        if time.monotonic() - self._interval_started_at > REPEAT_INTERVAL_S:
            self._interval_started_at = time.monotonic()
            self._recent_messages.clear()
        for level, encoded_message, exit_message in _PROBLEM.findall(self._read_new_lines()):
            message = (
                json.loads(encoded_message) if level else exit_message.decode(errors="replace")
            )
            self.report_problem(logging.WARNING if level == b"warning" else logging.ERROR, message)

    def report_problem(self, level: int, message: str) -> None:
        recent_messages = self._recent_messages
        if message not in recent_messages and (
            level > logging.WARNING or len(recent_messages) < MAX_WARNINGS_PER_INTERVAL
        ):
            recent_messages.add(message)
            logger.log(level, "%s: %s", self._name, message)

    def _read_new_lines(self) -> bytes:
        try:
            size_bytes = self._path.stat().st_size
            if size_bytes == self._offset:
                return b""
            with self._path.open("rb") as file:
                is_truncated = size_bytes < self._offset
                start = file.seek(0 if is_truncated else self._offset)
                data = file.read(MAX_READ_BYTES)
        except OSError:
            return b""
        line_bytes = len(data) if len(data) == MAX_READ_BYTES else data.rfind(b"\n") + 1
        self._offset = start + line_bytes
        return data[:line_bytes]
