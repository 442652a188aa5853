"""Logs and counts the exceptions that this process has contained. See docs/design.md."""

import logging
from collections import Counter
from collections.abc import Callable
from functools import wraps
from pathlib import PurePath
from traceback import walk_tb
from typing import Literal, ParamSpec

Unit = Literal["shard", "server", "statistics", "task"]
"""What an exception has cost. `statistics` includes the dashboard and tracing."""

P = ParamSpec("P")

logger = logging.getLogger(__name__)
_counts: Counter[tuple[Unit, str]] = Counter()
"""By unit and cause. The latest one is last."""


def record_failure(unit: Unit, subject: str, error: Exception) -> None:
    """Count `error`. A cause can repeat with every call, so only powers of two are logged."""
    while isinstance(error, ExceptionGroup):
        error = error.exceptions[0]
    cause = type(error).__name__
    for frame, line_number in list(walk_tb(error.__traceback__))[-1:]:
        cause += f" at {PurePath(frame.f_code.co_filename).name}:{line_number}"
    count = _counts[unit, cause] = _counts.pop((unit, cause), 0) + 1
    if count.bit_count() == 1:
        logger.error("contained a failure of %s (count: %d)", subject, count, exc_info=error)


def reset_failures() -> None:
    _counts.clear()


def contain_statistics_errors(function: Callable[P, None]) -> Callable[P, None]:
    """Decorate a function that changes nothing on which a decision or a commit depends."""

    @wraps(function)
    def call_function(*arguments: P.args, **options: P.kwargs) -> None:
        try:
            function(*arguments, **options)
        except Exception as error:
            record_failure("statistics", function.__qualname__, error)

    return call_function
