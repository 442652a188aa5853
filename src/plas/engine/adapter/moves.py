"""Which attempts a slow server gives back when its shard has a faster engine for them."""

from collections.abc import Container, Iterable

from plas.engine.adapter.attempt import Attempt
from plas.policy.batching import PROMOTED_LEVEL
from plas.protocol.engines import ReturnCalls

MAX_MOVED_ATTEMPT = 3
"""A later attempt of a call stays, which bounds the work that moves can discard."""


def _can_move(attempt: Attempt, context_tokens: int) -> bool:
    dispatch, completion = attempt.dispatch, attempt.output.completion
    can_diverge = attempt.is_streaming and completion.has_output and not completion.is_continuable
    return not (
        can_diverge
        or dispatch.attempt > MAX_MOVED_ATTEMPT
        or dispatch.prompt_tokens >= context_tokens
        or attempt.update_level() == PROMOTED_LEVEL  # The progress bound counts on its quantum.
    )


def select_moved_attempts(
    attempts: Iterable[Attempt], waiting_ids: Container[int], command: ReturnCalls
) -> list[Attempt]:
    """Choose waiting attempts first and then the latest ones, which lose the least work."""
    movable = [attempt for attempt in attempts if _can_move(attempt, command.context_tokens)]
    movable.sort(key=lambda item: (item.dispatch.attempt_id not in waiting_ids, -item.arrived_at))
    return movable[: command.call_count]
