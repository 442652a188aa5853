"""Where a runnable call goes, and whether it must wait in the shard's queue instead."""

from plas.engine.cost_model import PS_PER_S, compute_prefill_ps
from plas.scheduler.policies.plas.engines import EngineLoad, EnginePool, get_step_s
from plas.scheduler.policies.plas.parameters import PlasParameters
from plas.scheduler.policies.plas.prefix_index import PrefixIndex
from plas.scheduler.state import OpenCall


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
        else:
            candidates = sorted(candidates, key=get_step_s)
        return next((load for load in candidates if self.has_room(load, is_young)), None)

    def should_pause(
        self, call: OpenCall, load: EngineLoad, is_young: bool, mean_prompt_tokens: float
    ) -> bool:
        """Return whether a call whose context is cached on `load` must wait in the shard's queue.

        From there it moves to another engine if one has room first.
        """
        if call.program.policy_state.bound_count:
            return False  # A sibling call pins the context, so pausing would free nothing.
        parameters = self._parameters
        excess = load.get_occupancy(is_young) - parameters.pause_watermark
        # A paused context is recomputed at each promotion, so the small ones are paused first.
        return excess * mean_prompt_tokens > parameters.pause_range * call.prompt_tokens

    def record_binding(self, call: OpenCall, load: EngineLoad) -> None:
        if not call.parent_tokens:
            self._prefixes.add_prompt(call.prompt, load, len(self._pool.loads))
