"""What the baselines share: the set of engines, and the calls bound to each."""

import math
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping
from operator import attrgetter

import msgspec

from plas.policy.eligibility import EngineIndex
from plas.policy.interface import Dispatcher, Rejection
from plas.policy.views import EngineHandle, OpenCall, PoolMember, Program
from plas.protocol.engines import EngineStatus, Finished
from plas.protocol.priority import BACKGROUND_PRIORITY, Priority
from plas.protocol.settings import Limits, PolicySettings, TenantSettings

PROGRAM_LIMIT_REJECTION = Rejection("active_programs", 10.0)


class EngineLoad(msgspec.Struct, gc=False, eq=False):
    handle: EngineHandle
    call_count: int = 0


get_call_count = attrgetter("call_count")


def _is_first_member(program: Program, member: PoolMember) -> bool:
    """A program counts once toward the limit on live programs, in the model of its first call."""
    return next(iter(program.members.values())) is member


class BaselinePolicy(ABC):
    """Rejects programs only at the cluster's own limit on live programs."""

    def __init__(self, settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> None:
        self._limits = limits
        self._dispatcher = dispatcher
        self._loads: dict[EngineHandle, EngineLoad] = {}
        self._loads_by_name: dict[str, EngineLoad] = {}
        """A restarted host adds an engine of the same name before the old one is removed."""
        self._index: EngineIndex[EngineHandle] | None = None
        """It is None after a change of the engines."""
        self._calls_without_engine: dict[OpenCall, None] = {}
        self._program_count = 0

    @abstractmethod
    def _route_call(self, call: OpenCall, now: float) -> None:
        """Bind or queue the call. There is at least one engine."""

    def add_engine(self, engine: EngineHandle, now: float) -> None:
        self._loads[engine] = self._loads_by_name[engine.spec.name] = EngineLoad(engine)
        self._index = None

    def remove_engine(self, engine: EngineHandle, now: float) -> None:
        self._index = None
        if self._loads.pop(engine) is self._loads_by_name.get(engine.spec.name):
            del self._loads_by_name[engine.spec.name]

    def update_engine(self, engine: EngineHandle, status: EngineStatus, now: float) -> None:
        """No baseline reads the engines' own figures."""
        if status.spec is not None:
            self._index = None

    def update_shares(self, engines: Iterable[EngineHandle], now: float) -> None:
        """A baseline uses a shared engine as if it were its own."""
        return

    def claim_slots(self, now: float) -> tuple[float, float]:
        return self._program_count, 0.0

    def check_admission(
        self,
        tenant: str,
        is_retry: bool,
        now: float,
        is_batch: bool = False,
        call: OpenCall | None = None,
    ) -> Rejection | None:
        program_limit = self._limits.live_programs_per_engine * max(len(self._loads), 1)
        return PROGRAM_LIMIT_REJECTION if self._program_count >= program_limit else None

    def record_admission(self, tenant: str, is_retry: bool, is_batch: bool = False) -> None:
        return

    def add_program(self, program: Program, member: PoolMember, now: float) -> None:
        self._program_count += _is_first_member(program, member)

    def remove_program(self, program: Program, member: PoolMember, now: float) -> None:
        self._program_count -= _is_first_member(program, member)
        member.policy_state = None

    def enqueue_call(self, call: OpenCall, now: float) -> None:
        if self._loads:
            self._route_call(call, now)
        else:
            self._calls_without_engine[call] = None

    def adopt_call(self, call: OpenCall, engine: EngineHandle, now: float) -> None:
        if engine in self._loads:
            self._loads[engine].call_count += 1

    def release_call(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished | None, now: float
    ) -> None:
        if engine is None:
            self._calls_without_engine.pop(call, None)
        elif engine in self._loads:
            self._loads[engine].call_count -= 1

    def schedule(self, now: float) -> None:
        if self._calls_without_engine and self._loads:
            calls, self._calls_without_engine = self._calls_without_engine, {}
            for call in calls:
                self._route_call(call, now)

    def check_call(
        self,
        member: PoolMember,
        prompt_tokens: int,
        now: float,
        is_batch: bool = False,
        call: OpenCall | None = None,
    ) -> float | None:
        return None

    def reserve_slots(self, call: OpenCall) -> None:
        """No baseline limits the programs with an open call."""
        return

    def cancel_reservation(self, call: OpenCall) -> None:
        return

    def save_state(self) -> bytes:
        """No baseline has measurements."""
        return b""

    def restore_state(self, state: bytes, now: float) -> None:
        return

    def set_tenants(self, tenants: Mapping[str, TenantSettings]) -> None:
        """No baseline distinguishes between tenants."""
        return

    def apply_limits(self) -> None:
        """No baseline derives a value from the limits."""
        return

    def get_desired_engine_count(self) -> float:
        """No baseline measures its demand, so the present count stands."""
        return len(self._loads)

    def add_demand(self, engine_count: float) -> None:
        return

    def get_worst_case_bound_s(self, prompt_tokens: int | None = None) -> float:
        """No baseline comes with a proof of a progress bound."""
        return math.inf

    def _find_least_loaded(self) -> EngineLoad:
        return min(self._loads.values(), key=get_call_count)

    def _bind_call(
        self,
        call: OpenCall,
        engine: EngineHandle,
        now: float,
        priority: Priority = BACKGROUND_PRIORITY,
    ) -> None:
        self._index = self._index or EngineIndex(self._loads)
        if engine not in (group := self._index.find_group(call)).members:
            engine = min(map(self._loads.__getitem__, group.engines), key=get_call_count).handle
        self._loads[engine].call_count += 1
        cached_tokens = call.parent_tokens if call.member.last_engine == engine.spec.name else 0
        prefill_us = engine.spec.cost_model.compute_prefill_us(
            cached_tokens, call.prompt_tokens - cached_tokens
        )
        self._dispatcher.start_attempt(call, engine, now, prefill_us, priority)
