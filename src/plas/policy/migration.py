"""When a call leaves a slow engine, between calls or in the middle of one."""

from collections.abc import Iterator

from plas.policy.batching import SLACK_HORIZON_STEPS
from plas.policy.engines import EngineLoad, EnginePool, get_context_limit
from plas.policy.views import EngineHandle
from plas.protocol.engines import ReturnCalls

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
    """Ask the slow real servers for as many calls as the least loaded engine can take.

    The shard's queue must be empty, or its calls would take that capacity first. `max_occupancy`
    is the share of the cache up to which the engine takes calls.
    """
    if (target := pool.least_loaded) is None:
        return
    sources = [
        load
        for load in pool.loads
        if load.call_count
        and not load.spec.can_preempt
        and is_worth_moving(load, target, load.context_tokens // load.call_count)
    ]
    free_tokens = max_occupancy * target.spec.cache_tokens - target.context_tokens
    for source in sources:
        mean_tokens = source.context_tokens // source.call_count or 1
        capacity = min(target.slot_count - target.call_count, int(free_tokens / mean_tokens))
        call_count = -(-capacity // len(sources))
        slot_wait_s = source.call_count // source.slot_count * source.overhead_s
        target_step_s = pool.predict_step_s(target, mean_tokens)
        if source.step_s - slot_wait_s <= SLOW_ENGINE_RATIO * target_step_s:
            # The server only lacks slots, so the calls that have one stay.
            call_count = min(call_count, source.call_count - source.slot_count)
        if call_count > 0:
            limit_tokens = get_context_limit(target.spec)
            yield source.handle, ReturnCalls(source.spec.engine, call_count, limit_tokens)
