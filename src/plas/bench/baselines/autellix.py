"""`autellix`: its load balancer. Its queues are in `plas.engine.simulated.policies.autellix`."""

import msgspec

from plas.bench.baselines.base import BaselinePolicy
from plas.engine.simulated.policies.fcfs import read_parameters
from plas.policy.interface import Dispatcher
from plas.policy.views import EngineHandle, OpenCall, PoolMember, Program
from plas.protocol.engines import Finished
from plas.protocol.priority import Priority
from plas.protocol.settings import Limits, PolicySettings


class PinnedRoutingParameters(msgspec.Struct, frozen=True):
    max_unpinned_tokens: int = 2048
    """A prompt up to this size goes to the least used engine, and a longer one to its program's."""


class _ProgramState(msgspec.Struct, gc=False):
    engine_name: str
    wait_s: float = 0.0
    """Of its completed calls. The ratio promotion compares it with the program's service."""


def _get_state(member: PoolMember) -> _ProgramState:
    assert isinstance(member.policy_state, _ProgramState)
    return member.policy_state


class PinnedRoutingPolicy(BaselinePolicy):
    def __init__(self, settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> None:
        super().__init__(settings, limits, dispatcher)
        self._parameters = read_parameters(settings, PinnedRoutingParameters)

    def add_program(self, program: Program, member: PoolMember, now: float) -> None:
        super().add_program(program, member, now)
        member.policy_state = _ProgramState(member.last_engine)

    def release_call(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished | None, now: float
    ) -> None:
        super().release_call(call, engine, report, now)
        if report is not None:
            _get_state(call.member).wait_s += report.queue_s

    def _route_call(self, call: OpenCall, now: float) -> None:
        state = _get_state(call.member)
        if call.prompt_tokens <= self._parameters.max_unpinned_tokens:
            load = self._find_least_loaded()
        else:
            load = self._loads_by_name.get(state.engine_name) or self._find_least_loaded()
            state.engine_name = load.handle.spec.name
        self._bind_call(call, load.handle, now, Priority(earlier_wait_s=state.wait_s))
