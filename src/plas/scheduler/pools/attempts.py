"""Write-ahead service accounting: starting attempts, raising their grants and settling them.

A program's recorded service is its settled service plus the ceilings of its open attempts. An
engine learns of a ceiling only after its commit and never works past it, so the recorded service
is an upper bound of the work at every instant (P3).
"""

import math

import msgspec

from plas.protocol.cost_model import DEFAULT_COST_MODEL
from plas.protocol.engines import (
    Abort,
    Dispatch,
    EngineCommand,
    EngineSpec,
    Grant,
    HostCommand,
    Progress,
    SetService,
    Stream,
    Work,
)
from plas.protocol.priority import BACKGROUND_PRIORITY, Priority
from plas.protocol.segments import SEGMENT_BYTES, count_tokens
from plas.protocol.settings import Limits
from plas.protocol.statistics import Counters
from plas.protocol.tiers import StoredContext
from plas.scheduler.pools.engines import PoolEngines
from plas.scheduler.pools.transfers import ContextTransfers
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import Attempt, CallPhase, EngineHandle, OpenCall, Program
from plas.scheduler.state.host_prompts import HostPrompts
from plas.scheduler.state.hosts import HostLinks
from plas.scheduler.state.records import AttemptRecord, UnreportedAttempt
from plas.scheduler.state.streams import list_stream_routes
from plas.scheduler.state.usage import PoolUsage

# Siblings hear of the program's total once it has grown by this factor. An update per report would
# cost a fan-out of n calls n * n messages.
SERVICE_UPDATE_RATIO = 1.2
# A real server's count of a prompt's tokens rarely exceeds this multiple of the estimate, plus this
# many tokens of chat template. If it can, the adapter asks for a higher ceiling before it starts.
SERVER_PROMPT_RATIO = 6
SERVER_TEMPLATE_TOKENS = 8192
MAX_TOOLS_TOKENS = 32_768


def get_recorded_service_us(program: Program) -> int:
    ceilings_us = sum(attempt.record.ceiling_us for attempt in program.attempts.values())
    return program.record.settled_service_us + ceilings_us


class Attempts:
    """The attempts of one pool. Implements its policy's `Dispatcher`."""

    def __init__(
        self,
        grant_us: int,
        limits: Limits,
        commits: CommitQueue,
        hosts: HostLinks,
        counters: Counters,
        usage: PoolUsage,
        host_prompts: HostPrompts,
        has_store: bool,
        engines: PoolEngines,
    ) -> None:
        self._grant_us = grant_us
        self._limits = limits
        self._commits = commits
        self._hosts = hosts
        self._counters = counters
        self.transfers = ContextTransfers(self.send_command)
        self._usage = usage
        self._host_prompts = host_prompts
        self._has_store = has_store
        self._engines = engines

    def start_attempt(
        self,
        call: OpenCall,
        engine: EngineHandle,
        now: float,
        prefill_us: int = 0,
        priority: Priority = BACKGROUND_PRIORITY,
    ) -> None:
        program, record = call.program, call.record
        link = self._hosts.by_incarnation[engine.incarnation]
        if now > record.admitted_at:
            call.end_phase(now)
        call.phase = CallPhase.BOUND
        record.attempt_count += 1
        attempt_id = self._hosts.allocate_attempt_id()
        ceiling_us = self._grant_us + prefill_us
        sampling = record.sampling
        limit_tokens = sampling.get_context_limit(self._limits.context_tokens)
        if engine.spec.is_server or not record.text:  # The output starts again.
            record.text, record.output_tokens = "", 0
        if engine.spec.is_server:
            ceiling_us = max(ceiling_us, self._estimate_max_service_us(call, engine.spec))
        elif call.prompt_tokens + sampling.max_tokens > limit_tokens:
            max_tokens = max(1, limit_tokens - call.prompt_tokens)
            sampling = msgspec.structs.replace(sampling, max_tokens=max_tokens)
        attempt_record = AttemptRecord(
            attempt_id,
            record.call_id,
            link.host,
            link.incarnation,
            engine.spec.engine,
            ceiling_us,
            record.output_tokens,
            is_server_stream=call.is_streaming and engine.spec.is_server,
            recovery_version=self._hosts.recovery_version,
        )
        attempt = Attempt(
            call,
            program,
            call.member,
            attempt_record,
            engine,
            call,
            program.record.attained_service_us,
        )
        attempt.started_at = now
        call.attempt = program.attempts[attempt_id] = link.attempts[attempt_id] = attempt
        engine.attempt_count += 1
        stored = call.stored or StoredContext(
            call.parent_tokens,
            now - program.last_active_at,
            call.member.last_engine == engine.spec.name,
        )
        call.member.last_engine = engine.spec.name
        self._counters.attempts_started += 1
        self._commits.mark_changed(program)
        dispatch = Dispatch(
            engine.spec.engine,
            attempt_id,
            program.tenant,
            program.program_id,
            record.call_id,
            record.attempt_count,
            call.prompt,
            call.prompt_tokens,
            sampling,
            program.record.attained_service_us,
            ceiling_us,
            now - call.wait_started_at,
            call.is_streaming,
            record.text,
            record.output_tokens,
            priority,
            discarded_count=call.discarded_count,
            model_name=record.model_name,
            variant=record.variant,
            stored=stored,
            stream_routes=list_stream_routes(call) if call.streams else (),
            model=call.member.model,
            streamed_tool_calls=call.streamed_tool_calls and dict(call.streamed_tool_calls),
        )
        if engine.spec.is_server:
            self._engines.require_overflow_report(call, engine.spec, dispatch)
        elif engine.spec.host_tier is not None:
            dispatch.transfer_tokens = self.transfers.request_context(call, engine, attempt_id)
        self._hosts.add_command(link, dispatch)
        if engine.spec.is_server and self._has_store:
            self._host_prompts.attach_prompt(call, link, dispatch)

    def send_command(self, engine: EngineHandle, command: EngineCommand) -> None:
        self._command_host(engine.incarnation, command)

    def command_attempt(self, attempt: Attempt, command: HostCommand) -> None:
        self._command_host(attempt.record.incarnation, command)

    def abort_attempt(self, attempt: Attempt) -> None:
        self.command_attempt(attempt, Abort(attempt.record.engine, attempt.record.attempt_id))

    def start_streaming(self, call: OpenCall) -> None:
        call.is_streaming = True
        if call.attempt is not None:
            record, routes = call.attempt.record, list_stream_routes(call)
            self.command_attempt(call.attempt, Stream(record.engine, record.attempt_id, routes))

    def record_work(self, attempt: Attempt, work: Work) -> None:
        """Add what `work` reports beyond the attempt's earlier reports to the program's totals."""
        program, record, counters = attempt.program, attempt.record, self._counters
        if work.service_us < record.service_us:
            return  # The report of a lost attempt can be empty.
        service_us = work.service_us - record.service_us
        prefill_tokens = work.prefill_tokens - record.prefill_tokens
        decode_tokens = work.decode_tokens - record.decode_tokens
        record.service_us = work.service_us
        record.prefill_tokens, record.decode_tokens = work.prefill_tokens, work.decode_tokens
        program.record.attained_service_us += service_us
        attempt.member.service_us += service_us
        program.record.prefill_tokens += prefill_tokens
        program.record.decode_tokens += decode_tokens
        counters.service_us += service_us
        if program.record.is_batch:
            counters.batch_service_us += service_us
        counters.prefill_tokens += prefill_tokens
        counters.decode_tokens += decode_tokens
        if attempt.call is not None:
            attempt.call.record.prefill_tokens += prefill_tokens
        if len(program.attempts) > 1:
            self._update_siblings(program)

    def renew_grant(self, attempt: Attempt, progress: Progress) -> None:
        """Raise the ceiling. The same commit checkpoints the call's output."""
        record = attempt.record
        requested_us = progress.service_us + self._grant_us + progress.prefill_us
        record.ceiling_us = max(record.ceiling_us, requested_us)
        self._commits.mark_changed(attempt.program)
        self.command_attempt(attempt, Grant(record.engine, record.attempt_id, record.ceiling_us))

    def settle(self, attempt: Attempt, charge_us: int) -> None:
        """Close the attempt and replace its ceiling by `charge_us`."""
        program, record = attempt.program, attempt.record
        program.record.settled_service_us += charge_us
        is_pending = record.attempt_id in self._usage.totals.unreported_attempts
        self._usage.add_service(
            program.tenant,
            record.service_us,
            0 if is_pending else charge_us,
            program.record.is_batch,
        )
        del program.attempts[record.attempt_id]
        link = self._hosts.by_incarnation.get(record.incarnation)
        if link is not None:
            del link.attempts[record.attempt_id]
        if attempt.engine is not None:
            attempt.engine.attempt_count -= 1
        if attempt.call is not None:
            attempt.call.attempt = None
        self._commits.mark_changed(program)

    def expect_late_work(self, attempt: Attempt) -> None:
        """Keep counting the usage of an attempt that is settled before its engine reports."""
        record, tenant = attempt.record, attempt.program.tenant
        if record.incarnation in self._hosts.by_incarnation:
            item = UnreportedAttempt(
                tenant, record, self._usage.origin, attempt.program.record.is_batch
            )
            self._usage.totals.unreported_attempts[record.attempt_id] = item

    def _estimate_max_service_us(self, call: OpenCall, spec: EngineSpec) -> int:
        """Return a ceiling for the whole call, because a real server cannot wait for a grant."""
        limit_tokens = call.record.sampling.get_context_limit(self._limits.context_tokens)
        context_tokens = spec.context_tokens or limit_tokens
        # Tools count twice. They are the first segment, or follow that of the namespace.
        tools_tokens = count_tokens(call.prompt[: 2 * SEGMENT_BYTES])
        estimated_tokens = call.prompt_tokens + min(tools_tokens, MAX_TOOLS_TOKENS)
        prompt_tokens = SERVER_PROMPT_RATIO * estimated_tokens + SERVER_TEMPLATE_TOKENS
        output_tokens = min(call.record.sampling.max_tokens, context_tokens)
        prompt_tokens = min(prompt_tokens, context_tokens)
        # The adapter counts service in this model, whatever it has measured of its server.
        return math.ceil(
            1e6 * DEFAULT_COST_MODEL.compute_service_s(prompt_tokens, 0, output_tokens)
        )

    def _command_host(self, incarnation: int, command: HostCommand) -> None:
        link = self._hosts.by_incarnation.get(incarnation)
        if link is not None:
            self._hosts.add_command(link, command)

    def _update_siblings(self, program: Program) -> None:
        for sibling in program.attempts.values():
            record = sibling.record
            service_us = program.record.attained_service_us - record.service_us
            if service_us > sibling.notified_service_us * SERVICE_UPDATE_RATIO:
                sibling.notified_service_us = service_us
                command = SetService(record.engine, record.attempt_id, service_us)
                self.command_attempt(sibling, command)
