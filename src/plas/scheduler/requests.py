"""What a shard does with the requests of gateways."""

from collections.abc import Callable
from functools import partial
from typing import Any

from plas.policy.interface import Policy
from plas.protocol import calls
from plas.protocol.calls import Counters, ProgramRequest, Wait
from plas.protocol.engines import Poll
from plas.protocol.routing import build_program_key
from plas.protocol.segments import find_context_overflow
from plas.protocol.settings import Limits
from plas.scheduler import submission
from plas.scheduler.attempts import Attempts, get_recorded_service_us
from plas.scheduler.commits import CommitQueue
from plas.scheduler.history import decode_call, select_page
from plas.scheduler.hosts import Outbox
from plas.scheduler.lifecycle import Lifecycle
from plas.scheduler.programs import Programs, restore_dormant_program
from plas.scheduler.prompt_read import PromptRead
from plas.scheduler.records import CallSummary
from plas.scheduler.state import OpenCall, Program, Waiter
from plas.scheduler.statistics import Statistics
from plas.scheduler.submission import RequestError
from plas.scheduler.timing import describe_call_progress
from plas.scheduler.waiters import Waiters, build_deleted_error
from plas.store.interface import ReadProgram, ReadResult, ReadResults


class RequestHandler:
    def __init__(
        self,
        limits: Limits,
        has_store: bool,
        policy: Policy,
        commits: CommitQueue,
        outbox: Outbox,
        programs: Programs,
        attempts: Attempts,
        lifecycle: Lifecycle,
        waiters: Waiters,
        counters: Counters,
        statistics: Statistics,
    ) -> None:
        self.loading: dict[str, list[tuple[int, ProgramRequest]]] = {}
        """Requests, with their peers, for each program that is being read from the store."""
        self._limits = limits
        self._has_store = has_store
        self._policy = policy
        self._commits = commits
        self._outbox = outbox
        self._programs = programs
        self._attempts = attempts
        self._lifecycle = lifecycle
        self._waiters = waiters
        self._counters = counters
        self._statistics = statistics
        self._handlers: dict[type, Callable[[int, Any, Program, float], None]] = {
            calls.Submit: self._submit_call,
            calls.GetCall: self._get_call,
            calls.CancelCall: self._cancel_call,
            calls.GetResults: self._get_results,
            calls.GetProgram: self._get_program,
            calls.FinishProgram: self._finish_program,
            calls.DeleteProgram: self._delete_program,
            calls.Unsubscribe: self._unsubscribe,
            calls.GetPrompt: self._get_prompt,
        }

    def handle_request(self, peer: int, request: ProgramRequest, now: float) -> None:
        key = build_program_key(request.tenant, request.program_id)
        program = self._programs.by_key.get(key)
        if program is not None and program.is_live:
            self._serve_request(peer, request, program, now)
        elif program is not None or not self._has_store:
            self._serve_dormant(key, program, [(peer, request)], now)
        elif key in self.loading:
            self.loading[key].append((peer, request))
        elif not isinstance(request, calls.Unsubscribe):
            self.loading[key] = [(peer, request)]
            self._commits.add_read(
                request.tenant, ReadProgram(key), partial(self._finish_load, key)
            )

    def handle_disconnect(self, peer: int) -> None:
        for requests in self.loading.values():
            requests[:] = [entry for entry in requests if entry[0] != peer]
        if self._waiters.count:
            for program in list(self._programs.by_key.values()):
                self._waiters.remove(program, lambda waiter: waiter.peer == peer)
                self._programs.forget_if_unused(program)

    def _finish_load(self, key: str, result: ReadResult, now: float) -> None:
        program = restore_dormant_program(result.programs[0], now) if result.programs else None
        self._serve_dormant(key, program, self.loading.pop(key), now)

    def _serve_dormant(
        self,
        key: str,
        program: Program | None,
        requests: list[tuple[int, ProgramRequest]],
        now: float,
    ) -> None:
        """Serve the requests for a program that is not live, or with None, does not exist."""
        for peer, request in requests:
            if program is None:
                program = Program(key, request.tenant, request.program_id, now, now)
            self._serve_request(peer, request, program, now)
        if program is not None and not program.is_live:
            if program.result_waiters:
                self._programs.by_key[key] = program
            self._programs.forget_if_unused(program)

    def _serve_request(
        self, peer: int, request: ProgramRequest, program: Program, now: float
    ) -> None:
        request_type = type(request)
        if program.is_deleted and request_type is not calls.Unsubscribe:
            reply = build_deleted_error(request.request_id, request.program_id)
            self._commits.add_reply(peer, reply)
            return
        try:
            if not program.call_count and request_type not in (calls.Submit, calls.Unsubscribe):
                message = f"program {request.program_id!r} has no admitted call"
                message += self._statistics.describe_rejections(program, now)
                raise RequestError("program_not_found", message)
            self._handlers[request_type](peer, request, program, now)
        except RequestError as error:
            self._commits.add_reply(peer, error.build_reply(request.request_id))

    def _submit_call(self, peer: int, request: calls.Submit, program: Program, now: float) -> None:
        waiter = Waiter(peer, request.request_id, request.wait)
        known_call = submission.find_submitted_call(program, request)
        if known_call is not None:
            self._watch_call(program, known_call, waiter)
            return
        record = submission.build_call_record(program, request, self._limits, now)
        call = OpenCall(program, record, runnable_at=now, wait_started_at=now)
        if submission.is_parent_completed(program, record):
            self._lifecycle.resolve_prompt(call)
            if message := find_context_overflow(call.prompt_tokens, self._limits.context_tokens):
                raise RequestError("context_limit_exceeded", message)
        if not program.call_count:
            self._admit_program(program, call.prompt_tokens, now)
        elif not program.is_live:
            self._reserve_snapshot(program)
        program.call_count += 1
        self._counters.calls_admitted += 1
        self._programs.mark_active(program, now)
        self._commits.add_prompt(program, record, request.content)
        self._lifecycle.open_call(call)
        call.is_streaming = request.wait == Wait.STREAM
        self._waiters.add_call_waiter(call, waiter)
        if not call.blocker_count:
            self._lifecycle.start_calls([call], now)

    def _admit_program(self, program: Program, prompt_tokens: int, now: float) -> None:
        rejection = self._policy.check_admission(program.tenant, prompt_tokens, now)
        if rejection is not None:
            self._counters.programs_rejected += 1
            self._statistics.record_rejection(program, rejection.reason, now)
            message = f"the fleet is overloaded, so program {program.program_id!r} was not admitted"
            raise RequestError("program_rejected", message, rejection.retry_after_s)
        self._counters.programs_admitted += 1
        self._statistics.record_admission(program, now)

    def _reserve_snapshot(self, program: Program) -> None:
        if not self._commits.reserve_snapshot(program):
            message = f"the next commit has no room for program {program.program_id!r}"
            raise RequestError("scheduler_overloaded", message)

    def _get_call(self, peer: int, request: calls.GetCall, program: Program, now: float) -> None:
        waiter = Waiter(peer, request.request_id, request.wait)
        self._watch_call(program, _require_call(program, request.call_id), waiter)

    def _watch_call(self, program: Program, call: OpenCall | CallSummary, waiter: Waiter) -> None:
        if isinstance(call, OpenCall):
            if waiter.wait == Wait.NONE and call.attempt is not None:
                record = call.attempt.record
                self._attempts.command_attempt(call.attempt, Poll(record.engine, record.attempt_id))
                self._waiters.add_poll(call, waiter)
                return
            self._waiters.add_call_waiter(call, waiter)
            if waiter.wait == Wait.STREAM and not call.is_streaming:
                self._attempts.start_streaming(call)
            return
        self._send_stored_results(
            program,
            waiter,
            [call.result_id],
            call.result_bytes,
            lambda request_id, results: calls.CallState(request_id, results[0]),
        )

    def _send_stored_results(
        self,
        program: Program,
        waiter: Waiter,
        result_ids: list[int],
        expected_bytes: int,
        build_reply: Callable[[int, list[calls.Call]], calls.AnyReply],
    ) -> None:
        def send_reply(result: ReadResult, _now: float) -> None:
            reply = (
                build_reply(waiter.request_id, list(map(decode_call, result.values)))
                if result.values
                else build_deleted_error(waiter.request_id, program.program_id)
            )
            self._outbox.append((waiter.peer, reply))

        self._commits.add_read(program.tenant, ReadResults(result_ids), send_reply, expected_bytes)

    def _cancel_call(
        self, peer: int, request: calls.CancelCall, program: Program, now: float
    ) -> None:
        call = _require_call(program, request.call_id)
        if isinstance(call, OpenCall):
            self._lifecycle.cancel_call(call, now)
        waiter = Waiter(peer, request.request_id)
        self._watch_call(program, _require_call(program, request.call_id), waiter)

    def _get_results(
        self, peer: int, request: calls.GetResults, program: Program, now: float
    ) -> None:
        waiter = Waiter(peer, request.request_id)
        if request.after_sequence < len(program.history):
            result_ids, page_bytes = select_page(program, request.after_sequence, request.limit)
            self._send_stored_results(program, waiter, result_ids, page_bytes, calls.Results)
        elif request.wait and (program.open_calls or not program.is_finished):
            self._waiters.add_result_waiter(program, waiter, request.after_sequence)
        else:
            self._commits.add_reply(peer, calls.Results(request.request_id, []))

    def _get_program(self, peer: int, request: calls.Request, program: Program, now: float) -> None:
        state = calls.ProgramState(
            request.request_id,
            "deleted" if program.is_deleted else "finished" if program.is_finished else "active",
            program.call_count,
            program.prefill_tokens,
            program.decode_tokens,
            get_recorded_service_us(program),
            [describe_call_progress(call, now) for call in program.open_calls.values()],
            rejection_count=program.rejection_count,
            rejected_s=program.rejected_s,
        )
        self._commits.add_reply(peer, state)

    def _finish_program(
        self, peer: int, request: calls.FinishProgram, program: Program, now: float
    ) -> None:
        if not program.is_finished:
            if not program.is_live:
                self._reserve_snapshot(program)
            program.is_finished = True
            self._commits.mark_changed(program)
            self._programs.retire_if_done(program, now)
        self._get_program(peer, request, program, now)

    def _delete_program(
        self, peer: int, request: calls.DeleteProgram, program: Program, now: float
    ) -> None:
        self._reserve_snapshot(program)
        self._lifecycle.delete_program(program, now)
        self._get_program(peer, request, program, now)

    def _unsubscribe(
        self, peer: int, request: calls.Unsubscribe, program: Program, now: float
    ) -> None:
        self._waiters.remove(
            program, lambda waiter: waiter.peer == peer and waiter.request_id == request.request_id
        )

    def _get_prompt(
        self, peer: int, request: calls.GetPrompt, program: Program, now: float
    ) -> None:
        call = program.open_calls.get(request.call_id)
        if call is None or call.attempt is None:
            raise RequestError("call_not_found", f"call {request.call_id!r} is not running")
        PromptRead(self._commits, self._outbox, Waiter(peer, request.request_id), call).start()


def _require_call(program: Program, call_id: str) -> OpenCall | CallSummary:
    call = submission.find_call(program, call_id)
    if call is None:
        message = f"call {call_id!r} of program {program.program_id!r} was never admitted"
        raise RequestError("call_not_found", message)
    return call
