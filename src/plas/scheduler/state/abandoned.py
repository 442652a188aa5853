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

All timeouts count only the time in which a retry could have joined a call.
"""

import math
from collections import OrderedDict
from collections.abc import Callable, Iterable
from enum import Enum
from itertools import islice, product, takewhile

import msgspec

from plas.protocol.calls import Submit
from plas.protocol.moves import Redirect
from plas.scheduler.state.commits import CommitQueue, Messages
from plas.scheduler.state.deliveries import CallKey, Deliveries, Delivery
from plas.scheduler.state.entities import OpenCall, Program, Waiter
from plas.scheduler.state.history import decode_summary
from plas.scheduler.state.probes import PeerProbes
from plas.scheduler.state.records import AbandonmentRecord, CallSummary
from plas.scheduler.state.request_index import RetryKey

RETRY_WINDOW_S = 60.0
"""Wall seconds in which a retry can claim a result that no request has received."""
MAX_TICK_S = 1.0
"""The rest of a longer tick is a pause of the scheduler."""
MAX_EXPIRIES_PER_TICK = 512
RESEND_WINDOW_TICKS = 8
"""The time after a takeover in which connected clients' gateways resend their requests. Unlike a
clock, ticks omit the replay of the log."""


class Abandonment(Enum):
    """Why a call has no waiter, with the wall seconds until it is cancelled."""

    CLIENT_LEFT = 10.0
    GATEWAY_LOST = RETRY_WINDOW_S
    GATEWAY_SILENT = 600.0
    """It can be paused while its clients wait, by default for this long in the stock SDKs."""


class AbandonedCall(msgspec.Struct, eq=False, gc=False):
    program: Program
    call_id: str
    retry_key: bytes
    call: OpenCall | CallSummary
    cause: Abandonment
    needs_marked_retry: bool
    first_claimable_tick: int = 0
    started_s: float = 0.0
    """`AbandonedCalls.clock_s` at the start of its timeout."""

    def get_key(self) -> CallKey:
        return self.program.tenant, self.program.program_id, self.call_id

    def get_timeout_key(self) -> tuple[Abandonment, bool]:
        """The second item says that a new owner has only assumed the loss of the gateway."""
        return self.cause, self.cause is Abandonment.GATEWAY_LOST and self.first_claimable_tick > 0


class AbandonedCalls:
    """Each `now` is in model seconds. Both callbacks are methods of `Programs`."""

    def __init__(
        self,
        commits: CommitQueue,
        probes: PeerProbes,
        renew_program: Callable[[Program, float], None],
        forget_if_unused: Callable[[Program], None],
        is_takeover: bool,
    ) -> None:
        self.clock_s = 0.0
        """The wall seconds in which a retry could have joined a call."""
        self.has_silent_gateway = False
        """The driver sets this for 600 s after a gateway's timeout, even before the takeover."""
        self.deliveries = Deliveries(probes)
        self._commits = commits
        self._renew_program = renew_program
        self._forget_if_unused = forget_if_unused
        self._by_call: dict[CallKey, AbandonedCall] = {}
        self._by_retry_key: dict[RetryKey, OrderedDict[AbandonedCall, None]] = {}
        self._open_calls: dict[tuple[Abandonment, bool], OrderedDict[AbandonedCall, OpenCall]] = {
            key: OrderedDict() for key in product(Abandonment, (False, True))
        }
        self._final_calls: OrderedDict[AbandonedCall, CallSummary] = OrderedDict()
        self._sent_results: dict[CallKey, tuple[AbandonedCall, Delivery]] = {}
        """Final calls whose only request can still leave before the result reaches its gateway."""
        self._tick_count = 0
        self._pending_number: int | None = None
        """That of the oldest commit in flight at the previous tick."""
        self._first_retry_tick = RESEND_WINDOW_TICKS if is_takeover else 0
        """Until then, a gateway can still report the call that a marked retry repeats."""

    def add(self, call: OpenCall, cause: Abandonment) -> None:
        """Record that `call` has no waiter. A call with a client-chosen ID is never abandoned."""
        if retry_key := call.record.retry_key:
            needs_mark = cause is not Abandonment.CLIENT_LEFT or _was_previewed(call)
            call_id = call.record.call_id
            entry = AbandonedCall(call.program, call_id, retry_key, call, cause, needs_mark)
            # A new owner assumes a lost gateway, so that loss changes no program in the log.
            self._insert(entry, needs_commit=cause is not Abandonment.GATEWAY_LOST)

    def add_result(self, program: Program, call: CallSummary, retry_key: bytes, now: float) -> None:
        """Keep a result that a former owner has committed, but no client has received."""
        key = program.tenant, program.program_id, call.call_id
        if (sent := self._sent_results.get(key)) and not sent[1].has_arrived:
            return  # A resend of the request is receiving it.
        cause = Abandonment.CLIENT_LEFT
        self._insert(AbandonedCall(program, call.call_id, retry_key, call, cause, True))
        if not program.is_live:
            self._renew_program(program, now)
        self._end_delivery(key, sends_result=False)

    def confirm_departure(self, call: OpenCall) -> None:
        """Shorten the timeout of an abandoned call whose gateway reports that the client left."""
        entry = self._find_entry(call)
        if entry is not None and entry.cause is not Abandonment.CLIENT_LEFT:
            self._remove(entry)
            entry.cause = Abandonment.CLIENT_LEFT
            self._insert(entry)

    def restore_program(self, program: Program, records: list[AbandonmentRecord]) -> None:
        """Abandon the calls of a program that has a new owner. Their timeouts restart."""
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
                min(Abandonment, key=lambda cause: abs(cause.value - record.timeout_s)),
                record.needs_marked_retry,
                first_claimable_tick=claimable_tick if record.needs_marked_retry else 0,
            )
            self._insert(entry, needs_commit=False)

    def discard(self, tenant: str, program_id: str, call_id: str) -> None:
        """Forget the call, because a request receives its result or it will have none."""
        self._end_delivery((tenant, program_id, call_id), sends_result=True)
        if self._by_call and (entry := self._by_call.get((tenant, program_id, call_id))):
            self._remove(entry)

    def discard_program(self, program: Program) -> None:
        """Forget the calls of a program that leaves the shard. An export carries their records."""
        records = {} if program.is_deleted else dict(program.abandonments)
        for call_id in (*program.history, *program.open_calls):
            self.discard(program.tenant, program.program_id, call_id)
        program.abandonments = records

    def record_result(self, call: OpenCall, summary: CallSummary) -> None:
        """Keep a completed or failed call for a retry, until its only waiter has the result."""
        if entry := self._find_entry(call):
            self._remove(entry)
        if summary.status == "cancelled":
            return
        if entry is not None:
            entry.call = summary
            self._insert(entry)
        elif len(call.waiters) == 1 and not call.polls:
            [waiter], retry_key = call.waiters, call.record.retry_key
            cause, needs_mark = Abandonment.CLIENT_LEFT, _was_previewed(call)
            entry = AbandonedCall(
                call.program, summary.call_id, retry_key, summary, cause, needs_mark
            )
            self._start_delivery(entry, waiter, needs_probe=True)

    def record_repeat(self, program: Program, claimant: str) -> None:
        """A proxy can have sent the request to two gateways, of which only one reaches the client.

        The other one does not know that, so its report of an unreceived result proves nothing.
        """
        if program.is_live and claimant not in program.record.claimants:
            program.record.claimants[claimant] = claimant
            self._commits.mark_changed(program)

    def record_resend(self, program: Program, call_id: str, waiter: Waiter) -> None:
        """Keep an unreceived result for a retry, until `waiter`, its request's resend, has it."""
        key = (program.tenant, program.program_id, call_id)
        if sent := self._sent_results.get(key):
            sent_entry, delivery = sent
            if delivery.is_sent and delivery.peer != waiter.peer:  # It can have reached the client.
                self._end_delivery(key, sends_result=False)
            else:
                self._start_delivery(sent_entry, waiter, needs_probe=False)
        elif entry := self._by_call.get(key):
            self._remove(entry)
            self._start_delivery(entry, waiter, needs_probe=False)

    def remove_request(self, peer: int, request_id: int, cause: Abandonment, now: float) -> None:
        """Keep the result that was on its way to the request for a retry."""
        if delivery := self.deliveries.by_request.get((peer, request_id)):
            entry, _ = self._sent_results[delivery.call_key]
            entry.needs_marked_retry |= cause is not Abandonment.CLIENT_LEFT
            self._insert(entry)
            if not entry.program.is_live:
                self._renew_program(entry.program, now)
            self._end_delivery(delivery.call_key, sends_result=False)

    def remove_peer(self, peer: int, now: float) -> None:
        """Keep the results that have not left for the closed connection."""
        for delivery in list(self.deliveries.by_request.values()):
            if delivery.peer == peer and delivery.is_sent:
                self._end_delivery(delivery.call_key, sends_result=False)
            elif delivery.peer == peer:
                self.remove_request(peer, delivery.request_id, Abandonment.GATEWAY_LOST, now)

    def select_messages(self, messages: Messages, now: float) -> Messages:
        """Every message of the shard passes this. See `Deliveries`."""
        messages, failed = self.deliveries.select_messages(messages)
        for delivery in failed:
            self.remove_request(delivery.peer, delivery.request_id, Abandonment.CLIENT_LEFT, now)
        return messages

    def tick(self, elapsed_wall_s: float, is_reachable: bool, now: float) -> None:
        """A retry needs a gateway, and commits that complete."""
        in_flight, previous_number = self._commits.in_flight, self._pending_number
        self._tick_count += 1
        self._pending_number = in_flight[0].number if in_flight else None
        if is_reachable and not (in_flight and self._pending_number == previous_number):
            self.clock_s += min(elapsed_wall_s, MAX_TICK_S)
        for delivery in self.deliveries.take_expired():
            self._end_delivery(delivery.call_key, sends_result=False)
        for delivery in self.deliveries.list_overdue():
            self._redirect_request(delivery, now)

    def redirect_returned_results(self, program: Program, now: float) -> None:
        """Call this before an export, which carries abandonments but no deliveries."""
        for call_id in list(program.history) if program.sent_result_count else ():
            sent = self._sent_results.get((program.tenant, program.program_id, call_id))
            if sent and self.deliveries.is_returned(sent[1]):
                self._redirect_request(sent[1], now)

    def get_abandonment_time(self, call: OpenCall) -> float:
        """Return a value of `clock_s`, or infinity if `call` is not abandoned."""
        entry = self._find_entry(call)
        return math.inf if entry is None else entry.started_s

    def find_live_program(self, tenant: str, retry_key: bytes, is_retry: bool) -> Program | None:
        """Return the program of the call that a request would claim, now or after a hold."""
        entry = self._find_claimable(tenant, retry_key, is_retry)
        return entry.program if entry else None

    def must_wait(self, request: Submit) -> bool:
        """Return whether a gateway can still resend or report the call that `request` repeats."""
        entry = self._find_repeated_call(request)
        if entry is None:
            return request.is_retry and self._tick_count < self._first_retry_tick
        return self._tick_count < entry.first_claimable_tick

    def can_claim(self, request: Submit) -> bool:
        return self._find_repeated_call(request) is not None

    def claim(self, request: Submit, waiter: Waiter) -> AbandonedCall | None:
        """Remove and return the most recently abandoned call that `request` repeats, if any."""
        entry = self._find_repeated_call(request)
        if entry is None:
            return None
        program, call_id = entry.program, entry.call_id
        if _has_same_id(entry, request):
            self.record_repeat(program, request.call_id)
        self._remove(entry)
        program.record.claimants[call_id] = request.call_id
        if isinstance(entry.call, CallSummary):
            entry.retry_key = request.retry_key
            self._start_delivery(entry, waiter, needs_probe=False)
            # The gateway does not know the call yet, so it sends the next owner this `Submit`.
            claim_key = _build_claim_key(request)
            program.abandonments[call_id] = AbandonmentRecord(call_id, claim_key, True)
        return entry

    def take_expired(self) -> list[OpenCall]:
        """Forget the calls that no retry has claimed in time, and return the open ones."""
        expired_calls = []
        for (cause, is_assumed), open_calls in self._open_calls.items():
            can_be_silent = is_assumed and self.has_silent_gateway
            timeout_s = (Abandonment.GATEWAY_SILENT if can_be_silent else cause).value
            for entry in self._list_expired(open_calls, timeout_s):
                expired_calls.append(open_calls[entry])
                self._remove(entry)
        for entry in self._list_expired(self._final_calls, RETRY_WINDOW_S):
            self._remove(entry)
        return expired_calls

    def _list_expired(
        self, entries: Iterable[AbandonedCall], timeout_s: float
    ) -> list[AbandonedCall]:
        oldest = islice(entries, MAX_EXPIRIES_PER_TICK)
        return list(takewhile(lambda entry: self._get_age_s(entry) >= timeout_s, oldest))

    def _get_age_s(self, entry: AbandonedCall) -> float:
        return self.clock_s - entry.started_s

    def _find_entry(self, call: OpenCall) -> AbandonedCall | None:
        program = call.program
        return self._by_call.get((program.tenant, program.program_id, call.record.call_id))

    def _redirect_request(self, delivery: Delivery, now: float) -> None:
        self.remove_request(delivery.peer, delivery.request_id, Abandonment.GATEWAY_LOST, now)
        self._commits.add_reply(delivery.peer, Redirect(delivery.request_id, map_version=-1))

    def _start_delivery(self, entry: AbandonedCall, waiter: Waiter, needs_probe: bool) -> None:
        key = entry.get_key()
        entry.program.sent_result_count += 1
        if previous := self.deliveries.by_request.get((waiter.peer, waiter.request_id)):
            self._end_delivery(previous.call_key, sends_result=True)  # The network repeated it.
        self._end_delivery(key, sends_result=True)
        retry_key = entry.program.tenant, entry.retry_key
        delivery = Delivery(waiter.peer, waiter.request_id, key, retry_key, needs_probe)
        self._sent_results[key] = entry, delivery
        self.deliveries.add_delivery(delivery)

    def _end_delivery(self, key: CallKey, sends_result: bool) -> None:
        if (sent := self._sent_results.pop(key, None)) is None:
            return
        entry, delivery = sent
        self.deliveries.remove_delivery(delivery, sends_result)
        program = entry.program
        if key not in self._by_call and entry.call_id in program.abandonments:  # See `claim`.
            del program.abandonments[entry.call_id]
            self._commits.mark_changed(program)
        program.sent_result_count -= 1
        self._forget_if_unused(program)

    def _find_repeated_call(self, request: Submit) -> AbandonedCall | None:
        """The resend of the request that a call has lost needs no mark, as it has the same ID."""
        if entry := self._find_claimable(request.tenant, _build_claim_key(request), is_retry=True):
            return entry
        entry = self._find_claimable(request.tenant, request.retry_key, is_retry=True)
        if entry is None or request.is_retry or not entry.needs_marked_retry:
            return entry
        return entry if _has_same_id(entry, request) else None

    def _find_claimable(
        self, tenant: str, retry_key: bytes, is_retry: bool
    ) -> AbandonedCall | None:
        entries = self._by_retry_key.get((tenant, retry_key))
        if entries is None:
            return None
        entry = next(reversed(entries))
        return entry if is_retry or not entry.needs_marked_retry else None

    def _insert(self, entry: AbandonedCall, needs_commit: bool = True) -> None:
        program, call_id = entry.program, entry.call_id
        if self._by_call.setdefault(entry.get_key(), entry) is not entry:
            return
        entry.started_s = self.clock_s
        retry_key = program.tenant, entry.retry_key
        self._by_retry_key.setdefault(retry_key, OrderedDict())[entry] = None
        if isinstance(entry.call, OpenCall):
            self._open_calls[entry.get_timeout_key()][entry] = entry.call
        else:
            self._final_calls[entry] = entry.call
        program.abandonments[call_id] = AbandonmentRecord(
            call_id, entry.retry_key, entry.needs_marked_retry, entry.cause.value
        )
        if needs_commit:
            self._commits.mark_changed(program)

    def _remove(self, entry: AbandonedCall) -> None:
        program = entry.program
        del self._by_call[entry.get_key()]
        self._open_calls[entry.get_timeout_key()].pop(entry, None)
        self._final_calls.pop(entry, None)
        entries = self._by_retry_key[program.tenant, entry.retry_key]
        del entries[entry]
        if not entries:
            del self._by_retry_key[program.tenant, entry.retry_key]
        program.abandonments.pop(entry.call_id, None)
        self._commits.mark_changed(program)


def _has_same_id(entry: AbandonedCall, request: Submit) -> bool:
    """The ID of the call is longer if the gateway has bound it to a root."""
    last_id = entry.program.record.claimants.get(entry.call_id, entry.call_id)
    return last_id.startswith(request.call_id)


def _build_claim_key(request: Submit) -> bytes:
    """Return the retry key under which only a resend of `request` finds the result it claimed."""
    return request.call_id.encode()


def _was_previewed(call: OpenCall) -> bool:
    attempt_tokens = call.attempt.record.decode_tokens if call.attempt else 0
    return call.is_streaming and call.record.output_tokens + attempt_tokens > 0
