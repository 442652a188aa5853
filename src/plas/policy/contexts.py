"""Where a program's contexts are cached, and which of them count as load."""

import math
from collections import OrderedDict

import msgspec

from plas.policy.eligibility import Requirement
from plas.policy.engines import EngineLoad, EnginePool, get_context_limit
from plas.policy.prefix_index import list_prefix_parts
from plas.policy.priority import BranchTimes
from plas.policy.tenants import Tenant
from plas.policy.views import OpenCall, PoolMember, Program
from plas.protocol.engines import Finished
from plas.protocol.priority import SPARE_CLASSES, PriorityClass
from plas.protocol.segments import SEGMENT_BYTES

MAX_BRANCH_COUNT = 128
"""This many recent branches of a program are remembered."""
MAX_RETURN_SHARE = 0.2
"""Abandoned contexts are released only while programs return to fewer than this share of them."""
FIRST_PROMPTS_PER_ENGINE = 1024
PROMPT_END_BYTES = 2 * SEGMENT_BYTES
"""A program's first prompt is recognized by its last two messages."""


class Branch(msgspec.Struct, gc=False):
    """A chain of calls that each extend the previous one, as of the end of its latest call."""

    load: EngineLoad
    prompt_size: int
    """The bytes of the latest call's `OpenCall.prompt`."""
    started_at: float
    ended_at: float
    delay_s: float
    """How much longer its calls took than they would have alone."""


class ProgramState(msgspec.Struct, gc=False, eq=False):
    """A `PoolMember.policy_state`."""

    tenant: Tenant
    counted_service_us: int
    counted_total_us: int
    """The service in this model, and in all models, that the measurements include."""
    is_batch: bool = False
    is_in_majority: bool = False
    """Whether its tenant was starting a large part of all programs when it arrived."""
    loads: list[EngineLoad] = []
    """The engines that hold one of its contexts, as far as they have reported."""
    last_load: EngineLoad | None = None
    server_hosts: tuple[int, ...] = ()
    """The `incarnation` of each host of real servers that has received the text of its prompts."""
    branches: dict[str, Branch] = {}
    """The recent branches, by the ID of their latest call."""
    call_count: int = 0
    """Its queued and bound calls."""
    bound_count: int = 0
    held_call_count: int = 0
    """Its runnable calls that have slots, and that the shard has not queued yet."""
    max_slot_count: float = 1.0
    """The slots of its largest context since it last had no open call."""
    restricted_slots: dict[Requirement, float] = {}
    """The same for each kind of call that only some engines can take, while it has a call."""
    young_counted_at: float = -math.inf
    """When it was last added to its tenant's `young_program_count`."""
    promoted_at: float = -math.inf
    promotion_queued_at: float = -math.inf
    """When one of its calls last entered the promotion queue."""
    next_promotion_at: float = -math.inf
    abandoned_call_id: str = ""
    """The latest call whose context the program has abandoned."""
    prefix: bytes = b""
    """Its first prompt without the last message, which later programs can share."""
    first_prompt: bytes = b""
    first_prompt_parts: list[tuple[int, int, int]] = []
    """The prompt that began its latest conversation, and its `list_prefix_parts`."""
    extends_predecessor: bool = False
    """Whether its first prompt contains that of an earlier program, as a whole history does."""
    idle_binding: "Binding | None" = None
    """That of its last call, while the context still counts as load."""
    context_tokens: int = 0
    """The prompt of its latest bound call, until another model continues that conversation."""
    held_tokens: int = 0
    """The `context_tokens` that other models had cached when its latest call arrived."""

    def has_slots(self) -> bool:
        return self.call_count + self.held_call_count > 0

    def deactivate(self) -> None:
        """Stop counting its idle context as load."""
        if (binding := self.idle_binding) is not None:
            self.idle_binding = None
            shared_tokens = binding.count_prefixes(-1)
            binding.load.add_tokens(shared_tokens - binding.tokens, binding.priority_class)

    def predict_open_service_us(self) -> float:
        """Return the expected service of all open calls but one.

        A fan-out would otherwise run all of its calls at the priority of the first.
        """
        return max(self.call_count - 1, 0) * self.tenant.call_us

    def find_branch(self, call: OpenCall) -> Branch | None:
        """Return the branch that `call` extends."""
        return self.branches.get(call.record.parent or "")

    def measure_branch(self, call: OpenCall, now: float) -> BranchTimes | None:
        """Return the time alone and the delay of the branch of the waiting `call`, if known."""
        waited_s = now - call.runnable_at
        if not call.parent_tokens:
            return 0.0, waited_s
        if (branch := self.find_branch(call)) is None:
            return None
        return call.runnable_at - branch.started_at - branch.delay_s, branch.delay_s + waited_s


class Binding(msgspec.Struct, gc=False):
    """A bound call's `policy_state`."""

    load: EngineLoad
    tokens: int
    priority_class: PriorityClass
    deadline_weight: float
    prefill_us: int
    output_tokens: int
    """Its expected output."""
    prefix_parts: list[tuple[int, int, int]] = []
    """Those of its idle context that other idle contexts can have too."""

    def count_prefixes(self, change: int) -> int:
        """Add its `prefix_parts` to its engine, or remove them if `change` is -1.

        Return the tokens of those that another idle context there has.
        """
        counts, shared_tokens = self.load.idle_prefix_counts, 0
        for prefix_hash, start_tokens, end_tokens in self.prefix_parts:
            previous_count = counts.pop(key := (prefix_hash, self.priority_class), 0)
            if count := previous_count + change:
                counts[key] = count
            if count and previous_count:
                shared_tokens += end_tokens - start_tokens
        return shared_tokens


def get_program_state(member: PoolMember) -> ProgramState:
    assert isinstance(member.policy_state, ProgramState)
    return member.policy_state


def get_binding(call: OpenCall) -> Binding:
    assert isinstance(call.policy_state, Binding)
    return call.policy_state


def leave_other_models(call: OpenCall) -> int:
    """Return the tokens that other models cache for the program, while it waits for `call`.

    They no longer count as load there. A pause that includes a call is several times as long as one
    for a tool, and counting it would leave those engines with short batches.
    """
    held_tokens = 0
    for member in call.program.members.values():
        if member is not call.member and isinstance(state := member.policy_state, ProgramState):
            state.deactivate()
            if state.find_branch(call) is not None:
                state.context_tokens = 0
            held_tokens += state.context_tokens if state.loads else 0
    return held_tokens


def predict_output_tokens(call: OpenCall) -> int:
    tenant = get_program_state(call.member).tenant
    return min(int(tenant.output_tokens), call.record.sampling.max_tokens)


def _extend_branch(
    state: ProgramState, call: OpenCall, load: EngineLoad, report: Finished | None, now: float
) -> None:
    branches, delay_s = state.branches, now - call.runnable_at
    if report is not None:
        overhead_s = load.spec.cost_model.step_overhead_s * report.decode_tokens
        delay_s = max(delay_s - report.service_us / 1e6 - overhead_s, 0.0)
    started_at = call.runnable_at
    if (parent := branches.pop(call.record.parent or "", None)) is not None:
        started_at, delay_s = parent.started_at, parent.delay_s + delay_s
    elif call.parent_tokens:  # A sibling has extended the parent, or the branch was forgotten.
        started_at, delay_s = call.program.record.admitted_at, call.program.record.delay_s
    branches[call.record.call_id] = Branch(load, len(call.prompt), started_at, now, delay_s)
    if len(branches) > MAX_BRANCH_COUNT:
        del branches[next(iter(branches))]


def _has_cached_context(report: Finished) -> bool:
    """A prompt that its engine has rejected, or has not started, takes no cache."""
    has_started = report.prefill_tokens or report.cached_tokens or report.decode_tokens
    return report.outcome == "completed" or (report.outcome != "failed" and has_started > 0)


def _discount_shared_tokens(
    call: OpenCall, state: ProgramState, binding: Binding, report: Finished | None
) -> None:
    """Count only those tokens of an idle context that no other context on its engine has."""
    found_tokens = 0
    if report is not None and not call.parent_tokens:
        # What it has found in the cache belongs to other programs too.
        found_tokens = min(max(report.cached_tokens, report.shared_tokens), binding.tokens)
        if binding.priority_class in SPARE_CLASSES:
            found_tokens = binding.tokens  # Most of these programs make no further call.
    if not (state.first_prompt and call.prompt.startswith(state.first_prompt)):
        state.first_prompt, state.first_prompt_parts = call.prompt, list_prefix_parts(call.prompt)
    binding.prefix_parts = [
        part
        for part in state.first_prompt_parts
        if found_tokens <= part[1] and part[2] <= binding.tokens
    ]
    binding.tokens -= found_tokens
    binding.load.add_tokens(-found_tokens - binding.count_prefixes(1), binding.priority_class)


class _ReturnRate:
    """Measures how often contexts that seemed abandoned are needed again."""

    def __init__(self) -> None:
        self.return_count = 0.0
        self._abandon_count = 0.0

    def abandon_contexts(self, state: ProgramState) -> list[EngineLoad]:
        """Return the engines that should release the contexts of the program with `state`."""
        self._abandon_count += 1
        return state.loads if self.return_count < MAX_RETURN_SHARE * self._abandon_count else []

    def decay_counts(self, decay: float) -> None:
        self.return_count *= decay
        self._abandon_count *= decay


class ContextTracker:
    """This is soft state: a wrong entry costs one recompute, which corrects it."""

    def __init__(self, pool: EnginePool) -> None:
        self._states: dict[tuple[str, str], ProgramState] = {}
        self._pool = pool
        self.idle_grace_s = 0.0
        self._idle: OrderedDict[ProgramState, float] = OrderedDict()
        """When each `idle_binding` expires."""
        self._branch_returns = _ReturnRate()
        self._successors = _ReturnRate()
        self._first_prompt_ends: OrderedDict[bytes, None] = OrderedDict()

    def add_program(self, program: Program, member: PoolMember, tenant: Tenant) -> None:
        counted_total_us = program.record.attained_service_us if member.service_us else 0
        member.policy_state = state = ProgramState(
            tenant, member.service_us, counted_total_us, program.record.is_batch
        )
        self._states[member.tenant, member.program_id] = state

    def record_first_call(self, call: OpenCall, state: ProgramState) -> None:
        """A successor counts as a return only if it needs more than its predecessor's `prefix`."""
        prompt, ends = call.prompt, self._first_prompt_ends
        state.prefix = prompt[:-SEGMENT_BYTES]
        if call.member.last_engine and not call.member.service_us:
            starts = range(0, len(prompt), SEGMENT_BYTES)
            state.extends_predecessor = any(
                prompt[i : i + PROMPT_END_BYTES] in ends for i in starts
            )
            self._successors.return_count += state.extends_predecessor
        ends[prompt[-PROMPT_END_BYTES:]] = None
        if len(ends) > FIRST_PROMPTS_PER_ENGINE * len(self._pool.loads):
            ends.popitem(last=False)

    def remove_program(self, program: Program, member: PoolMember) -> list[EngineLoad]:
        """Return the engines that should release the contexts of `member`."""
        state = self._states.pop((member.tenant, member.program_id))
        member.policy_state = None
        self.deactivate(state)
        return self._successors.abandon_contexts(state) if program.record.has_ended else state.loads

    def find_cached_engine(self, call: OpenCall, state: ProgramState) -> EngineLoad | None:
        if state.last_load is None:
            # The program is a successor, has been idle, or was served by the shard's last owner.
            return self._pool.by_name.get(call.member.last_engine)
        if not call.parent_tokens:
            return None
        load = branch.load if (branch := state.find_branch(call)) else state.last_load
        if load.is_usable and load in state.loads:
            return load
        # A sibling that is running has restored the parent's context.
        load = state.last_load
        return load if state.bound_count and load.is_usable else None

    def abandon_contexts(self, state: ProgramState) -> list[EngineLoad]:
        """Return the engines that can evict whatever the program's only open call does not extend.

        That is right after a compaction or a fan-out, and wrong for the caller of a subagent, so it
        stops while programs often return to such contexts.
        """
        state.abandoned_call_id = next(reversed(state.branches))
        return self._branch_returns.abandon_contexts(state)

    def decay_counts(self, decay: float) -> None:
        self._branch_returns.decay_counts(decay)
        self._successors.decay_counts(decay)

    def bind_call(
        self,
        call: OpenCall,
        load: EngineLoad,
        priority_class: PriorityClass,
        deadline_weight: float = 0.0,
        prefill_us: int = 0,
    ) -> None:
        state = get_program_state(call.member)
        if call.record.parent == state.abandoned_call_id:
            state.abandoned_call_id = ""
            self._branch_returns.return_count += 1
        state.bound_count += 1
        state.last_load = load
        if load.spec.is_server and load.handle.incarnation not in state.server_hosts:
            state.server_hosts += (load.handle.incarnation,)
        if load not in state.loads:
            state.loads.append(load)
        load.calls[call] = None
        tokens = state.context_tokens = min(call.prompt_tokens, get_context_limit(load.spec))
        state.tenant.bound_tokens += tokens
        if not call.parent_tokens:
            prefill_us = 0  # Its estimate ignores a cached prefix, which can be most of the prompt.
        state.tenant.waiting_us += prefill_us
        state.tenant.recent_us += state.tenant.call_us
        load.add_calls(1, priority_class)
        load.deadline_weight += deadline_weight
        load.add_tokens(tokens, priority_class)
        output_tokens = predict_output_tokens(call)
        state.tenant.bound_output_tokens += output_tokens
        load.spare_output_tokens += output_tokens * (priority_class in SPARE_CLASSES)
        call.policy_state = Binding(
            load, tokens, priority_class, deadline_weight, prefill_us, output_tokens
        )

    def release_call(
        self, call: OpenCall, state: ProgramState, report: Finished | None, now: float
    ) -> EngineLoad:
        """Unbind `call`. The context of a program's last call stays active for `idle_grace_s`."""
        binding = get_binding(call)
        call.policy_state = None
        state.bound_count -= 1
        state.tenant.bound_tokens -= binding.tokens
        state.tenant.waiting_us -= binding.prefill_us
        load = binding.load
        del load.calls[call]
        load.advance_slack(now)
        load.slack.remove_call(call)
        load.add_calls(-1, binding.priority_class)
        load.deadline_weight -= binding.deadline_weight
        state.tenant.bound_output_tokens -= binding.output_tokens
        if binding.priority_class in SPARE_CLASSES:
            load.spare_output_tokens -= binding.output_tokens
        _extend_branch(state, call, load, report, now)
        if state.bound_count or (report is not None and not _has_cached_context(report)):
            load.add_tokens(-binding.tokens, binding.priority_class)
        else:
            self.deactivate(state)
            _discount_shared_tokens(call, state, binding, report)
            state.idle_binding, self._idle[state] = binding, now + self.idle_grace_s
        return load

    def record_eviction(self, load: EngineLoad, owner: tuple[str, str]) -> None:
        state = self._states.get(owner)
        # With a call bound, the report can be older than that call's recompute.
        if state is not None and not state.bound_count and load in state.loads:
            state.loads.remove(load)
            if load is state.last_load:
                self.deactivate(state)

    def deactivate(self, state: ProgramState) -> None:
        if self._idle.pop(state, None) is not None:
            state.deactivate()

    def expire_idle(self, now: float) -> None:
        while self._idle:
            state, expires_at = next(iter(self._idle.items()))
            if expires_at > now:
                return
            self.deactivate(state)
