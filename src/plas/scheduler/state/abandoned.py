"""Calls without a client-chosen ID for which no request waits any more.

Only a retry of the same request can still receive the result of such a call. Each abandoned call
is given to at most one retry, and is cancelled if none arrives in time. Proxies and agents do not
mark their retries, so any equal request counts as one if the call's client has left before any
output. Otherwise the request must be marked: a client that has seen output can have left to sample
again, and a lost gateway can return. If it returns after a retry has claimed the call, its request
is rejected, so that two clients never get one sample.

The program of an abandoned call is live, and logs its abandonments and claims, so they survive a
takeover and move in a resize. A new owner does not know which clients still wait, so it holds a
retry until their gateways have had time to resend their requests.
"""

import math
from collections import OrderedDict
from collections.abc import Callable
from enum import Enum

import msgspec

from plas.protocol.calls import Submit
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import OpenCall, Program, Waiter
from plas.scheduler.state.history import decode_summary
from plas.scheduler.state.records import AbandonmentRecord, CallSummary

RETRY_WINDOW_S = 60.0
"""Wall seconds after its abandonment in which a retry can join a call."""
RESEND_WINDOW_TICKS = 8
"""The time after a takeover in which connected clients' gateways resend their requests. Unlike a
clock, ticks omit the replay of the log."""


class Abandonment(Enum):
    """Why a call has no waiter, with the wall seconds until it is cancelled."""

    CLIENT_LEFT = 10.0
    GATEWAY_LOST = RETRY_WINDOW_S


class AbandonedCall(msgspec.Struct, eq=False, gc=False):
    program: Program
    call_id: str
    retry_key: bytes
    call: OpenCall | CallSummary
    cause: Abandonment
    abandoned_at: float
    needs_marked_retry: bool
    first_claimable_tick: int = 0


class AbandonedCalls:
    """Times are model seconds. Both callbacks are methods of `Programs`."""

    def __init__(
        self,
        commits: CommitQueue,
        time_scale: float,
        renew_program: Callable[[Program, float], None],
        forget_if_unused: Callable[[Program], None],
        is_takeover: bool,
    ) -> None:
        self._commits = commits
        self._renew_program = renew_program
        self._forget_if_unused = forget_if_unused
        self._time_scale = time_scale
        self._by_call: OrderedDict[tuple[str, str, str], AbandonedCall] = OrderedDict()
        """By tenant, program ID and call ID, in order of abandonment."""
        self._by_retry_key: dict[tuple[str, bytes], OrderedDict[AbandonedCall, None]] = {}
        self._sent_results: dict[tuple[str, str, str], AbandonedCall] = {}
        """Final calls whose only request can still leave before the result reaches its gateway."""
        self._recipients: OrderedDict[tuple[int, int], tuple[int, tuple[str, str, str]]]
        self._recipients = OrderedDict()
        """By peer and request ID, the commit that sends a result and its key in `_sent_results`."""
        self._released_number = 0
        self._open_calls: dict[Abandonment, OrderedDict[AbandonedCall, OpenCall]] = {
            cause: OrderedDict() for cause in Abandonment
        }
        self._tick_count = 0
        self._first_retry_tick = RESEND_WINDOW_TICKS if is_takeover else 0
        """Until then, a gateway can still report the call that a marked retry repeats."""
        self._held_retries: dict[tuple[int, int], Submit] = {}
        """By peer and request ID."""

    def add(self, call: OpenCall, cause: Abandonment, now: float) -> None:
        """Record that `call` has no waiter. A call with a client-chosen ID is never abandoned."""
        program, record = call.program, call.record
        key = (program.tenant, program.program_id, record.call_id)
        if record.retry_key and key not in self._by_call:
            needs_marked_retry = cause is not Abandonment.CLIENT_LEFT or _was_previewed(call)
            entry = AbandonedCall(
                program, record.call_id, record.retry_key, call, cause, now, needs_marked_retry
            )
            self._insert(entry)

    def add_result(self, program: Program, call: CallSummary, retry_key: bytes, now: float) -> None:
        """Keep a result that a former owner has committed, but no client has received."""
        cause = Abandonment.CLIENT_LEFT
        self._insert(AbandonedCall(program, call.call_id, retry_key, call, cause, now, True))
        if not program.is_live:
            self._renew_program(program, now)

    def restore_program(
        self, program: Program, records: list[AbandonmentRecord], now: float
    ) -> None:
        """Abandon the calls of a program that has a new owner. Their retry windows restart."""
        claimable_tick = self._tick_count + RESEND_WINDOW_TICKS
        open_records = (
            AbandonmentRecord(call_id, call.record.retry_key, needs_marked_retry=True)
            for call_id, call in program.open_calls.items()
            if call.record.retry_key
        )
        for record in (*records, *open_records):  # The first record of a call applies.
            call_id = record.call_id
            entry = AbandonedCall(
                program,
                call_id,
                record.retry_key,
                program.open_calls.get(call_id) or decode_summary(program.history[call_id]),
                Abandonment.GATEWAY_LOST,
                now,
                record.needs_marked_retry,
                first_claimable_tick=claimable_tick if record.needs_marked_retry else 0,
            )
            self._insert(entry)

    def discard(self, tenant: str, program_id: str, call_id: str) -> None:
        """Forget the call, because a request receives its result or it will have none."""
        self._discard_sent_result((tenant, program_id, call_id))
        if self._by_call and (entry := self._by_call.get((tenant, program_id, call_id))):
            self._remove(entry)

    def discard_program(self, program: Program) -> None:
        """Forget the calls of a program that leaves the shard. An export carries their records."""
        records = {} if program.is_deleted else dict(program.abandonments)
        for call_id in (*program.history, *program.open_calls):
            self.discard(program.tenant, program.program_id, call_id)
        program.abandonments = records

    def record_sent_result(self, call: OpenCall, summary: CallSummary, commit_number: int) -> None:
        """Remember that commit `commit_number` sends the result to the only waiter of `call`."""
        if len(call.waiters) == 1 and not call.polls and summary.status != "cancelled":
            [waiter], retry_key, cause = (
                call.waiters,
                call.record.retry_key,
                Abandonment.CLIENT_LEFT,
            )
            entry = AbandonedCall(
                call.program, summary.call_id, retry_key, summary, cause, 0.0, _was_previewed(call)
            )
            self.record_recipient(entry, waiter, commit_number)

    def record_recipient(self, entry: AbandonedCall, waiter: Waiter, commit_number: int) -> None:
        """Abandon the final call of `entry` if `waiter` leaves before it has the result."""
        key = (entry.program.tenant, entry.program.program_id, entry.call_id)
        self._recipients[waiter.peer, waiter.request_id] = (commit_number, key)
        entry.program.sent_result_count += 1
        self._sent_results[key] = entry

    def remove_request(self, peer: int, request_id: int, cause: Abandonment, now: float) -> None:
        """Drop a held retry, or keep the result that was sent to the request for a retry."""
        self._held_retries.pop((peer, request_id), None)
        recipient = self._recipients.pop((peer, request_id), None)
        if recipient and (entry := self._sent_results.get(recipient[1])):
            entry.cause, entry.abandoned_at = cause, now
            entry.needs_marked_retry |= cause is not Abandonment.CLIENT_LEFT
            self._insert(entry)
            if not entry.program.is_live:
                self._renew_program(entry.program, now)
            self._discard_sent_result(recipient[1])

    def remove_peer(self, peer: int, completed_number: int, now: float) -> None:
        """Drop the closed connection's retries, and keep the results that cannot have left."""
        self._held_retries = {k: v for k, v in self._held_retries.items() if k[0] != peer}
        for (result_peer, request_id), (commit_number, _) in list(self._recipients.items()):
            if result_peer == peer and commit_number > completed_number:
                self.remove_request(peer, request_id, Abandonment.GATEWAY_LOST, now)

    def expire_sent_results(self, completed_number: int) -> None:
        """Forget the results that had already left at the previous call of this method."""
        recipients = self._recipients
        while recipients and next(iter(recipients.values()))[0] <= self._released_number:
            _, (_, key) = recipients.popitem(last=False)
            self._discard_sent_result(key)
        self._released_number = completed_number

    def get_abandonment_time(self, call: OpenCall) -> float:
        """Return infinity if `call` is not abandoned."""
        program = call.program
        entry = self._by_call.get((program.tenant, program.program_id, call.record.call_id))
        return math.inf if entry is None else entry.abandoned_at

    def record_result(self, call: OpenCall, summary: CallSummary) -> None:
        """Keep a completed or failed call for its retry, which does not join a cancelled one."""
        entry = self._by_call.get((call.program.tenant, call.program.program_id, summary.call_id))
        if entry is None:
            return
        if summary.status != "cancelled":
            entry.call = summary
            del self._open_calls[entry.cause][entry]
        else:
            self._remove(entry)

    def find_live_program(self, tenant: str, retry_key: bytes, is_retry: bool) -> Program | None:
        """Return the program of the call that a request would claim, now or after a hold."""
        entry = self._find_claimable(tenant, retry_key, is_retry)
        return entry.program if entry else None

    def hold_retry(self, peer: int, request: Submit) -> bool:
        """Hold `request` and return true if the call that it repeats can still have a client."""
        if must_wait := self._must_wait(request):
            # A resend through another connection can overtake it.
            held = msgspec.structs.replace(request, is_first_send=False)
            self._held_retries[peer, request.request_id] = held
        return must_wait

    def release_retries(self) -> list[tuple[int, Submit]]:
        """Count a tick, and return each retry that need not wait any more, with its peer."""
        self._tick_count += 1
        keys = [key for key, request in self._held_retries.items() if not self._must_wait(request)]
        return [(key[0], self._held_retries.pop(key)) for key in keys]

    def claim(self, request: Submit) -> AbandonedCall | None:
        """Remove and return the most recently abandoned call that `request` repeats, if any."""
        entry = self._find_repeated_call(request)
        if entry is not None:
            self._remove(entry)
            entry.program.record.claimants[entry.call_id] = request.call_id
        return entry

    def take_expired(self, now: float) -> list[OpenCall]:
        """Forget the calls that no retry has claimed in time, and return the open ones."""
        expired_calls = []
        for cause, open_calls in self._open_calls.items():
            timeout_s = cause.value
            while open_calls and self._get_age_s(entry := next(iter(open_calls)), now) >= timeout_s:
                expired_calls.append(open_calls[entry])
                self._remove(entry)
        entries = self._by_call.values()
        while entries and self._get_age_s(entry := next(iter(entries)), now) >= RETRY_WINDOW_S:
            self._remove(entry)
        return expired_calls

    def _get_age_s(self, entry: AbandonedCall, now: float) -> float:
        return (now - entry.abandoned_at) / self._time_scale

    def _must_wait(self, request: Submit) -> bool:
        entry = self._find_repeated_call(request)
        if entry is None:
            return request.is_retry and self._tick_count < self._first_retry_tick
        return self._tick_count < entry.first_claimable_tick

    def _discard_sent_result(self, key: tuple[str, str, str]) -> None:
        if (entry := self._sent_results.pop(key, None)) is not None:
            entry.program.sent_result_count -= 1
            self._forget_if_unused(entry.program)

    def _find_repeated_call(self, request: Submit) -> AbandonedCall | None:
        """The resend of the request that a call has lost needs no mark, since it has the same ID.

        The ID of the call is longer if the gateway has bound it to a root.
        """
        entry = self._find_claimable(request.tenant, request.retry_key, is_retry=True)
        if entry is None or request.is_retry or not entry.needs_marked_retry:
            return entry
        last_id = entry.program.record.claimants.get(entry.call_id, entry.call_id)
        return entry if last_id.startswith(request.call_id) else None

    def _find_claimable(
        self, tenant: str, retry_key: bytes, is_retry: bool
    ) -> AbandonedCall | None:
        entries = self._by_retry_key.get((tenant, retry_key))
        if entries is None:
            return None
        entry = next(reversed(entries))
        return entry if is_retry or not entry.needs_marked_retry else None

    def _insert(self, entry: AbandonedCall) -> None:
        program, call_id = entry.program, entry.call_id
        if (
            self._by_call.setdefault((program.tenant, program.program_id, call_id), entry)
            is not entry
        ):
            return
        self._by_retry_key.setdefault((program.tenant, entry.retry_key), OrderedDict())[entry] = (
            None
        )
        if isinstance(entry.call, OpenCall):
            self._open_calls[entry.cause][entry] = entry.call
        record = AbandonmentRecord(call_id, entry.retry_key, entry.needs_marked_retry)
        program.abandonments[call_id] = record
        self._commits.mark_changed(program)

    def _remove(self, entry: AbandonedCall) -> None:
        program = entry.program
        del self._by_call[program.tenant, program.program_id, entry.call_id]
        self._open_calls[entry.cause].pop(entry, None)
        entries = self._by_retry_key[program.tenant, entry.retry_key]
        del entries[entry]
        if not entries:
            del self._by_retry_key[program.tenant, entry.retry_key]
        program.abandonments.pop(entry.call_id, None)
        self._commits.mark_changed(program)


def _was_previewed(call: OpenCall) -> bool:
    attempt_tokens = call.attempt.record.decode_tokens if call.attempt else 0
    return call.is_streaming and call.record.output_tokens + attempt_tokens > 0
