"""Records a process's event loop lag, its prompt traffic, and the messages of a sample of calls.

`python -m scripts.target_fleet.tracing FILE ARGUMENT...` runs `plas ARGUMENT...` with these hooks.
"""

import asyncio
import gc
import signal
import sys
import time
import traceback
import zlib
from collections import Counter
from collections.abc import Callable, Coroutine, Iterable
from pathlib import Path
from types import FrameType
from typing import Any

import msgspec
import uvloop

from plas.__main__ import main
from plas.protocol.call_keys import GENERATED_CALL_ID_PREFIX
from plas.protocol.rpc import Connection

TRACED_CALL_INTERVAL = 8
TRACE_ID_LENGTH = len(GENERATED_CALL_ID_PREFIX) + 20
"""A gateway can append to a generated call ID."""
LAG_INTERVAL_S = 0.1
LAG_SAMPLES_PER_RECORD = 10
MIN_PAUSE_S = 0.1
STACK_DEPTH = 6


class Pause(msgspec.Struct, array_like=True):
    """A lag of the event loop of at least `MIN_PAUSE_S`."""

    lag_s: float
    cpu_s: float
    """Of the loop's thread, since the previous sample."""
    collection_s: float
    """The wall time of the garbage collector."""
    stack: str
    """The innermost functions, `MIN_PAUSE_S` into the lag."""


class TraceRecord(msgspec.Struct):
    """About a second of one process."""

    time_s: float = 0.0
    lags_s: list[float] = []
    pauses: list[Pause] = []
    counts: dict[str, int] = msgspec.field(default_factory=Counter)
    events: list[tuple[str, str, float]] = []
    """A trace ID, a label and a Unix time."""


def get_trace_id(call_id: str) -> str:
    """Return an empty string if the call is not sampled. All processes sample the same calls."""
    trace_id = call_id[:TRACE_ID_LENGTH]
    return "" if zlib.crc32(trace_id.encode()) % TRACED_CALL_INTERVAL else trace_id


class Tracer:
    def __init__(self, path: Path) -> None:
        self.record, self._path = TraceRecord(), path
        self.has_load = asyncio.Event()
        """An idle fleet is measured without the lag's timer."""
        self._trace_ids: dict[tuple[int, int], str] = {}
        """By a connection and its request ID or attempt ID."""
        self._collection_s, self._stack = 0.0, ""
        self._handlers: dict[str, Callable[[int, Any, str], None]] = {
            "CommandFrame": lambda peer, frame, way: self.observe(peer, frame.commands, way),
            "ReportFrame": lambda peer, frame, way: self.observe(peer, frame.reports, way),
            "Submit": self._observe_submit,
            "Dispatch": self._observe_dispatch,
            "Finished": self._observe_result,
            **dict.fromkeys(
                ("CallState", "Error", "GetPrompt", "PromptNeeded", "SupplyPrompt"),
                self._observe_request,
            ),
        }

    def observe(self, peer: int, messages: Iterable[Any], direction: str) -> None:
        for message in messages:
            if handler := self._handlers.get(type(message).__name__):
                handler(peer, message, direction)

    def add_event(self, trace_id: str | None, label: str) -> None:
        if trace_id:
            self.record.events.append((trace_id, label, time.time()))

    async def sample_lag(self) -> None:
        """Append a `TraceRecord` per line to the file. Runs until cancelled."""
        await self.has_load.wait()
        gc.callbacks.append(self._time_collection)
        signal.signal(signal.SIGALRM, self._record_stack)
        with self._path.open("ab", buffering=0) as file:
            while True:
                for _ in range(LAG_SAMPLES_PER_RECORD):
                    await self._measure_lag()
                record, self.record = self.record, TraceRecord()
                record.time_s = time.time()
                file.write(msgspec.json.encode(record) + b"\n")

    async def _measure_lag(self) -> None:
        due_at, cpu_s = time.monotonic() + LAG_INTERVAL_S, time.thread_time()
        self._collection_s, self._stack = 0.0, ""
        signal.setitimer(signal.ITIMER_REAL, LAG_INTERVAL_S + MIN_PAUSE_S)
        await asyncio.sleep(LAG_INTERVAL_S)
        self.record.lags_s.append(lag_s := round(max(0.0, time.monotonic() - due_at), 4))
        if lag_s >= MIN_PAUSE_S:
            cpu_s = time.thread_time() - cpu_s
            self.record.pauses.append(Pause(lag_s, cpu_s, self._collection_s, self._stack))

    def _time_collection(self, phase: str, _details: object) -> None:
        self._collection_s += time.monotonic() * (1 if phase == "stop" else -1)

    def _record_stack(self, _signal: int, frame: FrameType | None) -> None:
        names = [item.f_code.co_qualname for item, _ in traceback.walk_stack(frame)]
        self._stack = " < ".join(names[:STACK_DEPTH])

    def _count_message(self, label: str, direction: str, size_bytes: int = 0) -> None:
        if direction == "out":
            self.record.counts[label] += 1
            if size_bytes:
                self.record.counts[f"{label} bytes"] += size_bytes

    def _start_trace(self, key: tuple[int, int], message: Any, direction: str) -> None:
        self.has_load.set()
        if trace_id := get_trace_id(message.call_id):
            self._trace_ids[key] = trace_id
            self.add_event(trace_id, f"{direction}.{type(message).__name__}")

    def _observe_submit(self, peer: int, submit: Any, direction: str) -> None:
        kind = "delta" if submit.base_key else "whole"
        self._count_message(f"Submit {kind}", direction, len(submit.content))
        self._start_trace((peer, submit.request_id), submit, direction)

    def _observe_dispatch(self, peer: int, dispatch: Any, direction: str) -> None:
        kind = "delta" if dispatch.base_attempt_id else "whole"
        self._count_message(f"Dispatch {kind}", direction, len(dispatch.prompt_parts))
        self._start_trace((peer, dispatch.attempt_id), dispatch, direction)

    def _observe_result(self, peer: int, result: Any, direction: str) -> None:
        self._count_message(f"Finished {result.outcome}", direction)
        trace_id = self._trace_ids.pop((peer, result.attempt_id), None)
        self.add_event(trace_id, f"{direction}.Finished")

    def _observe_request(self, peer: int, message: Any, direction: str) -> None:
        name = type(message).__name__
        label = f"Error {message.code}" if name == "Error" else name
        self._count_message(label, direction, len(getattr(message, "content", b"")))
        self.add_event(self._trace_ids.get((peer, message.request_id)), f"{direction}.{name}")


def hook_connections(tracer: Tracer) -> None:
    """Messages are timed when they are queued, and when they are decoded."""
    initialize = Connection.__init__

    def initialize_traced(connection: Connection, *arguments: Any, **options: Any) -> None:
        initialize(connection, *arguments, **options)
        receive = connection._on_messages

        def receive_traced(source: Connection, messages: list[Any]) -> None:
            tracer.observe(id(source), messages, "in")
            receive(source, messages)

        connection._on_messages = receive_traced

    def trace_sender(send: Callable[..., None]) -> Callable[..., None]:
        def send_traced(connection: Connection, message: Any, size_bytes: int = 0) -> None:
            tracer.observe(id(connection), (message,), "out")
            send(connection, message, size_bytes)

        return send_traced

    Connection.__init__ = initialize_traced
    Connection.send, Connection.send_bulk = map(
        trace_sender, (Connection.send, Connection.send_bulk)
    )


def hook_requests(tracer: Tracer) -> None:
    from plas.gateway.compatible.sender import CompletionSender  # Only gateways load this package.

    initialize = CompletionSender.__init__

    def initialize_traced(sender: CompletionSender, gateway: Any, exchange: Any, api: Any) -> None:
        initialize(sender, gateway, exchange, api)
        tracer.add_event(get_trace_id(sender.call_id), "in.Request")

    CompletionSender.__init__ = initialize_traced


def hook_event_loop(tracer: Tracer) -> None:
    run = uvloop.run

    async def run_traced(coroutine: Coroutine[Any, Any, Any]) -> Any:
        task = asyncio.create_task(tracer.sample_lag())
        try:
            return await coroutine
        finally:
            task.cancel()
            signal.setitimer(signal.ITIMER_REAL, 0)

    uvloop.run = lambda coroutine: run(run_traced(coroutine))


if __name__ == "__main__":
    process_tracer = Tracer(Path(sys.argv.pop(1)))
    hook_connections(process_tracer)
    hook_event_loop(process_tracer)
    if sys.argv[1] == "gateway":
        hook_requests(process_tracer)
    sys.exit(main())
