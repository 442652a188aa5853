"""Traces the calls that stall, and divides each stall among its causes."""

import math
from collections import Counter

import msgspec

from plas.runtime.config import GatewaySettings

MIN_TRACED_STALL_S = 20.0
STALL_LIMIT_S = 35
LISTED_STALL_COUNT = 20
FAILOVER_S = 15.0
"""A request that is sent this long after the loss cannot be dispatched to a lost host."""
RESPONSE_START_S = GatewaySettings().keep_alive_interval_s
"""A stream without output starts this long after its request has reached a gateway."""


class RequestTrace(msgspec.Struct, array_like=True, gc=False):
    sent_s: float
    ended_s: float = math.inf
    outcome: str = "open"
    call_id: str = ""
    responded_s: float = math.inf
    """When the headers of its stream arrived."""


class StallTrace(msgspec.Struct, array_like=True, gc=False):
    """A time in which a call got no text. Times count from the run's start."""

    started_s: float
    ended_s: float
    requests: list[RequestTrace]
    attempt_times_s: tuple[float, float, float, float] | None = None
    """When the last attempt entered its shard's queue, its host's queue and its server, and had its
    first token. The first counts back over all waits in the shard. None if the call is open."""
    engine: str = ""
    max_wait_s: float = 0.0
    """The `Timing.max_wait_s` of the call, which includes its earlier attempts."""


def divide_stall(stall: StallTrace, loss_s: float) -> dict[str, float]:
    """Return parts that add up to the stall.

    `outage` is its time after the loss, less the waits for the remaining servers.
    `returned_attempts` is the time in earlier attempts, from `FAILOVER_S` after the loss on. Such a
    server was usually too full to start them, but the trace cannot tell that from a lost attempt.
    """
    started_s = min(max(stall.started_s, loss_s), stall.ended_s)
    times_s = stall.attempt_times_s or (math.inf,) * 4
    queued_s, bound_s, sent_s, token_s = (min(max(t, started_s), stall.ended_s) for t in times_s)
    request = stall.requests[-1]
    arrived_s = request.sent_s
    if arrived_s <= loss_s + FAILOVER_S:  # The proxy can have resent it from a lost gateway.
        has_waited = request.responded_s < times_s[-1]
        arrived_s = max(arrived_s, request.responded_s - has_waited * RESPONSE_START_S)
    recovered_s = max(started_s, arrived_s, loss_s + FAILOVER_S)
    runnable_s = min(queued_s, max(recovered_s, times_s[-1] - stall.max_wait_s))
    return {
        "before_loss": started_s - stall.started_s,
        "outage": runnable_s - started_s + stall.ended_s - token_s,
        "returned_attempts": queued_s - runnable_s,
        "shard_queue": bound_s - queued_s,
        "host_queue": sent_s - bound_s,
        "prefill": token_s - sent_s,
    }


def summarize_stalls(stalls: list[StallTrace], loss_s: float) -> dict[str, object]:
    """An open call has no timing, so only the stalls of completed calls are divided."""
    rows = [(divide_stall(stall, loss_s), stall) for stall in stalls if stall.attempt_times_s]
    rows.sort(key=lambda row: -row[0]["outage"] - row[0]["returned_attempts"])
    long_parts = [parts for parts, _ in rows if sum(parts.values()) > STALL_LIMIT_S]
    return {
        "outages_over_limit": sum(parts["outage"] > STALL_LIMIT_S for parts, _ in rows),
        "outages_with_returned_attempts_over_limit": sum(
            parts["outage"] + parts["returned_attempts"] > STALL_LIMIT_S for parts, _ in rows
        ),
        "largest_part_of_stalls_over_limit": Counter(
            max(parts, key=parts.__getitem__) for parts in long_parts
        ),
        "open_stalls_since_loss": sum(
            not stall.attempt_times_s and stall.started_s < loss_s + STALL_LIMIT_S
            for stall in stalls
        ),
        "longest_outages": msgspec.to_builtins(rows[:LISTED_STALL_COUNT]),
    }
