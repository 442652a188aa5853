"""Where a runnable call goes, and whether it must wait in the shard's queue instead."""

from plas.policy.engines import EngineLoad, EnginePool, get_step_s
from plas.policy.parameters import PlasParameters
from plas.policy.prefix_index import PrefixIndex
from plas.protocol.cost_model import PS_PER_S, compute_prefill_ps
from plas.scheduler.state import OpenCall

MAX_OCCUPANCY = 2.0
"""Above this, calls wait in the shard's queue, where admission and the round robin see them."""
SMALL_FAN_OUT_SHARE = 0.1
"""A fan-out stays on one engine while its new tokens take at most this share of the cache."""
URGENCY_OCCUPANCY = 0.2
URGENCY_STEP_S = 0.0012
"""For a recompute, an urgent call counts as this much occupancy, or step time. Recomputes thus
gather on the engines that can run long steps."""
OVERFLOW_WEIGHT = 10
"""Occupancy above 1 counts this many times more."""
PROMOTION_AFFINITY = 1.0
"""A promoted call leaves its cached context if another engine's occupancy is this much lower."""


def _rank_for_recompute(load: EngineLoad) -> float:
    return load.step_s + URGENCY_STEP_S * load.urgency


def _rank_for_promotion(load: EngineLoad) -> float:
    occupancy = load.get_occupancy()
    return occupancy + OVERFLOW_WEIGHT * max(occupancy - 1, 0) + URGENCY_OCCUPANCY * load.urgency


def follows_siblings(call: OpenCall, load: EngineLoad) -> bool:
    """Return whether siblings pin its context on `load`, so that pausing it would free little."""
    sibling_count: int = call.program.policy_state.bound_count
    new_tokens = sibling_count * (call.prompt_tokens - call.parent_tokens)
    return (
        sibling_count > 0
        and new_tokens <= SMALL_FAN_OUT_SHARE * load.handle.spec.cache_tokens
        and load.get_occupancy() < MAX_OCCUPANCY
    )


class Placement:
    """A young call sees only the load of young programs, because it displaces the old ones."""

    def __init__(self, parameters: PlasParameters, pool: EnginePool) -> None:
        self._parameters = parameters
        self._pool = pool
        self._prefixes = PrefixIndex()

    def has_room(self, load: EngineLoad, is_young: bool) -> bool:
        """Return whether the engine can take a call whose context it has to compute."""
        parameters = self._parameters
        watermark = parameters.young_watermark if is_young else parameters.restore_watermark
        return load.is_usable and load.get_occupancy(is_young) < watermark

    def find_room(self, call: OpenCall, is_young: bool) -> EngineLoad | None:
        """Choose an engine for a call whose context is not cached."""
        candidates = self._pool.sample_candidates()
        if not call.parent_tokens and (matches := self._prefixes.match_prompt(call.prompt)):
            horizon_steps = self._parameters.affinity_horizon_steps
            candidates = sorted(
                [*matches, *candidates],
                key=lambda load: (
                    load.step_s * horizon_steps
                    - compute_prefill_ps(0, matches.get(load, 0)) / PS_PER_S
                ),
            )
        elif is_young and call.program.history:
            candidates = sorted(candidates, key=_rank_for_recompute)
        else:
            candidates = sorted(candidates, key=get_step_s)
        return next((load for load in candidates if self.has_room(load, is_young)), None)

    def should_pause(
        self, call: OpenCall, load: EngineLoad, is_young: bool, mean_prompt_tokens: float
    ) -> bool:
        """Return whether a call whose context is cached on `load` must wait in the shard's queue.

        From there it moves to another engine if one has room first.
        """
        parameters = self._parameters
        if (occupancy := load.get_occupancy(is_young)) >= MAX_OCCUPANCY:
            return True
        own_share = call.prompt_tokens / load.handle.spec.cache_tokens
        excess = occupancy + own_share - parameters.pause_watermark
        # A paused context is recomputed at each promotion, so the small ones are paused first.
        is_small = excess * mean_prompt_tokens > parameters.pause_range * call.prompt_tokens
        return is_small and not follows_siblings(call, load)

    def choose_for_promotion(self, cached: EngineLoad | None) -> EngineLoad:
        load = min(self._pool.sample_candidates(), key=_rank_for_promotion)
        if cached and cached.get_occupancy() < load.get_occupancy() + PROMOTION_AFFINITY:
            return cached
        return load

    def record_binding(self, call: OpenCall, load: EngineLoad) -> None:
        if not call.parent_tokens:
            self._prefixes.add_prompt(call.prompt, load, len(self._pool.loads))
