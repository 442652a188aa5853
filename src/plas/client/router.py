"""Sends each request to its program's cell, and resubmits it while its outcome is unknown."""

import asyncio
import os
import random
import ssl
import time

import msgspec

from plas.client.channel import Channel
from plas.client.connection import Endpoint, parse_endpoint
from plas.client.errors import PlasError, UnavailableError, build_api_error
from plas.client.models import ClusterInfo
from plas.protocol.multiplex import CompressedSpan
from plas.protocol.routing import locate_program

MIN_RETRY_DELAY_S = 0.05
SEPARATE_OUTAGE_S = 5.0
"""A waiting request that was served for this long before a 503 has met a new outage."""
DISCOVERY_INTERVAL_S = 60.0
"""After a resize, gateways forward the requests of a client whose list of cells is stale."""


class Router:
    """The channels of a client: one to the given gateways, and one to each cell of a fleet."""

    def __init__(
        self,
        endpoints: list[Endpoint],
        api_key: str | None,
        tls_context: ssl.SSLContext | None,
        retry_timeout_s: float,
    ) -> None:
        self._cell_channels: list[Channel] = []
        self._loop: asyncio.AbstractEventLoop | None = None
        self._process_id = 0
        self._endpoints = endpoints
        self._api_key = api_key
        self._tls_context = tls_context
        self._retry_timeout_s = retry_timeout_s
        self._channels: dict[tuple[Endpoint, ...], Channel] = {}
        self._discovery: asyncio.Task[None] | None = None
        self._discovered_at = 0.0
        self._is_closed = False
        self._seed = random.getrandbits(64)
        """Every discovery orders a cell's gateways alike, and so reuses the cell's channel."""

    async def close(self) -> None:
        self._is_closed = True
        self._enter_running_loop()
        for channel in list(self._channels.values()):
            await channel.close()

    def _enter_running_loop(self) -> None:
        """Forget the channels of an event loop that has ended, or that is in a parent process."""
        loop = asyncio.get_running_loop()
        if loop is not self._loop:
            if self._loop and self._loop.is_running() and self._process_id == os.getpid():
                raise PlasError("an event loop in another thread uses this AsyncClient")
            self._loop, self._process_id = loop, os.getpid()
            self._channels, self._cell_channels, self._discovery = {}, [], None

    async def request(
        self,
        channel: Channel,
        method: str,
        target: str,
        tenant: str,
        body: bytes,
        span: CompressedSpan | None = None,
        wait_s: float = 0.0,
    ) -> bytes:
        """Return the body of a successful response, and resubmit while the outcome is unknown."""
        failed_at = None
        while not self._is_closed:
            sent_at = time.monotonic()
            response = await channel.send(method, target, tenant, body, span, wait_s)
            if response.status < 300:
                return response.body
            error = build_api_error(response.status, response.body, response.retry_after_ms / 1000)
            if response.status != 503:
                raise error
            now = time.monotonic()
            outage_s = channel.outcome_timeout_s if error.code == "outcome_unknown" else 0.0
            outage_started_at = max(sent_at, now - outage_s)
            if failed_at is None or (wait_s and outage_started_at - sent_at > SEPARATE_OUTAGE_S):
                failed_at = outage_started_at
            if now - failed_at >= self._retry_timeout_s:
                raise UnavailableError(
                    f"{method} {target} failed for {self._retry_timeout_s:g} s ({error})"
                )
            await asyncio.sleep(max(error.retry_after_s, MIN_RETRY_DELAY_S))
        raise PlasError("the client is closed")

    async def get_cluster(self, target: str = "/v1/cluster") -> ClusterInfo:
        self._enter_running_loop()
        body = await self.request(self._get_channel(self._endpoints), "GET", target, "", b"")
        return msgspec.json.decode(body, type=ClusterInfo)

    def _start_discovery(self) -> asyncio.Task[None]:
        if self._discovery is None or self._discovery.done():
            self._discovered_at = time.monotonic()
            self._discovery = asyncio.create_task(self._load_cells())
            # asyncio logs an exception that nobody retrieves, as when every caller is cancelled.
            self._discovery.add_done_callback(lambda task: task.cancelled() or task.exception())
        return self._discovery

    async def _wait_for_discovery(self) -> None:
        """A discovery that an earlier caller has started can fail before this caller's timeout."""
        deadline = time.monotonic() + self._retry_timeout_s
        try:
            await asyncio.shield(self._start_discovery())
        except UnavailableError as error:
            if (remaining_s := deadline - time.monotonic()) <= 0:
                raise
            try:
                async with asyncio.timeout(remaining_s):
                    await asyncio.shield(self._start_discovery())
            except TimeoutError:
                raise error from None

    async def select_channel(self, tenant: str, program_id: str) -> Channel:
        """Concurrent callers share one discovery of the cells."""
        self._enter_running_loop()
        if not self._cell_channels:
            await self._wait_for_discovery()
        elif time.monotonic() - self._discovered_at > DISCOVERY_INTERVAL_S:
            self._start_discovery()
        cell_count = len(self._cell_channels)
        if cell_count == 1:
            return self._cell_channels[0]
        if self._cluster.auth_enabled or not tenant:
            tenant = self._cluster.tenant
        if (slot_map := self._cluster.slot_map) is not None:
            return self._cell_channels[slot_map.locate_program(tenant, program_id)[0]]
        return self._cell_channels[locate_program(tenant, program_id, cell_count, 1)[0]]

    async def _load_cells(self) -> None:
        # Fleet-wide counts would make the gateway connect to every cell.
        self._cluster = await self.get_cluster("/v1/cluster?cell=local")
        if len(self._cluster.cells) <= 1:
            self._cell_channels = [self._get_channel(self._endpoints)]
            return
        self._cell_channels = []
        requires_tls = self._endpoints[0].uses_tls
        for cell in self._cluster.cells:
            endpoints = list(map(self._parse_advertised_url, cell.gateways))
            endpoints = [item for item in endpoints if item.uses_tls or not requires_tls]
            random.Random(self._seed).shuffle(endpoints)
            # Any gateway forwards, so the given ones serve a cell whose own are unreachable.
            channel = self._get_channel(endpoints + self._endpoints)
            channel.cell_count = len(self._cluster.cells)
            self._cell_channels.append(channel)

    def _parse_advertised_url(self, url: str) -> Endpoint:
        """Another fleet can listen there, as on a loopback address of the client's machine."""
        if (endpoint := parse_endpoint(url)) in self._endpoints:
            return endpoint
        return msgspec.structs.replace(endpoint, fleet_tag=self._cluster.fleet_tag)

    def _get_channel(self, endpoints: list[Endpoint]) -> Channel:
        key = tuple(dict.fromkeys(endpoints))
        if key not in self._channels:
            self._channels[key] = Channel(
                list(key), self._api_key, self._tls_context, self._retry_timeout_s
            )
        return self._channels[key]
