"""Calls without a client-chosen ID for which no request waits any more.

Only a retry of the same request can still receive the result of such a call. Each abandoned call
is given to at most one retry, and is cancelled if none arrives in time. Proxies and agents do not
mark their retries, so any equal request counts as one if the call's client has left before any
output. Otherwise the request must be marked: a client that has seen output can have left to sample
again, and a lost gateway can return. If it returns after a retry has claimed the call, its request
is rejected, so that two clients never get one sample.

A live program logs its abandonments and claims, so they survive a takeover and move in a resize.
"""

import math
from collections import OrderedDict, deque
from enum import Enum

import msgspec

from plas.protocol.calls import Submit
from plas.scheduler.core.commits import CommitQueue
from plas.scheduler.core.history import decode_summary
from plas.scheduler.core.state import OpenCall, Program
from plas.scheduler.log.records import AbandonmentRecord, CallSummary

RETRY_WINDOW_S = 60.0
"""Wall seconds after its abandonment in which a retry can join a call."""
RESEND_WINDOW_S = 2.0
"""Wall seconds after a takeover in which connected clients' gateways resend their requests."""
MAX_UNLOGGED_CLAIM_COUNT = 1 << 15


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
    awaits_resend: bool = False


class AbandonedCalls:
    """Times are model seconds."""

    def __init__(self, commits: CommitQueue, time_scale: float) -> None:
        self._commits = commits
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
        self._unlogged_claimants: OrderedDict[tuple[str, str], str] = OrderedDict()
        """By program key and call ID, `Program.claimants` of programs that were not live."""
        self._awaiting_resend: deque[AbandonedCall] = deque()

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

    def restore_program(
        self, program: Program, records: list[AbandonmentRecord], now: float
    ) -> None:
        """Abandon the calls of a program that has a new owner. Their retry windows restart."""
        cause = Abandonment.GATEWAY_LOST
        for record in records:
            call_id = record.call_id
            call = program.open_calls.get(call_id) or decode_summary(program.history[call_id])
            self._insert(
                AbandonedCall(
                    program, call_id, record.retry_key, call, cause, now, record.needs_marked_retry
                )
            )
        for call_id, call in program.open_calls.items():
            key = (program.tenant, program.program_id, call_id)
            if call.record.retry_key and key not in self._by_call:
                self.add(call, cause, now)
                self._by_call[key].awaits_resend = True
                self._awaiting_resend.append(self._by_call[key])

    def discard(self, tenant: str, program_id: str, call_id: str) -> None:
        """Forget the call, because a request receives its result or it will have none."""
        self._sent_results.pop((tenant, program_id, call_id), None)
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
            [waiter], program = call.waiters, call.program
            key = (program.tenant, program.program_id, summary.call_id)
            self._recipients[waiter.peer, waiter.request_id] = (commit_number, key)
            cause, was_previewed = Abandonment.CLIENT_LEFT, _was_previewed(call)
            self._sent_results[key] = AbandonedCall(
                program, summary.call_id, call.record.retry_key, summary, cause, 0.0, was_previewed
            )

    def abandon_result(self, peer: int, request_id: int, cause: Abandonment, now: float) -> None:
        """Keep the result that was sent to the request, if any, for a retry."""
        recipient = self._recipients.pop((peer, request_id), None)
        if recipient and (entry := self._sent_results.pop(recipient[1], None)):
            entry.cause, entry.abandoned_at = cause, now
            entry.needs_marked_retry |= cause is not Abandonment.CLIENT_LEFT
            self._insert(entry)

    def abandon_uncommitted_results(self, peer: int, completed_number: int, now: float) -> None:
        """Keep the results that cannot have left for the closed connection `peer`."""
        for (result_peer, request_id), (commit_number, _) in list(self._recipients.items()):
            if result_peer == peer and commit_number > completed_number:
                self.abandon_result(peer, request_id, Abandonment.GATEWAY_LOST, now)

    def expire_sent_results(self, completed_number: int) -> None:
        """Forget the results that had already left at the previous call of this method."""
        recipients = self._recipients
        while recipients and next(iter(recipients.values()))[0] <= self._released_number:
            _, (_, key) = recipients.popitem(last=False)
            self._sent_results.pop(key, None)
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
        """Return the program of the call that a request would claim, if that program is live."""
        entry = self._find_claimable(tenant, retry_key, is_retry)
        return entry.program if entry and entry.program.is_live else None

    def claim(self, request: Submit) -> AbandonedCall | None:
        """Remove and return the most recently abandoned call that `request` repeats, if any."""
        entry = self._find_claimable(request.tenant, request.retry_key, request.is_retry)
        if entry is None:
            return None
        self._remove(entry)
        if entry.program.is_live:
            entry.program.claimants[entry.call_id] = request.call_id
        else:
            self._unlogged_claimants[entry.program.key, entry.call_id] = request.call_id
            if len(self._unlogged_claimants) > MAX_UNLOGGED_CLAIM_COUNT:
                self._unlogged_claimants.popitem(last=False)
        return entry

    def get_claimant(self, program: Program, call_id: str) -> str:
        """Return the generated call ID of the only request that may get the call's result."""
        claimant = self._unlogged_claimants.get((program.key, call_id))
        return claimant or program.claimants.get(call_id, call_id)

    def take_expired(self, now: float) -> list[OpenCall]:
        """Forget the calls that no retry has claimed in time, and return the open ones."""
        awaiting = self._awaiting_resend
        while awaiting and self._get_age_s(awaiting[0], now) >= RESEND_WINDOW_S:
            awaiting.popleft().awaits_resend = False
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

    def _find_claimable(
        self, tenant: str, retry_key: bytes, is_retry: bool
    ) -> AbandonedCall | None:
        entries = self._by_retry_key.get((tenant, retry_key))
        if entries is None:
            return None
        entry = next(reversed(entries))
        is_eligible = is_retry or not entry.needs_marked_retry
        return entry if is_eligible and not entry.awaits_resend else None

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
        if program.is_live:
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
        if program.is_live:
            program.abandonments.pop(entry.call_id, None)
            self._commits.mark_changed(program)


def _was_previewed(call: OpenCall) -> bool:
    attempt_tokens = call.attempt.record.decode_tokens if call.attempt else 0
    return call.is_streaming and call.record.output_tokens + attempt_tokens > 0
