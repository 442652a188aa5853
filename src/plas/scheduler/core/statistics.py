"""A shard's statistics that belong to no model. Only its rejections enter decisions."""

import math
from collections import OrderedDict
from copy import copy
from itertools import islice

import msgspec

from plas.protocol.calls import Submit
from plas.protocol.slots import Assignment, SlotMap
from plas.protocol.statistics import (
    LOAD_WINDOW_S,
    SLOWDOWN_WINDOW_S,
    Histogram,
    ProgramRejections,
    is_overload,
)
from plas.scheduler.core.call_recorder import CallRecorder
from plas.scheduler.pools.statistics import Interval, PoolStatistics
from plas.scheduler.state.entities import OpenCall, Program
from plas.scheduler.state.records import PhaseTimes, ProgramRecord
from plas.scheduler.state.rejection_log import MAX_REJECTED_PROGRAMS, RejectionLog

COMMIT_BOUNDS_S = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
MAX_RETRY_INTERVAL_S = SLOWDOWN_WINDOW_S
"""Wall seconds. A rejected client is taken to retry within this time, if at all."""
MAX_LISTED_PROGRAMS = 2000
"""Limits how much rejected programs delay a resize, which is most urgent in an overload."""


class RejectedProgram(msgspec.Struct, gc=False):
    rejections: ProgramRejections
    rejected_at: float
    interval: Interval | None = None
    """The interval whose `unadmitted_program_count` includes it."""
    is_exported: bool = False
    is_batch: bool = False
    expires_at: float = -math.inf
    """That of `RejectedWait`."""
    retry_at: float = math.inf
    retry_key: tuple[str, bytes] | None = None
    """The tenant and the `Submit.retry_key`."""

    def set_interval(self, interval: Interval | None) -> None:
        if self.interval is not None:
            self.interval.unadmitted_program_count -= 1
        self.interval = interval
        if interval is not None:
            interval.unadmitted_program_count += 1


class RejectedWait(msgspec.Struct, gc=False, frozen=True):
    """The time in which a client retries a rejected call that is not its program's first."""

    started_at: float
    rejected_at: float
    expires_at: float
    """Without a further retry, the client is then taken to have left."""
    model: str
    record: ProgramRecord


class Statistics:
    """`now` is in model seconds, like the shard's clock."""

    def __init__(self, time_scale: float, had_owner: bool, now: float) -> None:
        self.time_scale = time_scale
        self.commit_count = 0
        self.commit_latency = Histogram.create(COMMIT_BOUNDS_S)
        self.commit_started_at: float | None = None
        """Set while a commit is in flight."""
        self.recorder = CallRecorder(time_scale)
        self.rejection_log = RejectionLog(MAX_REJECTED_PROGRAMS)
        self._rejected_programs: OrderedDict[str, RejectedProgram] = OrderedDict()
        """By the program's key. The least recently rejected program is first."""
        self._keys_by_retry_key: dict[tuple[str, bytes], OrderedDict[str, None]] = {}
        self._rejected_waits: OrderedDict[str, RejectedWait] = OrderedDict()
        """In the same order. A full shard evicts these programs, which have no open call."""
        self._complete_since = now if had_owner else -math.inf
        self._assignment: Assignment | None = None

    def observe_slot_map(self, slot_map: SlotMap, now: float) -> None:
        """A shard's statistics do not move with its slots."""
        if slot_map.resize is not None or self._assignment not in (None, slot_map.assignment):
            self._complete_since = now
        self._assignment = slot_map.assignment

    def measure_history_s(self, now: float) -> float:
        """Return the wall seconds since the last takeover or resize."""
        return (now - self._complete_since) / self.time_scale

    def record_rejection(
        self,
        program: Program,
        pool: PoolStatistics,
        model: str,
        reason: str,
        now: float,
        retry_after_s: float = 0.0,
        retry_key: bytes = b"",
    ) -> None:
        """`pool` is that of `model`, which has rejected the program, or a further call of it."""
        is_first = not (program.record.call_count or self.was_rejected(program))
        self.rejection_log.add_request(program, reason, is_first, now / self.time_scale)
        pool.record_rejection(program, reason, is_first, now)
        expires_at = now + retry_after_s + LOAD_WINDOW_S * self.time_scale
        if program.record.call_count:
            started_at, waits = now - self._take_rejected_wait_s(program, now), self._rejected_waits
            waits[program.key] = RejectedWait(started_at, now, expires_at, model, program.record)
            while len(waits) > MAX_REJECTED_PROGRAMS or next(iter(waits.values())).expires_at < now:
                waits.popitem(last=False)
            return
        rejections = self._take_rejections(program.key, now)
        rejections.rejection_count += 1
        rejections.reason, rejections.model = reason, model
        rejected = self._add_rejections(program.key, rejections, pool, now)
        rejected.is_batch, rejected.expires_at = program.record.is_batch, expires_at
        if retry_key:
            rejected.retry_at, rejected.retry_key = now + retry_after_s, (program.tenant, retry_key)
            self._keys_by_retry_key.setdefault(rejected.retry_key, OrderedDict())[program.key] = (
                None
            )

    def adopt_rejections(self, program: Program, request: Submit, now: float) -> None:
        """Give the new `program` the entry of an equal request, which `request` retries.

        Each request of a client without IDs names another program.
        """
        keys = self._keys_by_retry_key.get((program.tenant, request.retry_key))
        while keys and not self.was_rejected(program):
            rejected = self._rejected_programs[key := next(iter(keys))]
            if now < rejected.retry_at and not request.is_retry:
                return
            self._forget_retry_key(key, rejected)
            if now <= rejected.expires_at and not rejected.is_exported:
                self._rejected_programs[program.key] = self._rejected_programs.pop(key)

    def _forget_retry_key(self, key: str, rejected: RejectedProgram) -> None:
        if rejected.retry_key is not None:
            del self._keys_by_retry_key[rejected.retry_key][key]
            if not self._keys_by_retry_key[rejected.retry_key]:
                del self._keys_by_retry_key[rejected.retry_key]
            rejected.retry_key = None

    def record_further_admission(self, call: OpenCall, now: float) -> None:
        """Count the retries of `call` as its wait in the shard."""
        if wait_s := self._take_rejected_wait_s(call.program, now):
            call.record.admitted_at -= wait_s
            call.phase_times = PhaseTimes(wait_s, shard_queue_s=wait_s)

    def _take_rejected_wait_s(self, program: Program, now: float) -> float:
        """End the wait, and add its part since the program's last event to the program's delay."""
        wait, record = self._rejected_waits.pop(program.key, None), program.record
        if wait is None or now > wait.expires_at:
            return 0.0
        if not program.open_calls:
            # The `last_active_at` of a dormant program is the time of its load.
            idle_s = now - max(wait.rejected_at, program.last_active_at if program.is_live else 0.0)
            record.delay_s = min(record.delay_s + idle_s, now - record.admitted_at)
        return now - wait.started_at

    def get_rejected_waits(self, now: float) -> dict[str, RejectedWait]:
        return {key: wait for key, wait in self._rejected_waits.items() if now <= wait.expires_at}

    def list_rejected_programs(self) -> list[tuple[str, RejectedProgram]]:
        return list(self._rejected_programs.items())

    def was_rejected(self, program: Program) -> bool:
        return program.key in self._rejected_programs

    def describe_rejections(self, program: Program, now: float) -> str:
        """Return a clause for the error that a program has no admitted call, or an empty string."""
        if (rejected := self._rejected_programs.get(program.key)) is None:
            return ""
        rejections = rejected.rejections
        return (
            f"; it was rejected {'at least ' * rejections.is_partial}{rejections.rejection_count} "
            f"times in the last {now - rejections.first_rejected_at:.0f} s "
            f"(reason: {rejections.reason})"
        )

    def record_admission(self, program: Program, pool: PoolStatistics, now: float) -> None:
        """Count a new program, and copy its rejections into it."""
        pool.record_admission(program)
        rejections = self._take_rejections(program.key, now)
        program.record.rejection_count = rejections.rejection_count
        program.record.rejected_s = now - rejections.first_rejected_at
        program.record.has_partial_history = rejections.is_partial

    def list_rejected_keys(self, now: float) -> list[str]:
        """Return the keys of the latest programs that can still retry, and are not exported."""
        start = now - MAX_RETRY_INTERVAL_S * self.time_scale
        latest = islice(reversed(self._rejected_programs.items()), MAX_LISTED_PROGRAMS)
        return [key for key, item in latest if item.rejected_at > start and not item.is_exported]

    def export_rejections(self, key: str) -> ProgramRejections | None:
        """Stop counting the program. The entry stays, because the export can be repeated."""
        if (rejected := self._rejected_programs.get(key)) is None:
            return None
        rejected.set_interval(None)
        rejected.is_exported = True
        return copy(rejected.rejections)

    def import_rejections(
        self, key: str, rejections: ProgramRejections, pool: PoolStatistics, now: float
    ) -> None:
        """Continue the source's count, unless an earlier import has started that."""
        known = self._rejected_programs.get(key)
        if known is None or known.is_exported:
            self._take_rejections(key, now)
            self._add_rejections(key, rejections, pool, now)

    def _take_rejections(self, key: str, now: float) -> ProgramRejections:
        """Remove the entry of the program `key`. The result is empty if it has none."""
        if (rejected := self._rejected_programs.pop(key, None)) is None:
            return ProgramRejections(now, self.measure_history_s(now) < MAX_RETRY_INTERVAL_S)
        rejected.set_interval(None)
        self._forget_retry_key(key, rejected)
        rejected.rejections.is_partial |= rejected.is_exported
        return rejected.rejections

    def _add_rejections(
        self, key: str, rejections: ProgramRejections, pool: PoolStatistics, now: float
    ) -> RejectedProgram:
        if len(self._rejected_programs) >= MAX_REJECTED_PROGRAMS:
            evicted_key, evicted = self._rejected_programs.popitem(last=False)
            self._forget_retry_key(evicted_key, evicted)
            self._complete_since = max(self._complete_since, evicted.rejected_at)
        rejected = self._rejected_programs[key] = RejectedProgram(rejections, now)
        if is_overload(rejections.reason):
            rejected.set_interval(pool.get_interval())
        return rejected

    def record_commit_end(self, now: float) -> None:
        assert self.commit_started_at is not None
        self.commit_count += 1
        self.commit_latency.observe((now - self.commit_started_at) / self.time_scale)
        self.commit_started_at = None
