"""Where a program's contexts are cached, and which of them count as load."""

import math
from collections import OrderedDict

import msgspec

from plas.policy.engines import EngineLoad, EnginePool
from plas.scheduler.state import OpenCall, Program

MAX_BRANCH_COUNT = 16
RETURN_WEIGHT = 0.02
"""Of one abandoned context in the moving average of returns."""
MAX_RETURN_SHARE = 0.2


class ProgramContexts(msgspec.Struct, gc=False, eq=False):
    """A program's `policy_state`."""

    loads: list[EngineLoad] = []
    """The engines that hold one of its contexts, as far as they have reported."""
    last_load: EngineLoad | None = None
    branch_loads: dict[str, EngineLoad] = {}
    """The engine of the last call of each recent branch, by call ID."""
    bound_count: int = 0
    served_at: float = -math.inf
    """Its latest turn in the queue, or the end of its latest attempt if that completed."""
    abandoned_call_id: str = ""
    """The latest call whose context the program has abandoned."""


class Binding(msgspec.Struct, gc=False):
    """A bound call's `policy_state`."""

    load: EngineLoad
    tokens: int
    is_young: bool
    urgency: float
    expires_at: float = 0.0


class ContextTracker:
    """Soft state: a wrong entry costs one recompute, which corrects it."""

    def __init__(self, pool: EnginePool, idle_grace_s: float) -> None:
        self.programs: dict[tuple[str, str], ProgramContexts] = {}
        self._pool = pool
        self._idle_grace_s = idle_grace_s
        self._idle: OrderedDict[ProgramContexts, Binding] = OrderedDict()
        self._return_share = 0.0
        """Of abandoned contexts, those that a later call has extended."""

    def add_program(self, program: Program) -> None:
        program.policy_state = self.programs[program.tenant, program.program_id] = ProgramContexts()

    def remove_program(self, program: Program) -> list[EngineLoad]:
        """Return the engines that hold its contexts."""
        contexts = self.programs.pop((program.tenant, program.program_id))
        program.policy_state = None
        self.deactivate(contexts)
        return contexts.loads

    def find_cached_engine(self, call: OpenCall) -> EngineLoad | None:
        if not call.parent_tokens:
            return None
        contexts: ProgramContexts = call.program.policy_state
        if contexts.last_load is None:
            # The program was served by an earlier owner of the shard, or has been idle.
            return self._pool.by_name.get(call.program.last_engine)
        load = contexts.branch_loads.get(call.record.parent or "", contexts.last_load)
        if load.is_usable and load in contexts.loads:
            return load
        # A sibling that is running has restored the parent's context.
        load = contexts.last_load
        return load if contexts.bound_count and load.is_usable else None

    def abandon_contexts(self, program: Program) -> list[EngineLoad]:
        """Return the engines that can evict whatever the program's only open call does not extend.

        That is right after a compaction or a fan-out, and wrong for the caller of a subagent, so it
        stops while programs often return to such contexts.
        """
        contexts: ProgramContexts = program.policy_state
        contexts.abandoned_call_id = next(reversed(program.history))
        self._return_share *= 1 - RETURN_WEIGHT
        return contexts.loads if self._return_share < MAX_RETURN_SHARE else []

    def bind_call(self, call: OpenCall, load: EngineLoad, is_young: bool, urgency: float) -> None:
        contexts: ProgramContexts = call.program.policy_state
        if call.record.parent == contexts.abandoned_call_id:
            contexts.abandoned_call_id = ""
            self._return_share += RETURN_WEIGHT
        contexts.bound_count += 1
        contexts.last_load = load
        if load not in contexts.loads:
            contexts.loads.append(load)
        load.add_contexts(1, call.prompt_tokens, is_young)
        load.urgency += urgency
        call.policy_state = Binding(load, call.prompt_tokens, is_young, urgency)

    def release_call(self, call: OpenCall, now: float) -> None:
        """The context of the program's last bound call stays active for `idle_grace_s`."""
        contexts: ProgramContexts = call.program.policy_state
        binding: Binding = call.policy_state
        call.policy_state = None
        contexts.bound_count -= 1
        binding.load.urgency -= binding.urgency
        branch_loads = contexts.branch_loads
        branch_loads.pop(call.record.parent or "", None)
        branch_loads[call.record.call_id] = binding.load
        if len(branch_loads) > MAX_BRANCH_COUNT:
            del branch_loads[next(iter(branch_loads))]
        self.deactivate(contexts)
        binding.expires_at = now + self._idle_grace_s
        self._idle[contexts] = binding
        if contexts.bound_count:
            self.deactivate(contexts)

    def record_eviction(self, load: EngineLoad, owner: tuple[str, str]) -> None:
        contexts = self.programs.get(owner)
        # With a call bound, the report can be older than that call's recompute.
        if contexts is not None and not contexts.bound_count and load in contexts.loads:
            contexts.loads.remove(load)
            if load is contexts.last_load:
                self.deactivate(contexts)

    def deactivate(self, contexts: ProgramContexts) -> None:
        if (binding := self._idle.pop(contexts, None)) is not None:
            binding.load.add_contexts(-1, -binding.tokens, binding.is_young)

    def expire_idle(self, now: float) -> None:
        while self._idle:
            contexts, binding = next(iter(self._idle.items()))
            if binding.expires_at > now:
                return
            self.deactivate(contexts)
