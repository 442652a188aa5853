"""Finds the inferred program that a stock client's request continues.

An alias is a session's key, or a reply of the program together with the message before it. The
next owner restores the aliases of live programs from the log, and an idle program's last reply has
a row in the call index. A missing alias only starts a program.
"""

from collections import OrderedDict
from itertools import islice

import msgspec

from plas.protocol.call_keys import build_call_keys, compute_alias_digest
from plas.protocol.calls import ProgramRequest, Submit
from plas.protocol.routing import SESSION_SEPARATOR, get_session_hash
from plas.protocol.segments import SEGMENT_BYTES
from plas.scheduler.state.entities import Program
from plas.scheduler.state.history import iterate_newest_first
from plas.scheduler.state.records import CallSummary

MAX_ALIAS_COUNT = 50_000
RESTORED_REPLY_COUNT = 8
MAX_CONTINUATION_COUNT = 8
"""A fan-out continues one reply a few times. Any further requests quote it as an example."""


class AliasTarget(msgspec.Struct, gc=False):
    program_key: str
    last_engines: dict[str, str]
    """By model, the engine that probably caches the context, which a successor inherits."""
    expects_calls: bool
    continuation_count: int = 0
    is_stored: bool = False
    """It is from the call index, whose row does not count continuations."""


def list_aliases(program: Program) -> list[bytes]:
    """Return the aliases that the next owner of the inferred `program` registers."""
    if program.record.session_alias:
        return [program.record.session_alias]
    summaries = islice(iterate_newest_first(program), RESTORED_REPLY_COUNT)
    return [_build_reply_alias(item) for item in summaries if item.status == "completed"]


def list_idle_digests(program: Program) -> list[bytes]:
    """Return the digests under which the call index has `program` once it has left memory."""
    record = program.record
    if record.session_alias or not (record.is_inferred and program.expects_calls()):
        return []
    return list(map(compute_alias_digest, list_aliases(program)[:1]))


def _build_reply_alias(summary: CallSummary) -> bytes:
    return summary.segments[-SEGMENT_BYTES:] + summary.output_segment


class Aliases:
    def __init__(self) -> None:
        self._targets: OrderedDict[tuple[str, bytes], list[AliasTarget]] = OrderedDict()
        """By tenant and alias. The least recently registered alias is first."""
        self._target_count = 0
        self._consumed: OrderedDict[tuple[str, bytes], AliasTarget] = OrderedDict()
        """Recently continued replies. The other branches of a fan-out continue them too."""

    def register_session(self, program: Program) -> None:
        """Make `program` the only target of its `session_alias`."""
        self._pop_target(program.tenant, program.record.session_alias)
        self._register(program, program.record.session_alias)

    def inherit_engines(self, program: Program) -> None:
        """Give a new explicit program of a session the engines of that session's last result."""
        if session_hash := get_session_hash(program.program_id):
            program.record.session_alias = (SESSION_SEPARATOR + session_hash).encode()
            if target := self.find(program.tenant, program.record.session_alias):
                program.inherited_engines = target.last_engines

    def discard_session(self, program: Program) -> None:
        """Keep programs that start together, such as subagents, from inheriting one engine."""
        self._pop_target(program.tenant, program.record.session_alias)

    def register_reply(self, program: Program, prompt: bytes, output_segment: bytes) -> None:
        """Register an inferred program after a call with the segments `prompt` has completed."""
        if program.record.session_alias:
            self._refresh_session(program)
        else:
            self._register(program, prompt[-SEGMENT_BYTES:] + output_segment)

    def restore_program(self, program: Program, summaries: list[CallSummary]) -> None:
        """Register a program that has a new owner, with the replies that a branch can continue."""
        if program.record.session_alias:
            self._refresh_session(program)
            return
        for summary in summaries[-RESTORED_REPLY_COUNT:]:
            if summary.status == "completed" and (summary.digest or program.record.is_inferred):
                alias = _build_reply_alias(summary)
                self._register(program, alias)
                if program.open_calls or summary is not summaries[-1]:
                    self.consume(program.tenant, alias)

    def list_unknown_keys(self, program_key: str, request: ProgramRequest) -> list[bytes]:
        """Return the key in the call index of the request's reply alias, unless that is known."""
        if type(request) is not Submit or request.is_session_alias or not request.alias:
            return []
        if request.ignores_idle_program or self.find(request.tenant, request.alias):
            return []
        return build_call_keys(program_key, [compute_alias_digest(request.alias)])

    def restore_idle_program(self, request: Submit, program_key: str) -> None:
        """Register the program that the call index has for the alias of `request`."""
        target = AliasTarget(program_key, {}, expects_calls=True, is_stored=True)
        self._add_target(request.tenant, request.alias, target)

    def is_outdated(self, program: Program, request: Submit) -> bool:
        """Return whether only a row for an old reply has led `request` to the idle `program`.

        A row never changes, so a few-shot example could otherwise join its program for ever.
        """
        if not request.ignores_idle_program or program.is_live:
            return False
        target = self.find(request.tenant, request.alias)
        if not (target and target.is_stored and target.program_key == program.key):
            return False
        return request.alias not in list_aliases(program)

    def find(self, tenant: str, alias: bytes) -> AliasTarget | None:
        """Return the most recently registered target of `alias`, or else the last consumed one."""
        targets = self._targets.get((tenant, alias))
        return targets[-1] if targets else self._consumed.get((tenant, alias))

    def consume(self, tenant: str, alias: bytes) -> None:
        """Let `find` return the next target, so that programs with equal replies stay apart."""
        target = self._pop_target(tenant, alias) or self._consumed.pop((tenant, alias), None)
        if target is None:
            return
        target.continuation_count += 1
        if target.continuation_count < MAX_CONTINUATION_COUNT:
            self._consumed[tenant, alias] = target
            if len(self._consumed) > MAX_ALIAS_COUNT:
                self._consumed.popitem(last=False)

    def _refresh_session(self, program: Program) -> None:
        """Register `program` unless a later turn has replaced it.

        A call of an earlier turn, such as a background subagent's, can complete at any time.
        """
        target = self.find(program.tenant, program.record.session_alias)
        is_own = target is None or target.program_key == program.key
        if is_own or (program.expects_calls() and target and not target.expects_calls):
            self.register_session(program)

    def _pop_target(self, tenant: str, alias: bytes) -> AliasTarget | None:
        targets = self._targets.get((tenant, alias))
        if not targets:
            return None
        self._target_count -= 1
        if len(targets) == 1:
            del self._targets[tenant, alias]
        return targets.pop()

    def _register(self, program: Program, alias: bytes) -> None:
        engines = {model: member.last_engine for model, member in program.members.items()}
        target = AliasTarget(program.key, engines, program.expects_calls())
        self._add_target(program.tenant, alias, target)

    def _add_target(self, tenant: str, alias: bytes, target: AliasTarget) -> None:
        key = (tenant, alias)
        self._targets.setdefault(key, []).append(target)
        self._targets.move_to_end(key)
        self._target_count += 1
        if self._target_count > MAX_ALIAS_COUNT:
            self._pop_target(*next(iter(self._targets)))
