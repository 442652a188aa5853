"""Collects the statistics of shards, and builds the reply to `GET /v1/cluster`."""

import asyncio
from collections import Counter
from collections.abc import Sequence

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.protocol.calls import GetStats, ShardStats
from plas.runtime.config import ClusterConfig

# A failed cell delays the status of the others by no more than this.
STATS_TIMEOUT_S = 1.0


class CellStatus(msgspec.Struct):
    gateways: list[str]


class ShardStatus(msgspec.Struct):
    """`owner` is null, and the counts are 0, if the shard did not answer."""

    cell: int
    shard: int
    owner: str | None = None
    epoch: int = 0
    engine_count: int = 0
    live_program_count: int = 0
    waiting_call_count: int = 0
    running_call_count: int = 0
    waiter_count: int = 0
    """Requests that wait for a call or a result."""


class ClusterStatus(msgspec.Struct, kw_only=True):
    """Counts cover the requested cells' shards that answered."""

    tenant: str
    auth_enabled: bool
    policy: str
    time_scale: float
    promotion_threshold_s: float
    progress_bound_s: float
    worst_case_bound_s: float | None
    grant_us: int
    cell_count: int
    shard_count: int
    """Per cell."""
    cells: list[CellStatus]
    unavailable_shard_count: int
    engine_count: int
    live_program_count: int
    waiting_call_count: int
    running_call_count: int
    waiter_count: int
    shards: list[ShardStatus]
    """For operators only, like `counters`."""
    counters: dict[str, int]
    """Sums of each shard's totals since its last takeover."""


StatsByShard = dict[tuple[int, int], ShardStats | None]


def parse_cell(gateway: Gateway, exchange: Exchange) -> int | None:
    """Return the query parameter `cell`, in which `local` stands for the gateway's own cell."""
    text, cell_count = exchange.get_query("cell"), len(gateway.config.cells)
    if text is None:
        return None
    if text == "local":
        return gateway.cell
    if text not in map(str, range(cell_count)):
        raise HttpError(400, "invalid_cell", f"cell must be `local` or from 0 to {cell_count - 1}")
    return int(text)


async def collect_stats(
    gateway: Gateway, cells: Sequence[int], include_engines: bool = False
) -> StatsByShard:
    """Return each shard's statistics by cell and shard index, or None if it did not answer."""

    async def fetch_stats(cell: int, shard: int) -> ShardStats | None:
        try:
            request = GetStats(0, shard, include_engines, include_activity=include_engines)
            reply = await gateway.owners.fetch(cell, request, STATS_TIMEOUT_S)
        except HttpError:
            return None
        assert isinstance(reply, ShardStats)
        return reply

    keys = [(cell, shard) for cell in cells for shard in range(gateway.config.shard_count)]
    replies = await asyncio.gather(*(fetch_stats(cell, shard) for cell, shard in keys))
    return dict(zip(keys, replies, strict=True))


def build_shard_status(cell: int, shard: int, stats: ShardStats | None) -> ShardStatus:
    if stats is None:
        return ShardStatus(cell, shard)
    return ShardStatus(cell, *(getattr(stats, name) for name in ShardStatus.__struct_fields__[1:]))


def build_cluster_status(
    config: ClusterConfig, stats_by_shard: StatsByShard, tenant: str, is_operator: bool
) -> ClusterStatus:
    answers = [stats for stats in stats_by_shard.values() if stats is not None]
    shards = [build_shard_status(*key, stats) for key, stats in stats_by_shard.items()]
    counters: Counter[str] = Counter()
    for stats in answers:
        counters.update(stats.counters)
    progress_bound_s = config.policy.get_progress_bound_s()
    return ClusterStatus(
        tenant=tenant,
        auth_enabled=bool(config.auth.api_keys),
        policy=config.policy.name,
        time_scale=config.time_scale,
        promotion_threshold_s=config.policy.promotion_threshold_s,
        progress_bound_s=progress_bound_s,
        worst_case_bound_s=max((stats.worst_case_bound_s for stats in answers), default=0.0),
        grant_us=config.policy.grant_us,
        cell_count=len(config.cells),
        shard_count=config.shard_count,
        cells=[CellStatus(cell.gateways) for cell in config.cells],
        unavailable_shard_count=len(stats_by_shard) - len(answers),
        engine_count=sum(shard.engine_count for shard in shards),
        live_program_count=sum(shard.live_program_count for shard in shards),
        waiting_call_count=sum(shard.waiting_call_count for shard in shards),
        running_call_count=sum(shard.running_call_count for shard in shards),
        waiter_count=sum(shard.waiter_count for shard in shards),
        shards=shards if is_operator else [],
        counters=dict(counters) if is_operator else {},
    )
