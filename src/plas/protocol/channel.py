"""The channel: many native API requests at a time on one connection to a gateway.

A client sends `GET /v1/channel` with `Connection: Upgrade`, `Upgrade: plas-channel` and its API
key. After the 101 response, both sides send frames: a 4-byte big-endian length and a msgpack array
of messages. Requests start in the order sent, and responses arrive in any order.
"""

import msgspec

CHANNEL_PATH = "/v1/channel"
CHANNEL_PROTOCOL = "plas-channel"
CHANNEL_HEARTBEAT_INTERVAL_S = 0.25
"""The gateway sends a frame, empty if necessary, at least this often."""
MAX_REQUEST_FRAME_BYTES = 32 * 1024 * 1024


class ChannelRequest(msgspec.Struct, array_like=True, gc=False):
    request_id: int
    """Unique among the connection's unanswered requests."""
    method: str
    """An HTTP method. If empty, the gateway drops the request `request_id` without a response."""
    target: str = ""
    """The percent-encoded path, with the query."""
    tenant: str = ""
    """Replaces the `X-Tenant-Id` header of the upgrade request, unless empty."""
    body: bytes = b""


class ChannelResponse(msgspec.Struct, array_like=True, gc=False):
    request_id: int
    status: int
    body: bytes
    """JSON, as over HTTP."""
    retry_after_s: float = 0.0
