"""The engines of one model that a shard can use, and the longest context among them."""

from collections.abc import Iterable
from operator import attrgetter

from msgspec.structs import replace

from plas.policy.eligibility import (
    compute_needed_tokens,
    get_context_length,
    is_offered,
    may_truncate_output,
    select_capable_engines,
)
from plas.protocol.balancing import ModelSummary
from plas.protocol.capabilities import get_needed_capability
from plas.protocol.engines import SIMULATED_MODEL, Dispatch, EngineSpec
from plas.protocol.segments import find_context_overflow
from plas.protocol.settings import Limits
from plas.scheduler.pools.capabilities import PoolCapabilities
from plas.scheduler.pools.recent_maximum import RecentMaximum
from plas.scheduler.pools.variants import RESTART_TIMEOUT_S, PoolVariants
from plas.scheduler.state.entities import EngineHandle, OpenCall
from plas.scheduler.state.hosts import HostLinks, is_responsive
from plas.scheduler.state.records import PoolRecord

SUMMARY_TIMEOUT_S = 5.0
"""Wall seconds for which the balancer's last summary holds. They outlast its replacement."""
BORROW_TIMEOUT_S = 15.0
"""Wall seconds for which a pool that cannot serve expects to borrow one of the fleet's engines."""

MAX_ESTIMATE_RATIO = 8
MIN_REFUSED_TOKENS = 131_072
"""No server gets a prompt whose estimate exceeds both that multiple of the longest context and this
count. It would need over 32 bytes per token to fit, and a server stalls while it tokenizes it."""
MIN_REFUSED_TRUNCATED_TOKENS = 524_288
"""It replaces `MIN_REFUSED_TOKENS` for a prompt that may be truncated."""

_get_offer = attrgetter("spec.context_tokens", "spec.variants", "spec.missing_capabilities")


class PoolEngines:
    def __init__(
        self, record: PoolRecord, hosts: HostLinks, limits: Limits, time_scale: float, now: float
    ) -> None:
        self.usable: dict[EngineHandle, None] = {}
        """The engines that the policy has."""
        self.fleet = ModelSummary()
        self.variants = PoolVariants(record, time_scale, now)
        self.had_servers = record.had_servers
        window_s = RESTART_TIMEOUT_S * time_scale
        self.context_tokens = RecentMaximum.restore(
            window_s, record.context_tokens, record.context_lost_at, now
        )
        self.capabilities = PoolCapabilities(record, time_scale, now)
        self._variant_contexts = {
            name: RecentMaximum.restore(window_s, *context, now)
            for name, context in zip(record.variants, record.variant_contexts, strict=False)
        }
        """Like `context_tokens`, for the engines that list each name."""
        self._insufficient_contexts: dict[str, int] = {}
        """By variant or "", the longest usable server's context if a recent one has more."""
        self.has_new_context_shortage = False
        """Whether `needs_absent_context` can have become true for a queued call."""
        self._is_model_simulated = record.model in ("", SIMULATED_MODEL)
        self._borrowing_since = self._summarized_at = now
        self._time_scale = time_scale
        self._hosts = hosts
        self._limits = limits

    def add_engine(self, engine: EngineHandle, now: float) -> None:
        is_known = self._has_equal_engine(engine)
        self.usable[engine], self.had_servers = None, engine.spec.is_server
        if not is_known:
            self.record_engines(now)  # The engine can fail before the next tick.

    def remove_engine(self, engine: EngineHandle, now: float) -> None:
        del self.usable[engine]
        if engine.spec.variants:
            self.variants.engine_left_at = now
        if not self._has_equal_engine(engine):
            self.capabilities.engine_left_at = now
            self.record_engines(now)

    def set_fleet(self, summary: ModelSummary, now: float) -> None:
        self._replace_summary(summary, now)
        self._summarized_at = now
        self.variants.add_former_names(summary.former_variants, now)
        if summary.engine_count and not self.usable:
            self.had_servers = summary.has_servers
        self.record_engines(now)

    def tick(self, now: float) -> None:
        if now - self._summarized_at > SUMMARY_TIMEOUT_S * self._time_scale:
            self._replace_summary(ModelSummary(), now)
        if not self.fleet.engine_count or self.can_serve():
            self._borrowing_since = now
        self.record_engines(now)

    def expects_loan(self, now: float) -> bool:
        is_recent = now - self._borrowing_since < BORROW_TIMEOUT_S * self._time_scale
        return self.fleet.engine_count > 0 and is_recent

    def list_responsive(self) -> list[EngineHandle]:
        links = self._hosts.by_incarnation
        return [engine for engine in self.usable if is_responsive(links[engine.incarnation])]

    def can_serve(self) -> bool:
        """Return whether a usable engine is on a responsive host."""
        links = self._hosts.by_incarnation
        return any(is_responsive(links[engine.incarnation]) for engine in self.usable)

    def has_servers(self) -> bool:
        """Return whether the engines are real servers, for which token counts are estimates."""
        engine = next(iter(self.usable), None)
        is_server = engine.spec.is_server if engine else self.had_servers
        return not self._is_model_simulated if is_server is None else is_server

    def find_max_context_tokens(self, variant: str = "") -> int:
        """Return the longest context of a usable engine for `variant`, or a lower limit."""
        limit_tokens = self._limits.context_tokens
        specs = (item.spec for item in self.usable if is_offered(item.spec, variant, ()))
        lengths = (spec.context_tokens or limit_tokens for spec in specs)
        return min(max(lengths, default=limit_tokens), limit_tokens)

    def is_context_absent(self, min_context_tokens: int, variant: str) -> bool:
        """Return whether only a recent engine, or another shard's, exceeds `min_context_tokens`."""
        other_tokens = self._get_recent_context_tokens(variant)
        return self.find_max_context_tokens(variant) <= min_context_tokens < other_tokens

    def needs_absent_context(self, call: OpenCall) -> bool:
        """Return whether only a recent server, or another shard's, has the context for `call`."""
        if self.capabilities.needs_absent_engine(call):
            return True
        if (usable_tokens := self._insufficient_contexts.get(call.record.variant)) is None:
            return False
        longest_tokens = self._get_longest_tokens(call)
        return compute_needed_tokens(call, longest_tokens) > usable_tokens

    def record_overflow(self, call: OpenCall, spec: EngineSpec) -> bool:
        """Require more context than the engine with `spec` has. Return whether one can have it."""
        if spec.is_server and spec.context_tokens is None:
            call.overflowed_engines += (spec.name,)
        else:
            call.min_context_tokens = spec.context_tokens or self._limits.context_tokens
        variant, min_tokens = call.record.variant, call.min_context_tokens
        if 0 < self.capabilities.get_context_tokens(call) <= min_tokens:
            return False
        if min_tokens and self.is_context_absent(min_tokens, variant):
            return True
        return min_tokens < self._limits.context_tokens and (
            self.capabilities.needs_absent_engine(call)
            or any(get_context_length(x.spec) > min_tokens for x in self._list_engines(call))
        )

    def record_incapable_engine(self, call: OpenCall, spec: EngineSpec, now: float) -> bool:
        """Return whether `spec` lacks the capability that `call` needs, and another can have it."""
        if (name := get_needed_capability(call.record.sampling)) not in spec.missing_capabilities:
            return False
        self.capabilities.record_need(name, now)
        self.record_engines(now)
        return self.capabilities.needs_absent_engine(call) or any(
            name not in engine.spec.missing_capabilities for engine in self._list_engines(call)
        )

    def require_overflow_report(self, call: OpenCall, spec: EngineSpec, dispatch: Dispatch) -> None:
        """Make a shorter server report an overflow, and cut neither the prompt nor the output.

        The estimate of the prompt can be too low, and the call then moves to a longer context.
        """
        longest_tokens = self._get_longest_tokens(call)
        if call.overflowed_engines or get_context_length(spec) >= longest_tokens:
            return
        dispatch.longest_context_tokens = longest_tokens
        dispatch.sampling = replace(dispatch.sampling, truncates_prompt=False)
        dispatch.sampling.has_exact_max_tokens |= may_truncate_output(call, spec, longest_tokens)

    def find_certain_overflow(self, estimated_tokens: int, can_truncate: bool) -> str | None:
        """Return an error message if no server can hold the prompt, however it counts tokens."""
        min_tokens = MIN_REFUSED_TRUNCATED_TOKENS if can_truncate else MIN_REFUSED_TOKENS
        if estimated_tokens <= min_tokens:
            return None
        context_tokens = self._get_recent_context_tokens("") or self._limits.context_tokens
        if estimated_tokens <= MAX_ESTIMATE_RATIO * context_tokens:
            return None
        return find_context_overflow(estimated_tokens, context_tokens)

    def list_variant_contexts(self) -> tuple[tuple[int, float | None], ...]:
        """Return the `PoolRecord.variant_contexts`."""
        contexts = map(self._variant_contexts.get, self.variants.logged_names)
        return tuple(recent.build_record() if recent else (0, None) for recent in contexts)

    def record_engines(self, now: float) -> None:
        """Remember the variants and the longest context of the current engines."""
        own_lengths: dict[str, int] = {}
        lengths = dict(self.fleet.variants)
        for spec in (engine.spec for engine in self.usable):
            for name in spec.variants:
                tokens = spec.context_tokens or self._limits.context_tokens
                own_lengths[name] = max(own_lengths.get(name, 0), tokens)
                lengths[name] = max(lengths.get(name, 0), tokens)
        self._record_variant_contexts(lengths, now)
        self.variants.can_be_added = max(len(self.usable), self.fleet.engine_count) > 1 and (
            self.fleet.can_add_variants or any(item.spec.can_add_variants for item in self.usable)
        )
        self.variants.update_listing(set(own_lengths), self.fleet.variants, now)
        own_tokens = self.find_max_context_tokens() if self.usable else 0
        fleet_tokens = self.fleet.context_tokens if self.fleet.has_servers else 0
        self.context_tokens.record_value(max(own_tokens, fleet_tokens), now)
        self._record_insufficient_contexts(own_lengths | {"": own_tokens})
        if self.had_servers:
            specs, limit_tokens = [item.spec for item in self.usable], self._limits.context_tokens
            self.has_new_context_shortage |= self.capabilities.record_engines(
                specs, self.fleet.capabilities, limit_tokens, now
            )

    def _list_engines(self, call: OpenCall) -> list[EngineHandle]:
        variant, overflowed_engines = call.record.variant, call.overflowed_engines
        engines = [x for x in self.usable if is_offered(x.spec, variant, overflowed_engines)]
        return select_capable_engines(engines, get_needed_capability(call.record.sampling))

    def _get_longest_tokens(self, call: OpenCall) -> int:
        tokens = self._get_recent_context_tokens(call.record.variant)
        return min(tokens, self.capabilities.get_context_tokens(call) or tokens)

    def _record_insufficient_contexts(self, own_lengths: dict[str, int]) -> None:
        contexts = {
            name: tokens
            for name, tokens in own_lengths.items()
            if 0 < tokens < self._get_recent_context_tokens(name) and self.has_servers()
        }
        self.has_new_context_shortage |= not contexts.items() <= self._insufficient_contexts.items()
        self._insufficient_contexts = contexts

    def _replace_summary(self, summary: ModelSummary, now: float) -> None:
        if summary.engine_count < self.fleet.engine_count:
            self.variants.engine_left_at = self.capabilities.engine_left_at = now
        self.fleet = summary

    def _get_recent_context_tokens(self, variant: str) -> int:
        """Return the longest context for `variant` in the fleet, recent engines included."""
        recent = self._variant_contexts.get(variant) if variant else self.context_tokens
        return min(recent.get_maximum() if recent else 0, self._limits.context_tokens)

    def _has_equal_engine(self, engine: EngineHandle) -> bool:
        """Return whether `record_engines`, which visits all engines, would ignore `engine`."""
        return _get_offer(engine) in map(_get_offer, self.usable)

    def _record_variant_contexts(self, lengths: dict[str, int], now: float) -> None:
        contexts = self._variant_contexts
        for name in contexts.keys() | lengths.keys():
            recent = contexts.setdefault(name, RecentMaximum(self.context_tokens.window_s))
            recent.record_value(lengths.get(name, 0), now)
            if not recent.get_maximum():
                del contexts[name]


def sum_speeds(engines: Iterable[EngineHandle]) -> float:
    """Return the speed that the shard has of `engines`."""
    return sum(engine.spec.speed * engine.share.fraction for engine in engines)
