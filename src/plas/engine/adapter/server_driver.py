"""Runs one `EngineDriver` for a server, or one for each of its data-parallel ranks."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.discovery import KINDS_BY_OWNER, Model
from plas.engine.adapter.driver import EngineDriver, Target
from plas.engine.adapter.fleet_model import FleetModel
from plas.engine.adapter.ranks import (
    RankClient,
    SharedMetrics,
    is_rank_selectable,
    list_rank_labels,
)
from plas.engine.adapter.server_info import ServerSettings
from plas.engine.host.server import EngineHost
from plas.protocol.engines import EngineSpec
from plas.runtime.config import ClusterConfig
from plas.runtime.supervision import supervise_task

RANK_INDEX_STRIDE = 65_537
"""Between the engine indexes of a server's ranks. A prime spreads them over the shards."""
RANK_CHECK_INTERVAL_S = 30.0
"""An elastic server changes its ranks without a restart."""
RANK_DRAIN_TIMEOUT_S = 120.0


class ServerDriver:
    """`spec` is that of the first rank. `on_rank_change` follows each change of `list_engines`."""

    def __init__(
        self,
        host: EngineHost,
        config: ClusterConfig,
        *,
        spec: EngineSpec,
        settings: ServerSettings,
        model: FleetModel,
    ) -> None:
        self._host = host
        self._config = config
        self._spec = spec
        self._settings = settings
        self._model = model
        self.on_rank_change: Callable[[], None] = lambda: None
        self._client = ServerClient(settings.url, settings.api_key)
        self._metrics = SharedMetrics(self._client)
        self._reported_labels: list[int] = []
        self._labels: list[int] = []
        """Of the ranks that are engines. It is empty if the whole server is one."""
        self._drivers: dict[int, EngineDriver] = {}
        """By the rank's index, with those of former ranks until they have left."""
        self._tasks = asyncio.TaskGroup()
        self._is_draining = False

    def list_engines(self) -> dict[int, str]:
        """Return the URL of each engine by its index. That of a rank ends in `#RANK`."""
        ranks = range(len(self._labels) or 1)
        return {self._get_engine_index(rank): self._describe_rank(rank) for rank in ranks}

    def apply_config(self, config: ClusterConfig) -> None:
        self._config = config
        for driver in self._drivers.values():
            driver.apply_config(config)

    async def drain(self, timeout_s: float) -> None:
        """Let the server finish its calls, and remove it from the host. Cancel `run` afterwards."""
        self._is_draining = True
        await asyncio.gather(*(driver.drain(timeout_s) for driver in self._drivers.values()))

    def cancel_drain(self) -> None:
        """Call this after cancelling `drain`."""
        self._is_draining = False
        for driver in self._drivers.values():
            driver.cancel_drain()
        self._start_drivers()

    async def run(self) -> None:
        """Run until cancelled."""
        try:
            async with self._tasks:
                self._start_drivers()
                await supervise_task(self._follow_ranks, "server", f"server {self._settings.url}")
        finally:
            self._client.pool.close()

    async def _follow_ranks(self) -> None:
        while True:
            await asyncio.sleep(RANK_CHECK_INTERVAL_S)
            with contextlib.suppress(ServerError):  # The drivers report it.
                await self._check_ranks()

    def _get_engine_index(self, rank: int) -> int:
        return self._spec.engine + rank * RANK_INDEX_STRIDE

    def _describe_rank(self, rank: int) -> str:
        return f"{self._settings.url}#{rank}" if self._labels else self._settings.url

    def _start_drivers(self) -> None:
        ranks = range(0 if self._is_draining else len(self._labels) or 1)
        for rank in itertools.filterfalse(self._drivers.__contains__, ranks):
            name = f"{self._spec.name}.{rank}" if rank else self._spec.name
            driver = self._drivers[rank] = EngineDriver(
                self._host,
                self._config,
                spec=replace(self._spec, engine=self._get_engine_index(rank), name=name),
                url=self._settings.url,
                model=self._model,
                find_target=partial(self._find_target, rank),
            )
            self._tasks.create_task(self._run_driver(rank, driver))

    async def _run_driver(self, rank: int, driver: EngineDriver) -> None:
        await supervise_task(driver.run, "server", f"server {self._describe_rank(rank)}")
        del self._drivers[rank]
        self._start_drivers()  # The rank can have returned meanwhile.

    async def _find_target(self, rank: int) -> Target | None:
        """Return None if the server no longer has the rank. Raises `ServerError`."""
        model = await self._model.fetch_entry(self._client)
        await self._update_ranks(model, await self._list_labels(model))
        settings, labels = self._settings, self._labels
        if rank >= (len(labels) or 1):
            return None
        if not labels:
            return Target(ServerClient(settings.url, settings.api_key), settings, model)
        rank_settings = replace(
            settings,
            url=self._describe_rank(rank),
            concurrency=_divide_limit(settings.concurrency, len(labels)),
            cache_tokens=_divide_limit(settings.cache_tokens, len(labels)),
        )
        return Target(RankClient(settings, labels, rank, self._metrics), rank_settings, model)

    async def _check_ranks(self) -> None:
        """An empty list can be a proxy's error. Ranks that are gone leave at their next request."""
        model = await self._model.fetch_entry(self._client)
        if (reported := await self._list_labels(model)) and reported != self._reported_labels:
            await self._update_ranks(model, reported)

    async def _list_labels(self, model: Model) -> list[int]:
        kind = self._settings.kind or KINDS_BY_OWNER.get(model.owned_by)
        return await list_rank_labels(self._client, kind)

    async def _update_ranks(self, model: Model, reported: list[int]) -> None:
        labels = reported
        if labels and not await is_rank_selectable(self._settings, model, labels, self._metrics):
            labels = []
        previous, self._labels, self._reported_labels = self._labels, labels, reported
        has_limits = self._settings.concurrency or self._settings.cache_tokens
        for rank, driver in self._drivers.items():
            # The ranks share the operator's limits.
            compared = slice(None) if has_limits else slice(rank, rank + 1)
            if previous[compared] != labels[compared]:
                self._tasks.create_task(driver.discard_target(RANK_DRAIN_TIMEOUT_S))
        self._start_drivers()
        if labels != previous:
            self.on_rank_change()


def _divide_limit(limit: int | None, rank_count: int) -> int | None:
    return limit and max(1, limit // rank_count)
