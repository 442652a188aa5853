"""Sends one request to many shards, at a rate that clients cannot raise."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Iterable
from contextlib import nullcontext
from typing import Generic, TypeVar, cast

from msgspec.structs import replace

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.protocol.calls import AnyReply
from plas.protocol.slots import ShardAddress, list_shards
from plas.protocol.statistics import GetStats, ShardStats
from plas.protocol.usage import FIRST_USAGE_CURSOR, GetUsage, GetUsageHistory, ShardUsage

STATS_TIMEOUT_S = 1.0
"""A failed cell delays the status of the other cells by no more than this."""
MIN_QUERY_INTERVAL_S = 0.02
MAX_QUEUED_QUERIES = 256
USAGE_PAGES_VERSION = 6
"""The first protocol version in which `GetUsageHistory` can omit the histories."""

StatsByShard = dict[ShardAddress, ShardStats | None]
UsageByShard = dict[ShardAddress, ShardUsage | None]
"""None stands for a shard that did not answer."""

KeyT = TypeVar("KeyT", bound=Hashable)
ResultT = TypeVar("ResultT")


class QueryCoalescer(Generic[KeyT, ResultT]):
    """Starts one query per `MIN_QUERY_INTERVAL_S`, which all waiting callers of its key share.

    A caller never joins a query that has started, so its result reflects its own earlier requests.
    """

    def __init__(
        self, run_query: Callable[[KeyT], Awaitable[ResultT]], is_serial: bool = False
    ) -> None:
        """With `is_serial`, a query also waits for the end of the previous one."""
        self._lock = asyncio.Lock() if is_serial else nullcontext()
        self._run_query = run_query
        self._queued_queries: dict[KeyT, asyncio.Task[ResultT]] = {}
        self._next_start = 0.0

    def count_queued_queries(self) -> int:
        return len(self._queued_queries)

    async def fetch_result(self, key: KeyT) -> ResultT:
        if key not in self._queued_queries:
            if len(self._queued_queries) >= MAX_QUEUED_QUERIES:
                message = f"the gateway is at its limit of {MAX_QUEUED_QUERIES} queued queries"
                raise HttpError(503, "gateway_overloaded", message, 1.0)
            self._queued_queries[key] = asyncio.create_task(self._run_when_due(key))
        return await asyncio.shield(self._queued_queries[key])

    async def _run_when_due(self, key: KeyT) -> ResultT:
        now = asyncio.get_running_loop().time()
        start = max(now, self._next_start)
        self._next_start = start + MIN_QUERY_INTERVAL_S
        await asyncio.sleep(start - now)
        async with self._lock:
            del self._queued_queries[key]
            return await self._run_query(key)


def parse_cell(gateway: Gateway, exchange: Exchange, default: int | None = None) -> int | None:
    """Return the query parameter `cell`: the gateway's own cell for `local`, and None for `all`."""
    text, cells = exchange.get_query("cell"), gateway.owners.slot_map.cells
    if text is None:
        return default
    if text in ("local", "all"):
        return gateway.cell if text == "local" else None
    if text not in map(str, cells):
        message = f"cell must be `all`, `local` or one of {sorted(cells)}"
        raise HttpError(400, "invalid_cell", message)
    return int(text)


def list_cell_shards(gateway: Gateway, cell: int | None) -> list[ShardAddress]:
    """Return the current shards of `cell`, or with None, of all cells."""
    return [
        shard for shard in list_shards(gateway.owners.slot_map.cells) if cell in (None, shard[0])
    ]


async def query_shards(
    gateway: Gateway,
    requests: Iterable[tuple[ShardAddress, GetStats | GetUsage]],
    timeout_s: float = STATS_TIMEOUT_S,
) -> dict[ShardAddress, AnyReply | None]:
    """Send a copy of each request to its shard. A shard that does not answer in time gets None."""

    async def fetch_reply(
        address: ShardAddress, request: GetStats | GetUsage
    ) -> tuple[ShardAddress, AnyReply | None]:
        cell, shard = address
        try:
            return address, await gateway.owners.fetch(
                cell, replace(request, shard=shard), timeout_s
            )
        except HttpError:
            return address, None

    return dict(await asyncio.gather(*(fetch_reply(*item) for item in requests)))


async def collect_stats(gateway: Gateway, cell: int | None, request: GetStats) -> StatsByShard:
    requests = ((shard, request) for shard in list_cell_shards(gateway, cell))
    return cast(StatsByShard, await query_shards(gateway, requests))


def build_usage_request(
    gateway: Gateway,
    tenant: str | None = None,
    omits_history: bool = True,
    counts_calls: bool = False,
) -> GetUsage:
    """Return the request for a first page. An earlier release replies with all pages."""
    has_pages = gateway.owners.slot_map.get_fleet_version() >= USAGE_PAGES_VERSION
    if tenant is None and omits_history and not has_pages:
        return GetUsage(0, 0)
    return GetUsageHistory(0, 0, tenant, FIRST_USAGE_CURSOR, omits_history, counts_calls)


async def collect_usage(gateway: Gateway, cell: int | None, request: GetUsage) -> UsageByShard:
    """Return one page of each shard."""
    requests = ((shard, request) for shard in list_cell_shards(gateway, cell))
    return cast(UsageByShard, await query_shards(gateway, requests))
