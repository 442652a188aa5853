"""Runs every check, and counts what the evidence let the checks cover."""

from collections import Counter
from pathlib import Path

import msgspec

from plas.bench.checker import progress, results, service
from plas.bench.checker.evidence import Evidence, Violation
from plas.bench.checker.stalls import StallSummary, format_stalls, summarize_stalls
from plas.bench.files import write_json_output

CHECKS = (
    results.check_durability,
    results.check_order,
    service.check_service_floor,
    results.check_admission,
    progress.check_proved_bound,
    service.check_service_ceiling,
    service.check_reruns,
    results.check_streams,
    results.check_models,
)
MAX_PRINTED_VIOLATIONS_PER_CHECK = 5


class Coverage(msgspec.Struct):
    """A check without evidence passes trivially, so the verdict says how much there was."""

    programs: int = 0
    calls: int = 0
    completed_calls: int = 0
    cancelled_or_failed_calls: int = 0
    reread_calls: int = 0
    rejected_calls: int = 0
    complete_streams: int = 0
    complete_streams_across_lost_attempts: int = 0
    interrupted_streams: int = 0
    totals: int = 0
    settled_totals: int = 0
    exact_totals: int = 0
    ledger_attempts: int = 0
    lost_attempts: int = 0
    unused_grant_us: int = 0
    outages: int = 0
    longest_wait_s: float = 0.0
    """In model seconds, outages included."""


class Verdict(msgspec.Struct):
    coverage: Coverage
    stalls: list[StallSummary]
    violations: list[Violation]


def check_evidence(evidence: Evidence, enforces_target: bool = True) -> Verdict:
    """Each call must meet `progress_bound_s` if `enforces_target` is set or no bound is proved."""
    checks = list(CHECKS)
    if enforces_target or not evidence.proved_bounds:
        checks.append(progress.check_progress_target)
    violations = [
        violation
        for program in evidence.programs.values()
        for check in checks
        for violation in check(evidence, program)
    ]
    return Verdict(measure_coverage(evidence), summarize_stalls(evidence), violations)


def measure_coverage(evidence: Evidence) -> Coverage:
    coverage = Coverage(programs=len(evidence.programs), outages=len(evidence.outages))
    longest_wait_wall_s = 0.0
    for program in evidence.programs.values():
        coverage.totals += len(program.totals)
        if total := service.find_settled_total(evidence, program):
            unused_grant_us = total.service_us - service.measure_work_us(program)
            coverage.settled_totals += 1
            coverage.exact_totals += unused_grant_us == 0
            coverage.unused_grant_us += unused_grant_us
        for call in program.calls.values():
            lost_count = len(service.find_lost_attempts(evidence, call))
            complete_count = sum(stream.is_complete for stream in call.streams)
            coverage.calls += 1
            if call.results:
                is_completed = call.results[0].status == "completed"
                coverage.completed_calls += is_completed
                coverage.cancelled_or_failed_calls += not is_completed
            coverage.reread_calls += len(call.results) + complete_count > 1
            coverage.rejected_calls += any(failure.http_status == 429 for failure in call.failures)
            coverage.complete_streams += complete_count
            coverage.complete_streams_across_lost_attempts += complete_count if lost_count else 0
            coverage.interrupted_streams += len(call.streams) - complete_count
            coverage.ledger_attempts += len(call.attempts)
            coverage.lost_attempts += lost_count
            for start, end in progress.find_waits(evidence, program, call):
                longest_wait_wall_s = max(longest_wait_wall_s, end - start)
    coverage.longest_wait_s = round(longest_wait_wall_s * evidence.bounds.time_scale, 1)
    return coverage


def format_verdict(verdict: Verdict) -> str:
    lines = [
        f"{name.replace('_', ' '):<40}{value:>14,}"
        for name, value in msgspec.structs.asdict(verdict.coverage).items()
    ]
    lines += format_stalls(verdict.stalls)
    if not verdict.coverage.ledger_attempts:
        lines.append("No ledger has work of these programs: P3, charges and reruns are unchecked.")
    counts: Counter[str] = Counter()
    for violation in verdict.violations:
        counts[violation.check] += 1
        if counts[violation.check] <= MAX_PRINTED_VIOLATIONS_PER_CHECK:
            subject = f"{violation.tenant}/{violation.program_id}/{violation.call_id}".rstrip("/")
            lines.append(f"VIOLATION {violation.check} {subject}: {violation.message}")
    summary = ", ".join(f"{check}: {count}" for check, count in sorted(counts.items()))
    lines.append(f"{len(verdict.violations)} violations ({summary})" if counts else "no violations")
    return "\n".join(lines)


def publish_verdict(verdict: Verdict, report_path: Path | None) -> None:
    print(format_verdict(verdict))
    if report_path is not None:
        write_json_output(report_path, verdict)
