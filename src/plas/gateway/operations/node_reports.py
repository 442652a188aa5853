"""The running nodes that are not healthy, or have changes that wait for a restart."""

from collections.abc import Iterable, Iterator

import msgspec

from plas.gateway.operations.shard_states import ObservedShard
from plas.protocol.statistics import StoreStatus

MEMBER_VERSIONS_VERSION = 6
"""The first protocol version that has `StoreStatus.member_versions`."""


class NodeReport(msgspec.Struct, frozen=True, order=True):
    cell: int
    node: str
    description: str


def merge_node_problems(shards: Iterable[ObservedShard], fleet_version: int) -> list[NodeReport]:
    reports = set()
    for cell, _, _, stats in shards:
        if stats is not None:
            store_problems = _iterate_store_problems(stats.load.store, fleet_version)
            reports |= {
                NodeReport(cell, *item) for item in (*stats.load.node_problems, *store_problems)
            }
    return sorted(reports)


def merge_pending_changes(shards: Iterable[ObservedShard]) -> list[NodeReport]:
    loads = ((shard.cell, shard.stats.load) for shard in shards if shard.stats)
    return sorted(
        {NodeReport(cell, *item) for cell, load in loads for item in load.pending_changes}
    )


def _iterate_store_problems(
    store: StoreStatus | None, fleet_version: int
) -> Iterator[tuple[str, str]]:
    if store is None:
        return
    for name, problem in store.node_problems.items():
        yield f"store {name}".rstrip(), problem
    if store.unready_member_count is not None and fleet_version >= MEMBER_VERSIONS_VERSION:
        for name, version in (store.member_versions or {"primary": 0}).items():
            if version < fleet_version:
                yield f"store {name}", "it runs a release from before the fleet's finalization"
