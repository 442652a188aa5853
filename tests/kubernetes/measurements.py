"""Derives each step's figures and violations from the events in the client's and servers' logs."""

import json
from pathlib import Path


def read_events(path: Path) -> list[dict]:
    lines = path.read_text().splitlines(keepends=True)
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("\n")]


def read_calls(log_directory: Path) -> list[dict]:
    return [event for path in log_directory.glob("client-*.log") for event in read_events(path)]


def list_logged_errors(log_directory: Path) -> list[str]:
    """Those of asyncio are omitted: it logs each DNS lookup that outlasts its connection."""
    return [
        f"{path.name}: {event['message']}"
        for path in sorted(log_directory.glob("plas-*.log"))
        for event in read_events(path)
        if event["level"] == "error" and event["logger"].startswith("plas.")
    ]


def describe_calls(calls: list[dict]) -> str:
    repeat_count = sum(call["event"] == "repeat" for call in calls)
    failure_count = sum(bool(call["error"]) for call in calls)
    longest_delay_s = max((call["delay_s"] for call in calls), default=0)
    return (
        f"{len(calls)} calls with {repeat_count} repeats, {failure_count} failed, "
        f"longest delay {longest_delay_s:.1f} s"
    )


def have_all_servers_served(log_directory: Path) -> bool:
    return all("call_started" in path.read_text() for path in log_directory.glob("server-*.log"))


def measure_servers(log_directory: Path) -> dict[str, list[float]]:
    """Each list has one value per server that was added, or that terminated, under load."""
    load_started_at = min((call["time"] for call in read_calls(log_directory)), default=0)
    first_call_s, last_call_s, drain_s, open_call_counts = [], [], [], []
    for path in sorted(log_directory.glob("server-*.log")):
        times = {"ready": [], "terminating": [], "call_started": [], "call_ended": []}
        for event in read_events(path):
            times[event["event"]].append(event["time"])
        starts, ends = times["call_started"], times["call_ended"]
        if times["ready"] and times["ready"][0] > load_started_at:
            first_call_s.append(min(starts, default=float("inf")) - times["ready"][0])
        for terminating_at in times["terminating"] if ends else ():
            last_call_s.append(max(0, starts[-1] - terminating_at))
            drain_s.append(max(0, ends[-1] - terminating_at))
            open_call_counts.append(len(starts) - len(ends))
    return {
        "seconds from readiness to the first call": first_call_s,
        "seconds from preStop to the start of the last call": last_call_s,
        "seconds from preStop to the end of the last call": drain_s,
        "calls open at the exit": open_call_counts,
    }
