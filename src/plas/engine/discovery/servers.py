"""Enrols the discovered servers that the fleet assigns to this host, and drains the others."""

import asyncio
import itertools
import logging
import math
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from plas.engine.adapter.server_driver import ServerDriver
from plas.engine.discovery.source import Source, follow_source
from plas.engine.host.server import DRAIN_POLL_INTERVAL_S, EngineHost
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.wire import ServerAssignment, ServerClaim
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.supervision import supervise_task

ENROLMENT_TIMEOUT_S = 10.0
"""A new server counts as missing only after this long."""
HANDOVER_TIMEOUT_S = 10.0
"""How long a stopping host keeps taking calls for a server that no successor serves yet."""

logger = logging.getLogger(__name__)


@dataclass
class _Server:
    index: int
    driver: ServerDriver
    expected_at: float
    is_released: asyncio.Event = field(default_factory=asyncio.Event)

    def is_serving(self, serving_indexes: set[int]) -> bool:
        return not serving_indexes.isdisjoint(self.driver.list_engines())


class DiscoveredServers:
    """While no scheduler answers, the last assignment holds, without the servers that have gone."""

    def __init__(
        self,
        host: EngineHost,
        config: ClusterConfig,
        source: Source,
        create_driver: Callable[[ClusterConfig, int, str], ServerDriver],
        drain_timeout_s: float,
    ) -> None:
        """`create_driver` gets the index of the engine, and the URL of its server."""
        self._host = host
        self._config = config
        self._source = source
        self._create_driver = create_driver
        self._drain_timeout_s = drain_timeout_s
        self._discovered_urls: set[str] | None = None
        self._assignment = ServerAssignment([], is_spare=False)
        self._servers: dict[str, _Server] = {}
        self._draining_servers: dict[str, _Server] = {}
        """Those whose drain can still be cancelled."""
        self._drivers: dict[int, ServerDriver] = {}
        """By engine index, with those of the servers that drain."""
        self._is_stopping = False
        self._tasks = asyncio.TaskGroup()
        host.on_server_assignment = self._accept_assignment

    def apply_config(self, config: ClusterConfig) -> None:
        self._config = config
        for driver in self._drivers.values():
            driver.apply_config(config)

    def is_ready(self) -> bool:
        """A host without a server is ready if other hosts serve the servers that it has found."""
        return not self._is_stopping and (self._host.is_serving() or self._assignment.is_spare)

    async def run(self) -> None:
        """Run until cancelled. Raises `ConfigError` if the source lacks its credentials."""
        try:
            async with self._tasks:
                self._tasks.create_task(
                    supervise_task(lambda: follow_source(self._source, self._accept_urls))
                )
                while True:
                    self._update_servers()
                    self._send_claim()
                    await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        except* ConfigError as errors:
            raise errors.exceptions[0] from None

    async def hand_over(self) -> None:
        """Return once other hosts serve the servers of this one, or no host can take them."""
        self._is_stopping = True
        with suppress(TimeoutError):
            async with asyncio.timeout(min(HANDOVER_TIMEOUT_S, self._drain_timeout_s)):
                while self._servers:
                    await asyncio.sleep(DRAIN_POLL_INTERVAL_S)

    def _accept_urls(self, urls: set[str]) -> None:
        if urls != self._discovered_urls:
            logger.info("discovered %d servers", len(urls))
            self._discovered_urls = urls
            self._update_servers()

    def _accept_assignment(self, assignment: ServerAssignment) -> None:
        self._assignment = assignment

    def _send_claim(self) -> None:
        if self._discovered_urls is None or self._host.is_draining:
            return
        indexes = self._host.get_serving_indexes()
        serving_urls = [url for url, item in self._servers.items() if item.is_serving(indexes)]
        urls = sorted(self._discovered_urls)
        self._host.send_claim(ServerClaim(self._host.name, urls, serving_urls, self._is_stopping))

    def _update_servers(self) -> None:
        urls, now = (self._discovered_urls or set()) & {*self._assignment.urls}, time.monotonic()
        for url in self._servers.keys() - urls:
            server = self._draining_servers[url] = self._servers.pop(url)
            server.is_released.set()
        for url in urls & self._draining_servers.keys():
            server = self._servers[url] = self._draining_servers.pop(url)
            server.expected_at = now + ENROLMENT_TIMEOUT_S
            server.is_released.clear()
        for url in sorted(urls - self._servers.keys()):
            index = next(index for index in itertools.count() if index not in self._drivers)
            driver = self._drivers[index] = self._create_driver(self._config, index, url)
            self._servers[url] = _Server(index, driver, now + ENROLMENT_TIMEOUT_S)
            self._tasks.create_task(self._run_server(url, self._servers[url]))
        serving_indexes = self._host.get_serving_indexes()
        expected_urls: dict[int, str] = {}
        for server in self._servers.values():
            if serving_indexes.issuperset(engines := server.driver.list_engines()):
                server.expected_at = now
            if server.expected_at <= now:
                expected_urls |= engines
        self._host.set_expected_servers(expected_urls)

    async def _run_server(self, url: str, server: _Server) -> None:
        driver_task = self._tasks.create_task(server.driver.run())
        while True:
            await server.is_released.wait()
            logger.info("draining server %s", url)
            await self._wait_for_drain(url, server)
            if server.is_released.is_set():
                break
            logger.info("server %s is enrolled again, before the end of its drain", url)
            server.driver.cancel_drain()
        del self._draining_servers[url]
        await server.driver.drain(0.0)
        driver_task.cancel()
        await asyncio.wait([driver_task])
        del self._drivers[server.index]
        logger.info("released server %s", url)

    async def _wait_for_drain(self, url: str, server: _Server) -> None:
        """Return when the server is drained or assigned again, or at the timeout.

        The timeout counts only while the server is unlisted, and not while another host has it.
        """
        drain = self._tasks.create_task(server.driver.drain(math.inf))
        listed_at = time.monotonic()
        while server.is_released.is_set() and not drain.done():
            if url in (self._discovered_urls or ()):
                listed_at = time.monotonic()
            elif time.monotonic() - listed_at >= self._drain_timeout_s:
                break
            await asyncio.wait([drain], timeout=DRAIN_POLL_INTERVAL_S)
        drain.cancel()
        await asyncio.wait([drain])
