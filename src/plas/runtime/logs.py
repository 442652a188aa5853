"""Structured logs: one JSON object per line on standard error, or plain text on a terminal.

Callers log IDs and counts, never prompt or output text. Keys of `extra` become fields.
"""

import json
import logging
import os
from datetime import UTC, datetime

from plas.protocol import failures

FAILURE_LOG_VARIABLE = "PLAS_TEST_FAILURE_LOG"
"""Names a file that also gets each contained failure, so that a test of processes notices it."""
_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "pid": record.process,
            "message": record.getMessage(),
        }
        fields |= {key: getattr(record, key) for key in vars(record).keys() - _STANDARD_ATTRIBUTES}
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=str)


def configure_logging(level: str) -> None:
    """Apply `level` to this package. Libraries log only warnings, since they log each request."""
    handler = logging.StreamHandler()
    text_formatter = logging.Formatter("%(asctime)s %(levelname)s %(message)s", "%H:%M:%S")
    handler.setFormatter(text_formatter if handler.stream.isatty() else JsonFormatter())
    logging.basicConfig(handlers=[handler], level=logging.WARNING)
    logging.getLogger("plas").setLevel(level.upper())
    logging.captureWarnings(True)
    if (path := os.environ.get(FAILURE_LOG_VARIABLE)) and not failures.logger.handlers:
        failures.logger.addHandler(logging.FileHandler(path, delay=True))
