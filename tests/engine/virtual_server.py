"""An enrolment in virtual time, in front of a server whose answers a test sets."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import patch
from weakref import WeakValueDictionary

import msgspec

from plas.engine.adapter.canary import CANARY_RANK, CANARY_TOKENS
from plas.engine.adapter.chunks import Choice, Chunk, Delta, Usage
from plas.engine.adapter.client import ServerError
from plas.engine.adapter.connection import ConnectError
from plas.engine.adapter.enrolment import Enrolment
from plas.engine.adapter.fleet_model import FleetModel
from plas.engine.adapter.health import STALL_TIMEOUT_S
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.host.prompt_cache import PromptCache
from plas.engine.host.response_gate import MIN_LARGE_BYTES, ResponseGate
from plas.protocol.calls import PromptPart
from plas.protocol.engines import EngineSpec, Finished
from plas.protocol.sampling import Sampling
from plas.runtime.config import ClusterConfig
from plas.runtime.work_budget import WorkBudget
from tests.engine.server_harness import CONTEXT_TOKENS, build_dispatch
from tests.fault_simulation.fleet.event_loop import Process, Simulation

TICK_S = 0.25
HANG = "hang"
"""As a behavior, the request gets no answer."""


def build_connection_error(cause):
    error = ServerError("no connection")
    error.__cause__ = ConnectError()
    error.__cause__.__cause__ = cause
    return error


class VirtualServer(Simulation):
    """The host and the client of an `Enrolment`. A call gets no answer unless a test gives one."""

    def __init__(self, kind="generic", max_num_seqs=4, has_other_engines=True, **fields):
        super().__init__(0)
        fields = {"context_tokens": CONTEXT_TOKENS, **fields}
        self.info = ServerInfo(kind=kind, model="m", max_num_seqs=max_num_seqs, **fields)
        self.canary_behavior = self.list_behavior = None
        """None for a normal answer, `HANG`, or a `ServerError`."""
        self.model_names = ["m"]
        self.report_load = None
        """Returns the body of the route that reports the server's load."""
        self.canary_times, self.request_times, self.probe_times = [], [], []
        self.blocked_ids = set()
        """The attempts whose large responses the host does not read."""
        self.permits = []
        self.responses = []
        """A future for each request of a call, which takes a `Chunk` or an exception."""
        self.decoding_indexes = set()
        """The `responses` that stream a token every `TICK_S`. Add them before their dispatch."""
        self.left_at = None
        self.prompts, self.prompt_loads = PromptCache(0), WeakValueDictionary()
        self.prompt_budget = WorkBudget(1 << 30)
        self.clock = SimpleNamespace(get_time=lambda: self.now, time_scale=1.0)
        self.has_other_engines = lambda _engine: has_other_engines
        self._process = Process(self, "host").start(self._serve())
        self.run_for(TICK_S)

    def run_for(self, duration_s):
        with patch("plas.runtime.timers.get_unix_offset_s", float):  # It differs between machines.
            super().run_for(duration_s)

    def dispatch_call(
        self, attempt_id, text="task", max_tokens=50_000, is_streaming=False, **fields
    ):
        parts = [PromptPart(json.dumps([{"role": "user", "content": text}]).encode(), None)]
        dispatch = build_dispatch(
            attempt_id,
            sampling=Sampling(max_tokens),
            is_streaming=is_streaming,
            prompt_parts=msgspec.msgpack.encode(parts),
            **fields,
        )
        self._process.call_later(0.0, self.engine.handle_command, dispatch, self.now)
        self.run_for(TICK_S)

    def answer_request(self, index, error=None):
        chunk = Chunk([Choice(message=Delta("answer"), finish_reason="stop")], Usage(10, 1))
        future = self.responses[index]
        self._process.call_later(
            0.0, future.set_exception if error else future.set_result, error or chunk
        )
        self.run_for(TICK_S)

    def start_response(self, index, reader, size_bytes=MIN_LARGE_BYTES):
        self._process.call_later(0.0, self.permits[index].limit_reading, reader, size_bytes)

    def get_outcomes(self):
        results = (report for report in self.engine.reports if isinstance(report, Finished))
        return {result.attempt_id: result.outcome for result in results}

    def add_engine(self, *_arguments):
        pass

    def remove_engine(self, *_arguments):
        self.left_at = self.now

    def accepts_any_model_name(self):
        return True

    def apply_suspicion(self, _engine):
        pass

    def flush_first_call(self, _dispatch):
        pass

    def update_engine(self, _engine, update):
        update(self.now)

    async def fetch(self, path, *_arguments, **_options):
        if path != "/v1/models":
            if self.report_load is None:
                raise ServerError("HTTP 404", 404)
            return self.report_load().encode()
        self.probe_times.append(self.now)
        if self.list_behavior == HANG:
            await asyncio.sleep(3.0)
            raise ServerError("no answer") from TimeoutError()
        if self.list_behavior is not None:
            raise self.list_behavior
        return json.dumps({"data": [{"id": name} for name in self.model_names]}).encode()

    async def stream_completion(self, body, on_chunk, *arguments):
        body = json.loads(body if isinstance(body, bytes) else b"".join(body))
        if body.get("max_tokens") != CANARY_TOKENS:
            self.request_times.append(self.now)
            self.permits.append(arguments[-1])
            self.responses.append(response := asyncio.Future())
            is_decoding = len(self.responses) - 1 in self.decoding_indexes
            while is_decoding and not response.done():
                on_chunk(Chunk([Choice(Delta("word "))]))
                await asyncio.sleep(TICK_S)
            on_chunk(await response)
            return
        assert body.get("priority", 0) == self.info.priority_sign * CANARY_RANK
        self.canary_times.append(self.now)
        if self.canary_behavior == HANG:
            await asyncio.Future()
        if self.canary_behavior is not None:
            raise self.canary_behavior
        on_chunk(Chunk([Choice(Delta("Hi"), "stop")]))

    async def _serve(self):
        self.response_gate = ResponseGate(self.blocked_ids.__contains__)
        enrolment = Enrolment(
            self,
            ClusterConfig(cells=[]),
            self,
            spec=EngineSpec(0, "engine", CONTEXT_TOKENS),
            info=self.info,
            model=FleetModel("m", list),
            stall_timeout_s=STALL_TIMEOUT_S,
        )
        self.engine = enrolment.engine
        serving = asyncio.create_task(enrolment.serve())
        while not serving.done():
            await asyncio.sleep(TICK_S)
            if self.engine.next_event_at <= self.now:
                self.engine.advance(self.now)
        await serving
