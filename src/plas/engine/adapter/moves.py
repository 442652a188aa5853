"""Which attempts a server returns to its shard, for a faster engine or for a higher priority.

A returned call repeats its request, so a client that has seen no output gets the same answer.
"""

from collections.abc import Iterable
from itertools import islice

from plas.engine.adapter.attempt import Attempt
from plas.engine.adapter.open_requests import OpenRequests
from plas.policy.batching import (
    BATCH_LEVEL,
    EXCESS_LEVEL,
    PROMOTED_LEVEL,
    compute_return_time,
)
from plas.protocol.engines import ReturnCalls

MAX_MOVED_ATTEMPT = 3
"""A later attempt does not move to a faster engine, so that no call keeps moving between two."""
MAX_DISCARDED_COUNT = 3
"""A call stays after this many discarded requests, which bounds the work that moves can waste."""
PREEMPTION_DELAY_S = 30.0
"""A request is preempted only if no slot has become free for this long, or for a shorter
`promotion_threshold_s`. Otherwise the next free slot costs no repeated work."""


def _can_move(attempt: Attempt) -> bool:
    return not (
        attempt.has_started_stream()
        or attempt.output.completion.finish_reason is not None
        or attempt.dispatch.discarded_count >= MAX_DISCARDED_COUNT
        or attempt.update_level() == PROMOTED_LEVEL  # The progress bound counts on its quantum.
    )


def select_moved_attempts(
    attempts: Iterable[Attempt], requests: OpenRequests, command: ReturnCalls, now: float
) -> list[Attempt]:
    """Choose waiting attempts first and then the latest ones, which lose the least work.

    A request that has a slot stays unless the times of tokens confirm that the server is slow.
    """
    movable = [
        attempt
        for attempt in attempts
        if attempt.dispatch.prompt_tokens < command.context_tokens
        and (command.attempt_ids is None or attempt.dispatch.attempt_id in command.attempt_ids)
        and attempt.dispatch.attempt <= MAX_MOVED_ATTEMPT
        and _can_move(attempt)
    ]
    if not requests.confirm_predicted_step(now):
        running_ids = set(islice(requests.by_attempt, requests.slots.count))
        movable = [item for item in movable if item.dispatch.attempt_id not in running_ids]
    sent_ids = requests.by_attempt.keys()
    movable.sort(key=lambda item: (item.dispatch.attempt_id in sent_ids, -item.arrived_at))
    return movable[: command.call_count]


def select_preempted_attempts(
    requests: OpenRequests, threshold_s: float, now: float
) -> list[Attempt]:
    """Return the latest attempts whose end frees a slot for a promoted call, or none.

    The open requests outnumber the slots if those have been lowered since they were sent.
    """
    latest_request = next(reversed(requests.by_attempt.values()))
    if now - latest_request.sent_at < min(PREEMPTION_DELAY_S, threshold_s):
        return []
    return _select_victims(requests)


def select_displaced_attempts(
    requests: OpenRequests, attempt: Attempt, cache_tokens: int, now: float
) -> list[Attempt]:
    """Return the batch and excess attempts whose end lets `attempt` start, or none.

    Those that were sent last lose the least work.
    """
    spare = [r for r in requests.spare.values() if r.attempt.scheduling.level >= EXCESS_LEVEL]
    if not spare:
        return []
    outputs = [0 if item.first_step is None else requests.get_progress(item)[0] for item in spare]
    match = requests.cache.match_prompt(attempt.dispatch, now)
    missing_tokens = requests.cache.count_pinned_tokens() + sum(outputs) - cache_tokens
    missing_tokens += match.prompt_tokens - match.pinned_tokens
    slots = requests.slots
    missing_slot_count = len(requests.by_attempt) + 1 - min(slots.count, slots.full_count)
    candidates = [item for item in zip(spare, outputs, strict=True) if _can_move(item[0].attempt)]
    candidates.sort(key=lambda item: item[0].attempt.scheduling.level >= BATCH_LEVEL)
    victims: list[Attempt] = []
    while missing_tokens > 0 or len(victims) < missing_slot_count:
        if not candidates:
            return []
        request, output_tokens = candidates.pop()
        victims.append(request.attempt)
        missing_tokens -= request.prompt_tokens + output_tokens
    return victims


def select_overdue_attempts(
    requests: OpenRequests, threshold_s: float, now: float
) -> list[Attempt]:
    """Return the attempts beyond the slots that wait inside the server, and are due for promotion.

    A stream shows that it has not started, whereas an opaque request can lose work.
    """
    queued_requests = list(requests.by_attempt.values())[requests.slots.count :]
    return [
        request.attempt
        for request in queued_requests
        if (_can_move(request.attempt) if request.is_opaque else request.first_step is None)
        and now
        >= compute_return_time(request.attempt.clock.progressed_at, request.sent_at, threshold_s)
    ]


def is_blocked(requests: OpenRequests) -> bool:
    """Return whether only the end of an output can give a promoted call a slot."""
    return not (requests.has_free_slot() or _select_victims(requests))


def _select_victims(requests: OpenRequests) -> list[Attempt]:
    victim_count = len(requests.by_attempt) - requests.slots.count + 1
    attempts = (request.attempt for request in reversed(requests.by_attempt.values()))
    victims = list(islice(filter(_can_move, attempts), victim_count))
    return victims if len(victims) == victim_count else []
