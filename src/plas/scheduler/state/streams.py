"""What the loss of a real server's request means for the streams that have shown its output.

Another request starts from the beginning, and repeats that output only if it is deterministic.
"""

import msgspec

from plas.protocol.engines import StreamRoute
from plas.scheduler.state.entities import Attempt, OpenCall, Waiter

_decode_token_counts = msgspec.msgpack.Decoder(dict[int, int]).decode


def list_stream_routes(call: OpenCall) -> tuple[StreamRoute, ...]:
    return tuple([(waiter.peer, waiter.request_id) for waiter in call.streams])


def count_previewed_tokens(call: OpenCall) -> None:
    """Update `CallRecord.output_tokens`. Call this before it is shown, or loses its attempt."""
    attempt, record = call.attempt, call.record
    if attempt and attempt.engine and (encoded_counts := attempt.engine.previewed_token_counts):
        token_count = _decode_token_counts(encoded_counts).get(attempt.record.attempt_id, 0)
        record.output_tokens = max(record.output_tokens, token_count)


def list_started_streams(attempt: Attempt) -> list[Waiter]:
    """Return the streams that have got output of `attempt`, if it runs on a real server.

    After a takeover, `attempt.engine` is None until the host reports.
    """
    call, engine = attempt.call, attempt.engine
    if call is None or (engine is not None and not engine.spec.is_server):
        return []
    return [item for item in call.streams if item.previewed_id == attempt.record.attempt_id]


def may_have_started_stream(attempt: Attempt) -> bool:
    """A stream that no gateway watches can be open on one that is cut off with the host."""
    call = attempt.call
    is_unwatched = call is not None and not call.streams
    return (is_unwatched and attempt.record.is_server_stream) or bool(list_started_streams(attempt))
