"""What a model's servers have shown of their tiers, for `GET /v1/cluster` and for metrics."""

from collections.abc import Iterable, Iterator

import msgspec
from prometheus_client.core import GaugeMetricFamily

from plas.protocol.statistics import ShardStats
from plas.protocol.tiers import AGE_BOUNDS_S, TIER_KINDS, TierKind, TierTotals

GAUGES = {
    "engines": "The model's servers that load contexts of this kind instead of recomputing them",
    "slow_engines": "Those of them whose loads take longer than a recompute",
    "hit_ratio": "Their mean share of a context that they load, by its age",
    "load_token_seconds": "Their mean time to load one token, by the context's age",
}


class TierStatus(msgspec.Struct):
    engine_count: int
    slow_engine_count: int
    hit_ratios: list[float]
    load_token_s: list[float]
    """Means over the engines, for each bin of `AGE_BOUNDS_S`. They are empty without engines."""


def summarize_tiers(pools: Iterable[ShardStats], time_scale: float) -> dict[TierKind, TierStatus]:
    totals_by_kind = {kind: TierTotals() for kind in TIER_KINDS}
    for pool in pools:
        for kind, totals in pool.load.tiers.items():
            totals_by_kind[kind].add(totals)
    return {kind: _average_totals(totals, time_scale) for kind, totals in totals_by_kind.items()}


def _average_totals(totals: TierTotals, time_scale: float) -> TierStatus:
    count, sums = totals.engine_count, totals.sums
    hit_ratios = [total / count for total in sums.hit_ratios if count]
    load_token_s = [total / count / time_scale for total in sums.token_s if count]
    return TierStatus(count, totals.slow_engine_count, hit_ratios, load_token_s)


def collect_tier_metrics(
    pools_by_labels: dict[tuple[str, str], list[ShardStats]], time_scale: float
) -> Iterator[GaugeMetricFamily]:
    """The labels are a cell and a model."""
    labels = ("cell", "model", "tier", "max_age_s")
    engines, slow_engines, hit_ratios, load_times = families = [
        GaugeMetricFamily(f"plas_model_tier_{name}", description, labels=labels)
        for name, description in GAUGES.items()
    ]
    ages = [*map(str, AGE_BOUNDS_S), "+Inf"]
    for (cell, model), pools in pools_by_labels.items():
        for kind, status in summarize_tiers(pools, time_scale).items() if pools else ():
            engines.add_metric([cell, model, kind], status.engine_count)
            slow_engines.add_metric([cell, model, kind], status.slow_engine_count)
            for age, ratio, token_s in zip(
                ages, status.hit_ratios, status.load_token_s, strict=False
            ):
                hit_ratios.add_metric([cell, model, kind, age], ratio)
                load_times.add_metric([cell, model, kind, age], token_s)
    yield from families
