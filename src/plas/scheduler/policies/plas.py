"""The `plas` policy: cache-aware placement with late binding, promotion and admission."""

import msgspec

from plas.engine.cost_model import compute_prefill_us
from plas.protocol.engines import EngineStatus, Finished, ReleaseContext
from plas.protocol.settings import Limits, PolicySettings
from plas.scheduler.policies.interface import Dispatcher
from plas.scheduler.state import EngineHandle, OpenCall, Program

YOUNG_SERVICE_US = 2_500_000
RESTORE_WATERMARK = 0.8


class _EngineLoad(msgspec.Struct, gc=False, eq=False):
    handle: EngineHandle
    bound_tokens: int = 0


class PlasPolicy:
    def __init__(self, settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> None:
        self._settings = settings
        self._limits = limits
        self._dispatcher = dispatcher
        self._engines: dict[str, _EngineLoad] = {}
        self._queue: dict[OpenCall, None] = {}
        self._program_count = 0

    def add_engine(self, engine: EngineHandle, now: float) -> None:
        self._engines[engine.spec.name] = _EngineLoad(engine)

    def remove_engine(self, engine: EngineHandle, now: float) -> None:
        if (load := self._engines.get(engine.spec.name)) and load.handle is engine:
            del self._engines[engine.spec.name]

    def update_engine(self, engine: EngineHandle, status: EngineStatus, now: float) -> None:
        pass

    def check_admission(self, tenant: str, prompt_tokens: int, now: float) -> float | None:
        program_limit = self._limits.live_programs_per_engine * max(len(self._engines), 1)
        return 10.0 if self._program_count >= program_limit else None

    def add_program(self, program: Program, now: float) -> None:
        self._program_count += 1

    def remove_program(self, program: Program, now: float) -> None:
        self._program_count -= 1
        if (load := self._engines.get(program.last_engine)) is not None:
            command = ReleaseContext(load.handle.spec.engine, program.tenant, program.program_id)
            self._dispatcher.send_command(load.handle, command)

    def enqueue_call(self, call: OpenCall, now: float) -> None:
        load = self._engines.get(call.program.last_engine)
        if load is not None and call.parent_tokens:
            self._bind(call, load, call.parent_tokens, now)
        elif self._engines and call.program.attained_service_us < YOUNG_SERVICE_US:
            self._bind(call, self._find_least_loaded(), 0, now)
        else:
            self._queue[call] = None

    def adopt_call(self, call: OpenCall, engine: EngineHandle, now: float) -> None:
        pass

    def release_call(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished | None, now: float
    ) -> None:
        self._queue.pop(call, None)
        if call.policy_state is not None:
            call.policy_state.bound_tokens -= call.prompt_tokens
            call.policy_state = None

    def schedule(self, now: float) -> None:
        while self._queue and self._engines:
            call = next(iter(self._queue))
            load = self._find_least_loaded()
            is_full = load.bound_tokens > RESTORE_WATERMARK * load.handle.spec.cache_tokens
            if is_full and now - call.wait_started_at < self._settings.promotion_threshold_s:
                return
            del self._queue[call]
            self._bind(call, load, 0, now)

    def get_worst_case_bound_s(self) -> float:
        limits = self._limits
        call_count = limits.live_programs_per_engine * limits.concurrent_calls_per_program
        return call_count * compute_prefill_us(0, limits.context_tokens) / 1e6

    def _find_least_loaded(self) -> _EngineLoad:
        return min(self._engines.values(), key=lambda load: load.bound_tokens)

    def _bind(self, call: OpenCall, load: _EngineLoad, cached_tokens: int, now: float) -> None:
        load.bound_tokens += call.prompt_tokens
        call.policy_state = load
        prefill_us = compute_prefill_us(cached_tokens, call.prompt_tokens - cached_tokens)
        self._dispatcher.start_attempt(call, load.handle, now, prefill_us)
