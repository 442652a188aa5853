"""Reads the streams of one server together, once they have had their first output."""

from plas.engine.adapter.connection import Connection
from plas.engine.adapter.engine import ServerEngine
from plas.protocol.engines import Preview


class StreamPoller:
    """It adds output to `engine`, but never advances it, so no attempt ends during a read."""

    def __init__(self, engine: ServerEngine) -> None:
        self._engine = engine
        self.streams: dict[int, Connection] = {}
        """By the ID of an attempt that has an open request."""

    def add_stream(self, attempt_id: int, connection: Connection) -> None:
        connection.start_polling()
        self.streams[attempt_id] = connection

    def remove_stream(self, attempt_id: int) -> None:
        """Pass on the stream's unread output, so that a cancellation counts it."""
        if (connection := self.streams.pop(attempt_id, None)) is not None:
            connection.read()

    def read_streams(self, now: float) -> None:
        """The cost of this loop is its cache misses, so it rarely touches a stream's attempt."""
        requests, is_sample_due = self._engine.requests, True
        previews: list[Preview] = []
        for attempt_id, connection in self.streams.items():
            if not (data := connection.receive()):
                continue
            if (run := connection.run) is None:
                attempt = requests.by_attempt[attempt_id].attempt
                run = connection.run = attempt.output.open_run(connection.last_chunk)
            if run is None or not run.add_events(data, previews):
                connection.parse(data)
                continue
            if is_sample_due:
                requests.record_tokens(requests.by_attempt[attempt_id], now)
                is_sample_due = now >= requests.calibration.next_sample_at
            run.clock.record_token(now)
        self._engine.report_previews(previews, now)
