"""The limit on programs whose calls only some engines can take.

Such a program takes its slots a second time, in equal parts from those engines alone. A backlog
for one adapter thus stays within the progress bound, and rejects no program of other engines.
"""

from collections import defaultdict

from plas.policy.contexts import ProgramState
from plas.policy.eligibility import NO_REQUIREMENT, Requirement
from plas.policy.engines import EngineLoad, EnginePool
from plas.policy.slots import BATCH_SLOT_SHARE, OUTPUT_ALLOWANCE, RestrictedLoad, count_slots
from plas.policy.views import OpenCall
from plas.protocol.settings import Limits


class RestrictedSlots:
    def __init__(self, pool: EnginePool, limits: Limits) -> None:
        self._pool = pool
        self._limits = limits
        self._used_counts: dict[tuple[Requirement, bool, str], float] = {}
        """By requirement, whether the programs are batch programs, and tenant."""
        self._index = pool.fast_index
        self._counts_by_engine: dict[tuple[EngineLoad, bool], float] = defaultdict(float)
        """The parts of `_used_counts` on the engines of `_index`, for each class."""

    def add_call(self, call: OpenCall, state: ProgramState) -> None:
        """Make the program take at least the slots of `call` on the engines that can run it."""
        if (requirement := self._get_requirement(call)) == NO_REQUIREMENT:
            return
        slot_count = count_slots(call.prompt_tokens + call.record.output_tokens)
        if (added_count := slot_count - state.restricted_slots.get(requirement, 0.0)) > 0:
            state.restricted_slots[requirement] = slot_count
            self._add_slots(requirement, state, added_count)

    def remove_program(self, state: ProgramState) -> None:
        while state.restricted_slots:
            requirement, slot_count = state.restricted_slots.popitem()
            self._add_slots(requirement, state, -slot_count)

    def has_slots(self, call: OpenCall, free_slot_ratio: float) -> bool:
        """A tenant may use `free_slot_ratio` slots for each free one, as in `ActiveSlots`."""
        requirement = self._get_requirement(call)
        if not self._used_counts or (group := self._get_engines(requirement)) is None:
            return True
        state, tokens = call.member.policy_state, call.prompt_tokens or call.known_prompt_tokens
        held_count = state.restricted_slots.get(requirement) if type(state) is ProgramState else 0
        if held_count and held_count >= count_slots(tokens):
            return True
        is_batch, counts = call.program.record.is_batch, self._counts_by_engine
        limit = self._limits.active_programs_per_engine * sum(load.fraction for load in group)
        limit *= BATCH_SLOT_SHARE if is_batch else 1
        free_count = limit - len(group) * max(counts[load, is_batch] for load in group)
        own_count = self._used_counts.get((requirement, is_batch, call.program.tenant), 0.0)
        return own_count < free_slot_ratio * free_count

    def compute_load(self) -> RestrictedLoad:
        index, limits = self._pool.fast_index, self._limits
        if index.is_uniform(limits.context_tokens):
            return RestrictedLoad()
        self._apply_index()
        counts, loads = self._counts_by_engine, index.list_specialized_engines()
        allowance = OUTPUT_ALLOWANCE * limits.active_programs_per_engine
        limit = limits.active_programs_per_engine + allowance
        last_call_count = count_slots(limits.context_tokens)
        return RestrictedLoad(
            max(
                (limit + last_call_count * x.handle.share.shard_count) / x.spec.speed for x in loads
            ),
            max(
                (allowance + (counts[x, False] + counts[x, True]) / x.fraction) / x.spec.speed
                for x in loads
            ),
        )

    def _get_requirement(self, call: OpenCall) -> Requirement:
        """A call that has failed on some engines is admitted already, and takes no more slots."""
        requirement = self._pool.index.get_requirement(call)
        if requirement is NO_REQUIREMENT:
            return requirement
        return requirement._replace(overflowed_engines=(), avoided_engines=())

    def _get_engines(self, requirement: Requirement) -> list[EngineLoad] | None:
        """Return None if all engines meet `requirement`."""
        self._apply_index()
        group = self._index.get_group(requirement)
        return None if group is self._index.all else group.engines

    def _add_slots(self, requirement: Requirement, state: ProgramState, slot_count: float) -> None:
        self._divide_slots(requirement, state.is_batch, slot_count)
        key = requirement, state.is_batch, state.tenant.name
        if used_count := self._used_counts.pop(key, 0.0) + slot_count:
            self._used_counts[key] = used_count

    def _divide_slots(self, requirement: Requirement, is_batch: bool, slot_count: float) -> None:
        loads = self._get_engines(requirement) or []
        for load in loads:
            self._counts_by_engine[load, is_batch] += slot_count / len(loads)

    def _apply_index(self) -> None:
        if self._index is not self._pool.fast_index:
            self._index = self._pool.fast_index
            self._counts_by_engine.clear()
            for (requirement, is_batch, _), slot_count in self._used_counts.items():
                self._divide_slots(requirement, is_batch, slot_count)
