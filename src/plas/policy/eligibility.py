"""Which of a model's engines can take a call. Every policy, and the shard, asks here.

Calls with equal needs have one `Requirement`, whose engines are listed once. A lookup therefore
visits no engine. journal/eligibility.md has the reasons for the rules.
"""

import math
from bisect import bisect_left
from collections.abc import Iterable
from operator import attrgetter
from typing import Generic, NamedTuple, Protocol, TypeVar

from plas.policy.views import OpenCall
from plas.protocol.capabilities import CAPABILITIES, get_needed_capability
from plas.protocol.engines import EngineSpec
from plas.protocol.sampling import Sampling

UNLIMITED_OUTPUT_TOKENS = 32_768
"""A call without `max_tokens` needs room for an output of this length."""
MIN_OUTPUT_SHARE = 0.9
"""If no engine holds a call's whole output, it needs this share of the most room that one has.
Equal servers can state slightly different context lengths."""
MAX_OVERFLOW_COUNT = 8
"""After overflows on this many servers without a stated context, all such servers are too short."""
MAX_CACHED_COUNT = 4096
"""An index forgets its groups beyond this many, because calls can avoid any set of engines."""
SLOW_SPEED_RATIO = 0.25
"""A slow engine has less than this ratio of the mean speed of all faster ones."""
_CAPABILITY_NAMES = tuple(f"\0{name}" for name in CAPABILITIES)
"""The prefix distinguishes them from variants."""


class Engine(Protocol):
    spec: EngineSpec


EngineT = TypeVar("EngineT", bound=Engine)


class Requirement(NamedTuple):
    """It depends on the context lengths that exist, and not on the individual engines."""

    variant: str = ""
    overflowed_engines: tuple[str, ...] = ()
    context_tokens: float = 0
    """The shortest context length that suffices, or 0 if all do."""
    avoided_engines: tuple[str, ...] = ()
    capability: str = ""
    """It is empty if all engines have the one that the call needs."""


NO_REQUIREMENT = Requirement()


def get_context_length(spec: EngineSpec) -> float:
    """A real server's cache size can be a guess, and never limits a call."""
    return min(spec.context_tokens or math.inf, math.inf if spec.is_server else spec.cache_tokens)


def compute_needed_tokens(call: OpenCall, longest_tokens: float) -> float:
    """Return the context length that `call` needs, if no engine has more than `longest_tokens`."""
    prompt_tokens = max(call.prompt_tokens or call.known_prompt_tokens, call.min_context_tokens)
    return compute_context_tokens(call.record.sampling, prompt_tokens, longest_tokens)


def compute_context_tokens(sampling: Sampling, prompt_tokens: int, longest_tokens: float) -> float:
    """Like `compute_needed_tokens`, for a prompt of a given size."""
    limit_tokens, output_tokens = sampling.context_tokens or math.inf, sampling.max_tokens
    if sampling.has_default_max_tokens and output_tokens >= limit_tokens:
        output_tokens = UNLIMITED_OUTPUT_TOKENS
    if (tokens := min(prompt_tokens + output_tokens, limit_tokens)) <= longest_tokens:
        return tokens
    return min(prompt_tokens + MIN_OUTPUT_SHARE * (longest_tokens - prompt_tokens), longest_tokens)


def may_truncate_output(call: OpenCall, spec: EngineSpec, longest_tokens: float) -> bool:
    """Return whether the engine can end an output that a context of `longest_tokens` holds."""
    tokens = get_context_length(spec)
    return tokens < longest_tokens and (
        call.prompt_tokens + call.record.sampling.max_tokens <= longest_tokens
        or tokens < compute_needed_tokens(call, longest_tokens)
    )


def is_offered(spec: EngineSpec, variant: str, overflowed_engines: tuple[str, ...]) -> bool:
    """Return whether the engine lists `variant`, and is not known to be too short."""
    if variant and variant not in spec.variants:
        return False
    return spec.context_tokens is not None or not (
        spec.name in overflowed_engines or len(overflowed_engines) >= MAX_OVERFLOW_COUNT
    )


def select_capable_engines(engines: list[EngineT], capability: str) -> list[EngineT]:
    """If none has `capability`, any of them gives its own error."""
    return [x for x in engines if capability not in x.spec.missing_capabilities] or engines


def _list_offered_names(spec: EngineSpec) -> tuple[str, ...]:
    """Return the engine's variants, and a name for each of its capabilities."""
    if not (missing := spec.missing_capabilities):
        return spec.variants + _CAPABILITY_NAMES
    return spec.variants + tuple(name for name in _CAPABILITY_NAMES if name[1:] not in missing)


def _list_offers(engines: Iterable[EngineT]) -> list[tuple[EngineT, float, tuple[str, ...]]]:
    return [(x, get_context_length(x.spec), _list_offered_names(x.spec)) for x in engines]


def _collect_lengths(
    offers: list[tuple[EngineT, float, tuple[str, ...]]],
) -> set[tuple[str, float]]:
    return {(name, tokens) for _, tokens, variants in offers for name in ("", *variants)}


def list_fast_engines(engines: list[EngineT]) -> list[EngineT]:
    """Omit the slow engines, except those that can take a call which no fast one can."""
    by_speed = sorted(engines, key=attrgetter("spec.speed"))
    slow_count, faster_speed = 0, sum(engine.spec.speed for engine in engines)
    for index, engine in enumerate(by_speed[:-1], 1):
        faster_speed -= engine.spec.speed
        if engine.spec.speed * (len(engines) - index) >= SLOW_SPEED_RATIO * faster_speed:
            break
        slow_count = index
    if not slow_count:
        return engines
    fast_lengths = dict(sorted(_collect_lengths(_list_offers(by_speed[slow_count:]))))
    omitted_engines = {
        engine
        for engine, tokens, variants in _list_offers(by_speed[:slow_count])
        if all(fast_lengths.get(name, 0) >= tokens for name in ("", *variants))
    }
    return [engine for engine in engines if engine not in omitted_engines]


class EngineGroup(Generic[EngineT]):
    """The engines that meet a requirement. It is empty only if the model has no engine."""

    def __init__(self, engines: list[EngineT]) -> None:
        self.engines = engines
        self.members = frozenset(engines)
        self.context_lengths = sorted({get_context_length(item.spec) for item in engines})
        self._cursor = 0

    def sample_engines(self, count: int) -> list[EngineT]:
        """Return the next `count` engines in rotation. The group must have more."""
        self._cursor = start = (self._cursor + count) % len(self.engines)
        engines = self.engines[start : start + count]
        return engines + self.engines[: count - len(engines)]


class EngineIndex(Generic[EngineT]):
    """A snapshot of a model's engines.

    If none lists a call's variant or holds its prompt, the others may report that to the shard.
    """

    def __init__(self, engines: Iterable[EngineT] = ()) -> None:
        self.all = EngineGroup(list(engines))
        self._offers = _list_offers(self.all.engines)
        self._has_equal_variants = len({frozenset(offer[2]) for offer in self._offers}) <= 1
        self._missing_capabilities = {
            name for engine in self.all.engines for name in engine.spec.missing_capabilities
        }
        self._groups: dict[Requirement, EngineGroup[EngineT]] = {}

    def update_engines(self, engines: Iterable[EngineT]) -> "EngineIndex[EngineT]":
        """Return an index of `engines`, which is this one if they offer the same."""
        return self if _list_offers(engines) == self._offers else EngineIndex(engines)

    def is_uniform(self, limit_tokens: int) -> bool:
        """Return whether each engine can take every call within `limit_tokens`."""
        lengths = self.all.context_lengths
        return self._has_equal_variants and (len(lengths) <= 1 or lengths[0] >= limit_tokens)

    def list_specialized_engines(self) -> list[EngineT]:
        """Return the engines that can take a call which some other engine cannot."""
        common_variants = set.intersection(*(set(offer[2]) for offer in self._offers))
        return [
            engine
            for engine, tokens, variants in self._offers
            if tokens > self.all.context_lengths[0] or not common_variants.issuperset(variants)
        ]

    def has_new_context_length(self, earlier: "EngineIndex[EngineT]") -> bool:
        """Return whether a requirement from `earlier` can differ from what its call now needs."""
        if self._missing_capabilities != earlier._missing_capabilities:
            return True
        return len(self.all.context_lengths) > 1 and not (
            _collect_lengths(self._offers) <= _collect_lengths(earlier._offers)
        )

    def get_requirement(self, call: OpenCall) -> Requirement:
        requirement, group = NO_REQUIREMENT, self.all
        capability = self._get_capability(call) if self._missing_capabilities else ""
        if call.record.variant or call.overflowed_engines or capability:
            requirement = Requirement(
                call.record.variant, call.overflowed_engines, capability=capability
            )
            group = self.get_group(requirement)
        tokens, lengths = 0.0, group.context_lengths
        if len(lengths) > 1 and (
            i := bisect_left(lengths, compute_needed_tokens(call, lengths[-1]))
        ):
            tokens = lengths[i]
        if not (tokens or call.avoided_engines):
            return requirement
        return Requirement(*requirement[:2], tokens, call.avoided_engines, capability)

    def find_group(self, call: OpenCall) -> EngineGroup[EngineT]:
        has_needs = call.record.variant or call.avoided_engines or call.overflowed_engines
        is_mixed = self._missing_capabilities or len(self.all.context_lengths) > 1
        if not (has_needs or is_mixed):  # Most calls, several times each.
            return self.all
        return self.get_group(self.get_requirement(call))

    def get_group(self, requirement: Requirement) -> EngineGroup[EngineT]:
        """The result is `all` itself if every engine meets `requirement`."""
        if requirement is NO_REQUIREMENT:
            return self.all
        if (group := self._groups.get(requirement)) is None:
            if len(self._groups) >= MAX_CACHED_COUNT:
                self._groups.clear()
            engines = self._filter_engines(requirement)
            group = EngineGroup(engines) if len(engines) < len(self.all.engines) else self.all
            self._groups[requirement] = group
        return group

    def _get_capability(self, call: OpenCall) -> str:
        capability = get_needed_capability(call.record.sampling)
        return capability if capability in self._missing_capabilities else ""

    def _filter_engines(self, requirement: Requirement) -> list[EngineT]:
        variant, overflowed_engines, tokens, avoided_engines, capability = requirement
        engines = self.all.engines
        engines = [x for x in engines if is_offered(x.spec, variant, overflowed_engines)] or engines
        engines = select_capable_engines(engines, capability)
        engines = [x for x in engines if get_context_length(x.spec) >= tokens] or engines
        return [x for x in engines if x.spec.name not in avoided_engines] or engines
