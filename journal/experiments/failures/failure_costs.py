"""Print what each failure costs streaming clients, for plas and for a stateless router.

Run it as root, with HAProxy, nginx, PostgreSQL, etcd, ip, nft and nsenter on PATH:

    python journal/experiments/failures/failure_costs.py OUTPUT_DIRECTORY --systems plas

The fleet has three zones, each with a store member, a scheduler, a gateway, an engine host and two
mock servers of 40 slots. The stateless router is one nginx per zone in place of the four roles.
A group's run takes up to 10 minutes and about 2 cores. A run whose directory exists is not
repeated. Busy cores inflate the stalls, which the event `none` shows. `hung` counts the calls that
were silent for 15 s at the end of their run. fleet.py reads further settings from the environment.
The exit code is 1 if a client accepted a wrong or truncated text, and 2 if a run failed.
"""

import argparse
import json
import math
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ACTIONS = ("kill", "pause", "partition")
EVENT_GROUPS = {
    "control": [
        "none",
        *(f"{role}-{action}" for role in ("scheduler", "primary") for action in ACTIONS),
        "store-outage",
    ],
    "data": [f"{role}-{action}" for role in ("gateway", "host", "server") for action in ACTIONS],
    "restart": ["reconnect-storm", "rolling-restart"],
    "zone": ["zone-kill", "zone-loss", "zone-partition"],
    "cell-control": ["cell-control-kill"],
    "cell": ["cell-kill"],
}
PLAS_ONLY_PREFIXES = ("scheduler", "primary", "store", "host", "cell-control")
COLUMNS = (
    "event",
    "system",
    "calls",
    "longest stall s",
    "stalls over 5 s",
    "hung",
    "failed",
    "broken streams",
    "wrong",
    "abandoned programs",
    "split programs",
    "wasted runs",
    "wasted tokens",
    "recovery s",
    "errors",
)


def read_lines(directory, pattern):
    return [
        json.loads(line)
        for path in sorted(directory.glob(pattern))
        for line in path.read_text().split("\n")[:-1]
    ]


def compute_event_time(call):
    """Return the time of the call's error or longest stall, which assigns it to an event."""
    if call["outcome"] in ("completed", "open"):
        return call["stall_start"] + min(call["stall_s"], 0.5)
    return call["progress_at"] + 0.5 if "Timeout" in call["error"] else call["end"]


def list_wasted_runs(directory, calls):
    """Return the last log entry of each run whose tokens reached no client as a whole reply."""
    runs_by_operation = defaultdict(dict)
    for entry in read_lines(directory, "*.runs.jsonl"):
        if entry["token_count"]:
            runs_by_operation[entry["operation"]][entry["run"]] = entry
    for call in calls:
        if call["outcome"] in ("completed", "open") and (
            runs := runs_by_operation[call["operation"]]
        ):
            latest_run = max(runs, key=lambda run: runs[run]["time"])
            del runs[call["run"] if call.get("run") in runs else latest_run]
    return [entry for runs in runs_by_operation.values() for entry in runs.values()]


def summarize_run(directory, system):
    """Yield one row of COLUMNS per event."""
    calls, program_ids = read_lines(directory, "*.calls.jsonl"), {}
    wasted_runs = list_wasted_runs(directory, calls)
    for call in calls:
        if call["outcome"] == "completed":
            call["is_split"] = (
                program_ids.get(call["program"], call["program_id"]) != call["program_id"]
            )
            program_ids[call["program"]] = call["program_id"]
    events = read_lines(directory, "events.jsonl")
    for event, window_end in zip(
        events, [event["start"] for event in events[1:]] + [math.inf], strict=True
    ):
        selected = [
            call for call in calls if event["start"] <= compute_event_time(call) < window_end
        ]
        # A killed server's last entry precedes the event.
        token_counts = [
            run["token_count"]
            for run in wasted_runs
            if event["start"] <= run["time"] + 1 < window_end
        ]
        outcomes = Counter(call["outcome"] for call in selected)
        errors = Counter(call["error"] for call in selected if "error" in call)
        ends = [
            call["stall_start"] + call["stall_s"]
            for call in selected
            if call["stall_s"] > 5 and call["outcome"] == "completed"
        ]
        yield (
            event["event"],
            system,
            len(selected),
            f"{max(call['stall_s'] for call in selected):.1f}",
            sum(call["stall_s"] > 5 for call in selected),
            sum(
                call["outcome"] == "open" and call["end"] - call["progress_at"] > 15
                for call in selected
            ),
            outcomes["failed"],
            outcomes["broken"],
            outcomes["wrong"],
            sum(call["resend"] == 2 and "error" in call for call in selected),
            sum(call.get("is_split", False) for call in selected),
            len(token_counts),
            sum(token_counts),
            f"{max([event['end'], *ends]) - event['end']:.0f}"
            + ("" if event["recovered_at"] else "+"),
            "; ".join(
                [f"{count} {error}" for error, count in errors.most_common(3)]
                + [f"{name} exited" for name in event["exited_nodes"]]
            ),
        )


def run_group(directory, system, events, load):
    """Return whether the run in `directory` has recorded all of `events`."""
    if not directory.exists():
        script = Path(__file__).with_name("fleet.py")
        subprocess.run(
            [
                "unshare",
                "--net",
                sys.executable,
                "-B",
                script,
                directory,
                system,
                str(load),
                *events,
            ]
        )
    return len(read_lines(directory, "events.jsonl")) >= len(events)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--groups", default=",".join(EVENT_GROUPS), help="default: %(default)s")
    parser.add_argument(
        "--events", help="one group of these comma-separated events, in place of --groups"
    )
    parser.add_argument("--systems", default="plas,stateless", help="default: %(default)s")
    parser.add_argument(
        "--load", type=float, default=0.7, help="the share of slots in use (default: %(default)s)"
    )
    parser.add_argument(
        "--jobs", type=int, default=2, help="concurrent runs (default: %(default)s)"
    )
    options = parser.parse_args()
    groups = (
        {"custom": options.events.split(",")}
        if options.events
        else {name: EVENT_GROUPS[name] for name in options.groups.split(",")}
    )
    runs = []
    for name, events in groups.items():
        for system in options.systems.split(","):
            if selected := [
                event
                for event in events
                if system == "plas" or not event.startswith(PLAS_ONLY_PREFIXES)
            ]:
                runs.append(
                    (options.output_directory / f"{name}-{system}", system, selected, options.load)
                )
    is_complete = all(list(ThreadPoolExecutor(options.jobs).map(lambda run: run_group(*run), runs)))
    event_names = [event for events in groups.values() for event in events]
    rows = [row for directory, system, *_ in runs for row in summarize_run(directory, system)]
    for row in (
        COLUMNS,
        ["---"] * len(COLUMNS),
        *sorted(rows, key=lambda row: event_names.index(row[0])),
    ):
        print("|", " | ".join(map(str, row)), "|")
    sys.exit(1 if any(row[COLUMNS.index("wrong")] for row in rows) else 0 if is_complete else 2)


main()
