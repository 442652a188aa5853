"""Placement over a shared KV store, where moving or deferring a call costs only a load.

It needs no control inside an engine. Durations are in steps of an idle engine, so that they follow
the measured hardware. A call's *tolerance* for delay is its slack plus its prefill time, which
earns it about that much slack whatever its output is.
journal/deadline-placement.md has what each rule gains.
"""

import math

from plas.policy.contexts import Branch
from plas.policy.engines import EngineLoad, EnginePool
from plas.policy.parameters import STORE_DEFAULTS, PlasParameters
from plas.policy.placement import BORROWED_LOAD, BoundCosts, Placement, has_slot
from plas.policy.prefix_index import PrefixIndex
from plas.policy.store_model import StoreModel
from plas.policy.views import OpenCall
from plas.protocol.priority import BACKGROUND, FOREGROUND, Priority, PriorityClass

HORIZON_STEPS = 50
"""A placement compares the delays within this many steps. A call with this much tolerance for
delay has half the weight of one without any."""
LOW_LATENCY_STEPS = 40
"""A call with less tolerance can use the reserved engines."""
URGENT_STEPS = 1000
"""A call with less slack passes the queue, and can use the cache above `restore_watermark`."""
HARM_RATIO = 0.3
"""A delay to a bound call counts this much, because its first steps have earned it slack."""
ENGINE_TIME_WEIGHT = 0.03
"""The weight of the time of an engine and of its link, whichever call they delay."""
MIN_WEIGHT = 0.015
"""A call's own delay counts this much more, so that calls with ample slack balance the load."""
MAX_WEIGHT_RATIO = 1.001
MAX_AVOIDANCE_SHARE = 0.5
BACKLOG_S = 5.0
"""Calls with slack avoid the engines above that multiple of the mean weight, except for this long
after one has waited for that share of the promotion threshold. Full engines are then worth more."""
LIGHT_STEP_RATIO = 1.25
"""An engine whose steps stay within this multiple of an idle one's delays no call."""
HOST_CHANGE_S = 0.02
"""Another engine host has to receive and scan the text of the whole history."""
PREFILL_MARGIN = 1.2
"""A prefill shares its steps with decodes, so the store has its context this much later."""
RESERVED_ENGINE_SHARE = 1 / 16
RESERVE_TIMEOUT_S = 300.0
"""The reserved engines take all calls again after this long without a call that can use them."""
MAX_RISE_SHARE = 0.75
"""A waiting call gets at most this share of the cache that is kept for urgent calls."""
MAX_WAIT_SHARE = 0.9
"""Every call is due within this share of the promotion threshold."""


class DeadlinePlacement(Placement):
    """A call goes where the weighted delay of itself and of the bound calls is least."""

    has_store = True
    parameter_defaults = STORE_DEFAULTS

    def __init__(
        self,
        parameters: PlasParameters,
        pool: EnginePool,
        prefixes: PrefixIndex,
        threshold_s: float,
    ) -> None:
        super().__init__(parameters, pool, prefixes, threshold_s)
        self._store = StoreModel()
        self._reserved: list[EngineLoad] = []
        self._reserve_needed_at = -math.inf
        self._last_released: list[EngineLoad] = []
        self._step_s = 1.0
        self._avoids_from = -math.inf

    def update_engines(self, now: float) -> None:
        loads = self._pool.loads
        self._store.update_engines(loads, now)
        self._step_s = min((load.overhead_s for load in loads), default=0.0) or 1e-3
        own = [x for x in loads if not (x.handle.share.is_borrowed or x.handle.has_slow_link)]
        own.sort(key=lambda load: not load.is_reserved)
        is_needed = now < self._reserve_needed_at + RESERVE_TIMEOUT_S
        self._reserved = own[: int(RESERVED_ENGINE_SHARE * len(own) + 0.5) * is_needed]
        for load in loads:
            load.is_reserved = load in self._reserved

    def can_return(self, call: OpenCall, load: EngineLoad, priority_class: PriorityClass) -> bool:
        return False

    def passes_queue(self, call: OpenCall, priority: Priority) -> bool:
        return self._count_slack_steps(priority) < URGENT_STEPS

    def compute_queue_key(self, call: OpenCall, priority: Priority, now: float) -> float:
        """Return when the call is due: before its slack ends, and before its promotion."""
        spare_s = (self._count_slack_steps(priority) - URGENT_STEPS) * self._step_s
        if spare_s <= 0:
            return now + spare_s
        return call.wait_started_at + 1 / (1 / spare_s + 1 / (MAX_WAIT_SHARE * self._threshold_s))

    def select_engine(
        self, call: OpenCall, cached: EngineLoad | None, priority: Priority, now: float
    ) -> EngineLoad | None:
        pool, priority_class = self._pool, priority.get_class()
        is_urgent = self.passes_queue(call, priority)
        low, high = self._parameters.restore_watermark, self._parameters.pause_watermark
        waited_share = (now - call.wait_started_at) / self._threshold_s
        watermark = high if is_urgent else low + (high - low) * min(waited_share, MAX_RISE_SHARE)
        copies, stored = self.find_copies(call, cached, now)
        loads = self._list_candidates(call, copies, priority_class)
        if len(loads) < len(pool.loads) and not pool.has_slow_links:  # They are a sample.
            others = self._reserved + self._last_released
            loads += [load for load in others if load.is_usable and pool.is_eligible(call, load)]
        # Calls with slack avoid the engines on which the others gather, but never all engines.
        weights = [load.deadline_weight for load in loads if not load.is_reserved]
        max_weight = math.inf
        if waited_share > MAX_AVOIDANCE_SHARE:
            self._avoids_from = now + BACKLOG_S
        if weights and not is_urgent and now >= self._avoids_from:
            max_weight = MAX_WEIGHT_RATIO * sum(weights) / len(weights)
        slack_steps = max(self._count_slack_steps(priority), 0.0)
        hosts = {load.handle.incarnation for load in copies}
        best, best_cost = None, math.inf
        for load in loads:
            if not _can_hold(call, load, watermark, is_urgent):
                continue
            load_s, prefill_s = self._store.predict_start(load, call, copies, stored, now)
            tolerance_steps = slack_steps + prefill_s / self._step_s
            if tolerance_steps < LOW_LATENCY_STEPS:
                self._reserve_needed_at = now
            elif load.is_reserved and weights:
                continue
            decode_s = load.sequence_s + call.prompt_tokens * load.context_token_s
            added_s = prefill_s + HORIZON_STEPS * decode_s
            if load.deadline_weight > max_weight and not self._tolerates_work(load, added_s):
                continue
            own_s = _predict_delay_s(load, load_s, now) + prefill_s
            if load.handle.incarnation not in hosts:
                own_s += HOST_CHANGE_S
            cost = (_compute_weight(tolerance_steps) + MIN_WEIGHT) * own_s
            cost += HARM_RATIO * load.deadline_weight * added_s
            cost += ENGINE_TIME_WEIGHT * (load_s + prefill_s)
            if cost < best_cost:
                best, best_cost = load, cost
        return best

    def record_binding(
        self,
        call: OpenCall,
        load: EngineLoad,
        cached: EngineLoad | None,
        priority: Priority,
        now: float,
    ) -> BoundCosts:
        copies, stored = self.find_copies(call, cached, now)
        load_s, prefill_s = self._store.predict_start(load, call, copies, stored, now)
        ready_at = now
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
        priority_class = priority.get_class()
        if priority_class is FOREGROUND and not self.passes_queue(call, priority):
            priority_class = BACKGROUND
        slack_steps = max(self._count_slack_steps(priority), 0.0)
        weight = _compute_weight(slack_steps + prefill_s / self._step_s)
        return BoundCosts(priority_class, weight, int(1e6 * prefill_s * load.spec.speed))

    def record_release(
        self, call: OpenCall, load: EngineLoad, parent: Branch | None, now: float
    ) -> None:
        if load.is_usable:
            self._store.devices[load].add_context(call.prompt_tokens, now)
            self._last_released = [load]
            if parent is not None:
                self._prefixes.extend_prompt(call.prompt, parent.prompt_size, load, now)
            elif not call.parent_tokens:
                self._prefixes.add_prompt(call.prompt, load, now, now)

    def count_stored_tokens(self, call: OpenCall, now: float) -> int:
        stored = self.find_copies(call, None, now)[1]
        return stored.token_count if stored and self._store.keeps_contexts(self._threshold_s) else 0

    def _tolerates_work(self, load: EngineLoad, added_s: float) -> bool:
        """Return whether the calls on `load` can afford `added_s` within `HORIZON_STEPS`."""
        is_light = load.step_s + added_s / HORIZON_STEPS <= LIGHT_STEP_RATIO * load.overhead_s
        return is_light or load.deadline_weight <= _compute_weight(added_s / self._step_s)

    def _count_slack_steps(self, priority: Priority) -> float:
        return priority.slack_s / self._step_s if priority.get_class() is FOREGROUND else math.inf


def _can_hold(call: OpenCall, load: EngineLoad, watermark: float, is_urgent: bool) -> bool:
    held_tokens = load.context_tokens + load.spare_tokens
    if is_urgent and load.spec.can_preempt:
        held_tokens = load.foreground_tokens
    has_cache = (held_tokens + call.prompt_tokens) * load.token_share <= watermark
    return (has_cache or held_tokens <= load.other_tokens) and has_slot(
        call, load, FOREGROUND if is_urgent else BACKGROUND
    )


def _predict_delay_s(load: EngineLoad, load_s: float, now: float) -> float:
    """Return the time of a call's first steps and of its load, and its waits for both."""
    step_s = load.compute_total_step_s()
    step_s += BORROWED_LOAD * load.overhead_s * load.handle.share.is_borrowed
    delay_s = HORIZON_STEPS * step_s + max(load.prefills_end_at - now, 0.0)
    return delay_s + load_s + max(load.loads_end_at - now, 0.0) if load_s else delay_s


def _compute_weight(tolerance_steps: float) -> float:
    return 1 / (1 + tolerance_steps / HORIZON_STEPS)
