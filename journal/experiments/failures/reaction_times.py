"""Print how soon the fleet reacted to each event of runs of failure_costs.py.

A line has a count of durations, and their minimum, median and maximum.

Usage: python reaction_times.py RUN_DIRECTORY...
"""

import json
import sys
from pathlib import Path


def read_lines(directory, pattern):
    paths = sorted(directory.glob(pattern))
    return [json.loads(line) for path in paths for line in path.read_text().split("\n")[:-1]]


def format_range(values):
    values = sorted(values)
    if not values:
        return "none"
    return f"{len(values)}: {values[0]:.1f}, {values[len(values) // 2]:.1f}, {values[-1]:.1f} s"


def measure_event(directory, event, calls):
    """Yield a label and durations, which count from the event's start unless stated otherwise."""
    start, end, name = event["start"], event["end"], event["event"]
    open_calls = [call for call in calls if call["start"] < start < call["end"]]
    new_calls = [call for call in calls if start <= call["start"] < end]
    yield "errors of open streams", [c["end"] - start for c in open_calls if "error" in c]
    if name.startswith(("gateway", "zone")):
        stalled = [call for call in new_calls if call["stall_s"] > 15]
        yield "starts of new calls that stalled for 15 s", [c["start"] - start for c in stalled]
    if name == "store-outage":
        streams = [call for call in open_calls if call.get("first_token_at", end) < start]
        yield "last tokens of open streams", [call["progress_at"] - start for call in streams]
    if name.startswith("cell"):
        first_calls = [call for call in new_calls if not call["turn"] and not call["resend"]]
        late_calls = [call for call in first_calls if call["start"] > start + 15]
        yield (
            "waits of the conversations that began after 15 s",
            [call.get("first_token_at", call["end"]) - call["start"] for call in late_calls],
        )
        yield "starts of failed ones", [c["start"] - start for c in first_calls if "error" in c]
        new_ids = {c["operation"] for c in new_calls if not c["resend"] and c["start"] > start + 3}
        runs = read_lines(directory, "server1*.runs.jsonl")
        runs = [run for run in runs if run["time"] < end and run["operation"] in new_ids]
        yield (
            "first runs of new calls on the cell's servers",
            [
                min(run["time"] for run in runs if run["server"] == server) - start
                for server in {run["server"] for run in runs}
            ],
        )


for run_directory in map(Path, sys.argv[1:]):
    run_calls = read_lines(run_directory, "*.calls.jsonl")
    for run_event in read_lines(run_directory, "events.jsonl"):
        for label, durations_s in measure_event(run_directory, run_event, run_calls):
            print(f"{run_event['event']}: {label}: {format_range(durations_s)}")
