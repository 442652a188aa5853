"""Assigns programs to engines, and counts the context tokens of each engine's programs."""

from operator import attrgetter

import msgspec

from plas.bench.baselines.base import BaselinePolicy
from plas.policy.interface import Dispatcher
from plas.policy.views import EngineHandle, OpenCall, PoolMember, Program
from plas.protocol.engines import Finished, ReleaseContext
from plas.protocol.segments import SEGMENT_BYTES, count_tokens
from plas.protocol.settings import Limits, PolicySettings

RESERVED_TOKENS_PER_PROGRAM = 100
MAX_SHARED_SEGMENTS = 3


class Context(msgspec.Struct, gc=False, eq=False):
    """A program's latest context. It counts whether the program is in a call or in a tool."""

    member: PoolMember
    idle_since: float
    tokens: int = RESERVED_TOKENS_PER_PROGRAM
    prefixes: tuple[tuple[bytes, int], ...] | None = None
    """Each leading part of its first prompt, with the tokens that the part's last message adds."""
    working_set: "WorkingSet | None" = None
    running_count: int = 0
    waiting_calls: list[OpenCall] = []
    is_marked: bool = False
    """Whether it is paused when its calls end."""


def get_context(member: PoolMember) -> Context:
    assert isinstance(member.policy_state, Context)
    return member.policy_state


class WorkingSet(msgspec.Struct, gc=False, eq=False):
    engine: EngineHandle
    capacity_tokens: float
    free_tokens: float
    """The capacity less the contexts, with shared prefixes counted once."""
    contexts: dict[Context, None] = {}
    prefix_ref_counts: dict[bytes, int] = {}

    def add_context(self, context: Context) -> None:
        context.working_set = self
        self.contexts[context] = None
        self.free_tokens -= context.tokens
        for prefix, tokens in context.prefixes or ():
            ref_count = self.prefix_ref_counts.get(prefix, 0)
            self.prefix_ref_counts[prefix] = ref_count + 1
            if ref_count:
                self.free_tokens += tokens

    def remove_context(self, context: Context) -> None:
        context.working_set, context.is_marked = None, False
        del self.contexts[context]
        self.free_tokens += context.tokens
        for prefix, tokens in context.prefixes or ():
            if ref_count := self.prefix_ref_counts.pop(prefix) - 1:
                self.prefix_ref_counts[prefix] = ref_count
                self.free_tokens -= tokens


get_free_tokens = attrgetter("free_tokens")


def resize_context(context: Context, call: OpenCall, output_tokens: int = 0) -> None:
    tokens = call.prompt_tokens + output_tokens + RESERVED_TOKENS_PER_PROGRAM
    if context.working_set is not None:
        context.working_set.free_tokens -= tokens - context.tokens
    context.tokens = tokens
    if context.prefixes is None:
        last_end = min(len(call.prompt) - SEGMENT_BYTES, MAX_SHARED_SEGMENTS * SEGMENT_BYTES)
        context.prefixes = tuple(
            (call.prompt[:end], count_tokens(call.prompt[end - SEGMENT_BYTES : end]))
            for end in range(SEGMENT_BYTES, last_end + 1, SEGMENT_BYTES)
        )


class WorkingSetPolicy(BaselinePolicy):
    releases_finished_contexts = False
    """Whether the engine is told to evict a finished program's context before any live one."""

    def __init__(
        self, settings: PolicySettings, limits: Limits, dispatcher: Dispatcher, cache_share: float
    ) -> None:
        super().__init__(settings, limits, dispatcher)
        self._cache_share = cache_share
        self._working_sets: dict[EngineHandle, WorkingSet] = {}

    def add_engine(self, engine: EngineHandle, now: float) -> None:
        super().add_engine(engine, now)
        capacity_tokens = round(self._cache_share * engine.spec.cache_tokens)
        self._working_sets[engine] = WorkingSet(engine, capacity_tokens, capacity_tokens)

    def remove_engine(self, engine: EngineHandle, now: float) -> None:
        super().remove_engine(engine, now)
        working_set = self._working_sets.pop(engine)
        for context in list(working_set.contexts):
            working_set.remove_context(context)

    def add_program(self, program: Program, member: PoolMember, now: float) -> None:
        super().add_program(program, member, now)
        member.policy_state = Context(member, now)

    def remove_program(self, program: Program, member: PoolMember, now: float) -> None:
        context = get_context(member)
        if context.working_set is not None:
            if self.releases_finished_contexts:
                self._release_context(context)
            context.working_set.remove_context(context)
        super().remove_program(program, member, now)

    def adopt_call(self, call: OpenCall, engine: EngineHandle, now: float) -> None:
        super().adopt_call(call, engine, now)
        context = get_context(call.member)
        context.running_count += 1
        resize_context(context, call)
        if context.working_set is None and not context.waiting_calls:
            self._restore_assignment(context)

    def release_call(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished | None, now: float
    ) -> None:
        super().release_call(call, engine, report, now)
        context = get_context(call.member)
        if engine is not None:
            context.running_count -= 1
            context.idle_since = now
            resize_context(context, call, report.decode_tokens if report else 0)
        elif call in context.waiting_calls:
            context.waiting_calls.remove(call)

    def _restore_assignment(self, context: Context) -> None:
        """Assign a program that was taken over, or was idle, to its last engine if that exists."""
        load = self._loads_by_name.get(context.member.last_engine)
        if load is not None:
            self._working_sets[load.handle].add_context(context)

    def _release_context(self, context: Context) -> None:
        assert context.working_set is not None
        engine, member = context.working_set.engine, context.member
        command = ReleaseContext(engine.spec.engine, member.tenant, member.program_id)
        self._dispatcher.send_command(engine, command)

    def _find_emptiest(self) -> WorkingSet:
        return max(self._working_sets.values(), key=get_free_tokens)

    def _start_call(self, call: OpenCall, working_set: WorkingSet, now: float) -> None:
        get_context(call.member).running_count += 1
        self._bind_call(call, working_set.engine, now)
