"""Reads the streams of one server together, once they have had their first output."""

from collections import defaultdict

import msgspec
from stringzilla import count as count_occurrences

from plas.engine.adapter.connection import READ_BYTES, Connection
from plas.engine.adapter.engine import ServerEngine
from plas.engine.adapter.run_templates import decode_text
from plas.engine.adapter.runs import PROGRESS, RECORD_BYTES, RunTable
from plas.protocol.engines import Previews, RoutedPreview


class StreamPoller:
    """It adds output to `engine`, but never advances it, so no attempt ends during a read."""

    def __init__(self, engine: ServerEngine) -> None:
        self._engine = engine
        self._table = RunTable()
        self.streams: dict[int, Connection] = {}
        """By the ID of an attempt that has an open request."""

    def add_stream(self, attempt_id: int, connection: Connection) -> None:
        connection.start_polling()
        self.streams[attempt_id] = connection
        self._table.parsed_ids[attempt_id] = None

    def remove_stream(self, attempt_id: int) -> None:
        """Pass on the stream's unread output, so that a cancellation counts it."""
        if (connection := self.streams.pop(attempt_id, None)) is not None:
            connection.read()

    def read_streams(self, now: float) -> None:
        previews = Previews(defaultdict(list), {})
        self._engine.report_progress(now, 0.0, streaming_only=True)
        self._start_runs(previews.token_counts)
        self._read_runs(previews.items_by_connection, previews.token_counts, now)
        self._engine.report_previews(previews, now)

    def _start_runs(self, token_counts: dict[int, int]) -> None:
        """The general parser reads each stream that cannot have one."""
        table = self._table
        for attempt_id in list(table.parsed_ids):
            if (connection := self.streams.get(attempt_id)) is None or connection.is_closed:
                del table.parsed_ids[attempt_id]
                continue
            attempt = self._engine.requests.by_attempt[attempt_id].attempt
            token_counts[attempt_id] = attempt.output.completion.token_count
            reader = connection.get_reader()
            connection.run = attempt.output.open_run(table, connection.last_chunk, reader)
            if connection.run is None:
                connection.last_chunk = b""
                connection.read()

    def _read_runs(
        self, previews: dict[int, list[RoutedPreview]], token_counts: dict[int, int], now: float
    ) -> None:
        """The cost of this loop is its cache misses, so it rarely touches a stream's objects."""
        table, requests, is_sample_due = self._table, self._engine.requests, True
        records, pack_progress, start = table.records, PROGRESS.pack_into, -RECORD_BYTES
        # The copy loads all sockets' objects into the CPU's caches at once.
        for reader, record_format in zip(table.readers.copy(), table.formats, strict=True):
            start += RECORD_BYTES
            if reader is None or record_format is None:
                continue
            unpack_record, match_events = record_format
            (
                offset, token_count, text_end, progressed_at, max_wait_s,
                attempt_id, attempt, channel, connection_number, request_id, prefix, head, middle,
            ) = unpack_record(records, start)  # fmt: skip
            token_counts[attempt_id] = token_count
            try:
                data = reader.recv(READ_BYTES)
            except BlockingIOError:
                continue
            except OSError as error:
                self.streams[attempt_id].fail(error)
                continue
            if not data:  # The event loop notices the end of the input.
                continue
            escaped_text, event_count, end = b"", 0, 0
            while end < len(data) and (match := match_events(data, end)):
                groups, group_count, end = match.groups(b""), match.lastindex or 0, match.end()
                escaped_text += b"".join(groups[::2])
                event_count += group_count // 2
            new_count = token_count
            if (
                end == len(data)
                and count_occurrences(data, head) == event_count == count_occurrences(data, middle)
                and (not prefix or count_occurrences(data, prefix) == event_count)
            ):
                try:
                    text = decode_text(b'"%b"' % escaped_text)
                    new_count = int(groups[group_count - 1] or token_count + event_count)
                except (msgspec.DecodeError, UnicodeError):
                    pass
            if new_count <= token_count:
                self.streams[attempt_id].parse(data)
                continue
            token_counts[attempt_id] = new_count
            if connection_number:
                previews[connection_number].append((request_id, attempt, channel, offset, text))
            if (new_end := text_end + len(escaped_text)) <= start + RECORD_BYTES:
                records[text_end:new_end] = escaped_text
            else:
                new_end = table.flush_record(start, escaped_text)
            if is_sample_due:
                requests.record_tokens(requests.by_attempt[attempt_id], new_count, now)
                is_sample_due = now >= requests.calibration.next_sample_at
            if now - progressed_at > max_wait_s:
                max_wait_s = now - progressed_at
            pack_progress(records, start, offset + len(text), new_count, new_end, now, max_wait_s)
        table.poll_count += 1
