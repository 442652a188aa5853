"""Applies every check to every program, and prints the amount of evidence and the violations."""

import json
import re
from collections import Counter, defaultdict
from pathlib import Path

from tests.acceptance import check_results, check_work
from tests.acceptance.evidence import (
    COMPATIBLE_OPERATIONS,
    Environment,
    ProgramEvidence,
    load_programs,
    read_json_lines,
)

CHECKS = (
    check_results.check_durability,
    check_results.check_order,
    check_results.check_outputs,
    check_results.check_streams,
    check_results.check_statuses,
    check_results.check_private_cache,
    check_work.check_service,
    check_work.check_charge,
    check_work.check_reruns,
    check_work.check_progress,
    check_work.check_program_progress,
)
EXAMPLE_COUNT = 12


def count_evidence(program: ProgramEvidence, counts: Counter[str]) -> None:
    counts["programs"] += 1
    counts["admitted calls"] += len(program.collect_admissions())
    counts["totals"] += len(program.select_exchanges("total", "finish"))
    counts["deletions"] += len(program.select_exchanges("delete"))
    counts.update(f"HTTP {exchange.status}" for exchange in program.exchanges)
    for call in program.collect_results().values():
        counts[f"calls {call['status']}"] += 1
        counts["calls retried"] += call["attempt_count"] > 1
        counts["calls promoted"] += call["timing"]["was_promoted"]
    for exchange in program.select_exchanges(*COMPATIBLE_OPERATIONS):
        if exchange.request["stream"]:
            counts[f"streams {exchange.body['ending']}"] += 1


def check_run(
    directory: Path,
    ledger_directory: Path,
    retention_s: float | None = None,
    clock_skew_s: float = 0.0,
    clock_jump_s: float = 0.0,
    is_upgrade: bool = False,
) -> bool:
    """Return whether every promise held."""
    bounds = json.loads((directory / "bounds.json").read_text())
    faults = list(read_json_lines(directory / "faults.jsonl"))
    environment = Environment(bounds, faults, retention_s, clock_skew_s, is_upgrade)
    violations: dict[str, list[str]] = defaultdict(list)
    counts: Counter[str] = Counter()
    longest_wait_s = longest_program_wait_s = 0.0
    for key, program in load_programs(directory, ledger_directory, clock_jump_s).items():
        count_evidence(program, counts)
        for _, start, end in check_work.iterate_waits(program):
            longest_wait_s = max(longest_wait_s, (end - start) * bounds["time_scale"])
        for _, start, end in check_work.iterate_program_waits(program):
            wait_s = (end - start) * bounds["time_scale"]
            longest_program_wait_s = max(longest_program_wait_s, wait_s)
        for check in CHECKS:
            violations[check.__name__] += (
                f"{'/'.join(key)}: {message}" for message in check(program, environment)
            )
    print(f"{len(faults)} faults:", dict(Counter(fault["kind"] for fault in faults)))
    print(dict(sorted(counts.items())))
    print(f"longest wait with outages {longest_wait_s:.0f} s, bound {bounds['progress_bound_s']} s")
    print(f"longest wait of a program with outages {longest_program_wait_s:.0f} s")
    for name, messages in violations.items():
        # One example of each kind, so that a frequent violation hides no other.
        kinds = {re.sub(r"\S*\d\S*", "", message)[:50]: message for message in reversed(messages)}
        examples = list(kinds.values())[:EXAMPLE_COUNT]
        print(f"{name}: {len(messages)} violations", *examples, sep="\n    ")
    return not any(violations.values())
