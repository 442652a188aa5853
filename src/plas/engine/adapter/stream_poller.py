"""Reads the streams of one server together, once they have had their first output."""

import msgspec

from plas.engine.adapter.connection import Connection
from plas.engine.adapter.engine import ServerEngine
from plas.engine.adapter.open_requests import OpenRequest
from plas.engine.adapter.runs import Run
from plas.protocol.engines import Preview


class _Stream(msgspec.Struct, gc=False):
    connection: Connection
    request: OpenRequest
    run: Run | None = None


class StreamPoller:
    """It adds output to `engine`, but never advances it, so no attempt ends during a read."""

    def __init__(self, engine: ServerEngine) -> None:
        self._engine = engine
        self.streams: dict[int, _Stream] = {}

    def add_stream(self, request: OpenRequest, connection: Connection) -> None:
        connection.start_polling()
        self.streams[request.attempt.dispatch.attempt_id] = _Stream(connection, request)

    def remove_stream(self, attempt_id: int) -> None:
        """Pass on the stream's unread output, so that a cancellation counts it."""
        if (stream := self.streams.pop(attempt_id, None)) is not None:
            stream.connection.read()

    def read_streams(self, now: float) -> None:
        extended_requests = []
        previews: list[Preview] = []
        for stream in self.streams.values():
            if not (data := (connection := stream.connection).receive()):
                continue
            run = stream.run
            if run is None or run.source is not connection.last_chunk:
                run = stream.run = stream.request.attempt.output.open_run(connection.last_chunk)
            if run is not None and run.add_events(data, previews):
                extended_requests.append(stream.request)
            else:
                connection.parse(data)
        self._engine.accept_runs(extended_requests, previews, now)
        self._engine.report_progress(now, 0.0, streaming_only=True)
