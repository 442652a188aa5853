"""Where a runnable call goes, and whether it must wait in the shard's queue instead."""

import math
from collections.abc import Container
from typing import ClassVar

import msgspec

from plas.policy.batching import RESERVED_CACHE_SHARE, SHORT_PREFILL_TOKENS, SLACK_HORIZON_STEPS
from plas.policy.contexts import Branch, get_program_state
from plas.policy.engines import ASSUMED_SPEC, EngineLoad, EnginePool
from plas.policy.migration import is_worth_moving
from plas.policy.parameters import PlasParameters
from plas.policy.prefix_index import Copies, Copy, PrefixIndex
from plas.policy.priority import measure_alone_s
from plas.policy.promotion import estimate_promotion_us
from plas.policy.views import OpenCall
from plas.protocol.priority import FOREGROUND, Priority, PriorityClass
from plas.protocol.settings import PolicySettings
from plas.protocol.tiers import NO_STORED_CONTEXT, StoredContext

PAUSE_RANGE = 0.08
"""A context of average size is paused this far above `pause_watermark`. A fan-out stays on one
engine while its new tokens take at most this share of the cache."""
DEADLINE_SLACK_S = 7.0
"""A call's deadline weight falls by a factor of e with this much slack."""
DEADLINE_LOAD = 0.2
"""For a recompute, each call without slack counts as this share of a step's overhead, or of the
cache. Recomputes thus gather on the engines that can run long steps."""
FALLBACK_STEP_S = 1e-3
"""Replaces a step overhead of 0, which an engine has until its first estimate."""
HORIZON_STEPS = 50
"""A placement by deadline compares the delays within this many steps. A call with this much
tolerance for delay has half the weight of one without any."""
BORROWED_LOAD = 0.5
"""A borrowed engine counts as slower by this share of a step's overhead. Its shards see each
other's calls late, and would otherwise all choose it at once."""
RESTORED_CONTEXT_WEIGHT = 3
"""An uncached background call counts its own context this many times against `restore_watermark`.
An engine that holds only a few contexts needs that headroom for those which are between calls."""


def _follows_siblings(call: OpenCall, load: EngineLoad) -> bool:
    """Return whether siblings pin its context on `load`, so that pausing it would free little."""
    sibling_count = get_program_state(call.member).bound_count
    new_tokens = sibling_count * (call.prompt_tokens - call.parent_tokens)
    return sibling_count > 0 and new_tokens <= PAUSE_RANGE * load.spec.cache_tokens


def has_slot(call: OpenCall, load: EngineLoad, priority_class: PriorityClass) -> bool:
    # A stock server cannot always preempt a request, so each of its calls takes a slot.
    can_preempt = priority_class is FOREGROUND and load.spec.can_preempt
    used_count = load.foreground_call_count if can_preempt else load.call_count
    return used_count - load.excluded_count < load.slot_count and not load.excludes_call(call)


def expect_return(call: OpenCall, load: EngineLoad, step_s: float, now: float) -> None:
    """Keep long prefills off `load` for a while if the program of the ended `call` is short."""
    alone_s = max(measure_alone_s(call.program, now), 0.0)
    horizon_s = HORIZON_STEPS * (step_s or FALLBACK_STEP_S)
    load.slack.expect_return(1 / (1 + alone_s / horizon_s), now)


def choose_idle_engine(cached: EngineLoad | None, loads: list[EngineLoad]) -> EngineLoad:
    return min(
        loads, key=lambda x: (x.handle.has_slow_link, x is not cached, x.is_reserved, x.step_s)
    )


def _rank_for_promotion(load: EngineLoad) -> tuple[bool, bool, float]:
    occupancy = load.context_tokens * load.token_share
    return (
        load.is_reserved,
        occupancy > 1,
        occupancy + DEADLINE_LOAD * load.deadline_weight * (occupancy <= 1),
    )


class BoundCosts(msgspec.Struct, gc=False):
    """What a bound call counts for in its engine's load."""

    priority_class: PriorityClass
    deadline_weight: float
    prefill_us: int


class Placement:
    """A foreground call counts only the foreground load, because it displaces the rest."""

    has_store = False
    """Whether a deferred call loads its context, from a shared store or its server's own tier."""
    can_move_contexts = False
    """Whether it can do so on another engine."""
    parameter_defaults: ClassVar[dict[str, float | str]] = {}

    def __init__(
        self,
        parameters: PlasParameters,
        pool: EnginePool,
        prefixes: PrefixIndex,
        settings: PolicySettings,
    ) -> None:
        self._settings = settings
        self._parameters = parameters
        self._pool = pool
        self._prefixes = prefixes
        self.queued_count = self.due_count = 0
        """The calls in the shard's queue at the last measurement, and those without slack."""

    def can_return(self, call: OpenCall, load: EngineLoad, priority_class: PriorityClass) -> bool:
        """Return whether a call whose context is cached on `load` may bind to it at once."""
        if not (has_slot(call, load, priority_class) and self._pool.is_eligible(call, load)):
            return False
        if load.handle.has_slow_link and self._list_spare_engines(call, priority_class):
            return False
        tokens = call.prompt_tokens
        if is_worth_moving(load, self._pool.find_least_loaded(call), tokens):
            return False
        load_tokens = (
            load.foreground_tokens if priority_class is FOREGROUND else load.context_tokens
        )
        excess = (load_tokens + tokens) * load.token_share - self._parameters.pause_watermark
        # A paused context is recomputed at each promotion, so the small ones are paused first.
        if excess <= 0:
            return True
        relative_size = tokens * self._pool.call_count / (self._pool.prompt_tokens or 1)
        return excess <= PAUSE_RANGE * relative_size or _follows_siblings(call, load)

    def select_engine(
        self, call: OpenCall, cached: EngineLoad | None, priority: Priority, now: float
    ) -> EngineLoad | None:
        """Return the engine with capacity on which `call` costs the least, if any has capacity."""
        priority_class = priority.get_class()
        matches = self._match_context(call, cached, now)
        if (
            cached in matches
            and not (cached.handle.has_slow_link and self._list_spare_engines(call, priority_class))
            and _follows_siblings(call, cached)
            and has_slot(call, cached, priority_class)
            and not is_worth_moving(cached, self._pool.find_least_loaded(call), call.prompt_tokens)
        ):
            return cached
        deadline_load = (
            DEADLINE_LOAD if priority_class is FOREGROUND and call.parent_tokens else 0.0
        )
        is_urgent = priority_class is FOREGROUND and priority.slack_s < DEADLINE_SLACK_S
        best, best_cost_s = None, math.inf
        for load in self._list_candidates(call, matches, priority_class):
            cost_s = load.step_s
            if load.is_batch_engine and is_urgent:
                cost_s = max(
                    load.compute_total_step_s(), priority.slowdown_target * load.overhead_s
                )
            if deadline_load:
                cost_s += deadline_load * load.deadline_weight * load.overhead_s
            if load in matches:
                cost_s -= load.compute_recompute_s(matches[load].token_count) / SLACK_HORIZON_STEPS
            elif load.handle.share.is_borrowed:
                cost_s += BORROWED_LOAD * load.overhead_s
            if cost_s < best_cost_s and self._has_capacity(call, load, priority_class):
                best, best_cost_s = load, cost_s
        return best

    def select_for_promotion(
        self, call: OpenCall, cached: EngineLoad | None, loads: Container[EngineLoad]
    ) -> EngineLoad:
        """Choose among `loads`, of which at least one must be eligible."""
        group = self._pool.find_promotion_group(self._pool.index.get_requirement(call))
        free_loads = [load for load in group.engines if load in loads]
        free_loads = [load for load in free_loads if not load.blocked_s] or free_loads
        if cached is not None and cached in free_loads and not self.can_move_contexts:
            return cached
        return min(free_loads, key=_rank_for_promotion)

    def select_idle(
        self, call: OpenCall, cached: EngineLoad | None, loads: list[EngineLoad], now: float
    ) -> EngineLoad | None:
        """Choose among the idle `loads` for a queued call. None says that it gains by waiting."""
        return choose_idle_engine(cached, loads)

    def update_engines(self, now: float) -> None:
        """Called after each change of the engines, and every few seconds."""
        self._pool.set_reserved([])

    def passes_queue(self, call: OpenCall, priority: Priority) -> bool:
        """Return whether the new `call` may bind while earlier calls of its class wait."""
        return priority.get_class() is FOREGROUND and call.prompt_tokens < SHORT_PREFILL_TOKENS

    def compute_queue_key(
        self, call: OpenCall, priority: Priority, now: float
    ) -> tuple[float, float]:
        """Return the rank of a foreground call in the shard's queue, and when that changes."""
        return -math.inf if self.passes_queue(call, priority) else now + priority.slack_s, math.inf

    def can_be_passed(self, call: OpenCall, priority: Priority, now: float) -> bool:
        """Return whether a call without an engine waits for other things than cache or a slot."""
        return False

    def record_binding(
        self,
        call: OpenCall,
        load: EngineLoad,
        cached: EngineLoad | None,
        priority: Priority,
        now: float,
    ) -> BoundCosts:
        priority_class, weight = priority.get_class(), 0.0
        if priority_class is FOREGROUND:
            weight = math.exp(-max(priority.slack_s, 0.0) / DEADLINE_SLACK_S)
        cached_tokens = call.parent_tokens if load is cached else 0
        new_tokens = call.prompt_tokens + call.record.output_tokens - cached_tokens
        prefill_us = load.spec.cost_model.compute_prefill_us(cached_tokens, new_tokens)
        found = ({}, None) if load.spec.can_preempt else self.find_copies(call, cached, now)
        self._record_prompt(call, load, *found, now, now + prefill_us / 1e6 / load.spec.speed)
        return BoundCosts(priority_class, weight, prefill_us)

    def record_release(
        self, call: OpenCall, load: EngineLoad, parent: Branch | None, now: float
    ) -> None:
        """The attempt of `call` has ended. With `has_store`, `parent` is the branch it extended."""

    def estimate_backlog_us(self, call: OpenCall, now: float) -> int:
        """Return the engine time that the queued `call` needs once per drain time."""
        spec = load.spec if (load := self._pool.least_loaded) else ASSUMED_SPEC
        # The siblings of a fan-out share one recompute of their parent's context.
        shared_tokens = call.parent_tokens if call.member.scheduled_count > 1 else 0
        shared_tokens = max(shared_tokens, self._count_stored_tokens(call, now))
        return int(estimate_promotion_us(spec, call.prompt_tokens, shared_tokens))

    def _count_stored_tokens(self, call: OpenCall, now: float) -> int:
        """Return the prompt tokens that the promotion of `call` would not recompute."""
        return 0

    def find_copies(
        self, call: OpenCall, cached: EngineLoad | None, now: float
    ) -> tuple[Copies, Copy | None]:
        """Return the start of the prompt that each engine has received, and that a store has."""
        if not call.parent_tokens:
            return self._prefixes.match_prompt(call.prompt, now)
        state = get_program_state(call.member)
        load, used_at = state.last_load, call.program.last_active_at
        if (branch := state.find_branch(call)) is not None:
            load, used_at = branch.load, branch.ended_at
        stored = Copy(call.parent_tokens, used_at)
        return {item: stored for item in (load, cached) if item is not None}, stored

    def _record_prompt(
        self,
        call: OpenCall,
        load: EngineLoad,
        copies: Copies,
        stored: Copy | None,
        now: float,
        ready_at: float,
    ) -> None:
        """Index the prompt, and tell a server's adapter what its tiers can hold of it."""
        call.stored = NO_STORED_CONTEXT
        if stored is not None:
            # An engine that has run the program can have most of the context in a tier of its own.
            is_local = load in get_program_state(call.member).loads or (
                load in copies and 2 * copies[load].token_count > stored.token_count
            )
            call.stored = StoredContext(stored.token_count, now - stored.used_at, is_local)
        if not call.parent_tokens:
            self._prefixes.add_prompt(call.prompt, load, now, ready_at)

    def _match_context(self, call: OpenCall, cached: EngineLoad | None, now: float) -> Copies:
        """Return the start of the prompt of `call` that each engine probably holds."""
        if cached is not None and self._pool.is_eligible(call, cached):
            return {cached: Copy(call.parent_tokens or call.prompt_tokens, now)}
        if call.parent_tokens:
            return {}
        members = self._pool.index.find_group(call).members
        copies = self._prefixes.match_prompt(call.prompt)[0]
        return {load: copy for load, copy in copies.items() if load in members}

    def _list_candidates(
        self, call: OpenCall, matches: Copies, priority_class: PriorityClass
    ) -> list[EngineLoad]:
        pool, members = self._pool, self._pool.index.find_group(call).members
        holders = [load for load in matches if load in members]
        if pool.has_slow_links and (spare_loads := self._list_spare_engines(call, priority_class)):
            return [load for load in holders if not load.handle.has_slow_link] + spare_loads
        return holders + pool.sample_candidates(call)

    def _list_spare_engines(
        self, call: OpenCall, priority_class: PriorityClass
    ) -> list[EngineLoad]:
        """Return the engines without a slow link that can run `call` within `slowdown_target`.

        While there is none, placement ignores links.
        """
        target = self._parameters.slowdown_target
        return [
            load
            for load in self._pool.list_eligible(call)
            if not load.handle.has_slow_link
            and self._pool.is_open_to(call, load)
            and load.step_s < target * load.overhead_s
            and self._has_capacity(call, load, priority_class)
        ]

    def _has_capacity(
        self, call: OpenCall, load: EngineLoad, priority_class: PriorityClass
    ) -> bool:
        """Return whether the engine can take a call whose context it has to compute."""
        parameters = self._parameters
        if priority_class is FOREGROUND:
            occupancy = (load.foreground_tokens + call.prompt_tokens) * load.token_share
            has_cache = occupancy < parameters.pause_watermark or not load.foreground_call_count
        else:
            own_share = RESTORED_CONTEXT_WEIGHT * call.prompt_tokens * load.token_share
            occupancy = load.context_tokens * load.token_share + min(
                own_share, RESERVED_CACHE_SHARE
            )
            has_cache = occupancy < parameters.restore_watermark or not load.count_own_calls()
        return has_cache and has_slot(call, load, priority_class)
