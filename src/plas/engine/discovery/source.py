"""What the sources of server addresses share."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from plas.runtime.config import ConfigError

RETRY_INTERVAL_S = 1.0

ReportUrls = Callable[[set[str]], None]
Source = Callable[[ReportUrls], Awaitable[None]]
"""Reports the URLs of all ready servers after each change. It is called again when it ends."""

logger = logging.getLogger(__name__)


class DiscoveryError(Exception):
    """The source cannot tell which servers exist."""


async def follow_source(source: Source, report_urls: ReportUrls) -> None:
    """Run until cancelled. While `source` fails, its last report remains valid.

    Its `ConfigError` is raised only before its first report: a credential plugin can fail briefly.
    """
    logged_error, has_reported = "", False

    def report_success(urls: set[str]) -> None:
        nonlocal logged_error, has_reported
        logged_error, has_reported = "", True
        report_urls(urls)

    while True:
        try:
            await source(report_success)
        except (DiscoveryError, ConfigError) as error:
            if isinstance(error, ConfigError) and not has_reported:
                raise
            if str(error) != logged_error:
                logged_error = str(error)
                logger.warning("keeping the previous servers: %s", error)
        await asyncio.sleep(RETRY_INTERVAL_S)
