"""Prints one report for the `--programs-out` files of several `plas replay --partition` runs.

Usage: python journal/experiments/merge_partitions.py WORKLOAD PROGRAMS_FILE...

The files have no prefill counts, so the report's prefill ratio is not meaningful.
"""

import json
import sys
from pathlib import Path

from plas.bench.outcomes import create_outcome
from plas.bench.report import build_report
from plas.bench.report_text import format_report
from plas.bench.workload import read_workload, scan_workload

workload_path, *program_paths = map(Path, sys.argv[1:])
outcomes = {item.program_id: create_outcome(item) for item in read_workload(workload_path)}
for path in program_paths:
    for row in map(json.loads, path.read_text().splitlines()):
        outcome = outcomes[row["program_id"]]
        outcome.finish_s, outcome.refusal_count = row["finish_s"], row["refusal_count"]
        outcome.max_wait_s = row["max_wait_s"]
scoring = scan_workload(workload_path).metadata.scoring
print(format_report(build_report(list(outcomes.values()), scoring)))
