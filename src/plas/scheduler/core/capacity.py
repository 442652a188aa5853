"""A shard's recent capacity, so that the restart of an engine causes no irreversible decision."""

import math

from plas.policy.engines import is_call_excluded
from plas.protocol.settings import Limits
from plas.scheduler.core.hosts import HostLinks
from plas.scheduler.core.state import EngineHandle, OpenCall
from plas.scheduler.log.records import ShardRecord

RESTART_TIMEOUT_S = 300.0
"""Wall seconds for which an engine that has left still counts."""
MAX_GUEST_ATTEMPTS_PER_SLOT = 2
"""A running attempt, and a promoted one for which the adapter can preempt it."""


class RecentMaximum:
    """The maximum of the values that were recorded in the last `window_s`."""

    def __init__(self, window_s: float) -> None:
        self.window_s = window_s
        self._samples: list[tuple[int, float]] = []
        """Values in descending order, each with the last time at which it was recorded."""

    def record_value(self, value: int, now: float) -> None:
        samples = [s for s in self._samples if s[0] > value and now - s[1] < self.window_s]
        self._samples = [*samples, (value, now)]

    def get_maximum(self) -> int:
        return self._samples[0][0] if self._samples else 0

    def get_superseded_time(self) -> float | None:
        """Return when the maximum was last recorded, or None if it is the latest value."""
        return self._samples[0][1] if len(self._samples) > 1 else None


def count_free_guest_slots(guest: EngineHandle, is_promoted: bool) -> int:
    """Return the free slots for a call that the server's reserve does not exclude."""
    attempts_per_slot = MAX_GUEST_ATTEMPTS_PER_SLOT if is_promoted else 1
    excluded_count = guest.status.excluded_count if guest.status else 0
    return attempts_per_slot * guest.spec.max_num_seqs - guest.attempt_count + excluded_count


def _has_guest_slot(guest: EngineHandle, call: OpenCall, is_promoted: bool) -> bool:
    """The streams that the server's reserve excludes count only against further such streams."""
    free_count, status = count_free_guest_slots(guest, is_promoted), guest.status
    if status is not None and is_call_excluded(call, status.excluded_tenants):
        return is_promoted and free_count > status.excluded_count
    return free_count > 0


class Capacity:
    def __init__(self, hosts: HostLinks, limits: Limits, time_scale: float) -> None:
        self._hosts = hosts
        self._limits = limits
        self.engine_count = RecentMaximum(RESTART_TIMEOUT_S * time_scale)
        self.context_tokens = RecentMaximum(RESTART_TIMEOUT_S * time_scale)

    def restore_state(self, record: ShardRecord | None, program_count: int, now: float) -> None:
        """Assume the previous owner's engines, which sufficed for `program_count` live programs."""
        engine_count = math.ceil(program_count / self._limits.live_programs_per_engine)
        self.engine_count.record_value(engine_count, now)
        if record is not None:
            seen_at = min(record.context_lost_at or now, now)
            self.context_tokens.record_value(record.context_tokens, seen_at)
            self.context_tokens.record_value(0, now)

    def record_engines(self, now: float) -> None:
        count = sum(1 for _ in self._hosts.iterate_usable_engines())
        tokens = self._hosts.find_max_context_tokens(self._limits.context_tokens) if count else 0
        self.engine_count.record_value(count, now)
        guest_lengths = map(self._get_context_tokens, self.list_guests())
        self.context_tokens.record_value(max([tokens, *guest_lengths]), now)
        self._hosts.announce_context_tokens()

    def is_context_absent(self, min_context_tokens: int) -> bool:
        """Return whether only a guest or a recent engine exceeds `min_context_tokens`."""
        if min_context_tokens >= self._limits.context_tokens:  # A reload can have lowered it.
            return False
        if self._hosts.find_max_context_tokens(self._limits.context_tokens) > min_context_tokens:
            return False
        return self.context_tokens.get_maximum() > min_context_tokens or any(
            self._get_context_tokens(guest) > min_context_tokens for guest in self.list_guests()
        )

    def list_guests(self) -> list[EngineHandle]:
        return [
            engine
            for link in self._hosts.by_incarnation.values()
            for engine in link.engines.values()
            if engine.spec.is_guest
            and engine.spec.model == self._hosts.model
            and not engine.is_draining
        ]

    def select_guest(
        self, call: OpenCall, guests: list[EngineHandle], is_promoted: bool
    ) -> EngineHandle | None:
        """Return the least loaded of `guests` that can hold `call`, unless all are full."""
        eligible = (
            guest
            for guest in guests
            if self._get_context_tokens(guest) > call.min_context_tokens
            and _has_guest_slot(guest, call, is_promoted)
        )
        return min(
            eligible,
            key=lambda guest: (
                not _has_guest_slot(guest, call, is_promoted=False),
                guest.spec.name in call.avoided_engines,
                guest.attempt_count,
            ),
            default=None,
        )

    def bound_guest_wait_s(self, waiting_count: int) -> float:
        """Return the wait for a slot of a guest that cannot preempt, behind all of its calls."""
        wait_s = 0.0
        for guest in self.list_guests():
            if guest.status is not None:
                calls_per_slot = (guest.attempt_count + waiting_count) / guest.spec.max_num_seqs
                wait_s = max(wait_s, guest.status.blocked_s * math.ceil(calls_per_slot))
        return wait_s

    def _get_context_tokens(self, engine: EngineHandle) -> int:
        limit_tokens = self._limits.context_tokens
        return min(engine.spec.context_tokens or limit_tokens, limit_tokens)
