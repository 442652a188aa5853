"""The load of a shard's engines, and the choice of an engine for a call."""

from operator import attrgetter

import msgspec

from plas.protocol.cost_model import (
    DECODE_CONTEXT_PS,
    DECODE_SEQUENCE_PS,
    MAX_NUM_SEQS,
    PS_PER_S,
    STEP_OVERHEAD_S,
    compute_prefill_us,
)
from plas.protocol.engines import EngineStatus
from plas.scheduler.state import EngineHandle

CANDIDATE_COUNT = 16
"""A placement compares this many engines, so its cost does not grow with the shard."""
MAX_CONTEXT_COUNT = 1.5 * MAX_NUM_SEQS
"""At the watermarks, this share of contexts fills the batch, which needs no headroom."""
STATUS_SMOOTHING = 0.3


class EngineLoad(msgspec.Struct, gc=False, eq=False):
    """Counts the active contexts: those of bound calls, and of calls that have just ended."""

    handle: EngineHandle
    is_usable: bool = False
    context_count: int = 0
    context_tokens: int = 0
    young_count: int = 0
    young_tokens: int = 0
    step_s: float = 0.0
    """The time of a step that decodes every active context."""
    unshared_ratio: float = 1.0
    urgency: float = 0.0
    """The sum of `compute_urgency` over its young calls."""
    promoted_count: int = 0
    """Promoted calls that wait in the engine, or have been sent since its last status."""

    def add_contexts(self, count: int, tokens: int, is_young: bool) -> None:
        """Negative values remove contexts."""
        self.context_count += count
        self.context_tokens += tokens
        if is_young:
            self.young_count += count
            self.young_tokens += tokens
        work_ps = self.context_count * DECODE_SEQUENCE_PS + self.context_tokens * DECODE_CONTEXT_PS
        self.step_s = (STEP_OVERHEAD_S + work_ps / PS_PER_S) / self.handle.spec.speed

    def apply_status(self, status: EngineStatus) -> None:
        self.unshared_ratio += STATUS_SMOOTHING * (status.unshared_ratio - self.unshared_ratio)
        self.promoted_count = status.promoted_count

    def compute_mean_prefill_us(self) -> int:
        return compute_prefill_us(0, self.context_tokens // (self.context_count or 1))

    def get_occupancy(self, young_only: bool = False) -> float:
        """Return the used share of the cache or of the batch, whichever is greater."""
        if young_only:
            count, tokens = self.young_count, self.young_tokens
        else:
            count, tokens = self.context_count, self.context_tokens
        cache_share = tokens * self.unshared_ratio / self.handle.spec.cache_tokens
        return max(cache_share, count / MAX_CONTEXT_COUNT)


get_step_s = attrgetter("step_s")


class EnginePool:
    def __init__(self) -> None:
        self.loads: list[EngineLoad] = []
        self.by_name: dict[str, EngineLoad] = {}
        self.total_speed = 0.0
        self._least_loaded: EngineLoad | None = None
        self._cursor = 0

    @staticmethod
    def get_load(engine: EngineHandle) -> EngineLoad:
        load: EngineLoad | None = engine.policy_state
        # An engine that was never added, or has been removed, is only counted.
        return load or EngineLoad(engine)

    def add_engine(self, engine: EngineHandle) -> None:
        load = engine.policy_state = self.by_name[engine.spec.name] = EngineLoad(engine, True)
        load.add_contexts(0, 0, False)
        self.loads.append(load)
        self.total_speed += engine.spec.speed

    def remove_engine(self, engine: EngineHandle) -> None:
        load: EngineLoad | None = engine.policy_state
        if load is not None:
            engine.policy_state = None
            load.is_usable = False
            self.loads.remove(load)
            self.total_speed = self.total_speed - engine.spec.speed if self.loads else 0.0
            # A restarted host adds its engines before their old handles are removed.
            if self.by_name.get(engine.spec.name) is load:
                del self.by_name[engine.spec.name]

    def update_least_loaded(self) -> None:
        self._least_loaded = min(self.loads, key=get_step_s, default=None)

    def measure_occupancy(self) -> tuple[float, float]:
        """Return the mean occupancy, and the microseconds to recompute what exceeds the caches."""
        total = overflow_us = 0.0
        for load in self.loads:
            if load.context_count:
                total += (occupancy := load.get_occupancy())
                if occupancy > 1:
                    call_us = load.compute_mean_prefill_us()
                    overflow_us += load.context_count * (1 - 1 / occupancy) * call_us
        return total / max(len(self.loads), 1), overflow_us

    def sample_candidates(self) -> list[EngineLoad]:
        """Return the next engines in rotation, and the least loaded one."""
        loads = self.loads
        if len(loads) <= CANDIDATE_COUNT:
            return loads
        self._cursor = start = (self._cursor + CANDIDATE_COUNT) % len(loads)
        candidates = loads[start : start + CANDIDATE_COUNT]
        candidates += loads[: CANDIDATE_COUNT - len(candidates)]
        if self._least_loaded is not None and self._least_loaded.is_usable:
            candidates.append(self._least_loaded)
        return candidates
