"""`fcfs`: the `cache_aware` routing of SGLang's gateway, over first-come-first-served engines."""

from collections import OrderedDict
from typing import Annotated

import msgspec

from plas.bench.baselines.base import BaselinePolicy, EngineLoad, get_call_count
from plas.engine.simulated.policies.fcfs import read_parameters
from plas.policy.interface import Dispatcher
from plas.policy.views import EngineHandle, OpenCall
from plas.protocol.segments import SEGMENT_BYTES, count_tokens
from plas.protocol.settings import Limits, PolicySettings, PositiveFloat

# The gateway's prefix tree, for what programs share. A program's own context needs no entry.
MAX_PREFIX_SEGMENTS = 4
MAX_PREFIX_COUNT = 100_000


class CacheAwareParameters(msgspec.Struct, frozen=True):
    cache_threshold: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.3
    """The share of a prompt that a prefix match must exceed."""
    balance_abs_threshold: Annotated[float, msgspec.Meta(ge=0)] = 64
    balance_rel_threshold: PositiveFloat = 1.5
    """Beyond both thresholds between the highest and the lowest load, the cache is ignored."""


class CacheAwarePolicy(BaselinePolicy):
    def __init__(self, settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> None:
        super().__init__(settings, limits, dispatcher)
        self._parameters = read_parameters(settings, CacheAwareParameters)
        self._engines_by_prefix: OrderedDict[bytes, EngineHandle] = OrderedDict()

    def _route_call(self, call: OpenCall, now: float) -> None:
        parameters = self._parameters
        call_counts = list(map(get_call_count, self._loads.values()))
        low, high = min(call_counts), max(call_counts)
        is_imbalanced = (
            high - low > parameters.balance_abs_threshold
            and high > low * parameters.balance_rel_threshold
        )
        load, matched_tokens = self._match_prefix(call)
        is_match_short = matched_tokens <= parameters.cache_threshold * call.prompt_tokens
        if load is None or is_imbalanced or is_match_short:
            load = self._find_least_loaded()
        if not call.parent_tokens:
            self._insert_prefixes(call, load.handle)
        self._bind_call(call, load.handle, now)

    def _match_prefix(self, call: OpenCall) -> tuple[EngineLoad | None, int]:
        if call.parent_tokens:
            return self._loads_by_name.get(call.member.last_engine), call.parent_tokens
        for prefix in reversed(_list_prefixes(call)):
            engine = self._engines_by_prefix.get(prefix)
            if engine is not None and engine in self._loads:
                return self._loads[engine], count_tokens(prefix)
        return None, 0

    def _insert_prefixes(self, call: OpenCall, engine: EngineHandle) -> None:
        for prefix in _list_prefixes(call):
            self._engines_by_prefix[prefix] = engine
            self._engines_by_prefix.move_to_end(prefix)
            if len(self._engines_by_prefix) > MAX_PREFIX_COUNT:
                self._engines_by_prefix.popitem(last=False)


def _list_prefixes(call: OpenCall) -> list[bytes]:
    segment_count = min(len(call.prompt) // SEGMENT_BYTES, MAX_PREFIX_SEGMENTS)
    return [call.prompt[: count * SEGMENT_BYTES] for count in range(1, segment_count + 1)]
