"""Checks Rerun and P3 against what mock servers have logged, also for calls without an ID."""

import math
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from tests.acceptance.check_work import compute_cold_prefill_us
from tests.acceptance.digest_server import DigestServer, Json, Run

REPORT_DELAY_S = 2.0
"""The time outside faults in which a server's result is committed and reaches its client."""
TIMESTAMP_ERROR_S = 0.25
RESULT_LOG_PATCH = (
    "engine/adapter/engine.py",
    "self.requests.record_completion(request, now)",
    "self.requests.record_completion(request, now); import os; "
    "os.write(2, f'read result {completion.text[:29]}\\n'.encode())",
)
"""Makes a host log the head of each output that it has read to the end."""


@dataclass
class AnsweredTurn:
    has_id: bool
    send_count: int
    """The agent's requests, without the SDK's own retries."""
    runs: list[Run]
    """All runs of its prompt in its tenant's cache."""
    delivered_run: Run


def mark_unread_runs(server: DigestServer, log_directory: Path) -> None:
    """A host's cancellation, as for a move from a slow server, can cross the end of a run."""
    logs = "".join(path.read_text("latin-1") for path in log_directory.glob("engine-*.log"))
    heads = set(re.findall(r"read result (\S+)", logs))
    for runs in server.runs.values():
        for run in runs:
            run.is_complete &= run.head in heads


def check_reruns(turn: AnsweredTurn, faults: list[Json]) -> Iterator[str]:
    """A server completes a call once, unless a fault has cost that run or its reply.

    Without an ID, each request that the agent itself sends can start a call.
    """
    runs = [
        run
        for run in turn.runs
        if run.is_complete and run is not turn.delivered_run and not _is_lost(turn, run, faults)
    ]
    if len(runs) > (0 if turn.has_id else turn.send_count - 1):
        yield f"{turn.delivered_run} repeats {runs}, which no fault has hit"


def _is_lost(turn: AnsweredTurn, run: Run, faults: list[Json]) -> bool:
    """A fault of another role loses nothing, but delays the result. `faults` are in time order."""
    reported_at = run.ended_at + REPORT_DELAY_S
    for fault in faults:
        if fault["started_at"] > reported_at:
            break
        if fault["ended_at"] + REPORT_DELAY_S >= run.started_at:
            # If the gateway fails before the result exists, the retry must join the call.
            can_lose_reply = (
                fault["kind"] in ("kill-gateway", "pause-gateway")
                and fault["started_at"] > run.ended_at - TIMESTAMP_ERROR_S
            )
            if fault["engine_hosts"] or (can_lose_reply and not turn.has_id):
                return True
            reported_at = max(reported_at, fault["ended_at"] + REPORT_DELAY_S)
    return False


def compute_service_us(run: Run) -> int:
    """The published cost model, rounded down. A later token costs 100 us, and 8.2 ns per token."""
    if not run.output_tokens:
        return 0
    decode_us = (run.output_tokens - 1) * (100 + 0.0082 * run.prompt_tokens)
    return compute_cold_prefill_us(run.prompt_tokens) + math.floor(decode_us) - 2


def check_service(turns: list[AnsweredTurn], service_us: int) -> Iterator[str]:
    """P3 for the program of `turns`. Without an ID, another run can belong to another program."""
    work_us = sum(
        compute_service_us(run)
        for turn in turns
        for run in (turn.runs if turn.has_id else [turn.delivered_run])
    )
    if service_us < work_us:
        yield f"the total is {service_us} us, but the servers have logged {work_us} us"
