"""Reads the streams of one server together, once they have had their first output."""

from collections import defaultdict

from plas.engine.adapter.connection import Connection
from plas.engine.adapter.engine import ServerEngine
from plas.protocol.engines import Previews, RoutedPreview


class StreamPoller:
    """It adds output to `engine`, but never advances it, so no attempt ends during a read."""

    def __init__(self, engine: ServerEngine) -> None:
        self._engine = engine
        self.streams: dict[int, Connection] = {}
        """By the ID of an attempt that has an open request."""
        self._token_counts: dict[int, int] = {}
        """The result of each stream's latest read in a run."""

    def add_stream(self, attempt_id: int, connection: Connection) -> None:
        connection.start_polling()
        self.streams[attempt_id] = connection

    def remove_stream(self, attempt_id: int) -> Connection | None:
        self._token_counts.pop(attempt_id, None)
        return self.streams.pop(attempt_id, None)

    def read_streams(self, now: float) -> None:
        """This loop is half of a host's work, so it rarely touches a stream's attempt."""
        requests, token_counts, is_sample_due = self._engine.requests, self._token_counts, True
        previews: defaultdict[int, list[RoutedPreview]] = defaultdict(list)
        for attempt_id, connection in self.streams.items():
            if not (data := connection.receive()):
                continue
            if (run := connection.run) is None:
                attempt = requests.by_attempt[attempt_id].attempt
                run = connection.run = attempt.output.open_run(connection.last_chunk)
            if run is None or not (token_count := run.add_events(data, previews)):
                connection.parse(data)
                continue
            token_counts[attempt_id] = token_count
            if is_sample_due:
                requests.record_tokens(requests.by_attempt[attempt_id], now)
                is_sample_due = now >= requests.calibration.next_sample_at
            run.clock.record_token(now)
        self._engine.report_previews(Previews(previews, token_counts.copy()), now)
