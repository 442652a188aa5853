"""When a call leaves a slow engine, between calls or in the middle of one."""

from collections import defaultdict
from collections.abc import Iterator

from plas.policy.batching import SLACK_HORIZON_STEPS
from plas.policy.eligibility import get_context_length
from plas.policy.engines import EngineLoad, EnginePool
from plas.policy.views import EngineHandle, OpenCall
from plas.protocol.engines import UNKNOWN_CONTEXT_TOKENS, ReturnCalls

SLOW_ENGINE_RATIO = 5
"""A call considers leaving an engine whose steps are this many times the shortest."""


def is_worth_moving(source: EngineLoad, target: EngineLoad | None, context_tokens: int) -> bool:
    """Return whether the shorter steps of `target` make up for recomputing `context_tokens`."""
    return (
        target is not None
        and source.step_s > SLOW_ENGINE_RATIO * target.step_s
        and SLACK_HORIZON_STEPS * (source.step_s - target.step_s)
        > target.compute_recompute_s(context_tokens)
    )


def plan_returns(
    pool: EnginePool, max_occupancy: float
) -> Iterator[tuple[EngineHandle, ReturnCalls]]:
    """Ask the slow real servers for as many calls as the least loaded eligible engine can take.

    The shard's queue must be empty, or its calls would take that capacity first. `max_occupancy`
    is the share of the cache up to which the engine takes calls.
    """
    moves_by_target = defaultdict(list)
    for source in pool.loads:
        if source.call_count and not source.spec.can_preempt and (move := _find_move(pool, source)):
            moves_by_target[move[0]].append((source, move[1]))
    for target, moves in moves_by_target.items():
        yield from _divide_capacity(pool, target, moves, max_occupancy)


def _find_move(pool: EnginePool, source: EngineLoad) -> tuple[EngineLoad, list[OpenCall]] | None:
    """Return the much faster engine that can take the most calls of `source`, and those calls."""
    mean_tokens = source.context_tokens // source.call_count
    if not is_worth_moving(source, pool.least_loaded, mean_tokens):
        return None
    calls_by_target = defaultdict(list)
    for call in source.calls:
        if (target := pool.find_least_loaded(call)) is not None and pool.is_open_to(call, target):
            calls_by_target[target].append(call)
    moves = [
        item for item in calls_by_target.items() if is_worth_moving(source, item[0], mean_tokens)
    ]
    return max(moves, key=lambda move: len(move[1]), default=None)


def _divide_capacity(
    pool: EnginePool,
    target: EngineLoad,
    moves: list[tuple[EngineLoad, list[OpenCall]]],
    max_occupancy: float,
) -> Iterator[tuple[EngineHandle, ReturnCalls]]:
    free_tokens = max_occupancy * target.spec.cache_tokens - target.context_tokens
    limit_tokens = int(min(get_context_length(target.spec), UNKNOWN_CONTEXT_TOKENS))
    for source, calls in moves:
        mean_tokens = source.context_tokens // source.call_count or 1
        capacity = min(target.slot_count - target.call_count, int(free_tokens / mean_tokens))
        call_count = -(-capacity // len(moves))
        slot_wait_s = source.call_count // source.slot_count * source.overhead_s
        target_step_s = pool.predict_step_s(target, mean_tokens)
        if source.step_s - slot_wait_s <= SLOW_ENGINE_RATIO * target_step_s:
            # The server only lacks slots, so the calls that have one stay.
            call_count = min(call_count, source.call_count - source.slot_count)
        if call_count > 0:
            command = ReturnCalls(source.spec.engine, call_count, limit_tokens)
            if len(calls) < len(source.calls):
                attempt_ids = (call.get_attempt_id() for call in calls)
                command.attempt_ids = [item for item in attempt_ids if item is not None]
            yield source.handle, command
