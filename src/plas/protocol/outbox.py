"""The messages that a connection has not encoded yet, and the order in which they leave."""

from collections import deque
from typing import Any

import msgspec

TARGET_FRAME_BYTES = 64 << 10
"""A frame ends with the message that reaches this size."""
MESSAGE_OVERHEAD_BYTES = 256
MAX_JOINT_COUNT = 128
"""So many messages without a stated size usually fit one frame, so one call encodes them."""

_encode = msgspec.msgpack.Encoder().encode
_ARRAY32 = b"\xdd"


class _SizedMessage(msgspec.Struct, gc=False):
    message: Any
    size_bytes: int
    is_bulk: bool


class Outbox:
    """Ordinary messages keep their order. An urgent one can only be early, a bulk one only late.

    While both wait, ordinary and bulk messages get equal shares of the bytes.
    """

    def __init__(self) -> None:
        self.messages: deque[Any] = deque()
        self.urgent_messages: deque[Any] = deque()
        self._bulk_messages: deque[_SizedMessage] = deque()
        """Those that have reached the head of `messages`."""
        self._stated_bytes = 0
        self.bulk_bytes = 0
        """A part of `estimate_bytes`."""
        self._bulk_lead_bytes = 0
        """The ordinary messages can take this much before the next bulk message."""

    def __bool__(self) -> bool:
        return bool(self.messages or self._bulk_messages or self.urgent_messages)

    def estimate_bytes(self) -> int:
        return self._stated_bytes + MESSAGE_OVERHEAD_BYTES * len(self.messages)

    def add_sized_message(self, message: Any, size_bytes: int, is_bulk: bool) -> None:
        size_bytes = max(size_bytes, 1)  # `_stated_bytes` shows that a sized message waits.
        self._stated_bytes += size_bytes
        self.bulk_bytes += size_bytes * is_bulk
        self.messages.append(_SizedMessage(message, size_bytes, is_bulk))

    def list_bulk_messages(self) -> list[Any]:
        items = (*self._bulk_messages, *self.messages) if self.bulk_bytes else ()
        return [item.message for item in items if type(item) is _SizedMessage and item.is_bulk]

    def take_frame(self) -> bytes:
        """Return the next frame with its length prefix. The outbox must not be empty."""
        messages = self.messages
        if len(messages) <= MAX_JOINT_COUNT and not (self._stated_bytes or self.urgent_messages):
            payload = _encode(list(messages))
            if len(payload) <= TARGET_FRAME_BYTES or len(messages) == 1:
                messages.clear()
                return len(payload).to_bytes(4) + payload
        parts = self._take_parts(self.urgent_messages) if self.urgent_messages else []
        if not parts and (self._bulk_lead_bytes > 0 or not self._bulk_messages):
            parts = self._take_parts(messages)
        if not parts:
            bulk = self._bulk_messages.popleft()
            self._stated_bytes -= bulk.size_bytes
            self.bulk_bytes -= bulk.size_bytes
            parts, self._bulk_lead_bytes = [_encode(bulk.message)], bulk.size_bytes
        size_bytes = 5 + sum(map(len, parts))
        return b"".join([size_bytes.to_bytes(4), _ARRAY32, len(parts).to_bytes(4), *parts])

    def _take_parts(self, messages: deque[Any]) -> list[bytes]:
        parts: list[bytes] = []
        size_bytes = 0
        while messages and size_bytes < TARGET_FRAME_BYTES:
            message = messages.popleft()
            if type(message) is _SizedMessage:
                if message.is_bulk:
                    self._bulk_messages.append(message)
                    continue
                if parts and message.size_bytes >= TARGET_FRAME_BYTES:
                    messages.appendleft(message)  # The peer decodes only whole frames.
                    break
                self._stated_bytes -= message.size_bytes
                message = message.message
            parts.append(part := _encode(message))
            size_bytes += len(part)
        self._bulk_lead_bytes -= size_bytes
        return parts
