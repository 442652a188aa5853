"""Requests that wait for a call's output or for a program's next result.

Each operation takes time in proportion to the waiters that it answers or removes.
"""

from collections.abc import Callable, Container, Iterable
from functools import partial

from plas.protocol.calls import (
    OUTPUT_LOST_CAUSE,
    Admitted,
    AnyReply,
    Call,
    CallState,
    Error,
    Results,
    Submit,
    TextDelta,
    Wait,
)
from plas.protocol.engines import TEXT_CHANNEL, OutputDelta, Progress
from plas.protocol.message_sizes import measure_result
from plas.protocol.moves import Redirect
from plas.scheduler.core.call_views import describe_open_call
from plas.scheduler.state.abandoned import AbandonedCalls, Abandonment
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import OpenCall, Program, Waiter
from plas.scheduler.state.probes import PeerProbes
from plas.scheduler.state.records import get_client_id
from plas.scheduler.state.request_index import RequestIndex, RetryKey

MAX_STREAMS_PER_CALL = 16
"""Further streaming requests for one call get no previews, only the result."""
MAX_IMMEDIATE_REPLIES = 16
"""Further waiters for one result are answered over several commits."""


class Waiters:
    def __init__(self, commits: CommitQueue, abandoned: AbandonedCalls, probes: PeerProbes) -> None:
        self.silent_peers: Container[int] = ()
        """The driver sets this to the peers whose ping is late."""
        self.requests = RequestIndex()
        """The waiters of calls without a client's ID, except streams that a gateway has started."""
        self.started_streams = RequestIndex()
        """Those streams. A retry waits for their gateways' probes, but never takes their calls."""
        self.large_reads = commits.large_reads
        """The requests that wait for a stored result."""
        self._commits = commits
        self._abandoned = abandoned
        self._probes = probes
        self._starting_streams: dict[Waiter, int | None] = {}
        """Those of `requests` with a preview, each with the number of the probe that follows it."""
        self._by_peer: dict[int, dict[int, Waiter]] = {}
        """The waiters of calls and results, by peer and request ID."""
        self._new_polls: list[OpenCall] = []
        self._overdue_polls: list[OpenCall] = []

    @property
    def count(self) -> int:
        return sum(map(len, self._by_peer.values()))

    def add_call_waiter(self, call: OpenCall, waiter: Waiter, now: float) -> None:
        record, request_id, commits = call.record, waiter.request_id, self._commits
        if not waiter.wait:
            self._send_call_state([waiter], describe_open_call(call, now))
            return
        if waiter.wait != Wait.FINAL:
            reply = Admitted(
                request_id,
                get_client_id(record),
                call.prompt_tokens,
                call.record.variant or call.member.model,
                waiter.program_id,
                record.is_volatile,
                record.created_unix_s,
                record.response_id,
                call.program.record.is_batch,
                record.recovery_version,
            )
            commits.add_reply(waiter.peer, reply)
        waiter.target = call
        self._register(waiter)
        call.waiters[waiter] = None
        if record.retry_key:
            index = self.requests if waiter.previewed_id is None else self.started_streams
            index.add_request(waiter.peer, request_id, (call.program.tenant, record.retry_key))
        if waiter.wait == Wait.STREAM and len(call.streams) < MAX_STREAMS_PER_CALL:
            waiter.commit_number = commits.transaction.number
            call.streams += (waiter,)
            if record.text:
                self._send_delta(call, waiter, OutputDelta(TEXT_CHANNEL, 0, record.text))

    def add_poll(self, call: OpenCall, waiter: Waiter) -> None:
        """Hold a request for the state of a running call until its engine has reported."""
        if call.polls is None:
            call.polls = []
            self._new_polls.append(call)
        call.polls.append(waiter)

    def answer_polls(self, call: OpenCall, now: float) -> None:
        if call.polls:
            self._send_call_state(call.polls, describe_open_call(call, now))
            call.polls = None

    def tick(self, now: float) -> None:
        """Answer from the last report if an engine has not answered a poll within a whole tick."""
        for call in self._overdue_polls:
            self.answer_polls(call, now)
        self._overdue_polls, self._new_polls = self._new_polls, []
        self._confirm_stream_starts()

    def add_result_waiter(self, program: Program, waiter: Waiter, after_sequence: int) -> None:
        """Wait for the result after `after_sequence`, which `program` must not have yet."""
        waiter.target, waiter.after_sequence = program, after_sequence
        self._register(waiter)
        if program.result_waiters is None:
            program.result_waiters = {}
        program.result_waiters.setdefault(after_sequence, {})[waiter] = None

    def send_preview(self, call: OpenCall, attempt_id: int, delta: OutputDelta) -> None:
        for waiter in call.streams:
            self._send_delta(call, waiter, delta)
            waiter.previewed_id = attempt_id

    def send_server_previews(self, call: OpenCall, progress: Progress) -> None:
        """The `Stream` command of a new stream makes the host repeat its deltas from the start.

        The stream skips earlier ones, which would start it in a later channel. Nor does a delta
        wait for that command's commit, or the host's batches could pass it.
        """
        for waiter in call.streams:
            if waiter.commit_number > self._commits.completed_number:
                continue
            waiter.has_output_start |= not progress.continues_deltas
            for delta in (progress.deltas or ()) if waiter.has_output_start else ():
                self._send_delta(call, waiter, delta)
                waiter.previewed_id = progress.attempt_id

    def relay_previews(self, batches_by_peer: dict[int, bytes]) -> None:
        for peer, batch in batches_by_peer.items():
            self._commits.previews[peer].append(batch)

    def fail_streams(self, streams: list[Waiter]) -> None:
        """End `streams`, whose previews the result of their call would contradict."""
        message = f"{OUTPUT_LOST_CAUSE}; discard the streamed output and resubmit the request"
        for waiter in self._unregister(streams):
            self._abandon(waiter, Abandonment.CLIENT_LEFT)
            error = Error(waiter.request_id, "stream_diverged", message)
            self._commits.add_reply(waiter.peer, error)

    def redirect_silent_waiters(self, call: OpenCall) -> None:
        """Let the commit of the result of `call` also log that no gateway has received it."""
        self._redirect_waiters(w for w in call.waiters if w.peer in self.silent_peers)

    def redirect_equal_requests(self, peer: int, retry_key: RetryKey) -> None:
        request_ids = self.requests.get_request_ids(retry_key).get(peer, ())
        self._redirect_waiters(self._by_peer[peer][request_id] for request_id in request_ids)

    def send_result(self, call: OpenCall, result: Call) -> None:
        if len(call.waiters) == 1 and not call.polls:  # The fast path of the usual case.
            waiter, call.streams = call.waiters.popitem()[0], ()
            self._unregister_waiter(waiter)
            reply = CallState(waiter.request_id, result, waiter.program_id)
            self._commits.add_reply(waiter.peer, reply)
        else:
            self._send_call_state(self._take_call_waiters(call), result)
        if result_waiters := call.program.result_waiters:
            waiters = self._unregister(result_waiters.pop(result.sequence - 1, ()))
            for index, waiter in enumerate(waiters):
                if call.record.index in call.program.record.deleted_indexes:
                    self.add_result_waiter(call.program, waiter, result.sequence)
                else:
                    self._reply(index, waiter, Results(waiter.request_id, [result]), result)

    def end_program(self, program: Program) -> None:
        """Answer every request that still waits on a program that has ended or was deleted."""
        if program.is_deleted:
            self.answer_all(program, partial(build_deleted_error, program_id=program.program_id))
        else:
            self.answer_all(program, partial(Results, calls=[]))

    def answer_all(self, program: Program, build_reply: Callable[[int], AnyReply]) -> None:
        """Send `build_reply(request_id)` to every request that waits on `program`."""
        waiters = []
        for group in (program.result_waiters or {}).values():
            waiters += self._unregister(group)
        program.result_waiters = None
        for call in program.open_calls.values():
            waiters += self._take_call_waiters(call)
        for index, waiter in enumerate(waiters):
            self._reply(index, waiter, build_reply(waiter.request_id), None)

    def find_call(self, peer: int, request_id: int) -> OpenCall | None:
        """Return the call for which the request waits, if any."""
        waiter = self._by_peer.get(peer, {}).get(request_id)
        return waiter.target if waiter and isinstance(waiter.target, OpenCall) else None

    def unsubscribe(self, peer: int, request_id: int, now: float) -> Program | None:
        """Remove a waiting request and return its program, or None if the request is unknown."""
        waiter = self._by_peer.get(peer, {}).get(request_id)
        if waiter is None:
            self.large_reads.discard_request(peer, request_id)
            self._abandoned.remove_request(peer, request_id, Abandonment.CLIENT_LEFT, now)
            return None
        self._unregister_waiter(waiter)
        return self._abandon(waiter, Abandonment.CLIENT_LEFT)

    def can_discard(self, request: object) -> bool:
        """Return whether a queued request should not be served once its client has left.

        A new call without an ID would run beside a retry that has overtaken it through another
        gateway. A request that claims a call is served, which restarts that call's timeout.
        """
        if type(request) is not Submit or not request.retry_key:
            return False
        return not self._abandoned.can_claim(request)

    def remove_peer(self, peer: int, is_silent: bool, now: float) -> list[Program]:
        """Remove the waiting requests of a closed connection, and return their programs."""
        self._abandoned.remove_peer(peer, now)
        self.large_reads.remove_peer(peer)
        waiters = self._unregister(self._by_peer.get(peer, {}).values())
        self._by_peer.pop(peer, None)
        cause = Abandonment.GATEWAY_SILENT if is_silent else Abandonment.GATEWAY_LOST
        return [self._abandon(waiter, cause) for waiter in waiters]

    def _confirm_stream_starts(self) -> None:
        """An SDK never retries a started stream, so a retry beside one is another client's."""
        for waiter, number in list(self._starting_streams.items()):
            if self._by_peer.get(waiter.peer, {}).get(waiter.request_id) is not waiter:
                del self._starting_streams[waiter]
            elif number is None:
                if waiter.commit_number <= self._commits.completed_number:
                    self._starting_streams[waiter] = self._probes.request_probe(waiter.peer)
            elif self._probes.is_answered(waiter.peer, number):
                del self._starting_streams[waiter]
                if retry_key := self.requests.discard_request(waiter.peer, waiter.request_id):
                    self.started_streams.add_request(waiter.peer, waiter.request_id, retry_key)

    def _redirect_waiters(self, waiters: Iterable[Waiter]) -> None:
        """Make silent gateways ask again, and keep their calls for retries in case they fail."""
        for waiter in self._unregister(waiters):
            self._abandon(waiter, Abandonment.GATEWAY_LOST)
            self._commits.add_reply(waiter.peer, Redirect(waiter.request_id, map_version=-1))

    def _register(self, waiter: Waiter) -> None:
        by_request_id = self._by_peer.get(waiter.peer)
        if by_request_id is None:
            by_request_id = self._by_peer[waiter.peer] = {}
        elif waiter.request_id in by_request_id:  # The network has repeated the request.
            _detach(by_request_id[waiter.request_id])
            self._unregister_waiter(waiter)
        by_request_id[waiter.request_id] = waiter

    def _unregister(self, waiters: Iterable[Waiter]) -> list[Waiter]:
        removed = list(waiters)
        for waiter in removed:
            self._unregister_waiter(waiter)
        return removed

    def _unregister_waiter(self, waiter: Waiter) -> None:
        del self._by_peer[waiter.peer][waiter.request_id]
        if not self.requests.discard_request(waiter.peer, waiter.request_id):
            self.started_streams.discard_request(waiter.peer, waiter.request_id)

    def _take_call_waiters(self, call: OpenCall) -> list[Waiter]:
        waiters = self._unregister(call.waiters)
        call.waiters.clear()
        call.streams = ()
        if call.polls:
            waiters += call.polls
            call.polls = None
        return waiters

    def _abandon(self, waiter: Waiter, cause: Abandonment) -> Program:
        target = _detach(waiter)
        if isinstance(target, Program):
            return target
        if not target.waiters:
            self._abandoned.add(target, cause)
            if cause is Abandonment.CLIENT_LEFT and target.attempt is not None:
                target.attempt.record.is_server_stream = False
        return target.program

    def _send_delta(self, call: OpenCall, waiter: Waiter, delta: OutputDelta) -> None:
        if waiter.previewed_id is None and call.record.retry_key and self._probes.is_enabled:
            self._starting_streams.setdefault(waiter)
        if delta.tool_call_id:
            call.streamed_tool_calls = call.streamed_tool_calls or {}
            call.streamed_tool_calls[delta.channel] = delta.tool_call_id, delta.tool_name
        reply = TextDelta(
            waiter.request_id,
            delta.offset,
            delta.text,
            delta.channel,
            delta.tool_call_id,
            delta.tool_name,
            call.record.attempt_count,
        )
        self._commits.add_preview(waiter, reply)

    def _send_call_state(self, waiters: list[Waiter], state: Call) -> None:
        for index, waiter in enumerate(waiters):
            self._reply(
                index, waiter, CallState(waiter.request_id, state, waiter.program_id), state
            )

    def _reply(self, index: int, waiter: Waiter, reply: AnyReply, result: Call | None) -> None:
        """Send `reply` to the waiter at `index` among those that one event answers."""
        if index < MAX_IMMEDIATE_REPLIES:
            self._commits.add_reply(waiter.peer, reply)
        else:
            self._commits.defer_reply(waiter.peer, reply, measure_result(result) if result else 0)


def _detach(waiter: Waiter) -> OpenCall | Program:
    """Remove `waiter` from the call or program for which it waits, and return that."""
    target = waiter.target
    if isinstance(target, OpenCall):
        del target.waiters[waiter]
        target.streams = tuple(stream for stream in target.streams if stream is not waiter)
        return target
    assert target is not None and target.result_waiters is not None
    group = target.result_waiters[waiter.after_sequence]
    del group[waiter]
    if not group:
        del target.result_waiters[waiter.after_sequence]
    return target


def build_deleted_error(request_id: int, program_id: str) -> Error:
    return Error(request_id, "program_deleted", f"program {program_id!r} was deleted")
