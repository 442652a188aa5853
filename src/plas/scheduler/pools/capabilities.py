"""Which capabilities a model's servers have, in the shard and in the fleet.

The methods have an effect only while a server of the shard lacks one.
"""

from collections.abc import Collection, Iterable, Mapping

from plas.policy.eligibility import compute_needed_tokens
from plas.protocol.capabilities import CAPABILITIES, get_needed_capability
from plas.protocol.engines import EngineSpec
from plas.scheduler.pools.recent_maximum import RecentMaximum
from plas.scheduler.state.entities import OpenCall


class PoolCapabilities:
    def __init__(self, window_s: float) -> None:
        """A server that has left, or a call that has needed a capability, counts for `window_s`."""
        self._recent_contexts = {name: RecentMaximum(window_s) for name in CAPABILITIES}
        """The longest context among the fleet's engines with each capability."""
        self._own_contexts: dict[str, int] = {}
        """The same in the shard, for each capability that one of its engines lacks."""
        self._needed_until: dict[str, float] = {}
        self._window_s = window_s

    def record_engines(
        self, specs: Collection[EngineSpec], fleet: Mapping[str, int], limit_tokens: int, now: float
    ) -> bool:
        """Return whether `needs_absent_engine` can have changed for a queued call."""
        earlier = self._list_shortages()
        lacking_specs = [spec for spec in specs if spec.missing_capabilities]
        self._own_contexts = {}
        for name, recent in self._recent_contexts.items():
            lengths = (
                spec.context_tokens or limit_tokens
                for spec in specs
                if name not in spec.missing_capabilities
            )
            tokens = min(max(lengths, default=0), limit_tokens)
            recent.record_value(min(max(tokens, fleet.get(name, 0)), limit_tokens), now)
            if any(name in spec.missing_capabilities for spec in lacking_specs):
                self._own_contexts[name] = tokens
        return not self._list_shortages() <= earlier

    def get_context_tokens(self, call: OpenCall) -> int:
        """Return the longest context with the call's capability, or 0 if that excludes nothing."""
        if not self._own_contexts:
            return 0
        name = get_needed_capability(call.record.sampling)
        return self._recent_contexts[name].get_maximum() if name in self._own_contexts else 0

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
            or (name in CAPABILITIES and self._recent_contexts[name].get_maximum())
        ]

    def _list_shortages(self) -> set[tuple[str, int]]:
        items = self._own_contexts.items()
        return {item for item in items if item[1] < self._recent_contexts[item[0]].get_maximum()}
