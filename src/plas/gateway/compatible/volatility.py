"""Keeps the body of a call whose prompt is not stored, if the gateway has the memory for it."""

from collections.abc import Callable

import zstandard
from xxhash import xxh3_64_intdigest

from plas.gateway.compatible.rendering import build_divergence_error
from plas.protocol.call_keys import get_root
from plas.protocol.chat import decompress_content
from plas.protocol.sampling import Sampling

MIN_THRESHOLD = 0.5
"""A share of `buffered_bytes`. Each program's threshold lies between this and 1."""

_compress = zstandard.ZstdCompressor(level=1).compress


class RetainedBody:
    """A request's body, from which `translate` makes the whole prompt of its call."""

    __slots__ = ("_data", "_sampling", "_translate")

    def __init__(
        self, data: bytes, sampling: Sampling, translate: Callable[[bytes], bytes]
    ) -> None:
        self._data, self._sampling, self._translate = data, sampling, translate

    def shrink(self, has_output: bool) -> int:
        """Return the new size. No retry can continue a sampled output, so that frees the body."""
        if has_output:
            self._data = self._data if self._sampling.is_deterministic() else b""
        elif self._data and not self._data.startswith(zstandard.FRAME_HEADER):
            # The compressor's result keeps an allocation of the input's size.
            self._data = bytes(memoryview(_compress(self._data)))
        return len(self._data)

    def encode_prompt(self) -> bytes:
        """Raises `HttpError` if a server has failed after sampled output."""
        if not self._data:
            raise build_divergence_error()
        return self._translate(decompress_content(self._data))


def can_keep_body(buffer_share: float, program_id: str) -> bool:
    """Return whether a call can be volatile while such calls hold `buffer_share` of the limit.

    A durable call after a volatile one stores its whole history. The threshold therefore differs
    by program, so that a gateway near its limit changes the durability of few programs.
    """
    if buffer_share <= MIN_THRESHOLD:
        return True
    fraction = xxh3_64_intdigest(get_root(program_id).encode()) / 2**64
    return buffer_share < MIN_THRESHOLD + fraction * (1 - MIN_THRESHOLD)
