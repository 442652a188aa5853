"""Which capabilities a model's servers have, in the shard and in the fleet.

The methods have an effect only while a server of the shard lacks one.
"""

import math
from collections.abc import Collection, Iterable, Mapping

from plas.policy.eligibility import compute_needed_tokens
from plas.protocol.capabilities import CAPABILITIES, get_needed_capability
from plas.protocol.engines import EngineSpec
from plas.scheduler.pools.recent_maximum import RecentMaximum
from plas.scheduler.pools.variants import DEPARTURE_WINDOW_S, RESTART_TIMEOUT_S
from plas.scheduler.state.entities import OpenCall
from plas.scheduler.state.records import PoolRecord


class PoolCapabilities:
    def __init__(self, record: PoolRecord, time_scale: float, now: float) -> None:
        self._window_s = RESTART_TIMEOUT_S * time_scale
        """For this long, a server that has left or a call that has needed a capability counts."""
        self._departure_window_s = DEPARTURE_WINDOW_S * time_scale
        self.engine_left_at = -math.inf
        self._current_contexts = dict.fromkeys(CAPABILITIES, 0)
        """The longest context among the fleet's engines with each capability."""
        self._lost_contexts = {name: RecentMaximum(self._window_s) for name in CAPABILITIES}
        """The same for engines that have left. One that a test shows to lack it never had it."""
        for name, context in zip(CAPABILITIES, record.capability_contexts, strict=False):
            self._lost_contexts[name] = RecentMaximum.restore(self._window_s, *context, now)
        self._own_contexts: dict[str, int] = {}
        """The same in the shard, for each capability that one of its engines lacks."""
        self._needed_until: dict[str, float] = {}

    def record_engines(
        self, specs: Collection[EngineSpec], fleet: Mapping[str, int], limit_tokens: int, now: float
    ) -> bool:
        """Return whether `needs_absent_engine` can have changed for a queued call."""
        earlier = self._list_shortages()
        lacking_specs = [spec for spec in specs if spec.missing_capabilities]
        self._own_contexts = {}
        has_departure = now < self.engine_left_at + self._departure_window_s
        for name, lost in self._lost_contexts.items():
            lengths = (
                spec.context_tokens or limit_tokens
                for spec in specs
                if name not in spec.missing_capabilities
            )
            tokens = min(max(lengths, default=0), limit_tokens)
            fleet_tokens = min(max(tokens, fleet.get(name, 0)), limit_tokens)
            if has_departure and fleet_tokens < self._current_contexts[name]:
                lost.record_value(self._current_contexts[name], now)
            lost.record_value(0, now)
            self._current_contexts[name] = fleet_tokens
            if any(name in spec.missing_capabilities for spec in lacking_specs):
                self._own_contexts[name] = tokens
        return not self._list_shortages() <= earlier

    def list_contexts(self) -> tuple[tuple[int, float | None], ...]:
        """Return the `PoolRecord.capability_contexts`."""
        pairs = zip(self._current_contexts.values(), self._lost_contexts.values(), strict=True)
        return tuple(
            lost.build_record() if lost.get_maximum() > tokens else (tokens, None)
            for tokens, lost in pairs
        )

    def get_context_tokens(self, call: OpenCall) -> int:
        """Return the longest context with the call's capability, or 0 if that excludes nothing."""
        if not self._own_contexts:
            return 0
        name = get_needed_capability(call.record.sampling)
        return self._get_recent_tokens(name) if name in self._own_contexts else 0

    def needs_absent_engine(self, call: OpenCall) -> bool:
        """Return whether only a recent server, or another shard's, can run `call`."""
        if not (longest_tokens := self.get_context_tokens(call)):
            return False
        own_tokens = self._own_contexts[get_needed_capability(call.record.sampling)]
        return not own_tokens or compute_needed_tokens(call, longest_tokens) > own_tokens

    def record_need(self, name: str, now: float) -> None:
        """A server without the capability `name` has got a call that needs it."""
        self._needed_until[name] = now + self._window_s

    def list_problems(self, specs: Iterable[EngineSpec], now: float) -> list[tuple[str, str]]:
        """Return the engines that lack what others have or calls need, each with its message."""
        return [
            (f"engine {spec.name}", message)
            for spec in specs
            for name, message in spec.missing_capabilities.items()
            if now < self._needed_until.get(name, now)
            or (name in CAPABILITIES and self._get_recent_tokens(name))
        ]

    def _list_shortages(self) -> set[tuple[str, int]]:
        items = self._own_contexts.items()
        return {item for item in items if item[1] < self._get_recent_tokens(item[0])}

    def _get_recent_tokens(self, name: str) -> int:
        return max(self._current_contexts[name], self._lost_contexts[name].get_maximum())
