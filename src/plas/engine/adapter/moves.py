"""Which attempts a server returns to its shard, for a faster engine or for a promoted call.

A returned call repeats its request, so a client that has seen no output gets the same answer.
"""

from collections.abc import Container, Iterable

from plas.engine.adapter.attempt import Attempt
from plas.engine.adapter.open_requests import OpenRequests
from plas.policy.batching import PROMOTED_LEVEL
from plas.protocol.engines import ReturnCalls

MAX_MOVED_ATTEMPT = 3
"""A later attempt of a call stays, which bounds the work that moves can discard."""
PREEMPTION_DELAY_S = 30.0
"""A request is preempted only if no slot has become free for this long, or for a shorter
`promotion_threshold_s`. Otherwise the next free slot costs no repeated work."""


def _can_move(attempt: Attempt) -> bool:
    can_diverge = attempt.is_streaming and attempt.output.completion.has_output
    return not (
        can_diverge
        or attempt.dispatch.attempt > MAX_MOVED_ATTEMPT
        or attempt.update_level() == PROMOTED_LEVEL  # The progress bound counts on its quantum.
    )


def select_moved_attempts(
    attempts: Iterable[Attempt], waiting_ids: Container[int], command: ReturnCalls
) -> list[Attempt]:
    """Choose waiting attempts first and then the latest ones, which lose the least work."""
    movable = [
        attempt
        for attempt in attempts
        if attempt.dispatch.prompt_tokens < command.context_tokens and _can_move(attempt)
    ]
    movable.sort(key=lambda item: (item.dispatch.attempt_id not in waiting_ids, -item.arrived_at))
    return movable[: command.call_count]


def select_preempted_attempt(
    requests: OpenRequests, threshold_s: float, now: float
) -> Attempt | None:
    """Return the attempt whose slot a promoted call may take: the latest one that can move."""
    latest_first = list(reversed(requests.by_attempt.values()))
    if len(latest_first) != requests.slots.count:
        return None  # One abort would leave no free slot.
    if now - latest_first[0].sent_at < min(PREEMPTION_DELAY_S, threshold_s):
        return None
    return next(filter(_can_move, (request.attempt for request in latest_first)), None)
