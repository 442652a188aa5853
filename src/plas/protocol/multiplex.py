"""The native HTTP API over one connection, with many requests in flight.

A client sends `GET /v1/multiplex` with `Connection: Upgrade`, `Upgrade: plas-multiplex` and its
`Authorization` header, and waits for status 101. From then on both sides send frames: a 4-byte
big-endian length and a msgpack array of `Request`s or of `Response`s. Responses come in any order.
The gateway answers an empty array with a frame at once, by which the client detects a dead peer.

A request may have a `CompressedSpan` only if the response 101 has the line `COMPRESSION_HEADER`.

If the upgrade request has `NOTICES_HEADER`, the gateway also sends `DEGRADED_NOTICE` and
`UPLOAD_NOTICE`. The response 101 states the gateway's limits.
"""

import msgspec

MULTIPLEX_PATH = "/v1/multiplex"
MULTIPLEX_PROTOCOL = "plas-multiplex"
MAX_FRAME_MESSAGE_COUNT = 4096
MAX_BATCH_BYTES = 1024 * 1024
"""Only a frame of one message is larger."""
COMPRESSION_HEADER = b"plas-multiplex-encoding: zstd\r\n"
MAX_COMPRESSION_RATIO = 32
"""This bounds the work that a byte on the wire can cause."""
NOTICES_HEADER = "plas-multiplex-notices"
SHED_HEADER = "x-plas-shed"
"""With the value 1, it says that the sender of an HTTP request has another gateway. A gateway whose
link to the schedulers is degraded then closes the connection without handling the request."""
CONNECTION_ID_HEADER = "plas-multiplex-connection"
"""Of the upgrade request: the two fields of a `ConnectionId`, with a space between them."""
MAX_REQUEST_HEADER = "plas-multiplex-max-request-bytes"
"""Of the response 101. The frame of a larger request can close the connection."""
OUTCOME_TIMEOUT_HEADER = "plas-multiplex-outcome-timeout-ms"
"""Of the response 101: how long an outage has lasted when a request gets `outcome_unknown`."""
FLEET_TAG_HEADER = "plas-multiplex-fleet-tag"
"""Of the response 101: the `fleet_tag` of `GET /v1/cluster`."""


class ConnectionId(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A request has no effect once a connection of its session with a higher number has sent one
    to the same shard, because its client can have acted on the answer to the resent copy."""

    session: int
    number: int


class CompressedSpan(msgspec.Struct, array_like=True, gc=False):
    """The part of a body that belongs before `Request.body[offset]`."""

    offset: int
    frame: bytes
    """One zstd frame that declares its content size."""

    def restore_body(self, body: bytes, content: bytes) -> bytes:
        return b"".join((body[: self.offset], content, body[self.offset :]))


class Request(msgspec.Struct, array_like=True, gc=False, omit_defaults=True):
    request_id: int
    """Unique on its connection."""
    method: str
    target: str
    """Path and query, percent-encoded as in HTTP."""
    tenant: str
    """The value of `X-Tenant-Id`, or empty."""
    body: bytes
    compressed_span: CompressedSpan | None = None


class Response(msgspec.Struct, array_like=True, gc=False):
    request_id: int
    status: int
    body: bytes
    retry_after_ms: int = 0
    """The value of the `retry-after-ms` header, in wall time."""


DEGRADED_NOTICE = Response(-1, 503, b"")
"""Asks the client to move to another gateway if it can."""
UPLOAD_NOTICE = Response(-2, 100, b"")
"""Says that a frame is still arriving. The client's pings wait behind that frame."""


def encode_frame(messages: list[Request] | list[Response]) -> bytes:
    """Return one frame, or several if `messages` exceed the limits of one."""
    payload = msgspec.msgpack.encode(messages)
    if len(messages) > (1 if len(payload) > MAX_BATCH_BYTES else MAX_FRAME_MESSAGE_COUNT):
        middle = len(messages) // 2
        return encode_frame(messages[:middle]) + encode_frame(messages[middle:])
    return len(payload).to_bytes(4) + payload
