"""The load of a shard's engines."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator
from functools import cached_property
from operator import attrgetter, mul
from typing import NamedTuple

import msgspec

from plas.policy.batching import is_long_stream
from plas.policy.eligibility import (
    NO_REQUIREMENT,
    EngineGroup,
    EngineIndex,
    Requirement,
    list_fast_engines,
)
from plas.policy.slack import EngineSlack
from plas.policy.views import EngineHandle, OpenCall
from plas.protocol.cost_model import ENGINE_PRESETS, PS_PER_S
from plas.protocol.engines import EngineSpec
from plas.protocol.priority import BACKGROUND, FOREGROUND, SPARE_CLASSES, PriorityClass

ASSUMED_SPEC = EngineSpec(0, "", ENGINE_PRESETS["small-cache"])
"""A shard without engines estimates costs and limits as if it had this one."""
CANDIDATE_COUNT = 16
"""A placement compares this many engines, so its cost does not grow with the shard."""
MAX_RESERVED_SHARE = 1 / 8
"""A call ignores the reserve if that has more than this share of the engines that can take it."""


class Restriction(NamedTuple):
    """What decides the engines for a queued call. It does not change with their load."""

    requirement: Requirement = NO_REQUIREMENT
    excluded_tenant: str | None = None
    """The tenant of a long stream, while any server excludes it."""
    engine_name: str | None = None


UNRESTRICTED = Restriction()

StepTerms = tuple[float, ...]
"""The seconds of a decode step: its overhead, and those per sequence and per context token."""


def _compute_step_terms(spec: EngineSpec) -> StepTerms:
    model, ps_per_s = spec.cost_model, PS_PER_S * spec.speed
    return (
        model.step_overhead_s / spec.speed,
        model.decode_sequence_ps / ps_per_s,
        model.decode_context_ps / ps_per_s,
    )


def get_context_limit(spec: EngineSpec) -> int:
    """Return the largest context from which the costs on an engine are estimated."""
    return min(spec.cache_tokens, spec.context_tokens or spec.cache_tokens)


def is_call_excluded(call: OpenCall, excluded_tenants: Container[str]) -> bool:
    """Return whether a server with `excluded_tenants` reserves its free slots for other calls."""
    return call.program.tenant in excluded_tenants and is_long_stream(
        call.is_streaming, call.record.sampling.max_tokens
    )


class EngineLoad(msgspec.Struct, gc=False, eq=False):
    """Counts the active contexts: those of bound calls, and of calls that have just ended."""

    handle: EngineHandle
    spec: EngineSpec
    is_usable: bool = False
    is_reserved: bool = False
    """It takes only calls without slack and with a short prefill, and promoted calls."""
    is_batch_engine: bool = False
    """Its steps can be too long for a call without slack."""
    slot_count: int = 1
    overhead_s: float = 0.0
    sequence_s: float = 0.0
    context_token_s: float = 0.0
    """The last three are the `StepTerms` that placement assumes."""
    calls: dict[OpenCall, None] = {}
    """The shard's bound calls of all classes."""
    idle_prefix_counts: dict[tuple[int, PriorityClass], int] = {}
    """By hash and class, how many idle contexts have each prefix. Its tokens count once."""
    call_count: int = 0
    foreground_call_count: int = 0
    context_tokens: int = 0
    foreground_tokens: int = 0
    spare_call_count: int = 0
    spare_tokens: int = 0
    """The load of excess and batch calls, which no other field includes."""
    spare_output_tokens: int = 0
    """The expected outputs of those calls."""
    other_call_count: int = 0
    other_tokens: int = 0
    """The parts of `call_count` and `context_tokens` that stand for the load of other shards."""
    other_spare_call_count: int = 0
    other_spare_tokens: int = 0
    """The same for `spare_call_count` and `spare_tokens`."""
    fraction: float = 1.0
    """That of the `EngineShare` for which `promotions_end_at` holds."""
    step_s: float = 0.0
    """The time in which every active context gets one token."""
    token_share: float = 0.0
    """The share of the cache that one context token takes, given the prefixes that calls share."""
    blocked_s: float = 0.0
    excluded_tenants: tuple[str, ...] = ()
    excluded_count: int = 0
    """The last three are those of its latest `EngineStatus`."""
    deadline_weight: float = 0.0
    """The bound calls that limit the step time, weighted by how little slack they have."""
    promotions_end_at: float = -math.inf
    """When the engine has served all of its promoted calls in the worst case."""
    released_at: float = -math.inf
    """With a tier, when its latest call ended."""
    prefills_end_at: float = -math.inf
    loads_end_at: float = -math.inf
    """With a host tier, when the foreground calls' prefills and loads are expected to end."""
    slack: EngineSlack = msgspec.field(default_factory=EngineSlack)
    output_tokens: int = 0
    """The tokens that its calls had generated at its latest `EngineStatus`."""

    def apply_spec(self) -> None:
        """Read the specification of a new engine, or one that a measurement has changed."""
        self.spec = self.handle.spec
        self.slot_count = self.spec.max_num_seqs

    def add_calls(self, call_count: int, priority_class: PriorityClass) -> None:
        """Add bound calls, or remove them if `call_count` is negative. `add_tokens` must follow."""
        if priority_class in SPARE_CLASSES:
            self.spare_call_count += call_count
            return
        self.call_count += call_count
        if priority_class is FOREGROUND:
            self.foreground_call_count += call_count

    def add_tokens(self, token_count: int, priority_class: PriorityClass) -> None:
        """Add context tokens, or remove them if `token_count` is negative."""
        if priority_class in SPARE_CLASSES:
            self.spare_tokens += token_count
            return
        self.context_tokens += token_count
        if priority_class is FOREGROUND:
            self.foreground_tokens += token_count
        call_count = self.call_count
        self.step_s = (
            (1 + call_count // self.slot_count) * self.overhead_s
            + call_count * self.sequence_s
            + self.context_tokens * self.context_token_s
        )

    def apply_share(self, max_occupancy: float, now: float) -> None:
        """Count the other shards' load, but only up to their fractions, so that none starves."""
        share = self.handle.share
        other_fraction = 1 - share.select_class(is_batch=False).fraction
        call_count = share.other_call_count - share.other_spare_call_count
        call_count = min(call_count, int(other_fraction * self.slot_count))
        token_count = int(other_fraction * max_occupancy * self.spec.cache_tokens)
        token_count = min(share.other_tokens - share.other_spare_tokens, token_count)
        self.call_count += call_count - self.other_call_count
        self.add_tokens(token_count - self.other_tokens, BACKGROUND)
        self.other_call_count, self.other_tokens = call_count, token_count
        self._apply_spare_load()
        if (reserved_s := self.promotions_end_at - now) > 0:
            self.promotions_end_at = now + reserved_s * self.fraction / share.fraction
        self.fraction = share.fraction

    def _apply_spare_load(self) -> None:
        """Spare capacity varies, so the other shards' fraction is one of all spare calls."""
        share = self.handle.share
        self.spare_call_count -= self.other_spare_call_count
        self.spare_tokens -= self.other_spare_tokens
        other_count = share.other_spare_call_count
        max_count = other_count and (
            (1 - share.select_class(is_batch=True).fraction) * (self.spare_call_count + other_count)
        )
        self.other_spare_call_count = count = min(other_count, int(max_count))
        self.other_spare_tokens = count and share.other_spare_tokens * count // other_count
        self.spare_call_count += count
        self.spare_tokens += self.other_spare_tokens

    def compute_total_step_s(self) -> float:
        """Return `step_s` with the excess and batch calls."""
        spare_s = self.spare_call_count * self.sequence_s + self.spare_tokens * self.context_token_s
        return self.step_s + spare_s

    def predict_decode_s(self, context_tokens: int) -> float:
        """Return what one more call adds to a step."""
        return self.sequence_s + context_tokens * self.context_token_s

    def predict_prefill_s(self, start_tokens: int, end_tokens: int) -> float:
        work_ps = self.spec.cost_model.compute_prefill_ps(start_tokens, end_tokens - start_tokens)
        return work_ps / PS_PER_S / self.spec.speed

    def advance_slack(self, now: float) -> float:
        """Bring `slack` up to `now`, and return the step time with all calls and their outputs."""
        step_s = self.compute_total_step_s() + self.output_tokens * self.context_token_s
        self.slack.advance(step_s, now)
        return step_s

    def count_own_calls(self) -> int:
        return self.call_count - self.other_call_count

    def is_idle(self) -> bool:
        """Return whether it has no call of any class or shard."""
        return not (self.call_count or self.spare_call_count)

    def has_free_slot(self) -> bool:
        """Return whether some call can start, if need be in place of one with a lower priority."""
        return self.spec.can_preempt or self.call_count - self.excluded_count < self.slot_count

    def excludes_call(self, call: OpenCall) -> bool:
        return bool(self.excluded_tenants) and is_call_excluded(call, self.excluded_tenants)

    def compute_recompute_s(self, token_count: int) -> float:
        return self.spec.cost_model.compute_prefill_ps(0, token_count) / PS_PER_S

    def estimate_terms(self, fastest_terms: StepTerms) -> None:
        """Assume that the engine is as fast as the fastest, unless its measurements exclude that.

        An unmeasured engine thus gets the calls that measure it, and noise favors no engine.
        """
        self.overhead_s, self.sequence_s, self.context_token_s = (
            max(self.spec.confidence * term_s, fastest_s)
            for term_s, fastest_s in zip(_compute_step_terms(self.spec), fastest_terms, strict=True)
        )
        self.add_tokens(0, BACKGROUND)


class EnginePool:
    def __init__(self) -> None:
        self.loads: list[EngineLoad] = []
        self.added_loads: list[EngineLoad] = []
        self.by_name: dict[str, EngineLoad] = {}
        self._last_index: EngineIndex[EngineLoad] = EngineIndex()
        self._last_fast_index = self._last_index
        self.reserved: list[EngineLoad] = []
        """Those with `is_reserved`."""
        self.least_loaded: EngineLoad | None = None
        self.has_slow_links = False
        self.call_count = self.prompt_tokens = 0
        """The totals of the shard's queued and bound calls, without batch calls."""
        self.batch_call_count = 0
        self._least_loaded_by_group: dict[EngineGroup[EngineLoad], EngineLoad] = {}
        self._exclusion_counts: Counter[str] = Counter()
        """By tenant, the engines that exclude it. No count is 0."""
        self._measured_terms: list[StepTerms] = []

    @cached_property
    def index(self) -> EngineIndex[EngineLoad]:
        """A change of `loads` discards it, so the engines of a lost host share one update."""
        self._last_index = self._last_index.update_engines(self.loads)
        return self._last_index

    @cached_property
    def fast_index(self) -> EngineIndex[EngineLoad]:
        """The engines that get promoted calls, and that the slots and the progress bound count."""
        if len(loads := list_fast_engines(self.loads)) == len(self.loads):
            return self.index
        self._last_fast_index = self._last_fast_index.update_engines(loads)
        return self._last_fast_index

    @staticmethod
    def get_load(engine: EngineHandle) -> EngineLoad:
        load = engine.policy_state
        # An engine that was never added, or has been removed, is only counted.
        return load if isinstance(load, EngineLoad) else EngineLoad(engine, engine.spec)

    def add_engine(self, engine: EngineHandle) -> None:
        """The engine gets calls after `apply_changes`, which must also follow other changes."""
        spec = engine.spec
        engine.policy_state = load = EngineLoad(engine, spec, token_share=1 / spec.cache_tokens)
        self.added_loads.append(load)
        load.apply_spec()

    def remove_engine(self, engine: EngineHandle) -> None:
        if isinstance(load := engine.policy_state, EngineLoad):
            engine.policy_state = None
            load.is_usable = False
            (self.added_loads if load in self.added_loads else self.loads).remove(load)
            self._discard_indexes()
            self._count_exclusions(load.excluded_tenants, ())
            self.reserved = [item for item in self.reserved if item is not load]
            self.update_least_loaded()
            # A restarted host adds its engines before their old handles are removed.
            if self.by_name.get(engine.spec.name) is load:
                del self.by_name[engine.spec.name]

    def count_call(self, call: OpenCall, change: int) -> None:
        """Add `call` to the totals, or remove it if `change` is -1."""
        if call.program.record.is_batch:
            self.batch_call_count += change
        else:
            self.call_count += change
            self.prompt_tokens += change * call.prompt_tokens

    def set_reserved(self, reserved: list[EngineLoad]) -> None:
        self.reserved = reserved
        for load in self.loads:
            load.is_reserved = load in reserved

    def set_exclusion(self, load: EngineLoad, tenants: tuple[str, ...], call_count: int) -> None:
        if load.handle.policy_state is load:
            self._count_exclusions(load.excluded_tenants, tenants)
        load.excluded_tenants, load.excluded_count = tenants, call_count

    def update_least_loaded(self) -> None:
        self._least_loaded_by_group.clear()
        self.least_loaded = min(self.loads, key=attrgetter("step_s"), default=None)
        self.has_slow_links = any(map(attrgetter("handle.has_slow_link"), self.loads))

    def bound_slot_wait_s(self) -> float:
        """Return the wait for a slot of a server that cannot preempt, behind all open calls."""
        call_count = self.call_count + self.batch_call_count
        waits_s = (
            load.blocked_s * math.ceil(call_count / (load.fraction * load.slot_count))
            for load in self.fast_index.all.engines
        )
        return max(waits_s, default=0.0)

    def predict_step_s(self, load: EngineLoad, context_tokens: int) -> float:
        """Return the step time of `load` with one more call, which has `context_tokens`.

        Fits of equal servers can split a step differently, and their least terms add up to a
        faster engine than any that was measured.
        """
        amounts = (1, load.call_count + 1, load.context_tokens + context_tokens)
        fastest_s = min(sum(map(mul, terms, amounts)) for terms in self._measured_terms)
        return max(fastest_s, load.step_s + load.predict_decode_s(context_tokens))

    def is_eligible(self, call: OpenCall, load: EngineLoad) -> bool:
        return load in self.index.find_group(call).members

    def list_eligible(self, call: OpenCall) -> list[EngineLoad]:
        return self.index.find_group(call).engines

    def filter_usable(self, call: OpenCall, loads: Iterable[EngineLoad]) -> list[EngineLoad]:
        """Return those of `loads` that are eligible for `call`, and do not exclude it."""
        members = self.index.find_group(call).members
        return [load for load in loads if load in members and not load.excludes_call(call)]

    def list_idle(self) -> list[EngineLoad]:
        return list(filter(EngineLoad.is_idle, self.loads))

    def find_promotion_group(self, requirement: Requirement) -> EngineGroup[EngineLoad]:
        """Return the fast engines that meet `requirement`, or all such if those have failed it."""
        group, fast_group = (
            self.index.get_group(requirement),
            self.fast_index.get_group(requirement),
        )
        return fast_group if fast_group.engines[0] in group.members else group

    def avoids_reserve(self, call: OpenCall) -> bool:
        """Return whether `call` has enough other engines to leave the reserved ones alone."""
        if not self.reserved:
            return False
        members = self.index.find_group(call).members
        return len(members.intersection(self.reserved)) <= MAX_RESERVED_SHARE * len(members)

    def is_open_to(self, call: OpenCall, load: EngineLoad) -> bool:
        """Return whether the eligible `load` keeps its capacity for no other kind of call."""
        return not (load.excludes_call(call) or (load.is_reserved and self.avoids_reserve(call)))

    def find_least_loaded(self, call: OpenCall) -> EngineLoad | None:
        """Return the eligible engine outside a reserve with the shortest steps in this pass."""
        group = self.index.find_group(call)
        if group is self.index.all and not self.reserved:
            return self.least_loaded
        if (load := self._least_loaded_by_group.get(group)) is None:
            avoids_reserve = self.avoids_reserve(call)
            load = min(group.engines, key=lambda x: (x.is_reserved and avoids_reserve, x.step_s))
            self._least_loaded_by_group[group] = load
        return load

    def get_restriction(self, call: OpenCall) -> Restriction:
        requirement = self.index.get_requirement(call)
        if self.index.get_group(requirement) is self.index.all:
            requirement = NO_REQUIREMENT
        is_excluded = is_call_excluded(call, self._exclusion_counts)
        return Restriction(requirement, call.program.tenant if is_excluded else None)

    def sample_candidates(self, call: OpenCall) -> list[EngineLoad]:
        """Return the next eligible engines in rotation, and the least loaded one."""
        group = self.index.find_group(call)
        if len(group.engines) <= CANDIDATE_COUNT:
            return group.engines
        candidates = group.sample_engines(CANDIDATE_COUNT)
        if (load := self.find_least_loaded(call)) is not None:
            candidates.append(load)
        return candidates

    def apply_changes(self) -> None:
        for load in self.added_loads:
            load.is_usable, self.by_name[load.spec.name] = True, load
        if self.added_loads:
            self.loads += self.added_loads
            self.added_loads.clear()
            # Each sample of consecutive candidates must have every host, for `server_hosts`.
            counters: defaultdict[int, Iterator[int]] = defaultdict(itertools.count)
            self.loads.sort(
                key=lambda load: next(counters[load.handle.incarnation]) * load.spec.is_server
            )
        self._discard_indexes()
        specs = [load.spec for load in self.loads]
        measured_specs = [spec for spec in specs if spec.confidence] or specs
        self._measured_terms = list(map(_compute_step_terms, measured_specs))
        fastest_terms = tuple(map(min, zip(*self._measured_terms, strict=True)))
        for load in self.loads:
            load.estimate_terms(fastest_terms)

    def _discard_indexes(self) -> None:
        for name in ("index", "fast_index"):
            vars(self).pop(name, None)

    def _count_exclusions(self, removed: tuple[str, ...], added: tuple[str, ...]) -> None:
        counts = self._exclusion_counts
        counts.update(added)
        for tenant in removed:
            if count := counts.pop(tenant) - 1:
                counts[tenant] = count
