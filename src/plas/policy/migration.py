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
    """Ask the slowest real server for as many calls as the least loaded engine can take.

    The shard's queue must be empty, or its calls would take that capacity first. `max_occupancy`
    is the share of the cache up to which the engine takes calls.
    """
    target = pool.least_loaded
    sources = [load for load in pool.loads if load.call_count and not load.spec.can_preempt]
    source = max(sources, key=lambda load: load.step_s, default=None)
    if source is None or target is None:
        return
    mean_tokens = source.context_tokens // source.call_count or 1
    if is_worth_moving(source, target, mean_tokens):
        free_tokens = max_occupancy * target.spec.cache_tokens - target.context_tokens
        call_count = min(target.slot_count - target.call_count, int(free_tokens / mean_tokens))
        if call_count > 0:
            limit_tokens = get_context_limit(target.spec)
            yield source.handle, ReturnCalls(source.spec.engine, call_count, limit_tokens)
