"""Holds the log probabilities and token IDs of a stream until an event can carry them."""

from array import array
from collections import defaultdict
from typing import Any

import msgspec
from xxhash import xxh3_64_intdigest

from plas.protocol.calls import TextDelta
from plas.protocol.chat import decompress_content
from plas.protocol.engines import LOGPROBS_CHANNEL
from plas.protocol.token_data import BLOCK_BYTES, TokenData, compress_block

_decode_logprobs = msgspec.json.Decoder(list[msgspec.Raw]).decode
_decode_ids = msgspec.json.Decoder(list[int]).decode


def _hash_values(channel: int, values: list[Any]) -> "array[int]":
    return array("Q", map(xxh3_64_intdigest if channel == LOGPROBS_CHANNEL else _hash_id, values))


def _hash_id(token_id: int) -> int:
    return token_id % (1 << 64)


class TokenStream:
    """Like text, values can repeat from offset 0. Each `add_` method returns false if its values
    contradict those that were sent."""

    def __init__(self) -> None:
        self._unsent_values: defaultdict[int, list[Any]] = defaultdict(list)
        self._sent_hashes: defaultdict[int, array[int]] = defaultdict(lambda: array("Q"))
        """The log probabilities themselves take up to 2 KB per token."""

    def add_preview(self, delta: TextDelta) -> bool:
        decode = _decode_logprobs if delta.channel == LOGPROBS_CHANNEL else _decode_ids
        return self._add_values(delta.channel, delta.offset, decode(delta.text.encode()))

    def add_result(self, token_data: TokenData) -> bool:
        return all(
            len(values) >= len(self._sent_hashes[channel]) and self._add_values(channel, 0, values)
            for channel, values in token_data.get_channels().items()
        )

    def has_unsent_values(self, channel: int) -> bool:
        return bool(self._unsent_values[channel])

    def take_values(self, channel: int) -> list[Any]:
        """Return the values that were not sent, which then count as sent."""
        values = self._unsent_values.pop(channel, [])
        self._sent_hashes[channel] += _hash_values(channel, values)
        return values

    def _add_values(self, channel: int, offset: int, new_values: list[Any]) -> bool:
        unsent_values, sent_hashes = self._unsent_values[channel], self._sent_hashes[channel]
        sent_count = len(sent_hashes)
        if offset > sent_count + len(unsent_values):  # The result supplies what previews missed.
            return True
        repeated = new_values[: max(sent_count - offset, 0)]
        if sent_hashes[offset : offset + len(repeated)] != _hash_values(channel, repeated):
            return False
        unsent_values[max(offset - sent_count, 0) :] = new_values[len(repeated) :]
        return True


class SentLogprobs:
    """Keeps the log probabilities that a later event repeats."""

    def __init__(self) -> None:
        self._blocks: list[bytes] = []
        self._tail = bytearray()

    def add_array(self, encoded_array: bytes) -> None:
        if len(encoded_array) == len(b"[]"):
            return
        if len(self._tail) >= BLOCK_BYTES:
            self._blocks.append(compress_block(bytes(self._tail)))
            self._tail.clear()
        self._tail += b"," if self._tail else b""
        self._tail += memoryview(encoded_array)[1:-1]

    def take_values(self) -> list[msgspec.Raw]:
        """Each item has several values, with commas between them."""
        pieces = [*map(decompress_content, self._blocks), bytes(self._tail)] if self._tail else []
        self._blocks, self._tail = [], bytearray()
        return list(map(msgspec.Raw, pieces))
