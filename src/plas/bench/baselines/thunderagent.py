"""`thunderagent` and `thunderagent-merged`: pause programs until the rest fit in the cache."""

import math
from operator import attrgetter
from typing import Annotated, Literal

import msgspec

from plas.bench.baselines.working_set import (
    Context,
    WorkingSet,
    WorkingSetPolicy,
    get_context,
    resize_context,
)
from plas.engine.simulated.policies.fcfs import read_parameters
from plas.policy.interface import Dispatcher
from plas.policy.views import EngineHandle, OpenCall, PoolMember, Program
from plas.protocol.engines import Finished
from plas.protocol.settings import Limits, PolicySettings, PositiveFloat

_get_tokens = attrgetter("tokens")


Decay = Annotated[float, msgspec.Meta(ge=0, le=1)]
Weight = Annotated[float, msgspec.Meta(ge=0)]


class ThunderAgentParameters(msgspec.Struct, frozen=True):
    """Tuned in journal/baselines.md. The first four are published as 5, 1, 0.5 and 1."""

    interval_s: PositiveFloat = 0.1
    cache_share: PositiveFloat = 0.72
    """The share of an engine's cache that counts as its capacity."""
    idle_decay: Decay = 0.75
    """When resuming, a program in a tool for t seconds counts as its context times this ** t."""
    acting_token_weight: Weight = 0.0
    """That factor when pausing, and also when resuming if `idle_decay` is 1."""
    force_resume_s: PositiveFloat = 1800.0


class MergedParameters(ThunderAgentParameters, frozen=True):
    interval_s: PositiveFloat = 0.5
    cache_share: PositiveFloat = 0.8
    idle_decay: Decay = 1.0
    acting_token_weight: Weight = 0.8
    pause_order: Literal["smallest", "largest"] = "smallest"
    """Which context is paused first.

    With `largest` and retuning, short programs' p99 slowdown is a fifth lower. It is off because
    this baseline is defined with ThunderAgent's order; turn it on to compare with the strongest
    known working-set policy. See journal/baselines.md.
    """


class ThunderAgentPolicy(WorkingSetPolicy):
    parameters_type = ThunderAgentParameters
    _pauses_largest_first = False

    def __init__(self, settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> None:
        self._parameters = read_parameters(settings, self.parameters_type)
        super().__init__(settings, limits, dispatcher, self._parameters.cache_share)
        self._paused: dict[Context, None] = {}
        """The global queue: new programs, and paused ones with or without a waiting call."""
        self._next_pass_at = -math.inf

    def remove_program(self, program: Program, member: PoolMember, now: float) -> None:
        self._paused.pop(get_context(member), None)
        super().remove_program(program, member, now)

    def release_call(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished | None, now: float
    ) -> None:
        super().release_call(call, engine, report, now)
        context = get_context(call.member)
        if context.is_marked and not context.running_count:
            self._pause_program(context)

    def schedule(self, now: float) -> None:
        super().schedule(now)
        if now < self._next_pass_at or not self._working_sets:
            return
        interval_s = self._parameters.interval_s
        self._next_pass_at = (now // interval_s + 1) * interval_s
        if self._paused:
            self._resume_programs(now)
        for working_set in self._working_sets.values():
            if self._count_free_tokens(working_set) < 0:
                self._pause_programs(working_set)

    def _route_call(self, call: OpenCall, now: float) -> None:
        context = get_context(call.member)
        resize_context(context, call)
        if context.working_set is None and context not in self._paused:
            self._restore_assignment(context)
        if context.working_set is not None:
            self._start_call(call, context.working_set, now)
            return
        context.waiting_calls.append(call)
        if not self._paused:
            emptiest = max(self._working_sets.values(), key=self._count_free_tokens)
            if self._count_free_tokens(emptiest) >= context.tokens:
                self._resume_program(context, emptiest, now)
                return
        self._paused[context] = None

    def _group_paused(self) -> list[list[Context]]:
        """Return the queue in groups, in the order in which they are resumed."""
        waiting = [context for context in self._paused if context.waiting_calls]
        return [
            [context for context in waiting if context.member.last_engine],
            [context for context in waiting if not context.member.last_engine],
            [context for context in self._paused if not context.waiting_calls],
        ]

    def _resume_programs(self, now: float) -> None:
        overdue_before = now - self._parameters.force_resume_s
        for context in [
            context
            for context in self._paused
            if context.waiting_calls and context.waiting_calls[0].wait_started_at <= overdue_before
        ]:
            self._resume_program(context, self._find_emptiest(), now)
        free_tokens = {
            item: self._count_resumable_tokens(item, now) for item in self._working_sets.values()
        }
        total_free_tokens = sum(tokens for tokens in free_tokens.values() if tokens > 0)
        chosen = []
        for group in self._group_paused():
            for context in sorted(group, key=_get_tokens):
                if context.tokens > total_free_tokens:
                    break
                total_free_tokens -= context.tokens
                chosen.append(context)
        for context in sorted(chosen, key=_get_tokens, reverse=True):
            working_set = max(free_tokens, key=free_tokens.__getitem__)
            if context.tokens <= free_tokens[working_set]:
                earlier_free_tokens = working_set.free_tokens
                self._resume_program(context, working_set, now)
                free_tokens[working_set] -= earlier_free_tokens - working_set.free_tokens

    def _count_free_tokens(self, working_set: WorkingSet) -> float:
        weight = self._parameters.acting_token_weight
        if weight == 1:
            return working_set.free_tokens
        idle_tokens = sum(item.tokens for item in working_set.contexts if not item.running_count)
        return working_set.free_tokens + (1 - weight) * idle_tokens

    def _count_resumable_tokens(self, working_set: WorkingSet, now: float) -> float:
        decay = self._parameters.idle_decay
        if decay == 1:
            return self._count_free_tokens(working_set)
        return working_set.free_tokens + sum(
            context.tokens * (1 - math.pow(decay, now - context.idle_since))
            for context in working_set.contexts
            if not context.running_count
        )

    def _resume_program(self, context: Context, working_set: WorkingSet, now: float) -> None:
        self._paused.pop(context, None)
        working_set.add_context(context)
        calls, context.waiting_calls = context.waiting_calls, []
        for call in calls:
            self._start_call(call, working_set, now)

    def _pause_programs(self, working_set: WorkingSet) -> None:
        """Pause programs that are in a tool, then mark running ones, each in order of size."""
        contexts = sorted(working_set.contexts, key=_get_tokens, reverse=self._pauses_largest_first)
        contexts.sort(key=lambda context: context.running_count > 0)
        marked_tokens = sum(context.tokens for context in contexts if context.is_marked)
        for context in contexts:
            if self._count_free_tokens(working_set) + marked_tokens >= 0:
                return
            if not context.running_count:
                self._pause_program(context)
            elif not context.is_marked:
                context.is_marked = True
                marked_tokens += context.tokens

    def _pause_program(self, context: Context) -> None:
        assert context.working_set is not None
        context.working_set.remove_context(context)
        self._paused[context] = None


class MergedThunderAgentPolicy(ThunderAgentPolicy):
    """An unpublished, stronger variant. It needs engines that can free a program's context."""

    parameters_type = MergedParameters
    releases_finished_contexts = True

    def __init__(self, settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> None:
        super().__init__(settings, limits, dispatcher)
        pause_order = read_parameters(settings, MergedParameters).pause_order
        self._pauses_largest_first = pause_order == "largest"

    def _group_paused(self) -> list[list[Context]]:
        returning, new, idle = super()._group_paused()
        return [returning + new, idle]

    def _pause_program(self, context: Context) -> None:
        self._release_context(context)
        super()._pause_program(context)
