"""The failures that the nodes of the selected cells have contained since their starts."""

from collections.abc import Iterable

import msgspec
from prometheus_client.core import CounterMetricFamily

from plas.gateway.operations.shard_states import ObservedShard


class NodeFailures(msgspec.Struct):
    cell: int
    node: str
    unit: str
    """`shard`, `server`, `request`, `statistics` or `task`."""
    count: int
    last_cause: str
    """The exception's type and source line. The node's log has its traceback."""


def merge_failures(shards: Iterable[ObservedShard]) -> list[NodeFailures]:
    """Each shard reports every node that its owner hears, so the highest count is the latest."""
    rows: dict[tuple[int, str, str], NodeFailures] = {}
    for cell, _, _, stats in shards:
        for node, summaries in stats.load.failures.items() if stats else ():
            for item in summaries:
                count = sum(other.count for other in summaries if other.unit == item.unit)
                if (key := (cell, node, item.unit)) not in rows or rows[key].count < count:
                    rows[key] = NodeFailures(*key, count, item.last_cause)
    return [rows[key] for key in sorted(rows)]


def build_failure_metric(shards: Iterable[ObservedShard]) -> CounterMetricFamily:
    family = CounterMetricFamily(
        "plas_contained_failures",
        "Exceptions that a node has survived since its start, by what they have cost",
        labels=("cell", "node", "unit"),
    )
    for row in merge_failures(shards):
        family.add_metric([str(row.cell), row.node, row.unit], row.count)
    return family
