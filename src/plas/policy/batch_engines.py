"""Selects the engines that run long steps for a large batch load.

A busy engine loses time only to the overhead of its steps, and one call without slack keeps all
steps of its engine short. Such calls therefore avoid a part of the engines, the *batch engines*.
journal/spare-capacity.md has what that gains.
"""

from plas.policy.engines import EngineLoad, EnginePool

MAX_SHARE = 0.5
"""At most this share of a pool's engines are batch engines, so that the others absorb a surge."""
FOREGROUND_LOAD = 0.65
"""Enough other engines remain to keep their share of time in foreground calls below this."""
HYSTERESIS = 0.25
"""The count falls only once the computed count is below it by this much."""
MAX_DEADLINE_WEIGHT = 0.5
"""Above this, a batch engine has a call without slack, which came for its cached context."""


class BatchEngines:
    def __init__(self, pool: EnginePool) -> None:
        self.foreground_load = 0.0
        """That of the other engines at the last `update_engines`."""
        self._pool = pool
        self._selected: set[EngineLoad] = set()

    def allows_long_steps(self, load: EngineLoad) -> bool:
        return load in self._selected and load.deadline_weight < MAX_DEADLINE_WEIGHT

    def update_engines(self, intensity: float, foreground_load: float, step_ratio: float) -> None:
        """Set `is_batch_engine`. A former one keeps it while its steps exceed `step_ratio`."""
        loads, count = self._pool.loads, len(self._selected)
        if not (intensity or any(load.is_batch_engine for load in loads)):
            self.foreground_load, self._selected = foreground_load, set()
            return
        exact_count = intensity * min(1 - foreground_load / FOREGROUND_LOAD, MAX_SHARE) * len(loads)
        count = min(max(count, int(exact_count)), int(max(exact_count + HYSTERESIS, 0.0)))
        # Other shards and the placement over a host tier do not avoid a batch engine.
        own = [x for x in loads if x.handle.share.shard_count == 1 and x.spec.host_tier is None]
        # Every sample of consecutive candidates must include other engines.
        own = sorted(own[::2] + own[1::2], key=lambda load: not load.is_batch_engine)
        self._selected = set(own[:count])
        share = sum(map(self.allows_long_steps, self._selected)) / (len(loads) or 1)
        self.foreground_load = foreground_load / (1 - share)
        for load in loads:
            has_long_steps = load.compute_total_step_s() > step_ratio * load.overhead_s
            load.is_batch_engine = load in self._selected or (
                load.is_batch_engine and has_long_steps
            )
