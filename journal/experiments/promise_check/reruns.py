"""Decides which faults, and which requests without an ID, explain a call's next run on a server."""

from .fleet import PROCESS_FAULTS
from .record import get_error_code, is_rejected

REPORT_DELAY_S = 2
"""The time outside faults in which the end of a run is committed, or a healed node reconnects."""
MIN_DURATIONS_S = {"pause": 2, "isolate": 1, "partial": 1, "oneway": 1}
"""A shorter fault ends within a host's lease of 3.5 s, even after TCP's backoff."""
DRAIN_TIMEOUT_S = 10
CANCELLATION_DELAY_S = 10
"""After its client has disconnected, a call without an ID waits this long for a retry."""
CLOSE_DELAY_S = 0.25
"""The time in which a node learns that its peer has closed a connection or has failed."""
SHARD_ROLES = ("db", "sch", "all")


def overlaps(fault, start, end):
    return fault["start"] < end and start < fault["end"] + REPORT_DELAY_S


def find_report_time(index, run):
    """Return when the result of `run` was committed at the latest."""
    reported_at = run["end"] + REPORT_DELAY_S
    for fault in sorted(index.faults, key=lambda fault: fault["start"]):
        if fault["role"] in SHARD_ROLES and fault["start"] < reported_at:
            reported_at = max(reported_at, fault["end"] + 2 * REPORT_DELAY_S)
    return reported_at


def list_causes(index, run, retried_at):
    """Return the faults that have hit `run` before its end was committed."""
    host, causes = index.hosts[run["server"]], []
    for fault in index.list_faults(run["time"], retried_at):
        action, end = fault["action"], find_report_time(index, run)
        if fault["node"] == run["server"]:
            end = run["end"] + REPORT_DELAY_S
        elif fault["node"] == host and action == "terminate":
            end -= DRAIN_TIMEOUT_S
        elif action == "restore":  # It loses what was committed after its backup.
            end += fault["start"] - fault["backup_at"]
        elif fault["role"] == "sch":  # One that still holds its lease can take a host for lost.
            if action not in ("partial", "oneway", "reset") or host not in fault["peers"]:
                continue
        elif fault["node"] != host and fault["role"] != "all":
            continue
        if is_long(fault) and overlaps(fault, run["time"], end):
            causes.append(fault)
    return causes


def is_long(fault):
    return fault["end"] - fault["start"] >= MIN_DURATIONS_S.get(fault["action"], 0)


def is_overtaken(index, run, other):
    """Return whether a fault has held the request of `run` since before `other` started."""
    nodes = (run["server"], index.hosts[run["server"]])
    return run["outcome"] != "completed" and any(
        fault["node"] in nodes
        and fault["action"] not in ("kill", "terminate")
        and is_long(fault)
        and fault["start"] < other["time"]
        and overlaps(fault, run["time"], run["time"])
        for fault in index.faults
    )


def can_start_call(index, requests, run, retried_at):
    """Return whether api.md lets a resend without an ID start a call instead of joining `run`."""
    unanswered = [
        request
        for request in requests
        if not (request["is_done"] or is_rejected(request)) and request["start"] < retried_at
    ]
    for request in unanswered:
        faults = [f for f in index.faults if overlaps(f, request["start"], retried_at)]
        gateway_faults = [fault for fault in faults if fault["node"] == request["gateway"]]
        left_at = min(item["end"] for item in unanswered)
        if get_error_code(request) in ("stream_diverged", "call_failed", "call_cancelled"):
            if request["end"] > run["time"]:
                return True
            continue
        if not request["is_marked"] and (
            request["text"]
            or request["reasoning"]
            or gateway_faults
            or any(fault["role"] in SHARD_ROLES for fault in faults)
        ):
            is_allowed = True
        else:  # The resend can have reached the shard too late.
            is_allowed = gateway_faults and retried_at > left_at + CANCELLATION_DELAY_S
        if is_allowed or can_miss_result(request, run, gateway_faults, retried_at):
            return True
    return False


def can_miss_result(request, run, gateway_faults, retried_at):
    """Return whether the limit "Lost replies" or "Late requests" applies to `request`."""
    if run["outcome"] != "completed":
        return False
    if any(fault["action"] not in PROCESS_FAULTS for fault in gateway_faults):
        return True  # The network can have withheld the client's close.
    written_at = run["end"] - CLOSE_DELAY_S
    return written_at < retried_at and (
        written_at < request["end"] < run["end"] + 1
        or any(written_at < fault["start"] for fault in gateway_faults)
    )
