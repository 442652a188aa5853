import json
import math

import pytest

from plas.bench.metadata import ScoringWindow
from plas.bench.outcomes import ProgramOutcome, write_outcomes
from plas.bench.report import build_report, compute_percentiles, write_report
from plas.bench.report_text import format_report


def build_outcome(arrival_s, slowdown, call_count=5, tenant="t", **fields):
    finish_s = None if slowdown is None else arrival_s + 10 * slowdown
    return ProgramOutcome("p", tenant, arrival_s, 10.0, call_count, call_count, finish_s, **fields)


def test_percentiles_use_the_nearest_rank():
    percentiles = compute_percentiles(range(1000, 0, -1))
    assert (percentiles.p50, percentiles.p99, percentiles.p999) == (500, 990, 999)
    assert compute_percentiles([]).p99 is None


def test_only_short_programs_inside_the_window_set_the_headline():
    outcomes = [
        build_outcome(99, 50),
        build_outcome(100, 2, call_count=20, refusal_count=3),
        build_outcome(110, 7, call_count=21),
        build_outcome(120, 9, call_count=100, max_wait_s=8.0),
        build_outcome(200, None, max_wait_s=99.0),
    ]
    report = build_report(outcomes, ScoringWindow(100, 200))
    assert (report.program_count, report.unfinished_count) == (3, 0)
    assert (report.short_p99_slowdown, report.short_added_s.p50) == (2, 10)
    assert (report.mean_completion_s, report.long_completion_s.p99) == (60, 90)
    assert (report.refused_share, report.max_wait_s) == (pytest.approx(1 / 3), 8)
    assert report.programs_per_hour == 2 * 36


def test_worst_interval_and_worst_large_tenant():
    outcomes = [build_outcome(index % 60, 2, tenant="a") for index in range(100)]
    outcomes += [build_outcome(60 + index % 60, 3, tenant="b") for index in range(100)]
    outcomes.append(build_outcome(130, 8, tenant="small"))
    report = build_report(outcomes, ScoringWindow())
    assert (report.worst_interval.start_s, report.worst_large_tenant.tenant) == (120, "b")
    assert sum(decile.slowdown.count for decile in report.work_deciles) == 201


def test_unfinished_program_is_infinite(tmp_path):
    outcomes = [build_outcome(1, None), build_outcome(0, 1)]
    report = build_report(outcomes, ScoringWindow())
    assert report.short_p99_slowdown == report.mean_completion_s == math.inf
    assert "1 unfinished" in format_report(report)
    write_report(tmp_path / "report.json", report, {"extra": 1})
    document = json.loads((tmp_path / "report.json").read_text())
    assert (document["short_p99_slowdown"], document["extra"]) == (None, 1)
    write_outcomes(tmp_path / "programs.jsonl", outcomes)
    assert json.loads((tmp_path / "programs.jsonl").read_text().splitlines()[1]) == {
        "program_id": "p",
        "arrival_s": 1,
        "finish_s": None,
        "alone_s": 10,
        "refusal_count": 0,
        "max_wait_s": 0,
    }


def test_window_without_programs_is_replaced_and_the_report_says_so():
    report = build_report([build_outcome(5, 2)], ScoringWindow(2400, 7200))
    assert (report.program_count, report.scoring) == (1, ScoringWindow())


def test_run_without_programs_has_a_report():
    assert "0, 0 unfinished" in format_report(build_report([], ScoringWindow()))


def test_goodput_counts_every_offered_short_program():
    outcomes = [
        build_outcome(0, 3),
        build_outcome(0, 5, refusal_count=1),
        build_outcome(0, None),
        build_outcome(0, 1.5),
        build_outcome(0, 1, call_count=21),
    ]
    report = build_report(outcomes, ScoringWindow())
    assert (report.goodput, report.rejected_mean_completion_s) == (0.5, 50)


def test_probe_tenant_is_scored_apart_from_the_others():
    latencies_s = [1.0] * 20 + list(range(1, 11))
    outcomes = [
        build_outcome(0, 7, call_count=30, tenant="chat", call_latencies_s=latencies_s),
        build_outcome(0, 2, refusal_count=1),
    ]
    report = build_report(outcomes, ScoringWindow(), "chat")
    probe = report.probe
    assert (probe.early_call_p90_s, probe.late_call_p90_s) == (1, 9)
    assert (probe.own.slowdown.p99, probe.own.rejected_share) == (7, 0)
    assert (probe.others.slowdown.p99, probe.others.rejected_share) == (2, 1)
    assert "1.00 / 9.00" in format_report(report)
