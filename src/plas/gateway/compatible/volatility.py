"""Decides whether a gateway has the memory to keep a body for as long as its call is open."""

from xxhash import xxh3_64_intdigest

from plas.protocol.call_keys import get_root

MIN_THRESHOLD = 0.5
"""A share of `buffered_bytes`. Each program's threshold lies between this and 1."""


def can_keep_body(buffer_share: float, program_id: str) -> bool:
    """Return whether a call can be volatile while such calls hold `buffer_share` of the limit.

    A durable call after a volatile one stores its whole history. The threshold therefore differs
    by program, so that a gateway near its limit changes the durability of few programs.
    """
    if buffer_share <= MIN_THRESHOLD:
        return True
    fraction = xxh3_64_intdigest(get_root(program_id).encode()) / 2**64
    return buffer_share < MIN_THRESHOLD + fraction * (1 - MIN_THRESHOLD)
