"""Scores a run from its programs' outcomes."""

import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np

from plas.bench.files import write_json_output
from plas.bench.metadata import ScoringWindow
from plas.bench.outcomes import ProgramOutcome

SHORT_PROGRAM_MAX_CALLS = 20
LONG_PROGRAM_MIN_CALLS = 100
GOODPUT_MAX_SLOWDOWN = 3
ARRIVAL_INTERVAL_S = 60
LARGE_TENANT_MIN_SHARE = 0.01
LARGE_TENANT_MIN_PROGRAMS = 100

Key = TypeVar("Key", bound=Hashable)


class Percentiles(msgspec.Struct):
    """An unfinished program counts as infinite. The values are None if `count` is 0."""

    count: int
    p50: float | None
    p99: float | None
    p999: float | None


class WorkDecile(msgspec.Struct):
    max_service_s: float
    slowdown: Percentiles


class ArrivalInterval(msgspec.Struct):
    start_s: float
    short_slowdown: Percentiles


class TenantScore(msgspec.Struct):
    tenant: str
    short_slowdown: Percentiles


class GroupScore(msgspec.Struct):
    """The figures of the programs of one tenant, or of all other tenants."""

    program_count: int
    rejected_share: float
    short_slowdown: Percentiles
    slowdown: Percentiles
    max_wait_s: float


class ProbeScore(msgspec.Struct):
    """Compares the workload's probe tenant with all other tenants."""

    tenant: str
    own: GroupScore
    others: GroupScore
    early_call_p90_s: float | None
    late_call_p90_s: float | None
    """The p90 latency of the tenant's calls after a program's first `SHORT_PROGRAM_MAX_CALLS`."""


class BatchScore(msgspec.Struct):
    """The figures of the batch programs. A completion time includes the wait for admission."""

    program_count: int
    unfinished_count: int
    mean_completion_s: float
    completion_s: Percentiles
    programs_per_hour: float
    useful_service_rate: float
    refused_share: float
    max_wait_s: float
    prefill_over_minimum: float


class Report(msgspec.Struct):
    """Counts the programs that arrive in `scoring`. JSON has null for an infinite value.

    Beside interactive programs, batch programs count only in the last two fields.
    """

    scoring: ScoringWindow
    program_count: int
    unfinished_count: int
    completed_call_count: int
    short_p99_slowdown: float | None
    short_slowdown: Percentiles
    short_added_s: Percentiles
    slowdown: Percentiles
    worst_interval: ArrivalInterval | None
    worst_large_tenant: TenantScore | None
    work_deciles: list[WorkDecile]
    mean_completion_s: float
    long_completion_s: Percentiles
    programs_per_hour: float
    refused_share: float
    promoted_call_share: float
    max_wait_s: float
    prefill_over_minimum: float
    intervals: list[ArrivalInterval]
    max_program_wait_s: float | None
    goodput: float | None
    """The share of offered short programs that finish within `GOODPUT_MAX_SLOWDOWN`."""
    rejected_mean_completion_s: float | None
    """The mean completion time of the programs that were rejected at least once."""
    probe: ProbeScore | None
    useful_service_rate: float = 0.0
    """The engines that the programs which finish in `scoring` keep busy with a perfect cache."""
    batch: BatchScore | None = None


def compute_percentiles(values: Sequence[float]) -> Percentiles:
    """Use the nearest rank, which is defined for infinite values too."""
    ordered = sorted(values)
    if not ordered:
        return Percentiles(0, None, None, None)
    p50, p99, p999 = (ordered[-(-len(ordered) * rank // 1000) - 1] for rank in (500, 990, 999))
    return Percentiles(len(ordered), p50, p99, p999)


def _get_completion_s(outcome: ProgramOutcome) -> float:
    return math.inf if outcome.finish_s is None else outcome.finish_s - outcome.arrival_s


def _compute_slowdown(outcomes: Sequence[ProgramOutcome]) -> Percentiles:
    return compute_percentiles([_get_completion_s(item) / item.alone_s for item in outcomes])


def _compute_slowdown_by_key(
    outcomes: Sequence[ProgramOutcome], get_key: Callable[[ProgramOutcome], Key]
) -> dict[Key, Percentiles]:
    groups: dict[Key, list[ProgramOutcome]] = defaultdict(list)
    for outcome in outcomes:
        groups[get_key(outcome)].append(outcome)
    return {key: _compute_slowdown(group) for key, group in groups.items()}


def _compute_work_deciles(outcomes: Sequence[ProgramOutcome]) -> list[WorkDecile]:
    ordered = sorted(outcomes, key=lambda outcome: outcome.service_s)
    count = len(ordered)
    groups = (ordered[count * index // 10 : count * (index + 1) // 10] for index in range(10))
    return [WorkDecile(group[-1].service_s, _compute_slowdown(group)) for group in groups if group]


def _find_worst_large_tenant(short_outcomes: Sequence[ProgramOutcome]) -> TenantScore | None:
    min_count = max(LARGE_TENANT_MIN_PROGRAMS, LARGE_TENANT_MIN_SHARE * len(short_outcomes))
    slowdowns = _compute_slowdown_by_key(short_outcomes, lambda outcome: outcome.tenant)
    scores = [TenantScore(*item) for item in slowdowns.items() if item[1].count >= min_count]
    return max(scores, key=lambda score: score.short_slowdown.p99 or 0, default=None)


def _measure_throughput(
    outcomes: Sequence[ProgramOutcome], scoring: ScoringWindow
) -> tuple[float, float]:
    """Return the programs per hour and the service per second that finish inside the window."""
    finished = [(item.finish_s, item.service_s) for item in outcomes if item.finish_s is not None]
    end_s = max(finished, default=(0.0,))[0] if scoring.end_s is None else scoring.end_s
    if (duration_s := end_s - scoring.start_s) <= 0:
        return 0.0, 0.0
    services_s = [service_s for finish_s, service_s in finished if scoring.contains(finish_s)]
    return 3600 * len(services_s) / duration_s, sum(services_s) / duration_s


def _compute_prefill_ratio(outcomes: Sequence[ProgramOutcome]) -> float:
    minimum_tokens = sum(outcome.minimum_prefill_tokens for outcome in outcomes)
    return sum(outcome.prefill_tokens for outcome in outcomes) / max(minimum_tokens, 1)


def _select_short(outcomes: Sequence[ProgramOutcome]) -> list[ProgramOutcome]:
    return [outcome for outcome in outcomes if outcome.call_count <= SHORT_PROGRAM_MAX_CALLS]


def _compute_mean(values: Sequence[float]) -> float | None:
    return float(np.mean(values)) if values else None


def _compute_p90(values: Sequence[float]) -> float | None:
    return float(np.quantile(values, 0.9, method="inverted_cdf")) if values else None


def _score_group(outcomes: Sequence[ProgramOutcome]) -> GroupScore:
    return GroupScore(
        program_count=len(outcomes),
        rejected_share=_compute_mean([outcome.refusal_count > 0 for outcome in outcomes]) or 0.0,
        short_slowdown=_compute_slowdown(_select_short(outcomes)),
        slowdown=_compute_slowdown(outcomes),
        max_wait_s=max((outcome.max_wait_s for outcome in outcomes), default=0.0),
    )


def _score_probe(outcomes: Sequence[ProgramOutcome], tenant: str) -> ProbeScore:
    own = [outcome for outcome in outcomes if outcome.tenant == tenant]
    early_latencies_s: list[float] = []
    late_latencies_s: list[float] = []
    for outcome in own:
        if latencies_s := outcome.call_latencies_s:
            early_latencies_s += latencies_s[:SHORT_PROGRAM_MAX_CALLS]
            late_latencies_s += latencies_s[SHORT_PROGRAM_MAX_CALLS:]
    return ProbeScore(
        tenant=tenant,
        own=_score_group(own),
        others=_score_group([outcome for outcome in outcomes if outcome.tenant != tenant]),
        early_call_p90_s=_compute_p90(early_latencies_s),
        late_call_p90_s=_compute_p90(late_latencies_s),
    )


def _score_batch(outcomes: Sequence[ProgramOutcome], scoring: ScoringWindow) -> BatchScore | None:
    batch = [outcome for outcome in outcomes if outcome.is_batch]
    if not (scored := [outcome for outcome in batch if scoring.contains(outcome.arrival_s)]):
        return None
    completions_s, group = list(map(_get_completion_s, scored)), _score_group(scored)
    return BatchScore(
        len(scored),
        completions_s.count(math.inf),
        float(np.mean(completions_s)),
        compute_percentiles(completions_s),
        *_measure_throughput(batch, scoring),
        group.rejected_share,
        group.max_wait_s,
        _compute_prefill_ratio(scored),
    )


def build_report(
    outcomes: Sequence[ProgramOutcome], scoring: ScoringWindow, probe_tenant: str | None = None
) -> Report:
    """If no program arrives in `scoring`, as in the first lines of a file, score all of them."""
    interactive = [outcome for outcome in outcomes if not outcome.is_batch] or outcomes
    scored = [outcome for outcome in interactive if scoring.contains(outcome.arrival_s)]
    if not scored:
        scored, scoring = list(interactive), ScoringWindow(stop_s=scoring.stop_s)
    short = _select_short(scored)
    long = [outcome for outcome in scored if outcome.call_count >= LONG_PROGRAM_MIN_CALLS]
    interval_slowdowns = _compute_slowdown_by_key(
        short, lambda outcome: outcome.arrival_s // ARRIVAL_INTERVAL_S * ARRIVAL_INTERVAL_S
    )
    intervals = [ArrivalInterval(*item) for item in sorted(interval_slowdowns.items())]
    total = _score_group(scored)
    call_count = sum(outcome.completed_call_count for outcome in scored)
    return Report(
        scoring=scoring,
        program_count=len(scored),
        unfinished_count=sum(outcome.finish_s is None for outcome in scored),
        completed_call_count=call_count,
        short_p99_slowdown=total.short_slowdown.p99,
        short_slowdown=total.short_slowdown,
        short_added_s=compute_percentiles([_get_completion_s(o) - o.alone_s for o in short]),
        slowdown=total.slowdown,
        worst_interval=max(intervals, key=lambda item: item.short_slowdown.p99 or 0, default=None),
        worst_large_tenant=_find_worst_large_tenant(short),
        work_deciles=_compute_work_deciles(scored),
        mean_completion_s=_compute_mean([_get_completion_s(o) for o in scored]) or math.inf,
        long_completion_s=compute_percentiles([_get_completion_s(outcome) for outcome in long]),
        programs_per_hour=_measure_throughput(interactive, scoring)[0],
        refused_share=total.rejected_share,
        promoted_call_share=sum(o.promoted_call_count for o in scored) / max(call_count, 1),
        max_wait_s=total.max_wait_s,
        prefill_over_minimum=_compute_prefill_ratio(scored),
        intervals=intervals,
        max_program_wait_s=max(filter(None, (o.max_program_wait_s for o in scored)), default=None),
        goodput=_compute_mean(
            [_get_completion_s(o) <= GOODPUT_MAX_SLOWDOWN * o.alone_s for o in short]
        ),
        rejected_mean_completion_s=_compute_mean(
            [_get_completion_s(outcome) for outcome in scored if outcome.refusal_count]
        ),
        probe=None if probe_tenant is None else _score_probe(scored, probe_tenant),
        useful_service_rate=_measure_throughput(outcomes, scoring)[1],
        batch=_score_batch(outcomes, scoring),
    )


def write_report(path: Path, report: Report, details: dict[str, Any]) -> None:
    """Write the file of `--report`: the report's fields, and those of `details` beside them."""
    write_json_output(path, msgspec.structs.asdict(report) | details)
