"""Collects the log probabilities and token IDs in the chunks of one request."""

from collections import defaultdict
from collections.abc import Iterator

import msgspec
import zstandard

from plas.engine.adapter.chunks import Chunk
from plas.protocol.chat import decompress_content
from plas.protocol.engines import LOGPROBS_CHANNEL, PROMPT_TOKEN_IDS_CHANNEL, TOKEN_IDS_CHANNEL
from plas.protocol.token_data import (
    BLOCK_BYTES,
    COMPRESSION_LEVEL,
    compress_block,
    decode_token_data,
)

STEP_BYTES = 1 << 20


class _Logprobs(msgspec.Struct, gc=False):
    content: list[msgspec.Raw] | None = None


class _SglangExtension(msgspec.Struct, gc=False):
    input_ids: list[int] | None = None
    output_ids: tuple[list[int]] | None = None


_decode_logprobs = msgspec.json.Decoder(_Logprobs | None).decode
_decode_entries = msgspec.json.Decoder(list[msgspec.Raw]).decode
_decode_columns = msgspec.json.Decoder(dict[str, list[msgspec.Raw] | None] | None).decode
_decode_extension = msgspec.json.Decoder(_SglangExtension | None).decode
_decode_ids = msgspec.json.Decoder(list[int] | None).decode


class TokenCollector:
    def __init__(self) -> None:
        self.size_bytes = 0
        """The size of the JSON that it has collected."""
        self._token_ids: list[int] = []
        self._prompt_token_ids: list[int] = []
        self._blocks: list[tuple[int, bytes]] = []
        """Each has its number of entries, and their compressed result of `_join_entries`."""
        self._entries: list[msgspec.Raw] = []
        """The log probabilities that follow `_blocks`."""
        self._entry_count = self._uncompressed_bytes = 0
        self._encoded = b""

    def add_chunk(self, chunk: Chunk, is_text_completion: bool) -> None:
        """Raises `msgspec.DecodeError`. No chunk may follow the encoding of the result."""
        prompt_ids = _decode_ids(chunk.prompt_token_ids)
        for choice in chunk.choices or ():
            prompt_ids = prompt_ids or _decode_ids(choice.prompt_token_ids)
            token_ids = _decode_ids(choice.token_ids) or _decode_ids(choice.response_token_ids)
            self._token_ids += token_ids or ()
            if entries := (_list_rows if is_text_completion else _list_entries)(choice.logprobs):
                self._add_entries(entries, len(choice.logprobs))
            self.size_bytes += len(choice.logprobs) + len(choice.token_ids)
        if extension := _decode_extension(chunk.sglext):  # It has the whole lists.
            prompt_ids = prompt_ids or extension.input_ids
            self._token_ids = extension.output_ids[0] if extension.output_ids else self._token_ids
        self._prompt_token_ids = prompt_ids or self._prompt_token_ids

    def count_values(self) -> dict[int, int]:
        """Return the number of values in each channel, in the order in which they are streamed."""
        return {
            PROMPT_TOKEN_IDS_CHANNEL: len(self._prompt_token_ids),
            TOKEN_IDS_CHANNEL: len(self._token_ids),
            LOGPROBS_CHANNEL: self._entry_count,
        }

    def encode_values(self, channel: int, offset: int) -> bytes:
        """Return the JSON array of the channel's values from `offset` on."""
        if channel == LOGPROBS_CHANNEL:
            return b"[%b]" % b",".join(self._iterate_logprobs(offset))
        token_ids = self._token_ids if channel == TOKEN_IDS_CHANNEL else self._prompt_token_ids
        return msgspec.json.encode(token_ids[offset:])

    def encode_result(self) -> bytes:
        """Return what `decode_token_data` takes."""
        for _ in self.encode_in_steps():
            pass
        return self._encoded

    def encode_in_steps(self) -> Iterator[None]:
        """Prepare `encode_result`, in steps on about `STEP_BYTES` at most."""
        if self._encoded:
            return
        pieces = [b'{"logprobs":[']
        for piece in self._iterate_logprobs(0):
            pieces += (b",", piece) if len(pieces) > 1 else (piece,)
            yield
        lists = msgspec.json.encode(self._token_ids), msgspec.json.encode(self._prompt_token_ids)
        pieces.append(b'],"token_ids":%b,"prompt_token_ids":%b}' % lists)
        compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL).compressobj(sum(map(len, pieces)))
        output = []
        for piece in pieces:
            output.append(compressor.compress(piece))
            yield
        self._encoded = b"".join([*output, compressor.flush()])
        if self._uncompressed_bytes > STEP_BYTES:  # They refer to the whole body of the response.
            self._blocks, self._entries = [], []

    def _add_entries(self, entries: list[msgspec.Raw], size_bytes: int) -> None:
        if self._uncompressed_bytes >= BLOCK_BYTES:
            block = compress_block(_join_entries(self._entries))
            self._blocks.append((len(self._entries), block))
            self._entries, self._uncompressed_bytes = [], 0
        self._entries += entries
        self._entry_count += len(entries)
        self._uncompressed_bytes += size_bytes

    def _iterate_logprobs(self, offset: int) -> Iterator[bytes]:
        """Yield results of `_join_entries`, which together have the entries from `offset` on."""
        for entry_count, block in self._blocks:
            if offset <= 0:
                yield decompress_content(block)
            elif offset < entry_count:
                yield _join_entries(_decode_entries(b"[%b]" % decompress_content(block))[offset:])
            offset -= entry_count
        entries = self._entries or decode_token_data(self._encoded).logprobs
        step = 1 + len(entries) * STEP_BYTES // (1 + self._uncompressed_bytes)
        for start in range(max(offset, 0), len(entries), step):
            yield _join_entries(entries[start : start + step])


def _join_entries(entries: list[msgspec.Raw]) -> bytes:
    """Return a JSON array without brackets or whitespace. A line break would end an event."""
    return msgspec.json.format(msgspec.json.encode(entries), indent=-1)[1:-1]


def _list_entries(encoded_logprobs: msgspec.Raw) -> list[msgspec.Raw]:
    logprobs = _decode_logprobs(encoded_logprobs)
    return logprobs.content or [] if logprobs else []


def _list_rows(encoded_logprobs: msgspec.Raw) -> list[msgspec.Raw]:
    """Return an object per token. A text completion has an array per field instead."""
    rows: defaultdict[int, dict[str, msgspec.Raw]] = defaultdict(dict)
    for name, column in (_decode_columns(encoded_logprobs) or {}).items():
        for index, value in enumerate(column or ()):
            rows[index][name] = value
    return [msgspec.Raw(msgspec.json.encode(row)) for row in rows.values()]
