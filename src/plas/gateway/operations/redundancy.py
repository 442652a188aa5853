"""What a fleet that still serves has lost: engines, and members of replicated stores."""

from collections import Counter, defaultdict
from collections.abc import Iterable

import msgspec

from plas.gateway.operations.collection import StatsByShard
from plas.protocol.statistics import ShardStats


class StoreRedundancy(msgspec.Struct):
    cell: int
    unready_member_count: int | None
    """Members that could not take part in a failover. It is null while that is unknown."""
    age_s: float
    """Wall seconds since a scheduler last read that count."""


def merge_missing_engines(answers: Iterable[ShardStats]) -> Counter[str]:
    """Return the missing engines by host. Schedulers notice a loss at different times."""
    counts: Counter[str] = Counter()
    for stats in answers:
        counts |= Counter(stats.load.missing_engine_counts)
    return counts


def count_unresponsive_engines(answers: list[ShardStats]) -> Counter[str]:
    """Return, by host, the engines that do not respond and are not missing yet."""
    counts, missing_counts = Counter[str](), merge_missing_engines(answers)
    for host in (host for stats in answers for host in stats.load.hosts):
        if host.unresponsive_engine_count and host.name not in missing_counts:
            counts[host.name] += host.unresponsive_engine_count
    return counts


def merge_missing_servers(answers: Iterable[ShardStats]) -> dict[str, list[str]]:
    """Return, by responsive host, the URLs of its servers that do not serve."""
    return {
        host: urls for stats in answers for host, urls in stats.load.missing_server_urls.items()
    }


def list_store_redundancy(stats_by_shard: StatsByShard) -> list[StoreRedundancy]:
    """Return an entry for each cell that answers, unless its store is known to have no members."""
    loads_by_cell = defaultdict(list)
    for (cell, _), stats in stats_by_shard.items():
        if stats is not None:
            loads_by_cell[cell].append(stats.load)
    stores = []
    for cell, loads in loads_by_cell.items():
        load = min(loads, key=lambda load: load.store_age_s)
        unready_count = load.store.unready_member_count if load.store else None
        if load.store is None or unready_count is not None:
            stores.append(StoreRedundancy(cell, unready_count, load.store_age_s))
    return stores
