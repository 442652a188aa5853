"""Runs a command, and prints the longest events and the peak memory of the nodes that it starts.

    python journal/experiments/event_time/measure.py COMMAND [ARGUMENT...]

An event is one callback of the event loop. A heartbeat waits for a whole iteration, which runs all
ready callbacks. Times are CPU times of the main thread, within 8 ms. Each function of a stack has
its inclusive time in ms. The exit code is that of the command.
"""

import json
import os
import subprocess
import sys
import tempfile
from itertools import groupby
from pathlib import Path

EVENT_COUNT = int(os.environ.get("EVENT_COUNT", 3))
"""The number of events with distinct stacks that are printed for each role."""
MIN_PRINTED_SHARE = 0.2


def format_span(label, span):
    stack = [item for item in span["stack"] if item[1] >= MIN_PRINTED_SHARE * span["cpu_s"]]
    names = " > ".join(f"{name} {cpu_s * 1000:.0f}" for name, cpu_s in stack)
    return f"  {label} {span['cpu_s'] * 1000:.0f} ms at {span['time']}: {names}"


def print_role(role, reports):
    events = [event for report in reports for event in report["events"]]
    events.sort(key=lambda event: -event["cpu_s"])
    longest = f"{events[0]['cpu_s'] * 1000:.0f}" if events else "under 20"
    print(
        f"{role}: longest event {longest} ms, "
        f"{sum(report['long_event_count'] for report in reports)} events over 100 ms, "
        f"peak memory {max(report['peak_memory_mib'] for report in reports)} MiB, "
        f"{sum(report['cpu_s'] for report in reports):.1f} s of CPU in {len(reports)} processes"
    )
    for event in events[:EVENT_COUNT]:
        print(format_span("event", event))
    iterations = (report["iteration"] for report in reports)
    print(format_span("iteration", max(iterations, key=lambda span: span["cpu_s"])))


def main():
    with tempfile.TemporaryDirectory() as directory:
        paths = [str(Path(__file__).resolve().parent), os.environ.get("PYTHONPATH")]
        variables = {"EVENT_TIME_DIRECTORY": directory, "PYTHONPATH": ":".join(filter(None, paths))}
        exit_code = subprocess.run(sys.argv[1:], env=os.environ | variables, check=False).returncode
        reports = [json.loads(path.read_text()) for path in Path(directory).glob("*.json")]
    reports.sort(key=lambda report: report["role"], reverse=True)
    for role, role_reports in groupby(reports, lambda report: report["role"]):
        print_role(role, list(role_reports))
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
