"""Predicts the slack of an engine's bound calls, which a stock server neither paces nor reports.

A call earns slack with each of its tokens, and spends it with time. All calls of an engine get one
token per step, so one count of steps shows the progress of each, whatever their outputs are.
"""

import math
from collections.abc import Iterable
from itertools import chain

from plas.policy.views import OpenCall

TOLERATED_SLOWDOWN = 0.3
"""A call's *tolerance* for delay is its slack plus this share of its time alone so far."""
RETURN_S = 20.0
"""The time constant with which the next call of a program that has just left becomes unlikely."""

WEIGHT_LIFETIME_RATIO = 0.1
"""A sum of weights is reused for this share of its horizon. Starts and ends adjust it."""

_Progress = tuple[float, float, float, float]
"""When a call's tolerance ends and its time alone, each at step 0 and then as a change per step.

CPython unpacks a `NamedTuple` several times as slowly."""


class EngineSlack:
    def __init__(self) -> None:
        self._calls: dict[OpenCall, _Progress] = {}
        self._step_count = 0.0
        self._counted_until = -math.inf
        """The steps are counted up to this time, which is ahead while prefills are pending."""
        self._return_weight = self._left_at = self._total_weight = self._horizon_s = 0.0
        self._weight_expires_at = -math.inf
        self._bound: _Progress = (0.0, 0.0, 0.0, 0.0)
        """From the current step on, no call's tolerance ends before this one's."""
        self._late_call: OpenCall | None = None
        """The last one that did not tolerate a delay. It usually refuses the next one too."""

    def advance(self, step_s: float, now: float) -> None:
        """Count the steps since the last change of the load. The other methods rely on this."""
        if now > self._counted_until:
            self._step_count += (now - self._counted_until) / step_s if self._calls else 0.0
            self._counted_until = now

    def add_call(
        self, call: OpenCall, target: float, due_at: float, alone_s: float, alone_step_s: float
    ) -> None:
        """The program's slack ends at `due_at`, unless the call gets tokens."""
        earned_s, step_count = (target + TOLERATED_SLOWDOWN) * alone_step_s, self._step_count
        self.remove_call(call)
        self._calls[call] = progress = (
            due_at + TOLERATED_SLOWDOWN * alone_s - step_count * earned_s,
            earned_s,
            alone_s - step_count * alone_step_s,
            alone_step_s,
        )
        self._total_weight += self._compute_weights([progress])
        self._set_bound([progress, self._bound] if len(self._calls) > 1 else [progress])

    def add_prefill(self, prefill_s: float) -> None:
        self._counted_until += prefill_s

    def remove_call(self, call: OpenCall) -> None:
        if (progress := self._calls.pop(call, None)) is not None:
            total_weight = self._total_weight - self._compute_weights([progress])
            self._total_weight = max(total_weight, 0.0) if self._calls else 0.0
        if call is self._late_call:
            self._late_call = None

    def expect_return(self, weight: float, now: float) -> None:
        """A call has ended, whose successor would have `weight` and need this engine's cache."""
        self._return_weight, self._left_at = max(self.compute_return_weight(now), weight), now

    def compute_return_weight(self, now: float) -> float:
        return self._return_weight and self._return_weight * math.exp(
            (self._left_at - now) / RETURN_S
        )

    def sum_weights(self, horizon_s: float) -> float:
        """A call weighs 1 without tolerance, and a half with a tolerance of `horizon_s`."""
        has_same_horizon = math.isclose(horizon_s, self._horizon_s, rel_tol=WEIGHT_LIFETIME_RATIO)
        if self._counted_until >= self._weight_expires_at or not has_same_horizon:
            self._horizon_s = horizon_s
            self._total_weight = self._compute_weights(self._calls.values())
            self._weight_expires_at = self._counted_until + WEIGHT_LIFETIME_RATIO * horizon_s
        return self._total_weight

    def tolerates_steps(self, step_count: int, duration_s: float, max_lateness: float) -> bool:
        """Return whether `step_count` steps in `duration_s` leave all calls within `max_lateness`.

        Lateness is the delay beyond the tolerance, over the time alone.
        """
        steps, time = self._step_count + step_count, self._counted_until + duration_s
        if not self._calls or time <= self._bound[0] + steps * self._bound[1]:
            return True
        calls = self._calls
        first = [(self._late_call, calls[self._late_call])] if self._late_call else ()
        for call, (due_at, earned_s, alone_s, step_s) in chain(first, reversed(calls.items())):
            if time - due_at - steps * earned_s > max_lateness * (alone_s + steps * step_s):
                self._late_call = call
                return False
        if not max_lateness:  # The bound can be that of a call that has left.
            self._set_bound(calls.values())
        return True

    def _set_bound(self, calls: Iterable[_Progress]) -> None:
        step_count, ends_at, min_earned_s = self._step_count, math.inf, math.inf
        for due_at, earned_s, _, _ in calls:
            ends_at = min(ends_at, due_at + step_count * earned_s)
            min_earned_s = min(min_earned_s, earned_s)
        self._bound = ends_at - step_count * min_earned_s, min_earned_s, 0.0, 0.0

    def _compute_weights(self, calls: Iterable[_Progress]) -> float:
        step_count, time, horizon_s = self._step_count, self._counted_until, self._horizon_s
        total = 0.0
        for due_at, earned_s, _, _ in calls:
            tolerance_s = due_at + step_count * earned_s - time
            total += horizon_s / (horizon_s + tolerance_s) if tolerance_s > 0 else 1.0
        return total
