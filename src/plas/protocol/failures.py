"""Logs and counts the exceptions that this process has contained. See docs/design.md."""

import logging
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import wraps
from pathlib import PurePath
from traceback import walk_tb
from typing import Literal, ParamSpec

from plas.protocol.statistics import FailureSummary

Unit = Literal["shard", "server", "request", "statistics", "task"]
"""What an exception has cost. `statistics` includes tracing."""

P = ParamSpec("P")

logger = logging.getLogger(__name__)
_counts: Counter[tuple[Unit, str]] = Counter()
"""By unit and cause. The latest one is last."""


def record_failure(unit: Unit, subject: str, error: BaseException) -> None:
    """Count `error`. A cause can repeat with every call, so only powers of two are logged."""
    while isinstance(error, ExceptionGroup):
        error = error.exceptions[0]
    cause = type(error).__name__
    for frame, line_number in list(walk_tb(error.__traceback__))[-1:]:
        cause += f" at {PurePath(frame.f_code.co_filename).name}:{line_number}"
    count = _counts[unit, cause] = _counts.pop((unit, cause), 0) + 1
    if count.bit_count() == 1:
        logger.error("contained a failure of %s (count: %d)", subject, count, exc_info=error)


def list_failures() -> list[FailureSummary]:
    summaries: dict[Unit, FailureSummary] = {}
    for (unit, cause), count in _counts.items():
        earlier_count = summaries[unit].count if unit in summaries else 0
        summaries[unit] = FailureSummary(unit, earlier_count + count, cause)
    return list(summaries.values())


def reset_failures() -> None:
    _counts.clear()


@contextmanager
def contain_errors(unit: Unit, subject: str) -> Iterator[None]:
    """Continue after the block, which must change nothing that is committed."""
    try:
        yield
    except Exception as error:
        record_failure(unit, subject, error)


def contain_statistics_errors(function: Callable[P, None]) -> Callable[P, None]:
    """Decorate a function that changes nothing on which a decision or a commit depends."""

    @wraps(function)
    def call_function(*arguments: P.args, **options: P.kwargs) -> None:
        try:
            function(*arguments, **options)
        except Exception as error:
            record_failure("statistics", function.__qualname__, error)

    return call_function
