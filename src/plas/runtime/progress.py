"""Periodic progress messages of a command that can take minutes."""

import logging
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

PROGRESS_INTERVAL_S = 5.0

logger = logging.getLogger(__name__)


@contextmanager
def report_progress(describe_progress: Callable[[], str]) -> Iterator[None]:
    """Log the result of `describe_progress` from another thread, until the block ends."""
    has_ended = threading.Event()

    def log_periodically() -> None:
        while not has_ended.wait(PROGRESS_INTERVAL_S):
            logger.info("%s", describe_progress())

    thread = threading.Thread(target=log_periodically, name="progress", daemon=True)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()
