"""Print how far `plas` is from the best baseline in each setup of some sweeps, as Markdown.

Usage: python scripts/policy_gaps.py REPORT_DIRECTORY...

Each figure is the ratio of `plas` to the best baseline that finished every program and kept the
progress bound on the same seed. The table gives the worst seed, and marks a missed limit in bold.
"""

import math
import sys
from pathlib import Path

from plas.bench.comparison.runs import get_p99, read_comparison
from plas.bench.report_text import format_number

METRICS = {
    "Short p99 slowdown": (lambda run: get_p99(run.short_slowdown), 1.05),
    "Mean completion, s": (lambda run: run.mean_completion_s or math.inf, 1.10),
    "Long p99, s": (lambda run: get_p99(run.long_completion_s), 1.5),
}


def keeps_progress_bound(run):
    bound_s = run.settings.policy.get_progress_bound_s()
    return not run.unfinished_count and run.max_wait_s <= bound_s


def format_gap(plas_runs, baseline_runs, get_value, limit):
    gaps = [
        (get_value(plas_run) / get_value(run), get_value(plas_run), get_value(run), label)
        for plas_run in plas_runs
        for label, run in baseline_runs
        if run.workload.seed == plas_run.workload.seed and get_value(run)
    ]
    if not gaps:
        return "-"
    ratio, plas_value, best_value, label = max(gaps)
    text = f"**{ratio:.2f}**" if ratio > limit else f"{ratio:.2f}"
    return f"{text} ({format_number(plas_value)} / {format_number(best_value)} `{label}`)"


def main():
    print(f"| Setup | Seeds | {' | '.join(METRICS)} | Longest wait, s | Refused |")
    print("|---" * (len(METRICS) + 4) + "|")
    for setup, runs_by_label in read_comparison(map(Path, sys.argv[1:])).items():
        if plas_runs := runs_by_label.pop("plas", None):
            baseline_runs = [
                (label, run)
                for label, runs in runs_by_label.items()
                for run in filter(keeps_progress_bound, runs)
            ]
            cells = [
                str(setup),
                str(len(plas_runs)),
                *(format_gap(plas_runs, baseline_runs, *metric) for metric in METRICS.values()),
                format_number(max(run.max_wait_s for run in plas_runs)),
                f"{max(run.refused_share for run in plas_runs):.1%}",
            ]
            print(f"| {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
