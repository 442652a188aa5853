"""The load of a shard's engines."""

import math
from operator import attrgetter

import msgspec

from plas.policy.views import EngineHandle, OpenCall
from plas.protocol.cost_model import PS_PER_S
from plas.protocol.engines import EngineSpec

CANDIDATE_COUNT = 16
"""A placement compares this many engines, so its cost does not grow with the shard."""


class EngineLoad(msgspec.Struct, gc=False, eq=False):
    """Counts the active contexts: those of bound calls, and of calls that have just ended."""

    handle: EngineHandle
    spec: EngineSpec
    is_usable: bool = False
    call_count: int = 0
    foreground_call_count: int = 0
    context_tokens: int = 0
    foreground_tokens: int = 0
    step_s: float = 0.0
    """The time in which every active context gets one token."""
    token_share: float = 0.0
    """The share of the cache that one context token takes, given the prefixes that calls share."""
    deadline_weight: float = 0.0
    """The bound calls that limit the step time, weighted by how little slack they have."""
    promotions_end_at: float = -math.inf
    """When the engine has served all of its promoted calls in the worst case."""
    prefills_end_at: float = -math.inf
    loads_end_at: float = -math.inf
    """With a host tier, when the foreground calls' prefills and loads are expected to end."""

    def add_tokens(self, token_count: int, is_foreground: bool) -> None:
        """Add context tokens, or remove them if `token_count` is negative."""
        self.context_tokens += token_count
        if is_foreground:
            self.foreground_tokens += token_count
        spec, call_count = self.spec, self.call_count
        model = spec.cost_model
        work_ps = call_count * model.decode_sequence_ps
        work_ps += self.context_tokens * model.decode_context_ps
        overhead_s = (1 + call_count // spec.max_num_seqs) * model.step_overhead_s
        self.step_s = (overhead_s + work_ps / PS_PER_S) / spec.speed

    def get_context_limit(self) -> int:
        return min(self.spec.cache_tokens, self.spec.context_tokens or self.spec.cache_tokens)


class EnginePool:
    def __init__(self) -> None:
        self.loads: list[EngineLoad] = []
        self.by_name: dict[str, EngineLoad] = {}
        self.least_loaded: EngineLoad | None = None
        self._min_context_tokens = 0
        self._cursor = 0

    @staticmethod
    def get_load(engine: EngineHandle) -> EngineLoad:
        load: EngineLoad | None = engine.policy_state
        # An engine that was never added, or has been removed, is only counted.
        return load or EngineLoad(engine, engine.spec)

    def add_engine(self, engine: EngineHandle) -> None:
        spec = engine.spec
        load = EngineLoad(engine, spec, is_usable=True, token_share=1 / spec.cache_tokens)
        engine.policy_state = self.by_name[spec.name] = load
        self.loads.append(load)
        self.apply_spec(load)

    def apply_spec(self, load: EngineLoad) -> None:
        """Read the specification of a new engine, or one that a measurement has changed."""
        load.spec = load.handle.spec
        load.add_tokens(0, False)
        self._update_min_context()

    def remove_engine(self, engine: EngineHandle) -> None:
        load: EngineLoad | None = engine.policy_state
        if load is not None:
            engine.policy_state = None
            load.is_usable = False
            self.loads.remove(load)
            self.update_least_loaded()
            self._update_min_context()
            # A restarted host adds its engines before their old handles are removed.
            if self.by_name.get(engine.spec.name) is load:
                del self.by_name[engine.spec.name]

    def update_least_loaded(self) -> None:
        self.least_loaded = min(self.loads, key=attrgetter("step_s"), default=None)

    def is_eligible(self, call: OpenCall, load: EngineLoad) -> bool:
        return not self._is_restricted(call) or load in self.list_eligible(call)

    def _is_restricted(self, call: OpenCall) -> bool:
        """Return whether some engine cannot hold `call`, or has failed it before."""
        return call.prompt_tokens >= self._min_context_tokens or bool(
            call.avoided_engines or call.min_context_tokens
        )

    def list_eligible(self, call: OpenCall) -> list[EngineLoad]:
        """Return the engines for `call`. If none can hold it, any may report that to the client."""
        if not self._is_restricted(call):
            return self.loads
        tokens = max(call.prompt_tokens, call.min_context_tokens)
        loads = [load for load in self.loads if tokens < load.get_context_limit()] or self.loads
        return [load for load in loads if load.spec.name not in call.avoided_engines] or loads

    def sample_candidates(self, call: OpenCall) -> list[EngineLoad]:
        """Return the next eligible engines in rotation, and the least loaded one."""
        loads = self.list_eligible(call)
        if len(loads) <= CANDIDATE_COUNT or loads is not self.loads:
            return loads
        self._cursor = start = (self._cursor + CANDIDATE_COUNT) % len(loads)
        candidates = loads[start : start + CANDIDATE_COUNT]
        candidates += loads[: CANDIDATE_COUNT - len(candidates)]
        if self.least_loaded is not None:
            candidates.append(self.least_loaded)
        return candidates

    def _update_min_context(self) -> None:
        self._min_context_tokens = min(map(EngineLoad.get_context_limit, self.loads), default=0)
