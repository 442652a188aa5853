"""Sends a shard's messages so that a slow peer cannot grow the scheduler's memory."""

from plas.protocol import rpc
from plas.protocol.calls import AnyReply, CallState, Prompt, Results, TextDelta, TextDeltas
from plas.protocol.engines import LOGPROBS_CHANNEL
from plas.protocol.frames import CommandFrame
from plas.protocol.message_sizes import MIN_BULK_BYTES, measure_output
from plas.protocol.moves import Redirect

MAX_UNCOUNTED_BYTES = 4096
MAX_RESULT_BACKLOG_BYTES = 64 << 20
"""Behind this much output, a gateway must fetch a large result from the store."""
MAX_PREVIEW_BACKLOG_BYTES = 64 << 20
"""Behind this much output, not counting large results, streams wait for their results."""


def send_output(connection: rpc.Connection, message: AnyReply | CommandFrame) -> int | None:
    """Return the request ID of a result that has been replaced by a `Redirect`."""
    size_bytes = measure_output(message)
    if size_bytes <= MAX_UNCOUNTED_BYTES and not connection.is_write_paused:
        connection.send(message)
    elif size_bytes >= MIN_BULK_BYTES and isinstance(message, (CallState, Results, Prompt)):
        is_stored = not isinstance(message, Prompt)
        if is_stored and connection.count_backlog_bytes() > MAX_RESULT_BACKLOG_BYTES:
            connection.send(Redirect(message.request_id, map_version=-1))
            return message.request_id
        connection.send_bulk(message, size_bytes)
    elif not (
        connection.has_backlog()
        and _is_optional(message)
        and connection.count_backlog_bytes(includes_bulk=False) > MAX_PREVIEW_BACKLOG_BYTES
    ):
        connection.send(message, size_bytes)
    return None


def _is_optional(message: AnyReply | CommandFrame) -> bool:
    """A gateway compares the start of a text with what it has sent of an earlier attempt."""
    if type(message) is TextDelta:
        return message.offset > 0 or message.channel == LOGPROBS_CHANNEL
    return type(message) is TextDeltas
