"""Holds the log probabilities and token IDs of a stream until an event can carry them."""

from collections import Counter, defaultdict
from typing import Any

import msgspec

from plas.protocol.calls import TextDelta
from plas.protocol.engines import LOGPROBS_CHANNEL
from plas.protocol.token_data import TokenData

_decode_logprobs = msgspec.json.Decoder(list[msgspec.Raw]).decode
_decode_ids = msgspec.json.Decoder(list[int]).decode


class TokenStream:
    """Like text, values can repeat from offset 0. Each `add_` method returns false if its values
    contradict those that were sent."""

    def __init__(self) -> None:
        self._values: defaultdict[int, list[Any]] = defaultdict(list)
        self._sent_counts: Counter[int] = Counter()

    def add_preview(self, delta: TextDelta) -> bool:
        decode = _decode_logprobs if delta.channel == LOGPROBS_CHANNEL else _decode_ids
        return self._add_values(delta.channel, delta.offset, decode(delta.text.encode()))

    def add_result(self, token_data: TokenData) -> bool:
        return all(
            len(values) >= self._sent_counts[channel] and self._add_values(channel, 0, values)
            for channel, values in token_data.get_channels().items()
        )

    def has_unsent_values(self, channel: int) -> bool:
        return len(self._values[channel]) > self._sent_counts[channel]

    def take_values(self, channel: int) -> list[Any]:
        """Return the values that were not sent, which then count as sent."""
        values, start = self._values[channel], self._sent_counts[channel]
        self._sent_counts[channel] = len(values)
        return values[start:]

    def _add_values(self, channel: int, offset: int, new_values: list[Any]) -> bool:
        values, sent_count = self._values[channel], self._sent_counts[channel]
        if offset > len(values):  # The result supplies what the previews have missed.
            return True
        repeated = new_values[: max(sent_count - offset, 0)]
        if values[offset : offset + len(repeated)] != repeated:
            return False
        values[max(sent_count, offset) :] = new_values[len(repeated) :]
        return True
