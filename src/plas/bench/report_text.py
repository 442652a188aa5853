"""Formats reports for the terminal."""

from collections.abc import Sequence

from plas.bench.report import (
    ARRIVAL_INTERVAL_S,
    GOODPUT_MAX_SLOWDOWN,
    LONG_PROGRAM_MIN_CALLS,
    SHORT_PROGRAM_MAX_CALLS,
    BatchScore,
    Percentiles,
    ProbeScore,
    Report,
)


def format_number(value: float | None) -> str:
    if value is None:
        return "-"
    return f"{value:,.{2 if value < 10 else 1 if value < 100 else 0}f}"


def format_engine_counts(model_engine_counts: dict[str, int]) -> str:
    """Return the value of `plas simulate --model-engines`."""
    return ",".join(f"{model}={count}" for model, count in model_engine_counts.items())


def format_table(rows: Sequence[Sequence[str]]) -> str:
    """Align the columns of `rows`, to the left."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def _format_percentiles(values: Percentiles) -> str:
    return " / ".join(map(format_number, (values.p50, values.p99, values.p999)))


def _format_probe(probe: ProbeScore) -> list[tuple[str, str]]:
    rows = []
    for label, score in ((f"Tenant {probe.tenant}", probe.own), ("Other tenants", probe.others)):
        figures = (
            f"{score.program_count:,} programs, {score.rejected_share:.1%} rejected, p99 slowdown "
            f"{format_number(score.slowdown.p99)} (short {format_number(score.short_slowdown.p99)})"
            f", longest wait {format_number(score.max_wait_s)} s"
        )
        rows.append((label, figures))
    label = f"Call p90 of {probe.tenant}, first {SHORT_PROGRAM_MAX_CALLS} calls / later, s"
    latencies = map(format_number, (probe.early_call_p90_s, probe.late_call_p90_s))
    return [*rows, (label, " / ".join(latencies))]


def _format_batch(batch: BatchScore) -> list[tuple[str, str]]:
    return [
        ("Batch programs", f"{batch.program_count:,}, {batch.unfinished_count:,} unfinished"),
        ("  mean completion time, s", format_number(batch.mean_completion_s)),
        ("  completion time p50 / p99 / p99.9, s", _format_percentiles(batch.completion_s)),
        ("  programs per hour", format_number(batch.programs_per_hour)),
        ("  useful work, in engines", format_number(batch.useful_service_rate)),
        ("  rejected at least once", f"{batch.refused_share:.2%}"),
        ("  longest wait of a runnable call, s", format_number(batch.max_wait_s)),
        ("  prefill tokens over the minimum", f"{batch.prefill_over_minimum:.2f}x"),
    ]


def format_report(report: Report) -> str:
    scoring = report.scoring
    end = "the end" if scoring.end_s is None else f"{scoring.end_s:,.0f} s"
    rows = [
        ("Short programs' p99 slowdown", format_number(report.short_p99_slowdown)),
        (
            f"Scored programs (arrivals from {scoring.start_s:,.0f} s to {end})",
            f"{report.program_count:,}, {report.unfinished_count:,} unfinished",
        ),
        ("Completed calls", f"{report.completed_call_count:,}"),
        (
            f"Short programs (at most {SHORT_PROGRAM_MAX_CALLS} calls)",
            f"{report.short_slowdown.count:,}",
        ),
        ("  slowdown p50 / p99 / p99.9", _format_percentiles(report.short_slowdown)),
        ("  added seconds p50 / p99 / p99.9", _format_percentiles(report.short_added_s)),
        (
            f"  goodput (share within a slowdown of {GOODPUT_MAX_SLOWDOWN})",
            "-" if report.goodput is None else f"{report.goodput:.3f}",
        ),
    ]
    if interval := report.worst_interval:
        label = f"  p99 in the worst {ARRIVAL_INTERVAL_S} s of arrivals"
        p99 = format_number(interval.short_slowdown.p99)
        rows.append((label, f"{p99} (from {interval.start_s:,.0f} s)"))
    if tenant := report.worst_large_tenant:
        p99 = format_number(tenant.short_slowdown.p99)
        rows.append(("  p99 of the worst large tenant", f"{p99} ({tenant.tenant})"))
    deciles = [decile.slowdown for decile in report.work_deciles]
    rows += [
        ("All programs' slowdown p50 / p99 / p99.9", _format_percentiles(report.slowdown)),
        ("Slowdown p50 by work decile", " ".join(format_number(item.p50) for item in deciles)),
        ("Slowdown p99 by work decile", " ".join(format_number(item.p99) for item in deciles)),
        ("Mean completion time, s", format_number(report.mean_completion_s)),
        (
            f"Long programs' (at least {LONG_PROGRAM_MIN_CALLS} calls) p99 completion, s",
            format_number(report.long_completion_s.p99),
        ),
        ("Programs per hour", format_number(report.programs_per_hour)),
        ("Programs rejected at least once", f"{report.refused_share:.2%}"),
        ("  their mean completion time, s", format_number(report.rejected_mean_completion_s)),
        ("Calls promoted", f"{report.promoted_call_share:.2%}"),
        ("Longest wait of a runnable call, s", format_number(report.max_wait_s)),
        ("Longest wait of a runnable program, s", format_number(report.max_program_wait_s)),
        ("Prefill tokens over the minimum", f"{report.prefill_over_minimum:.2f}x"),
        ("The fleet's useful work, in engines", format_number(report.useful_service_rate)),
    ]
    if report.batch:
        rows += _format_batch(report.batch)
    if report.probe:
        rows += _format_probe(report.probe)
    return format_table(rows)
