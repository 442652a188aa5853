"""Reads the streams of one server together, once they have had their first output."""

import msgspec

from plas.engine.adapter.client import OpenResponse
from plas.engine.adapter.connection import Connection
from plas.engine.adapter.engine import ServerEngine
from plas.engine.adapter.open_requests import OpenRequest
from plas.engine.adapter.runs import Run
from plas.protocol.engines import Preview


class _Stream(msgspec.Struct, gc=False):
    connection: Connection
    request: OpenRequest
    incomplete_event: bytearray
    run: Run | None = None


class StreamPoller:
    """It adds output to `engine`, but never advances it, so no attempt ends during a read."""

    def __init__(self, engine: ServerEngine) -> None:
        self._engine = engine
        self.streams: dict[int, _Stream] = {}

    def add_stream(self, request: OpenRequest, response: OpenResponse) -> None:
        response.connection.start_polling()
        stream = _Stream(response.connection, request, response.incomplete_event)
        self.streams[request.attempt.dispatch.attempt_id] = stream

    def remove_stream(self, attempt_id: int) -> None:
        """Pass on the stream's unread output, so that a cancellation counts it."""
        if (stream := self.streams.pop(attempt_id, None)) is not None:
            stream.connection.read()

    def read_streams(self, now: float) -> None:
        extended_requests = []
        previews: list[Preview] = []
        for stream in [item for item in self.streams.values() if item.connection.receive()]:
            run, pieces = stream.run, stream.connection.pieces
            if run is None or not run.is_open:
                output = stream.request.attempt.output
                run = stream.run = None if stream.incomplete_event else output.open_run()
            if run is not None and run.add_events(pieces, previews):
                pieces.clear()
                extended_requests.append(stream.request)
            else:
                stream.run = None
                stream.connection.deliver()
        self._engine.accept_runs(extended_requests, previews, now)
        self._engine.report_progress(now, 0.0, streaming_only=True)
