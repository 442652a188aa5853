"""A real server's log probabilities and token IDs of one result. See journal/token-data.md."""

from typing import Any

import msgspec
import zstandard

from plas.protocol.chat import decompress_content
from plas.protocol.engines import LOGPROBS_CHANNEL, PROMPT_TOKEN_IDS_CHANNEL, TOKEN_IDS_CHANNEL

COMPRESSION_LEVEL = 1
BLOCK_BYTES = 128 << 10
"""An open stream keeps its log probabilities compressed, in blocks of about this size."""


class TokenData(msgspec.Struct, gc=False):
    """It is stored as JSON in one zstd frame that states its size."""

    logprobs: list[msgspec.Raw] = []
    """The server's `logprobs.content`, without whitespace."""
    token_ids: list[int] = []
    prompt_token_ids: list[int] = []

    def get_channels(self) -> dict[int, list[Any]]:
        return {
            PROMPT_TOKEN_IDS_CHANNEL: self.prompt_token_ids,
            TOKEN_IDS_CHANNEL: self.token_ids,
            LOGPROBS_CHANNEL: self.logprobs,
        }


_compress = zstandard.ZstdCompressor(COMPRESSION_LEVEL).compress
_decode = msgspec.json.Decoder(TokenData).decode


def compress_block(data: bytes) -> bytes:
    """The compressor's result occupies as much memory as its input until it is copied."""
    return memoryview(_compress(data)).tobytes()


def decode_token_data(data: bytes) -> TokenData:
    return _decode(decompress_content(data)) if data else TokenData()
