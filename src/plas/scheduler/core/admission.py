"""Admits new calls, and with a first call its program."""

from plas.policy.interface import Policy
from plas.protocol.call_keys import get_root
from plas.protocol.calls import Counters, Submit, Wait
from plas.protocol.segments import count_tokens, find_context_overflow
from plas.protocol.settings import Limits
from plas.scheduler.core import submission
from plas.scheduler.core.aliases import Aliases
from plas.scheduler.core.commits import CommitQueue
from plas.scheduler.core.enrolment import Enrolment
from plas.scheduler.core.hosts import HostLinks
from plas.scheduler.core.lifecycle import Lifecycle
from plas.scheduler.core.model_names import (
    adds_model_name,
    find_resubmission_hash,
    record_model_name,
)
from plas.scheduler.core.programs import Programs
from plas.scheduler.core.route_check import check_route, continues_retired_part
from plas.scheduler.core.state import OpenCall, Program, Waiter
from plas.scheduler.core.statistics import Statistics
from plas.scheduler.core.submission import RequestError
from plas.scheduler.core.tenant_limits import TenantLimits
from plas.scheduler.core.volatile_prompts import VolatilePrompts
from plas.scheduler.core.waiters import Waiters

NO_ENGINES_RETRY_AFTER_S = 1.0
"""In wall seconds."""
REJECTION_CAUSES = {
    "no_engines": "no engine can serve now",
    "tenant_share": "the fleet is overloaded and the tenant is above its share",
    "tenant_program_limit": "the tenant is at its limit on concurrent programs",
    "tenant_token_limit": "the tenant is at its limit on tokens per minute",
}


class Admission:
    def __init__(
        self,
        limits: Limits,
        policy: Policy,
        commits: CommitQueue,
        programs: Programs,
        lifecycle: Lifecycle,
        waiters: Waiters,
        counters: Counters,
        statistics: Statistics,
        enrolment: Enrolment,
        aliases: Aliases,
        hosts: HostLinks,
        volatile_prompts: VolatilePrompts,
        tenant_limits: TenantLimits,
    ) -> None:
        self._limits = limits
        self._policy = policy
        self._commits = commits
        self._programs = programs
        self._lifecycle = lifecycle
        self._waiters = waiters
        self._counters = counters
        self._statistics = statistics
        self._enrolment = enrolment
        self._aliases = aliases
        self._hosts = hosts
        self._volatile_prompts = volatile_prompts
        self._tenant_limits = tenant_limits

    def select_program(self, program: Program, request: Submit) -> Program:
        """Return the live program that `request` continues by its alias, or else `program`."""
        if program.call_count or request.parent or not request.alias:
            return program
        target = self._aliases.find(request.tenant, request.alias)
        if target is None:
            return program
        program.last_engine = target.last_engine
        aliased = self._programs.live.get(target.program_key)
        if aliased is None or submission.find_program_error(aliased, request, self._limits):
            return program
        # A client's resubmission looks for its call under the root of `program`.
        has_same_root = get_root(aliased.key) == get_root(program.key)
        return aliased if request.retry_key or has_same_root else program

    def admit_call(self, program: Program, request: Submit, waiter: Waiter, now: float) -> None:
        """Open the call of `request`, or raise `RequestError` and at most renew the program."""
        table = self._enrolment.model_table
        if continues_retired_part(table, program, request):
            self._programs.renew_retention(program, now)
        check_route(table, program, request)
        if request.requires_program and not (program.call_count or program.is_deleted):
            raise RequestError("program_not_found", f"program {program.program_id!r} is unknown")
        call = self._build_call(program, request, now)
        if not program.call_count:
            self._admit_program(program, now)
        else:
            self._admit_further_call(call, now)
        program.is_inferred = request.is_inferred and (
            program.is_inferred or not program.call_count
        )
        program.retains_prompts |= request.retains_prompt
        record_model_name(program, request)
        program.call_count += 1
        self._counters.calls_admitted += 1
        if request.is_session_alias:
            program.session_alias = request.alias
            self._aliases.register_session(program)
        elif request.alias:
            self._aliases.consume(request.tenant, request.alias)
        self._programs.mark_active(program, now)
        stored_content = b"" if request.is_volatile else request.content
        self._commits.add_prompt(program, call.record, stored_content)
        if request.is_volatile and self._hosts.has_servers():
            self._volatile_prompts.add_content(call, request.content)
        self._lifecycle.open_call(call)
        self._waiters.add_call_waiter(call, waiter, now)
        if not call.blocker_count:
            self._lifecycle.start_calls([call], now)
            self._programs.retire_if_done(program, now)  # The call can already be cancelled.

    def record_resubmission(self, program: Program, request: Submit, now: float) -> None:
        """Store a further model name of an admitted call, so that a rollout cannot redirect it."""
        adds_name = adds_model_name(self._enrolment.model_table, program, request)
        resubmission_hash = find_resubmission_hash(program, request)
        if not (adds_name or resubmission_hash):
            return
        if program.is_live:
            self._commits.mark_changed(program)
        else:
            submission.reserve_snapshot(self._commits, program)
            self._programs.unload(program, now)
        if adds_name:
            record_model_name(program, request)
        if resubmission_hash:
            program.resubmission_hashes += (resubmission_hash,)

    def _build_call(self, program: Program, request: Submit, now: float) -> OpenCall:
        record = submission.build_call_record(program, request, self._limits, now)
        call = OpenCall(
            program,
            record,
            runnable_at=now,
            wait_started_at=now,
            is_streaming=request.wait == Wait.STREAM,
        )
        if submission.is_parent_completed(program, record):
            if record.parent is not None and not submission.extends_last_call(program, record):
                submission.reserve_scan(self._commits, program, len(program.history))
            self._lifecycle.runnable_calls.resolve_prompt(call)
            if message := submission.find_prompt_overflow(call, self._limits):
                raise RequestError("context_limit_exceeded", message)
        elif (parent := program.open_calls.get(record.parent or "")) is not None:
            parent_tokens = parent.prompt_tokens or parent.known_prompt_tokens
            new_tokens, limit_tokens = count_tokens(record.segments), self._limits.context_tokens
            message = find_context_overflow(new_tokens, limit_tokens)
            if message and not self._lifecycle.runnable_calls.accepts_any_estimate(call):
                raise RequestError("context_limit_exceeded", message)
            call.known_prompt_tokens = min(parent_tokens + new_tokens, limit_tokens - 1)
        return call

    def _admit_program(self, program: Program, now: float) -> None:
        rejection: tuple[str, float] | None
        if self._enrolment.expects_service(now):
            is_retry = self._statistics.was_rejected(program)
            rejection = self._tenant_limits.check_new_program(program.tenant, now)
            rejection = rejection or self._policy.check_admission(program.tenant, is_retry, now)
        else:
            rejection = ("no_engines", NO_ENGINES_RETRY_AFTER_S * self._statistics.time_scale)
        if rejection is not None:
            reason, retry_after_s = rejection
            self._counters.programs_rejected += 1
            self._statistics.record_rejection(program, reason, now)
            cause = REJECTION_CAUSES.get(reason, "the fleet is overloaded")
            message = f"{cause}, so program {program.program_id!r} was not admitted"
            raise RequestError("program_rejected", message, retry_after_s)
        self._counters.programs_admitted += 1
        self._statistics.record_admission(program, now)

    def _admit_further_call(self, call: OpenCall, now: float) -> None:
        program, prompt_tokens = call.program, call.prompt_tokens or call.known_prompt_tokens
        if (retry_after_s := self._policy.check_call(program, prompt_tokens, now)) is not None:
            message = (
                "the shard is at its limit on programs with an open call, so this call of program "
                f"{program.program_id!r} was not admitted; submit it again"
            )
            self._programs.renew_retention(program, now)
            raise RequestError("shard_at_capacity", message, retry_after_s)
        if not program.is_live:
            submission.reserve_snapshot(self._commits, program)
