"""Compresses a call's messages, in the form in which the gateway stores them."""

import msgspec
import zstandard

from plas.client.models import CallRequest
from plas.protocol.multiplex import MAX_COMPRESSION_RATIO, CompressedSpan, Request

MIN_COMPRESSED_BYTES = 256
BODY_PREFIX = b'{"messages":'

_encode_json = msgspec.json.Encoder().encode


class CallEncoder:
    """It is not thread-safe."""

    def __init__(self) -> None:
        self._compressor = zstandard.ZstdCompressor(1)

    def encode_call(self, request: CallRequest) -> tuple[bytes, CompressedSpan | None]:
        """Return `Request.body` and `Request.compressed_span`."""
        messages = _encode_json(request.messages)
        _reject_binary_text(request.messages)
        fields = _encode_json(msgspec.structs.replace(request, messages=()))
        suffix = fields.removeprefix(BODY_PREFIX + b"[]")
        if len(messages) >= MIN_COMPRESSED_BYTES:
            frame = self._compressor.compress(messages)
            if len(frame) < len(messages) <= MAX_COMPRESSION_RATIO * len(frame):
                return BODY_PREFIX + suffix, CompressedSpan(len(BODY_PREFIX), frame)
        return BODY_PREFIX + messages + suffix, None


def _reject_binary_text(items: object) -> None:
    """Raise `TypeError` if a message, content part or tool call has bytes as its text.

    msgspec encodes bytes as base64, which is correct only for fields such as `file_data`.
    """
    for item in items if isinstance(items, (list, tuple)) else ():
        if isinstance(item, dict):
            text = item.get("content") or item.get("text") or item.get("arguments")
            if isinstance(text, (bytes, bytearray, memoryview)):
                raise TypeError(f"the text of a message must be str, not {type(text).__name__}")
            _reject_binary_text(text)
            _reject_binary_text(item.get("tool_calls") or [item.get("function")])


def decompress_request(request: Request) -> Request:
    """Return `request` for a gateway that does not accept compression."""
    if (span := request.compressed_span) is None:
        return request
    body = span.restore_body(request.body, zstandard.decompress(span.frame))
    return msgspec.structs.replace(request, body=body, compressed_span=None)
