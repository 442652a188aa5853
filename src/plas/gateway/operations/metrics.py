"""Prometheus metrics of one gateway and of its cell's shards.

Labels are cell, shard, route template and status, so no client input adds a time series.
"""

from collections.abc import Callable, Iterator

from prometheus_client import ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from plas.gateway.context import Gateway
from plas.gateway.operations.cluster_status import StatsByShard
from plas.protocol.calls import Counters, ShardStats

CONTENT_TYPE = b"text/plain; version=0.0.4; charset=utf-8"
SHARD_LABELS = ("cell", "shard")


def sum_used_cache_tokens(stats: ShardStats) -> int:
    return sum(engine.status.used_cache_tokens for engine in stats.engines if engine.status)


SHARD_GAUGES: dict[str, tuple[str, Callable[[ShardStats], float]]] = {
    "shard_epoch": ("Rises with each takeover", lambda stats: stats.epoch),
    "engines": ("Engines that accept calls", lambda stats: stats.engine_count),
    "live_programs": ("Programs in scheduler memory", lambda stats: stats.live_program_count),
    "waiting_calls": ("Open calls on no engine", lambda stats: stats.waiting_call_count),
    "running_calls": ("Calls bound to an engine", lambda stats: stats.running_call_count),
    "waiters": ("Requests that wait for a result", lambda stats: stats.waiter_count),
    "cache_used_tokens": ("Tokens in the engines' caches", sum_used_cache_tokens),
    "cache_capacity_tokens": (
        "Size of the engines' caches",
        lambda stats: sum(engine.spec.cache_tokens for engine in stats.engines),
    ),
}


class GatewayCollector(Collector):
    def __init__(self, gateway: Gateway, stats_by_shard: StatsByShard) -> None:
        self._gateway = gateway
        self._shards = [
            ([str(cell), str(shard)], stats) for (cell, shard), stats in stats_by_shard.items()
        ]

    def collect(self) -> Iterator[Metric]:
        yield from ProcessCollector(registry=None).collect()
        yield from self._collect_gateway_metrics()
        yield from self._collect_shard_metrics()

    def _collect_gateway_metrics(self) -> Iterator[Metric]:
        server, owners = self._gateway.server, self._gateway.owners
        responses = CounterMetricFamily(
            "plas_http_responses", "Responses of this gateway", labels=("route", "status")
        )
        for (route, status), count in server.response_counts.items():
            responses.add_metric([route, str(status)], count)
        yield responses
        yield GaugeMetricFamily(
            "plas_http_connections", "Open client connections", server.connection_count
        )
        yield GaugeMetricFamily(
            "plas_pending_requests", "Requests that await a scheduler", owners.pending_count
        )
        yield CounterMetricFamily(
            "plas_resent_requests", "Requests resent after an owner changed", owners.resend_count
        )

    def _collect_shard_metrics(self) -> Iterator[Metric]:
        availability = GaugeMetricFamily(
            "plas_shard_up", "1 if the shard's owner answered", labels=SHARD_LABELS
        )
        for labels, stats in self._shards:
            availability.add_metric(labels, int(stats is not None))
        yield availability
        answers = [(labels, stats) for labels, stats in self._shards if stats is not None]
        for name, (description, read_value) in SHARD_GAUGES.items():
            gauge = GaugeMetricFamily(f"plas_{name}", description, labels=SHARD_LABELS)
            for labels, stats in answers:
                gauge.add_metric(labels, read_value(stats))
            yield gauge
        for name in Counters.__struct_fields__:
            description = f"{name.replace('_', ' ').capitalize()} since the shard's last takeover"
            counter = CounterMetricFamily(f"plas_{name}", description, labels=SHARD_LABELS)
            for labels, stats in answers:
                counter.add_metric(labels, stats.counters.get(name, 0))
            yield counter


def encode_metrics(gateway: Gateway, stats_by_shard: StatsByShard) -> bytes:
    return generate_latest(GatewayCollector(gateway, stats_by_shard))
