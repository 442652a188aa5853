"""Compresses records and results, each byte of which three members would write twice."""

import zstandard

MIN_COMPRESSED_BYTES = 256
MARKER = b"\xc1"
"""msgpack never uses this byte, so no value of schema version 6 starts with it."""

_compress = zstandard.ZstdCompressor(1).compress
_decompress = zstandard.ZstdDecompressor().decompress


def compress_value(value: bytes) -> bytes:
    """Return `value`, or `MARKER`, its length for `count_value_bytes`, and a zstd frame."""
    if len(value) < MIN_COMPRESSED_BYTES and not value.startswith(MARKER):
        return value
    return MARKER + len(value).to_bytes(4) + _compress(value)


def decompress_value(value: bytes) -> bytes:
    return _decompress(value[5:]) if value.startswith(MARKER) else value
