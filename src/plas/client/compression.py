"""Compresses a call's messages, in the form in which the gateway stores them."""

import msgspec
import zstandard

from plas.client.models import CallRequest
from plas.protocol.multiplex import MAX_COMPRESSION_RATIO, CompressedSpan, Request

MIN_COMPRESSED_BYTES = 256
BODY_PREFIX = b'{"messages":'
BASE64_FIELDS = ("data", "file_data")
"""The fields of audio and file parts that hold base64."""

_BINARY_TYPES = (bytes, bytearray, memoryview)
_encode_json = msgspec.json.Encoder().encode


class CallEncoder:
    """It is not thread-safe."""

    def __init__(self) -> None:
        self._compressor = zstandard.ZstdCompressor(1)

    def encode_call(self, request: CallRequest) -> tuple[bytes, CompressedSpan | None]:
        """Return `Request.body` and `Request.compressed_span`."""
        _reject_binary_text(msgspec.to_builtins(request, builtin_types=_BINARY_TYPES), "request")
        messages = _encode_json(request.messages)
        fields = _encode_json(msgspec.structs.replace(request, messages=()))
        suffix = fields.removeprefix(BODY_PREFIX + b"[]")
        if len(messages) >= MIN_COMPRESSED_BYTES:
            frame = self._compressor.compress(messages)
            if len(frame) < len(messages) <= MAX_COMPRESSION_RATIO * len(frame):
                return BODY_PREFIX + suffix, CompressedSpan(len(BODY_PREFIX), frame)
        return BODY_PREFIX + messages + suffix, None


def _reject_binary_text(value: object, field: object) -> None:
    """Raise `TypeError` for bytes outside `BASE64_FIELDS`, since JSON encodes them as base64."""
    if isinstance(value, dict):
        for name, item in value.items():
            if type(item) is not str:
                _reject_binary_text(item, name)
    elif isinstance(value, (list, tuple)):
        for item in value:
            _reject_binary_text(item, field)
    elif isinstance(value, _BINARY_TYPES) and field not in BASE64_FIELDS:
        raise TypeError(f"`{field}` must be str, not {type(value).__name__}")


def decompress_request(request: Request) -> Request:
    """Return `request` for a gateway that does not accept compression."""
    if (span := request.compressed_span) is None:
        return request
    body = span.restore_body(request.body, zstandard.decompress(span.frame))
    return msgspec.structs.replace(request, body=body, compressed_span=None)
