"""Placement on servers with a tier, where deferring a call costs only a load.

It needs no control inside an engine. Durations are in steps of an idle engine, so that they follow
the measured hardware. journal/late-calls.md and journal/deadline-placement.md have what each rule
gains.
"""

import math

import msgspec

from plas.policy.batching import MAX_LATENESS_S
from plas.policy.contexts import Branch, get_program_state
from plas.policy.engines import CANDIDATE_COUNT, EngineLoad, EnginePool
from plas.policy.parameters import STORE_DEFAULTS, PlasParameters
from plas.policy.placement import (
    BORROWED_LOAD,
    FALLBACK_STEP_S,
    HORIZON_STEPS,
    BoundCosts,
    Placement,
    expect_return,
    has_slot,
)
from plas.policy.prefix_index import Copies, Copy, PrefixIndex
from plas.policy.priority import compute_alone_s
from plas.policy.slack import TOLERATED_SLOWDOWN
from plas.policy.store_model import StoreModel
from plas.policy.views import OpenCall
from plas.protocol.priority import BACKGROUND, FOREGROUND, Priority, PriorityClass
from plas.protocol.settings import PolicySettings

LOW_LATENCY_STEPS = 40
"""A call with less tolerance, its prefill included, can use the reserved engines."""
DUE_STEPS = 500
"""A call with less slack is due: it ranks by attained service, and before all that are not."""
DUE_KEY = -1e12
"""The queue's keys of due calls start here, below every time."""
HARM_RATIO = 0.3
"""A delay to a bound call counts this much, because its next steps earn it slack."""
ENGINE_TIME_WEIGHT = 0.03
"""The weight of the time of an engine and of its link, whichever call they delay."""
RECOMPUTE_WEIGHT = 0.1
"""The further weight of a recompute that another engine would avoid. Beyond `HORIZON_STEPS`, a
call pays for one only after it has been late for its duration over this."""
MIN_WEIGHT = 0.015
"""A call's own delay counts this much more, so that calls with ample slack balance the load."""
HOST_CHANGE_S = 0.02
"""Another engine host has to receive and scan the text of the whole history."""
TEXT_COST_PER_TOKEN = 3e-7
"""That text also takes its CPU time and its cache, whatever the call's slack is.
See journal/prompt-pages.md."""
PREFILL_MARGIN = 1.2
"""A prefill shares its steps with decodes, so the store has its context this much later."""
RESERVED_ENGINE_SHARE = 1 / 16
RESERVE_TIMEOUT_S = 300.0
"""The reserved engines take all calls again after this long without a call that can use them."""
RESERVE_IDLE_S = 5.0
"""A reserved engine takes any queued call after this long without a call. Shorter gaps are usual
between the calls that it is reserved for."""
MAX_DUE_COUNT = 2
"""They also do while this many due calls per engine wait."""
MAX_WAIT_SHARE = 0.9
"""A call ranks first once it has waited for this share of the promotion threshold."""
SERVICE_DRAIN_S = 150.0
"""A promotion costs little here, so the queue load is also the share of the engines' time that
would run all queued calls to their ends in this time."""


class _Urgency(msgspec.Struct, gc=False):
    slack_s: float
    alone_s: float
    """The time alone of its program or branch so far."""
    tolerance_s: float
    is_due: bool
    is_first: bool
    """It has waited for `MAX_WAIT_SHARE` of the threshold, and needs only cache and a slot."""


class DeadlinePlacement(Placement):
    """A call goes where the weighted delay of itself and of the bound calls is least.

    It waits while it would make a bound call later than it is itself, on every engine.
    """

    has_store = True
    parameter_defaults = STORE_DEFAULTS

    def __init__(
        self,
        parameters: PlasParameters,
        pool: EnginePool,
        prefixes: PrefixIndex,
        settings: PolicySettings,
    ) -> None:
        super().__init__(parameters, pool, prefixes, settings)
        self._store = StoreModel()
        self._reserve_needed_at = -math.inf
        self._step_s = 1.0
        self._max_wait_s = MAX_WAIT_SHARE * settings.promotion_threshold_s

    def update_engines(self, now: float) -> None:
        loads = self._pool.loads
        self._store.update_engines(loads, now)
        self.can_move_contexts = self._store.tiers.is_shared
        self._step_s = min((load.overhead_s for load in loads), default=0.0) or FALLBACK_STEP_S
        own = [x for x in loads if not (x.handle.share.is_borrowed or x.handle.has_slow_link)]
        own.sort(key=lambda load: not load.is_reserved)
        is_needed = self.can_move_contexts and now < self._reserve_needed_at + RESERVE_TIMEOUT_S
        is_needed &= self.due_count < MAX_DUE_COUNT * len(loads)
        self._pool.set_reserved(own[: int(RESERVED_ENGINE_SHARE * len(own) + 0.5) * is_needed])

    def can_return(self, call: OpenCall, load: EngineLoad, priority_class: PriorityClass) -> bool:
        return False

    def passes_queue(self, call: OpenCall, priority: Priority) -> bool:
        return False

    def compute_queue_key(
        self, call: OpenCall, priority: Priority, now: float
    ) -> tuple[float, float]:
        """Rank the longest waits, then due calls by service, and then the others by deadline."""
        started_at = call.wait_started_at
        if now >= (first_at := started_at + self._max_wait_s):
            return -math.inf, math.inf
        spare_s = _get_slack_s(priority) + now - started_at - DUE_STEPS * self._step_s
        if spare_s > 0 and (due_at := started_at + 1 / (1 / spare_s + 1 / self._max_wait_s)) > now:
            return due_at, due_at
        service_us = get_program_state(call.member).predict_open_service_us()
        service_s = (service_us + call.program.record.attained_service_us) / 1e6
        if (load := self._pool.least_loaded) is not None:
            stored_tokens = self._count_stored_tokens(call, now)
            service_s += load.predict_prefill_s(stored_tokens, call.prompt_tokens)
        return DUE_KEY + service_s / priority.weight, first_at

    def can_be_passed(self, call: OpenCall, priority: Priority, now: float) -> bool:
        urgency = self._measure_urgency(call, priority, now)
        return bool(self._filter_engines(self._pool.list_eligible(call), call, urgency))

    def select_engine(
        self, call: OpenCall, cached: EngineLoad | None, priority: Priority, now: float
    ) -> EngineLoad | None:
        urgency = self._measure_urgency(call, priority, now)
        copies, stored = self.find_copies(call, cached, now)
        group = self._pool.index.find_group(call)
        candidates = self._list_candidates(call, copies, priority.get_class())
        candidates += filter(group.members.__contains__, self._pool.reserved)
        if not (loads := self._filter_engines(list(dict.fromkeys(candidates)), call, urgency)):
            if len(group.engines) > CANDIDATE_COUNT or self._pool.has_slow_links:
                loads = self._filter_engines(candidates := group.engines, call, urgency)
            if not loads:
                return None
        can_miss = stored is not None and self._store.can_have_evicted(now - stored.used_at)
        avoids_reserve = self._pool.avoids_reserve(call)
        # A call must not wait for its context on an engine that it would not take if that was idle.
        usable = {
            load: copy
            for load, copy in copies.items()
            if load in candidates and not (load.is_reserved and avoids_reserve)
        }
        most_tokens = self._store.count_cached_tokens(usable, stored, now)
        late_s = max(min(now - call.wait_started_at, -urgency.slack_s), 0.0)
        max_recompute_s = HORIZON_STEPS * self._step_s + RECOMPUTE_WEIGHT * late_s
        server_hosts = get_program_state(call.member).server_hosts
        hosts = server_hosts or {load.handle.incarnation for load in copies}
        text_cost = TEXT_COST_PER_TOKEN * call.parent_tokens if server_hosts else 0.0
        best, best_cost = None, math.inf
        for load in loads:
            cached_tokens, load_s = self._store.predict_start(load, copies, stored, now)
            prefill_s, recompute_s = load.predict_prefill_s(cached_tokens, call.prompt_tokens), 0.0
            if cached_tokens < most_tokens:
                recompute_s = load.predict_prefill_s(cached_tokens, most_tokens)
                if recompute_s > max_recompute_s and not urgency.is_first:
                    continue
            # A prefill earns the call about that much slack, whatever its output is.
            tolerance_s = urgency.tolerance_s + prefill_s - recompute_s
            if is_low_latency := tolerance_s < LOW_LATENCY_STEPS * self._step_s:
                self._reserve_needed_at = now
            if load.is_reserved and avoids_reserve and (can_miss or not is_low_latency):
                continue
            step_s = load.advance_slack(now)
            own_s = _predict_delay_s(load, step_s, load_s, now) + prefill_s
            cost = 0.0
            if load.handle.incarnation not in hosts:
                own_s, cost = own_s + HOST_CHANGE_S, text_cost
            cost += (self._compute_weight(tolerance_s) + MIN_WEIGHT) * own_s
            cost += ENGINE_TIME_WEIGHT * (load_s + prefill_s) + RECOMPUTE_WEIGHT * recompute_s
            if cost >= best_cost:
                continue
            added_s = prefill_s + HORIZON_STEPS * load.predict_decode_s(call.prompt_tokens)
            cost += HARM_RATIO * load.slack.sum_weights(HORIZON_STEPS * self._step_s) * added_s
            cost += HARM_RATIO * load.slack.compute_return_weight(now) * prefill_s
            if cost < best_cost and (
                is_low_latency or self._is_tolerated(load, urgency, step_s, prefill_s, added_s)
            ):
                best, best_cost = load, cost
        return best

    def select_idle(
        self, call: OpenCall, cached: EngineLoad | None, loads: list[EngineLoad], now: float
    ) -> EngineLoad | None:
        """A call waits for its context on a busy server for as long as the recompute would take."""
        if self._pool.avoids_reserve(call):
            loads = [x for x in loads if not x.is_reserved or now >= x.released_at + RESERVE_IDLE_S]
        if not loads:
            return None
        load = super().select_idle(call, cached, loads, now)
        assert load is not None
        copies, stored = self.find_copies(call, cached, now)
        copies = {x: copies[x] for x in self._pool.filter_usable(call, copies)}
        most_tokens = self._store.count_cached_tokens(copies, stored, now)
        cached_tokens = min(self._store.predict_start(load, copies, stored, now)[0], most_tokens)
        recompute_s = load.predict_prefill_s(cached_tokens, most_tokens)
        return load if now - call.wait_started_at >= recompute_s else None

    def find_copies(
        self, call: OpenCall, cached: EngineLoad | None, now: float
    ) -> tuple[Copies, Copy | None]:
        copies, stored = super().find_copies(call, cached, now)
        return {load: copy for load, copy in copies.items() if load.is_usable}, stored

    def record_binding(
        self,
        call: OpenCall,
        load: EngineLoad,
        cached: EngineLoad | None,
        priority: Priority,
        now: float,
    ) -> BoundCosts:
        copies, stored = self.find_copies(call, cached, now)
        cached_tokens, load_s = self._store.predict_start(load, copies, stored, now)
        prefill_s, ready_at = load.predict_prefill_s(cached_tokens, call.prompt_tokens), now
        if load_s:
            load.loads_end_at = max(load.loads_end_at, now) + load_s
            if prefill_s > load_s:  # Otherwise a later call does not wait for it.
                ready_at = load.loads_end_at
        load.prefills_end_at = max(load.prefills_end_at, ready_at) + prefill_s
        stored_at = now + PREFILL_MARGIN * (load.prefills_end_at - now + self._step_s)
        self._record_prompt(call, load, copies, stored, now, stored_at)
        device = self._store.devices[load]
        if call.parent_tokens and load in copies:
            device.remove_context(copies[load].used_at)
        held_tokens = load.context_tokens + load.spare_tokens + call.prompt_tokens
        device.evict_contexts((1 - held_tokens * load.token_share) * load.spec.cache_tokens)
        load.advance_slack(now)
        load.slack.add_prefill(prefill_s)
        priority_class, urgency = priority.get_class(), self._measure_urgency(call, priority, now)
        if priority_class is FOREGROUND:
            target = priority.slowdown_target
            load.slack.add_call(
                call,
                target,
                now + max(urgency.slack_s, -MAX_LATENESS_S) + target * prefill_s,
                urgency.alone_s + prefill_s,
                load.overhead_s + load.predict_decode_s(call.prompt_tokens),
            )
            if not urgency.is_due:
                priority_class = BACKGROUND
        weight = self._compute_weight(max(urgency.slack_s, 0.0) + prefill_s)
        return BoundCosts(priority_class, weight, int(1e6 * prefill_s * load.spec.speed))

    def record_release(
        self, call: OpenCall, load: EngineLoad, parent: Branch | None, now: float
    ) -> None:
        load.released_at = now
        if load.is_usable:
            self._store.devices[load].add_context(call.prompt_tokens, now)
            expect_return(call, load, self._step_s, now)
            if parent is not None:
                self._prefixes.extend_prompt(call.prompt, parent.prompt_size, load, now)
            elif not call.parent_tokens:
                self._prefixes.add_prompt(call.prompt, load, now, now)

    def estimate_backlog_us(self, call: OpenCall, now: float) -> int:
        state = get_program_state(call.member)
        service_us = state.tenant.call_us / state.call_count  # A fan-out delays only itself.
        service_us = service_us * self._settings.get_drain_time_s() / SERVICE_DRAIN_S
        return max(super().estimate_backlog_us(call, now), int(service_us))

    def _count_stored_tokens(self, call: OpenCall, now: float) -> int:
        stored = self.find_copies(call, None, now)[1]
        is_kept = self._store.keeps_contexts(self._settings.promotion_threshold_s)
        return stored.token_count if stored and is_kept else 0

    def _measure_urgency(self, call: OpenCall, priority: Priority, now: float) -> _Urgency:
        slack_s = _get_slack_s(priority)
        branch_times = get_program_state(call.member).measure_branch(call, now)
        alone_s = compute_alone_s(call, priority, branch_times, now)
        tolerance_s = max(slack_s, 0.0) + TOLERATED_SLOWDOWN * alone_s
        is_first = now >= call.wait_started_at + self._max_wait_s
        is_due = is_first or slack_s <= DUE_STEPS * self._step_s
        return _Urgency(slack_s, alone_s, tolerance_s, is_due, is_first)

    def _filter_engines(
        self, loads: list[EngineLoad], call: OpenCall, urgency: _Urgency
    ) -> list[EngineLoad]:
        """Return those of `loads` that have cache and a slot for `call`."""
        has_slack = urgency.tolerance_s >= LOW_LATENCY_STEPS * self._step_s
        if has_slack and self._pool.avoids_reserve(call):
            loads = [load for load in loads if not load.is_reserved]
        parameters, is_due = self._parameters, urgency.is_due
        watermark = parameters.pause_watermark if is_due else parameters.restore_watermark
        return [load for load in loads if _can_hold(call, load, watermark, is_due)]

    def _is_tolerated(
        self, load: EngineLoad, urgency: _Urgency, step_s: float, prefill_s: float, added_s: float
    ) -> bool:
        """Return whether `added_s` makes no bound call later than the waiting call is.

        Every call can absorb one horizon, so that new calls without slack do not block an engine.
        """
        horizon_s = HORIZON_STEPS * self._step_s
        lateness = max(-urgency.slack_s - prefill_s, 0) / (urgency.alone_s + prefill_s + horizon_s)
        duration_s = HORIZON_STEPS * step_s + added_s - horizon_s
        return urgency.is_first or load.slack.tolerates_steps(HORIZON_STEPS, duration_s, lateness)

    def _compute_weight(self, tolerance_s: float) -> float:
        return 1 / (1 + tolerance_s / (HORIZON_STEPS * self._step_s))


def _get_slack_s(priority: Priority) -> float:
    return priority.slack_s if priority.get_class() is FOREGROUND else math.inf


def _can_hold(call: OpenCall, load: EngineLoad, watermark: float, is_due: bool) -> bool:
    held_tokens = load.context_tokens + load.spare_tokens
    if is_due and load.spec.can_preempt:
        held_tokens = load.foreground_tokens
    has_cache = (held_tokens + call.prompt_tokens) * load.token_share <= watermark
    other_tokens = load.other_tokens + load.other_spare_tokens
    return (has_cache or held_tokens <= other_tokens) and has_slot(
        call, load, FOREGROUND if is_due else BACKGROUND
    )


def _predict_delay_s(load: EngineLoad, step_s: float, load_s: float, now: float) -> float:
    """Return the time of a call's first steps and of its load, and its waits for both."""
    step_s += BORROWED_LOAD * load.overhead_s * load.handle.share.is_borrowed
    delay_s = HORIZON_STEPS * step_s + max(load.prefills_end_at - now, 0.0)
    return delay_s + load_s + max(load.loads_end_at - now, 0.0) if load_s else delay_s
