"""Prometheus metrics of one gateway and of the selected shards. Durations are wall seconds.

No label takes its value from a client, so no client input adds a time series.
"""

import math
from collections.abc import Callable, Iterator
from itertools import accumulate
from typing import get_args

from prometheus_client import ProcessCollector, generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange
from plas.gateway.operations.collection import StatsByShard, collect_stats, parse_cell
from plas.gateway.operations.failures import build_failure_metric
from plas.gateway.operations.shard_states import (
    ObservedShard,
    ObservedState,
    compute_utilization,
    group_by_cell,
    list_answers,
    observe_model,
    observe_shards,
    summarize_shards,
)
from plas.gateway.operations.tiers import collect_tier_metrics
from plas.policy.interface import RejectionReason
from plas.protocol.statistics import (
    CALL_COUNT_LABELS,
    LOAD_WINDOW_S,
    Counters,
    GetStats,
    Histogram,
    ShardStats,
)
from plas.runtime.health import UNAVAILABLE_STATES

CONTENT_TYPE = b"text/plain; version=0.0.4; charset=utf-8"
SHARD_LABELS = ("cell", "shard")

ShardMetrics = dict[str, tuple[str, Callable[[ShardStats], float]]]
"""The description of each metric, and the function that reads its value."""

SHARD_GAUGES: ShardMetrics = {
    "shard_epoch": ("Rises with each takeover", lambda stats: stats.epoch),
    "engines": ("Engines that can serve now", lambda stats: stats.engine_count),
    "live_programs": ("Programs in scheduler memory", lambda stats: stats.live_program_count),
    "waiting_calls": ("Open calls on no engine", lambda stats: stats.waiting_call_count),
    "running_calls": ("Calls bound to an engine", lambda stats: stats.running_call_count),
    "waiters": ("Requests that wait for a result", lambda stats: stats.waiter_count),
    "cache_used_tokens": (
        "Tokens in the engines' caches",
        lambda stats: sum(item.status.used_cache_tokens for item in stats.engines if item.status),
    ),
    "cache_capacity_tokens": (
        "Size of the engines' caches",
        lambda stats: sum(engine.spec.cache_tokens for engine in stats.engines),
    ),
    "service_capacity": (
        "Seconds of service per second that the serving engines can give",
        lambda stats: stats.load.capacity,
    ),
    "utilization_ratio": (
        f"Service over capacity in the last {LOAD_WINDOW_S} s",
        lambda stats: compute_utilization([stats]) or 0.0,
    ),
    "batch_utilization_ratio": (
        "The batch programs' part of plas_utilization_ratio",
        lambda stats: compute_utilization([stats], is_batch=True) or 0.0,
    ),
    "batch_queued_programs": (
        "Batch programs that wait for admission",
        lambda stats: stats.load.batch.queued_program_count,
    ),
    "batch_live_programs": (
        "Batch programs in scheduler memory",
        lambda stats: stats.load.batch.live_program_count,
    ),
    "batch_open_calls": (
        "Waiting and running calls of batch programs",
        lambda stats: stats.load.batch.open_call_count,
    ),
}
SHARD_COUNTERS: ShardMetrics = {
    "service_seconds": (
        "Service since the shard's last takeover",
        lambda stats: stats.counters["service_us"] / 1e6,
    ),
    "distinct_programs_rejected": (
        "Programs that were rejected at least once since the shard's last takeover",
        lambda stats: stats.load.rejected_program_count,
    ),
}
DURATION_HISTOGRAMS = {
    "queue_wait": "Time of a completed call in the queues of its shard and its engine",
    "time_to_first_token": "From a call becoming runnable to its first output token",
    "call_latency": "From a call becoming runnable to its completion",
    "commit_latency": "From the start of a commit to its acknowledgement by the store",
}
MODEL_GAUGES = {
    "engines": ("The model's engines that can serve now", "engine_count"),
    "desired_engines": ("Engines that the model's recent demand needs", "desired_engine_count"),
    "waiting_calls": ("The model's open calls on no engine", "waiting_call_count"),
    "running_calls": ("The model's calls that are bound to an engine", "running_call_count"),
    "utilization_ratio": ("The model's service over its capacity", "utilization"),
    "batch_utilization_ratio": ("The model's batch service over its capacity", "batch_utilization"),
    "batch_queued_programs": (
        "The model's programs that wait for admission",
        "queued_program_count",
    ),
}
"""The description of each metric, and its field of `Summary`."""
STORE_GAUGES = {
    "size_bytes": "Size of the store's data",
    "disk_free_bytes": "Free space on the store's disk",
    "disk_total_bytes": "Size of the store's disk",
    "standby_count": "Standbys that stream from the primary",
    "synchronous_standby_count": "Standbys that confirm commits",
    "replication_lag_bytes": "How far the slowest standby is behind the primary",
    "unready_member_count": "Members that could not take part in a failover",
}


def add_histogram(family: HistogramMetricFamily, labels: list[str], histogram: Histogram) -> None:
    bounds = map(floatToGoString, (*histogram.bounds, math.inf))
    buckets = list(zip(bounds, accumulate(histogram.counts), strict=True))
    family.add_metric(labels, buckets, histogram.total)


def _list_cell_gauges(shards: list[ObservedShard]) -> list[tuple[str, str, int | None]]:
    """Return the name, description and value of each gauge of the cell that has `shards`."""
    summary = summarize_shards(shards)
    desired_count, missing_count = summary.desired_engine_count, summary.missing_engine_count
    gauges = [
        ("desired_engines", "Engines that the cell's recent demand needs", desired_count),
        ("missing_engines", "Engines that should serve, and do not", missing_count),
    ]
    if versions := [v for stats in list_answers(shards) for v in stats.load.node_versions]:
        gauges += [
            ("min_node_version", "Protocol version of the cell's oldest node", min(versions)),
            ("max_node_version", "Protocol version of the cell's newest node", max(versions)),
        ]
    if store := next((item.load.store for item in list_answers(shards) if item.load.store), None):
        for field, description in STORE_GAUGES.items():
            # Prometheus reserves the suffix `_count` for histograms.
            name = f"store_{field.replace('_count', 's')}"
            gauges.append((name, description, getattr(store, field)))
    return gauges


class GatewayCollector(Collector):
    def __init__(self, gateway: Gateway, stats_by_shard: StatsByShard) -> None:
        self._gateway = gateway
        self._shards = observe_shards(gateway.owners.slot_map, stats_by_shard)
        self._answers = [
            ([str(cell), str(shard)], stats) for cell, shard, _, stats in self._shards if stats
        ]

    def collect(self) -> Iterator[Metric]:
        yield from ProcessCollector(registry=None).collect()
        yield from self._collect_gateway_metrics()
        yield from self._collect_cell_metrics()
        yield from self._collect_model_metrics()
        yield from self._collect_shard_states()
        yield from self._collect_shard_totals()
        yield from self._collect_histograms()
        yield build_failure_metric(self._shards)

    def _collect_gateway_metrics(self) -> Iterator[Metric]:
        server, owners = self._gateway.server, self._gateway.owners
        responses = CounterMetricFamily(
            "plas_http_responses", "Responses of this gateway", labels=("route", "status")
        )
        for (route, status), count in server.response_counts.items():
            responses.add_metric([route, str(status)], count)
        yield responses
        for name, description, value in (
            ("http_connections", "Open client connections", server.connection_count),
            ("http_unsent_bytes", "Responses that clients have not read", server.unsent_bytes),
            ("pending_requests", "Requests that await a scheduler", owners.capacity.pending_count),
            ("fleet_version", "Protocol version in use", owners.slot_map.get_fleet_version()),
        ):
            yield GaugeMetricFamily(f"plas_{name}", description, value)
        yield CounterMetricFamily(
            "plas_resent_requests", "Requests resent after an owner changed", owners.resend_count
        )

    def _collect_cell_metrics(self) -> Iterator[Metric]:
        families: dict[str, GaugeMetricFamily] = {}
        for cell, shards in group_by_cell(self._shards).items():
            for name, description, value in _list_cell_gauges(shards):
                if value is not None:
                    family = GaugeMetricFamily(f"plas_{name}", description, labels=["cell"])
                    families.setdefault(name, family).add_metric([str(cell)], value)
        yield from families.values()

    def _collect_model_metrics(self) -> Iterator[Metric]:
        slot_map = self._gateway.owners.slot_map
        models = {
            (str(cell), model): observe_model(slot_map, shards, model)
            for cell, shards in group_by_cell(self._shards).items()
            for model in filter(None, slot_map.model_table.list_served_names())
        }
        summaries = [(labels, summarize_shards(shards)) for labels, shards in models.items()]
        for name, (description, field) in MODEL_GAUGES.items():
            family = GaugeMetricFamily(f"plas_model_{name}", description, labels=("cell", "model"))
            for labels, summary in summaries:
                if (value := getattr(summary, field)) is not None:
                    family.add_metric(labels, value)
            yield family
        pools = {labels: list_answers(shards) for labels, shards in models.items()}
        yield from collect_tier_metrics(pools, self._gateway.config.time_scale)

    def _collect_shard_states(self) -> Iterator[Metric]:
        availability = GaugeMetricFamily(
            "plas_shard_up",
            "1 if the shard can serve now; absent while no program needs it",
            labels=SHARD_LABELS,
        )
        states = GaugeMetricFamily(
            "plas_shard_state", "1 for the shard's current state", labels=(*SHARD_LABELS, "state")
        )
        for cell, shard, current_state, _ in self._shards:
            labels = [str(cell), str(shard)]
            if current_state != "resizing":
                availability.add_metric(labels, current_state not in UNAVAILABLE_STATES)
            for state in get_args(ObservedState):
                states.add_metric([*labels, state], state == current_state)
        yield from (availability, states)

    def _collect_shard_totals(self) -> Iterator[Metric]:
        for family_type, metrics in (
            (GaugeMetricFamily, SHARD_GAUGES),
            (CounterMetricFamily, SHARD_COUNTERS),
        ):
            for name, (description, read_value) in metrics.items():
                family = family_type(f"plas_{name}", description, labels=SHARD_LABELS)
                for labels, stats in self._answers:
                    family.add_metric(labels, read_value(stats))
                yield family
        for name in Counters.__struct_fields__:
            description = f"{name.replace('_', ' ').capitalize()} since the shard's last takeover"
            counter = CounterMetricFamily(f"plas_{name}", description, labels=SHARD_LABELS)
            for labels, stats in self._answers:
                counter.add_metric(labels, stats.counters.get(name, 0))
            yield counter
        rejections = CounterMetricFamily(
            "plas_rejections",
            "Rejected requests, retries included, since the shard's last takeover",
            labels=(*SHARD_LABELS, "reason"),
        )
        # A series that starts at 0 lets `rate` see its first increase.
        zero_counts = dict.fromkeys((*get_args(RejectionReason), "no_engines"), 0)
        for labels, stats in self._answers:
            for reason, count in (zero_counts | stats.load.rejection_counts).items():
                rejections.add_metric([*labels, reason], count)
        yield rejections

    def _collect_histograms(self) -> Iterator[Metric]:
        shards = [(labels, stats.histograms) for labels, stats in self._answers if stats.histograms]
        for name, description in DURATION_HISTOGRAMS.items():
            family = HistogramMetricFamily(f"plas_{name}_seconds", description, labels=SHARD_LABELS)
            for labels, histograms in shards:
                add_histogram(family, labels, getattr(histograms, name))
            yield family
        family = HistogramMetricFamily(
            "plas_program_slowdown_ratio",
            "Elapsed time over estimated time alone, of programs that ended or left memory",
            labels=(*SHARD_LABELS, "calls"),
        )
        for labels, histograms in shards:
            for calls, item in zip(CALL_COUNT_LABELS, histograms.program_slowdowns, strict=True):
                add_histogram(family, [*labels, calls], item)
        yield family


async def get_metrics(gateway: Gateway, exchange: Exchange) -> None:
    gateway.authenticator.check_operator(exchange)
    cell = parse_cell(gateway, exchange, default=gateway.cell)
    stats = await collect_stats(gateway, cell, GetStats(0, 0, include_engines=True))
    exchange.respond(200, generate_latest(GatewayCollector(gateway, stats)), CONTENT_TYPE)
