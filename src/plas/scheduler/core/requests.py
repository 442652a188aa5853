"""What a shard does with the requests of gateways."""

from collections.abc import Callable
from typing import Any, cast

from plas.protocol import calls
from plas.protocol.call_keys import describe_expired_call, get_root, is_generated_call_id
from plas.protocol.calls import ProgramRequest, Wait
from plas.protocol.engines import Poll
from plas.protocol.moves import Redirect
from plas.protocol.routing import SESSION_SEPARATOR, build_program_key, build_stored_id
from plas.scheduler.core import model_selection, submission
from plas.scheduler.core.admission import Admission
from plas.scheduler.core.call_index import get_call_digest, is_in_session
from plas.scheduler.core.call_views import describe_open_call
from plas.scheduler.core.held_retries import HeldRetries
from plas.scheduler.core.late_changes import LateChanges
from plas.scheduler.core.lifecycle import Lifecycle
from plas.scheduler.core.merged_programs import resolve_call_ids
from plas.scheduler.core.programs import Programs
from plas.scheduler.core.statistics import Statistics
from plas.scheduler.core.submission import RequestError
from plas.scheduler.core.waiters import Waiters, build_deleted_error
from plas.scheduler.pools.attempts import get_recorded_service_us
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.state.abandoned import AbandonedCalls, Abandonment
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import OpenCall, Program, Waiter
from plas.scheduler.state.history import decode_call, select_page
from plas.scheduler.state.prompt_read import (
    PagePlan,
    plan_page,
    plan_page_reads,
)
from plas.scheduler.state.reads import PendingRead, build_loss_error
from plas.scheduler.state.records import CallSummary, get_client_id
from plas.scheduler.state.volatile_prompts import VolatilePrompts
from plas.store.interface import TOMBSTONE_STATUSES, ReadProgram, ReadResult, ReadResults

# The costs of describing an open call and of skipping a summary, in the unit of `reserve_scan`.
OPEN_CALL_SCAN_LENGTH = 4
SKIPPED_SUMMARIES_PER_SCAN = 64


class RequestHandler:
    def __init__(
        self,
        late_changes: LateChanges,
        admission: Admission,
        commits: CommitQueue,
        programs: Programs,
        pools: ModelPools,
        lifecycle: Lifecycle,
        waiters: Waiters,
        statistics: Statistics,
        abandoned: AbandonedCalls,
        held_retries: HeldRetries,
        volatile_prompts: VolatilePrompts,
    ) -> None:
        self._late_changes = late_changes
        self._admission = admission
        self._commits = commits
        self._programs = programs
        self._pools = pools
        self._lifecycle = lifecycle
        self._waiters = waiters
        self._statistics = statistics
        self._abandoned = abandoned
        self._held_retries = held_retries
        self._volatile_prompts = volatile_prompts
        self._handlers: dict[type, Callable[[int, Any, Program, float], None]] = {
            calls.Submit: self._submit_call,
            calls.GetCall: self._get_call,
            calls.AbandonCall: self._abandon_call,
            calls.CancelCall: self._cancel_call,
            calls.DeleteCall: self._delete_call,
            calls.GetResults: self._get_results,
            calls.GetProgram: self._get_program,
            calls.FinishProgram: self._finish_program,
            calls.DeleteProgram: self._delete_program,
            calls.GetPrompt: self._get_prompt,
        }

    def serve_request(
        self, peer: int, request: ProgramRequest, program: Program, now: float
    ) -> None:
        request_type = type(request)
        try:
            # The call index lacks the ID of an inferred call, so a successor can admit it.
            if program.is_deleted and not (type(request) is calls.Submit and request.is_inferred):
                self._answer_from_tombstone(peer, request, program)
                return
            if not program.record.call_count and request_type is not calls.Submit:
                message = f"program {request.program_id!r} has no admitted call"
                message += self._admission.queue.describe_wait(program, now)
                message += self._statistics.describe_rejections(program, now)
                raise RequestError("program_not_found", message)
            if isinstance(request, (calls.GetCall, calls.CancelCall, calls.GetPrompt)):
                request = resolve_call_ids(self._pools, program, request)
            self._handlers[request_type](peer, request, program, now)
        except RequestError as error:
            error.__traceback__ = None  # It can form a cycle with a frame that holds the request.
            is_miss = error.code in ("program_not_found", "call_not_found")
            if is_miss and isinstance(request, calls.ChangeRequest):
                self._late_changes.record_missed_change(request, now)
            reply = error.build_reply(request.request_id)
            # A probe of the gateway takes this error as the answer.
            if error.code == "base_unknown" and not cast(calls.Submit, request).requires_program:
                self._commits.add_hint(peer, reply)
            else:
                self._commits.add_reply(peer, reply)

    def _answer_from_tombstone(self, peer: int, request: ProgramRequest, program: Program) -> None:
        reply = build_deleted_error(request.request_id, request.program_id)
        if program.forwarding_hash:
            if isinstance(request, calls.ChangeRequest):  # Only this shard knows earlier misses.
                self._late_changes.check_change(request)
            stored_id = build_stored_id(program.program_id, program.forwarding_hash)
            reply = calls.Error(request.request_id, "forwarded", "", program_id=stored_id)
        self._commits.add_reply(peer, reply)

    def _submit_call(self, peer: int, request: calls.Submit, program: Program, now: float) -> None:
        if request.session_hash and not program.record.call_count:
            self._programs.add_forwarding_record(program, request.session_hash, now)
            self._answer_from_tombstone(peer, request, program)
            return
        if request.root_version > (root_version := self._programs.call_index.get_root_version()):
            self._commits.add_reply(peer, Redirect(request.request_id, map_version=-1))
            return
        waiter = Waiter(peer, request.request_id, request.wait)
        if request.is_session_alias and _collides_with_explicit_program(program, request):
            raise RequestError("program_finished", "another client has named this program")
        target = self._admission.select_program(program, request) if request.alias else program
        submitted, request = request, resolve_call_ids(self._pools, target, request)
        if request.is_inferred and _has_namesake_call(target, request):
            if target is program:
                code: calls.ErrorCode = (
                    "call_not_found" if request.is_lookup else "program_finished"
                )
                raise RequestError(code, f"call {request.call_id!r} has another `prompt_cache_key`")
            target, request = program, submitted
        if request.is_inferred or request.is_lookup:
            waiter.program_id = target.program_id
        call = submission.find_submitted_call(target, request)
        is_root_outdated = 0 < request.root_version < root_version
        if call is not None:
            if request.retry_key:
                _check_claimant(target, request.call_id, request.call_id)
                self._abandoned.record_repeat(target, request.call_id)
            self._admission.record_resubmission(target, request, call, now)
            self._watch_call(target, call, waiter, now, is_resend=bool(request.retry_key))
        elif _repeats_expired_call(program, request, is_root_outdated):
            raise RequestError("program_deleted", describe_expired_call(request.call_id))
        elif request.is_lookup:
            if SESSION_SEPARATOR in request.program_id:  # The gateway can have guessed that ID.
                submission.check_required_program(target, request)
            raise _build_unknown_call_error(target, request.call_id)
        elif request.retry_key and self._held_retries.hold_retry(peer, request):
            return
        elif request.retry_key and (abandoned := self._abandoned.claim(request, waiter)):
            waiter.program_id = abandoned.program.program_id
            if isinstance(abandoned.call, CallSummary):
                self._send_result(abandoned.program, abandoned.call, waiter)
            else:
                self._watch_call(abandoned.program, abandoned.call, waiter, now)
        elif is_root_outdated:
            raise RequestError("root_outdated", "the fleet version has changed the call's root")
        elif target is not program and get_root(target.key) != get_root(program.key):
            # A resend must compute the call key of `target`, and reach its shard after a resize.
            reply = calls.Error(request.request_id, "other_program", "", 0.0, target.program_id)
            self._commits.add_reply(peer, reply)
        elif (
            request.alias
            and target is program
            and (idle_id := self._admission.find_idle_program(program, request))
        ):
            reply = calls.Error(request.request_id, "idle_program", "", program_id=idle_id)
            self._commits.add_reply(peer, reply)
        else:
            self._admission.admit_call(target, request, waiter, now)

    def _get_call(self, peer: int, request: calls.GetCall, program: Program, now: float) -> None:
        waiter = Waiter(peer, request.request_id, request.wait)
        call = _require_call(program, request.call_id)
        if request.claimant:
            _check_claimant(program, request.call_id, request.claimant)
        if request.has_output and isinstance(call, OpenCall) and call.attempt is not None:
            has_servers = self._pools.by_model[call.member.model].engines.has_servers()
            waiter.previewed_id = call.attempt.record.attempt_id if has_servers else None
        self._watch_call(program, call, waiter, now, is_resend=bool(request.claimant))

    def _abandon_call(
        self, peer: int, request: calls.AbandonCall, program: Program, now: float
    ) -> None:
        """The takeover has already abandoned an open call."""
        call, deliveries = (
            submission.find_call(program, request.call_id),
            self._abandoned.deliveries,
        )
        if request.is_waiting:
            deliveries.return_result(peer, request.request_id)
        elif isinstance(call, OpenCall):
            _check_claimant(program, request.call_id, request.claimant)
            self._abandoned.confirm_departure(call)
        elif call is not None and call.status != "cancelled":
            submission.check_not_deleted(program, request.call_id)
            _check_claimant(program, request.call_id, request.claimant)
            if not program.is_live:
                submission.reserve_snapshot(self._commits, program)
            self._abandoned.remove_request(peer, request.request_id, Abandonment.GATEWAY_LOST, now)
            if request.claimant not in program.record.claimants:  # See `record_repeat`.
                self._abandoned.add_result(program, call, request.retry_key, now)

    def _watch_call(
        self,
        program: Program,
        call: OpenCall | CallSummary,
        waiter: Waiter,
        now: float,
        is_resend: bool = False,
    ) -> None:
        """`is_resend` says that `waiter` stands for the request of a call without a client's ID."""
        tenant, program_id = program.tenant, program.program_id
        if isinstance(call, CallSummary):
            if is_resend:
                self._abandoned.record_resend(program, call.call_id, waiter)
            else:
                self._abandoned.discard(tenant, program_id, call.call_id)
            self._send_result(program, call, waiter)
        elif waiter.wait == Wait.NONE and call.attempt is not None:
            record = call.attempt.record
            self._pools.by_model[call.member.model].attempts.command_attempt(
                call.attempt, Poll(record.engine, record.attempt_id)
            )
            self._waiters.add_poll(call, waiter)
        else:
            self._waiters.add_call_waiter(call, waiter, now)
            if waiter.wait != Wait.NONE:
                self._abandoned.discard(tenant, program_id, call.record.call_id)
                self._volatile_prompts.request_if_missing(call, waiter)
            if waiter in call.streams:  # The engine repeats the output that is not checkpointed.
                self._pools.by_model[call.member.model].attempts.start_streaming(call)

    def _send_result(self, program: Program, call: CallSummary, waiter: Waiter) -> None:
        self._send_stored_results(
            program.tenant,
            program.program_id,
            waiter,
            ReadResults([call.result_id]),
            call.result_bytes,
            lambda request_id, page: calls.CallState(request_id, page[0], waiter.program_id),
        )

    def _send_stored_results(
        self,
        tenant: str,
        program_id: str,
        waiter: Waiter,
        read: ReadResults,
        expected_bytes: int,
        build_reply: Callable[[int, list[calls.Call]], calls.AnyReply],
    ) -> None:
        def decode_results(bodies: list[bytes]) -> calls.AnyReply | None:
            if len(bodies) == len(read.result_ids):
                return build_reply(waiter.request_id, list(map(decode_call, bodies)))
            if build_reply is not calls.Results:
                return build_deleted_error(waiter.request_id, program_id)
            row_read = ReadProgram(build_program_key(tenant, program_id))
            pending = PendingRead(tenant, program_id, row_read, reject_page, on_loss=report_loss)
            self._commits.reads.add(pending)
            return None

        def reject_page(result: ReadResult, _now: float) -> None:
            """A deletion of the program, or of one of its calls, has preceded the read."""
            error = build_deleted_error(waiter.request_id, program_id)
            if result.programs and result.programs[0].status not in TOMBSTONE_STATUSES:
                message = "a call of this page of results was deleted during the read"
                error = calls.Error(waiter.request_id, "scheduler_overloaded", message)
            self._commits.add_reply(waiter.peer, error)

        def report_loss(_now: float) -> None:
            self._commits.add_reply(waiter.peer, build_loss_error(waiter.request_id))

        if self._commits.reads.is_full(tenant):
            raise submission.build_read_error()
        owner, reads = (tenant, program_id), [(read, expected_bytes)]
        self._commits.add_stored_reply(
            waiter.peer, waiter.request_id, owner, reads, decode_results, report_loss
        )

    def _cancel_call(
        self, peer: int, request: calls.CancelCall, program: Program, now: float
    ) -> None:
        call = _require_call(program, request.call_id)
        self._late_changes.check_change(request)
        if isinstance(call, OpenCall):
            if self._awaits_host_report(call, now):  # The gateway resends it after a pause.
                self._commits.add_reply(peer, Redirect(request.request_id, map_version=-1))
                return
            self._lifecycle.cancel_call(call, "cancelled by the client", now)
        waiter = Waiter(peer, request.request_id)
        call = _require_call(program, request.call_id)
        self._watch_call(program, call, waiter, now)

    def _awaits_host_report(self, call: OpenCall, now: float) -> bool:
        """The log lacks a real server's output tokens, so a new owner needs its host's count."""
        is_unreported = call.attempt is not None and call.attempt.engine is None
        has_servers = self._pools.by_model[call.member.model].engines.has_servers()
        return is_unreported and has_servers and self._pools.is_attaching(now)

    def _delete_call(
        self, peer: int, request: calls.DeleteCall, program: Program, now: float
    ) -> None:
        call = _require_call(program, request.call_id)
        self._late_changes.check_change(request)
        submission.reserve_snapshot(self._commits, program)
        submission.reserve_scan(self._commits, program, len(program.history))
        record = call.record if isinstance(call, OpenCall) else call
        program.record.deleted_indexes |= {record.index}
        program.deletion_call_count = program.record.call_count
        if (
            program.record.is_inferred
            and len(program.record.deleted_indexes) == program.record.call_count
        ):
            self._lifecycle.delete_program(program, now)
        elif isinstance(call, OpenCall):
            self._lifecycle.cancel_call(call, "deleted by the client", now)
        else:
            self._programs.erase_deleted_calls(program)
            self._programs.store_change(program, now)
        self._abandoned.discard(program.tenant, program.program_id, record.call_id)
        self._commits.add_reply(peer, calls.CallDeleted(request.request_id))

    def _get_results(
        self, peer: int, request: calls.GetResults, program: Program, now: float
    ) -> None:
        waiter = Waiter(peer, request.request_id)
        result_ids: list[int] = []
        if request.after_sequence < len(program.history):
            scan_length = request.after_sequence // SKIPPED_SUMMARIES_PER_SCAN
            scan_length += len(program.record.deleted_indexes)
            scan_length += min(request.limit, len(program.history) - request.after_sequence)
            submission.reserve_scan(self._commits, program, scan_length)
            result_ids, page_bytes = select_page(program, request.after_sequence, request.limit)
        if result_ids:
            self._send_stored_results(
                program.tenant,
                program.program_id,
                waiter,
                ReadResults(result_ids),
                page_bytes,
                calls.Results,
            )
        elif request.wait and (program.open_calls or program.expects_calls()):
            after_sequence = max(request.after_sequence, len(program.history))
            self._waiters.add_result_waiter(program, waiter, after_sequence)
        else:
            self._commits.add_reply(peer, calls.Results(request.request_id, []))

    def _get_program(self, peer: int, request: calls.Request, program: Program, now: float) -> None:
        scan_length = OPEN_CALL_SCAN_LENGTH * len(program.open_calls)
        submission.reserve_scan(self._commits, program, scan_length)
        state = calls.ProgramState(
            request.request_id,
            "deleted"
            if program.is_deleted
            else "active"
            if program.expects_calls()
            else "finished",
            program.record.call_count,
            program.record.prefill_tokens,
            program.record.decode_tokens,
            get_recorded_service_us(program),
            [describe_open_call(call, now) for call in program.open_calls.values()],
            rejection_count=program.record.rejection_count,
            rejected_s=program.record.rejected_s,
            has_partial_history=program.record.has_partial_history,
            is_batch=program.record.is_batch,
        )
        self._commits.add_reply(peer, state)

    def _finish_program(
        self, peer: int, request: calls.FinishProgram, program: Program, now: float
    ) -> None:
        model_selection.check_only_model(self._pools, program, request.model_name)
        if not program.record.is_finished:
            self._late_changes.check_change(request)
            if not program.is_live:
                submission.reserve_snapshot(self._commits, program)
            program.record.is_finished = True
            program.record.has_ended |= SESSION_SEPARATOR in program.program_id
            self._commits.mark_changed(program)
            self._programs.retire_if_done(program, now)
        self._get_program(peer, request, program, now)

    def _delete_program(
        self, peer: int, request: calls.DeleteProgram, program: Program, now: float
    ) -> None:
        model_selection.check_only_model(self._pools, program, request.model_name)
        self._late_changes.check_change(request)
        submission.reserve_snapshot(self._commits, program)
        self._lifecycle.delete_program(program, now)
        self._get_program(peer, request, program, now)

    def _get_prompt(
        self, peer: int, request: calls.GetPrompt, program: Program, now: float
    ) -> None:
        call = _require_call(program, request.call_id)
        if call.attempt is None if isinstance(call, OpenCall) else call.status != "completed":
            message = f"call {request.call_id!r} is neither running nor completed"
            raise RequestError("call_not_found", message)
        text_bytes = 0
        if isinstance(call, CallSummary):
            submission.require_prompt_text(program, call)
            if request.page_call_id in ("", call.call_id, get_client_id(call)):
                text_bytes = submission.measure_conversation(self._commits, program, call)
        page = self._plan_prompt_page(request, program, call)
        if isinstance(call, OpenCall) and page.is_cached():
            # Only a host asks for it, and the text of a dispatched call never changes.
            self._commits.add_hint(peer, page.build_prompt(request.request_id))
            return
        if isinstance(call, OpenCall) and call.record.is_volatile:
            self._volatile_prompts.read_prompt(call, Waiter(peer, request.request_id))
            return

        def build_reply(prompt: calls.Prompt | None) -> calls.AnyReply:
            if prompt is None:
                error = submission.build_dropped_prompt_error(request.call_id)
                return error.build_reply(request.request_id)
            if isinstance(call, CallSummary):
                prompt.text_bytes = text_bytes
                prompt.model_name = model_selection.select_follow_up_name(
                    self._pools, program, call
                )
            return prompt

        def report_loss(now: float) -> None:
            error = build_loss_error(request.request_id)
            self._commits.add_reply(peer, error)
            if isinstance(call, OpenCall) and call.attempt is not None:
                self._lifecycle.cancel_call(call, error.message, now)

        reads, on_values = plan_page_reads(program, page, request.request_id, build_reply)
        self._commits.add_stored_reply(
            peer,
            request.request_id,
            (program.tenant, program.program_id),
            reads,
            on_values,
            report_loss,
        )

    def _plan_prompt_page(
        self, request: calls.GetPrompt, program: Program, call: OpenCall | CallSummary
    ) -> PagePlan:
        is_final = isinstance(call, CallSummary)
        record = call.record if isinstance(call, OpenCall) else call
        entries = {} if is_final else self._volatile_prompts.cache.get_entries(program)
        if not request.page_call_id:
            if not is_final:
                submission.reserve_scan(self._commits, program, len(program.history))
            return plan_page(program, record, is_final, (), entries, max_part_count=None)
        if request.page_call_id not in (record.call_id, get_client_id(record)):
            # It can be a deleted call, whose text stays for its descendants.
            ancestor = submission.find_call(program, request.page_call_id)
            if not isinstance(ancestor, CallSummary):
                message = f"call {request.page_call_id!r} is no ancestor of {request.call_id!r}"
                raise RequestError("call_not_found", message)
            record = ancestor
        known_ids = frozenset(request.known_ids)
        has_output = request.page_has_output and isinstance(record, CallSummary)
        return plan_page(program, record, has_output, known_ids, entries)


def _check_claimant(program: Program, call_id: str, claimant: str) -> None:
    """`claimant` is the generated call ID of a request. Only one request may get a result."""
    if claimant != program.record.claimants.get(call_id, call_id):
        message = f"an equal request took call {call_id!r} during an outage; repeat the request"
        raise RequestError("call_claimed", message)


def _collides_with_explicit_program(program: Program, request: calls.Submit) -> bool:
    """Return whether only the text of its session ID relates `request` to `program`."""
    is_named_by_session = not (request.is_lookup or request.parent)
    return (
        is_named_by_session and program.record.call_count > 0 and not program.record.session_alias
    )


def _repeats_expired_call(program: Program, request: calls.Submit, is_root_outdated: bool) -> bool:
    """Return whether a client names a generated call ID, in the last program that can have it."""
    is_guess = is_root_outdated or (request.requires_program and not program.record.call_count)
    is_repeat = request.is_indexed or (bool(request.request_hash) and not is_guess)
    return is_repeat and is_generated_call_id(request.call_id)


def _has_namesake_call(program: Program, request: calls.Submit) -> bool:
    """Return whether `program` has the ID of `request` for a call with another index entry."""
    call = submission.find_call(program, request.call_id)
    digest = call and (call.record if isinstance(call, OpenCall) else call).digest
    return bool(digest) and digest != get_call_digest(request) and not is_in_session(request)


def _build_unknown_call_error(program: Program, call_id: str) -> RequestError:
    message = f"call {call_id!r} of program {program.program_id!r} was never admitted"
    return RequestError("call_not_found", message)


def _require_call(program: Program, call_id: str) -> OpenCall | CallSummary:
    call = submission.find_call(program, call_id)
    if call is None:
        raise _build_unknown_call_error(program, call_id)
    submission.check_not_deleted(program, call_id)
    return call
