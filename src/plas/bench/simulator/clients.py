"""The agent programs of one shard, as a sans-I/O source of requests."""

import heapq
import math
from collections.abc import Callable, Iterator

import msgspec
from xxhash import xxh3_64_intdigest

from plas.bench.outcomes import ProgramOutcome, compute_program_cost, create_outcome
from plas.bench.simulator.program_ids import (
    PeriodicRenamer,
    ProgramRenamer,
    Session,
    SessionTurn,
    derive_stored_id,
)
from plas.bench.simulator.program_waits import ProgramWaits
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.timeline import Sample
from plas.bench.workload import PrefixPart, WorkloadCall, WorkloadProgram
from plas.protocol.calls import (
    CallState,
    Error,
    FinishProgram,
    ProgramRequest,
    Submit,
    Unsubscribe,
    Wait,
)
from plas.protocol.engines import SIMULATED_MODEL
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.runtime.config import ConfigError, GatewaySettings

CLIENT_PEER = 0
MIN_RETRY_AFTER_S = 0.001
MAX_RETRY_AFTER_S = 60.0
ADMISSION_TIMEOUT_S = GatewaySettings().response_start_timeout_s
"""A batch program waits for admission as long as an SDK's stream does."""
MIN_OUTPUT_LIMIT_TOKENS = 4096
"""Policies can read `max_tokens`, so a call sets at least this to hide its output length."""


class _ProgramRun(msgspec.Struct, gc=False):
    program: WorkloadProgram
    outcome: ProgramOutcome
    call_services_s: dict[str, float]
    dependents: dict[str, list[WorkloadCall]]
    blocker_counts: dict[str, int]
    """Missing results of each call that has several dependencies."""
    stored_id: str
    has_left: bool = False
    admission_deadline: float = math.inf
    """Finite from the first reply that the program waits for admission, until a rejection."""
    renamer: ProgramRenamer | None = None


class SimulatedClients:
    """The driver calls `advance` when `next_event_at` is due, and passes every reply in."""

    def __init__(
        self,
        programs: Iterator[WorkloadProgram],
        settings: SimulationSettings,
        send_request: Callable[[int, ProgramRequest, float], None],
    ) -> None:
        self.outcomes: list[ProgramOutcome] = []
        self.program_waits = ProgramWaits()
        self.sample = Sample()
        """The driver replaces this at the end of each interval."""
        self.next_event_at = 0.0
        self._programs = programs
        self._settings = settings
        self._send_request = send_request
        self._next_program: WorkloadProgram | None = None
        self._next_arrival_s = 0.0
        self._awaited_count = 0
        self._request_count = 0
        self._timers: list[tuple[float, int, _ProgramRun, WorkloadCall]] = []
        self._submitted: dict[int, tuple[_ProgramRun, WorkloadCall, Submit, float]] = {}
        """The program, call, request and submission time of each open request."""
        self._unadmitted: dict[int, tuple[_ProgramRun, WorkloadCall, Submit]] = {}
        """The requests that wait in the admission queue. A negative ID in `_timers` ends one."""
        self._sessions: dict[tuple[str, str], Session] = {}
        self._read_next_program()

    def is_done(self) -> bool:
        return not (
            self._awaited_count or (self._next_program and self._is_awaited(self._next_arrival_s))
        )

    def advance(self, now: float) -> None:
        """Handle one arrival or submission."""
        timers = self._timers
        if self._next_program is not None and self._next_arrival_s <= now:
            self._start_program(self._next_program)
            self._read_next_program()
        if timers and timers[0][0] <= now:
            _, request_id, run, call = heapq.heappop(timers)
            if request_id < 0:
                self.resend_request(-request_id, now)
            elif not run.has_left:
                self._submit_call(request_id, run, call, now)
        self.next_event_at = self._next_arrival_s
        if timers and timers[0][0] < self._next_arrival_s:
            self.next_event_at = timers[0][0]

    def handle_result(self, reply: CallState, now: float) -> bool:
        """Return whether a request was sent."""
        run, call, request, submitted_at = self._submitted.pop(reply.request_id)
        program_id = request.program_id
        result, outcome, sample = reply.call, run.outcome, self.sample
        if result.status == "failed":
            raise _build_call_error(run, call, result.error)
        timing = result.timing
        outcome.record_call(
            call.new_tokens, result.prefill_tokens, timing.max_wait_s, timing.was_promoted
        )
        self.program_waits.remove_call((outcome.tenant, program_id), request.call_id, now)
        if outcome.call_latencies_s is not None:
            outcome.call_latencies_s.append(now - submitted_at)
        if run.renamer is not None:
            run.renamer.record_output(call, result.text)
        sample.completed_call_count += 1
        sample.useful_service_s += run.call_services_s[call.call_id]
        for dependent in run.dependents.get(call.call_id, ()):
            if len(dependent.depends_on) > 1:
                run.blocker_counts[dependent.call_id] -= 1
                if run.blocker_counts[dependent.call_id]:
                    continue
            self._schedule_call(now + dependent.delay_s, run, dependent)
        if outcome.completed_call_count < outcome.call_count:
            return False
        outcome.finish_s = now
        self._awaited_count -= self._is_awaited(outcome.arrival_s)
        if self._settings.sends_finish:
            self._send_request(CLIENT_PEER, FinishProgram(0, 0, outcome.tenant, program_id), now)
        return self._settings.sends_finish

    def handle_pending_admission(self, request_id: int, now: float) -> None:
        run, call, request, _ = self._submitted.pop(request_id)
        self.program_waits.remove_call((request.tenant, request.program_id), request.call_id, now)
        self._unadmitted[request_id] = (run, call, request)
        run.admission_deadline = min(run.admission_deadline, now + ADMISSION_TIMEOUT_S)
        self._add_timer(run.admission_deadline, -request_id, run, call)

    def resend_request(self, request_id: int, now: float) -> None:
        """End a wait for admission like a gateway, at the shard's `Redirect` or at the deadline."""
        if request_id in self._unadmitted:
            run, call, request = self._unadmitted.pop(request_id)
            unsubscribe = Unsubscribe(request_id, 0, request.tenant, request.program_id)
            self._send_request(CLIENT_PEER, unsubscribe, now)
            self._schedule_call(now, run, call)

    def handle_error(self, error: Error, now: float) -> None:
        run, call, request, _ = self._submitted.pop(error.request_id)
        if error.code != "program_rejected" and not error.retry_after_s:
            raise _build_call_error(run, call, error.message)
        self.program_waits.remove_call((request.tenant, request.program_id), request.call_id, now)
        run.admission_deadline = math.inf
        run.outcome.refusal_count += 1
        self.sample.refusal_count += 1
        if self._settings.drops_refused and error.code == "program_rejected":
            self._awaited_count -= not run.has_left and self._is_awaited(run.outcome.arrival_s)
            run.has_left = True
        else:
            delay_s = min(max(error.retry_after_s, MIN_RETRY_AFTER_S), MAX_RETRY_AFTER_S)
            self._schedule_call(now + delay_s, run, call)

    def end_run(self, get_wait_s: Callable[[str, str, str], float]) -> None:
        """Count the waits of open calls, by tenant, program and call, and the unread programs."""
        for run, _, request, _ in self._submitted.values():
            outcome = run.outcome
            wait_s = get_wait_s(request.tenant, request.program_id, request.call_id)
            outcome.max_wait_s = max(outcome.max_wait_s, wait_s)
        while self._next_program is not None and self._is_awaited(self._next_arrival_s):
            self.outcomes.append(self._create_run(self._next_program).outcome)
            self._read_next_program()

    def _create_run(self, program: WorkloadProgram) -> _ProgramRun:
        cost = compute_program_cost(program, self._settings)
        outcome = create_outcome(program, cost)
        return _ProgramRun(
            program, outcome, cost.call_services_s, {}, {}, derive_stored_id(program)
        )

    def _is_awaited(self, arrival_s: float) -> bool:
        end_s = self._settings.scoring.end_s
        return not self._settings.stops_when_scored or end_s is None or arrival_s < end_s

    def _read_next_program(self) -> None:
        self._next_program = program = next(self._programs, None)
        self._next_arrival_s = math.inf if program is None else program.arrival_s

    def _start_program(self, program: WorkloadProgram) -> None:
        run = self._create_run(program)
        outcome = run.outcome
        self.outcomes.append(outcome)
        self.sample.arrival_count += 1
        self.sample.offered_service_s += outcome.service_s
        self._awaited_count += self._is_awaited(program.arrival_s)
        if (name := program.session) is not None and not self._settings.sends_finish:
            session = self._sessions.setdefault((program.tenant, name), Session(name))
            run.renamer = SessionTurn(program, session)
        if program.tenant == self._settings.probe_tenant:
            outcome.call_latencies_s = []
            if calls_per_program_id := self._settings.calls_per_program_id:
                run.renamer = PeriodicRenamer(program, calls_per_program_id)
        for call in program.calls:
            for dependency_id in call.depends_on:
                run.dependents.setdefault(dependency_id, []).append(call)
            if len(call.depends_on) > 1:
                run.blocker_counts[call.call_id] = len(call.depends_on)
            elif not call.depends_on:
                self._schedule_call(program.arrival_s + call.delay_s, run, call)

    def _schedule_call(self, due_at: float, run: _ProgramRun, call: WorkloadCall) -> None:
        self._request_count += 1
        self._add_timer(due_at, self._request_count, run, call)

    def _add_timer(
        self, due_at: float, request_id: int, run: _ProgramRun, call: WorkloadCall
    ) -> None:
        heapq.heappush(self._timers, (due_at, request_id, run, call))
        if due_at < self.next_event_at:
            self.next_event_at = due_at

    def _submit_call(
        self, request_id: int, run: _ProgramRun, call: WorkloadCall, now: float
    ) -> None:
        # Fresh text needs only a unique hash.
        segments = pack_segment(request_id, call.new_tokens)
        if call.parent is None:
            segments = b"".join(map(_pack_part, run.program.get_call_prefix(call))) + segments
        max_tokens = max(call.output_tokens, MIN_OUTPUT_LIMIT_TOKENS)
        program = run.program
        request = Submit(
            request_id,
            0,
            program.tenant,
            run.stored_id,
            call.call_id,
            request_id,
            segments,
            b"",
            Sampling(max_tokens, call.output_tokens),
            Wait.FINAL,
            call.parent,
            call.depends_on,
            model_name=call.model or SIMULATED_MODEL,
            is_batch=program.is_batch,
            waits_for_admission=now < run.admission_deadline,
        )
        if run.renamer is not None:
            run.renamer.rename_request(request)
        self._submitted[request_id] = (run, call, request, now)
        self.program_waits.add_call((program.tenant, request.program_id), run.outcome, now)
        self._send_request(CLIENT_PEER, request, now)


def _pack_part(part: PrefixPart) -> bytes:
    return pack_segment(xxh3_64_intdigest(part.id.encode()), part.tokens)


def _build_call_error(run: _ProgramRun, call: WorkloadCall, cause: str | None) -> ConfigError:
    program_id = run.program.program_id
    return ConfigError(f"call {call.call_id!r} of program {program_id!r} failed: {cause}")
