"""Converts the ledgers of several machines to the client's clock, for `check` without a tolerance.

    python -m tests.acceptance.align_clocks DIRECTORY LEDGERS OUTPUT_DIRECTORY

A call runs after its first submission and before the client has its result. That bounds the clock
offset of each engine host from both sides, without using the order of calls. The midpoint is
subtracted.
"""

import json
import math
import sys
from collections import defaultdict
from pathlib import Path

from tests.acceptance.evidence import SUBMISSIONS, Json, load_programs, read_json_lines


def get_host(line: Json) -> str:
    return line["engine"].split("/")[0]


def estimate_offsets_s(directory: Path, ledger_directory: Path) -> dict[str, float]:
    lower_s: dict[str, float] = defaultdict(lambda: -math.inf)
    upper_s: dict[str, float] = defaultdict(lambda: math.inf)
    for program in load_programs(directory, ledger_directory, clock_jump_s=0).values():
        submissions = [e for e in program.exchanges if e.operation in SUBMISSIONS]
        sent_at = {e.call_id: e.sent_at for e in sorted(submissions, key=lambda e: -e.sent_at)}
        views = reversed(list(program.iterate_call_views()))
        received_at = {c["call_id"]: e.ended_at for e, c in views if c["status"] == "completed"}
        for call_id in program.attempts.keys() & sent_at.keys() & received_at.keys():
            attempts = program.attempts[call_id]
            for line in attempts[max(attempts)]:
                host = get_host(line)
                lower_s[host] = max(lower_s[host], line["time_unix_s"] - received_at[call_id])
                upper_s[host] = min(upper_s[host], line["time_unix_s"] - sent_at[call_id])
    for host in sorted(lower_s):
        print(f"{host}: offset of {lower_s[host] * 1e3:.1f} to {upper_s[host] * 1e3:.1f} ms")
        assert lower_s[host] <= upper_s[host], f"no constant clock offset fits host {host}"
    return {host: (lower_s[host] + upper_s[host]) / 2 for host in lower_s}


def main() -> None:
    directory, ledger_directory, output_directory = map(Path, sys.argv[1:])
    offsets_s = estimate_offsets_s(directory, ledger_directory)
    paths = list(ledger_directory.rglob("*.jsonl"))
    output_directory.mkdir(parents=True)
    with (output_directory / "ledger.jsonl").open("w") as output:
        for path in paths:
            for line in read_json_lines(path):
                line["time_unix_s"] -= offsets_s[get_host(line)]
                output.write(json.dumps(line) + "\n")


if __name__ == "__main__":
    main()
