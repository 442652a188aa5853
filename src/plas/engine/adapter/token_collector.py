"""Collects the log probabilities and token IDs in the chunks of one request."""

from collections import defaultdict
from collections.abc import Iterable

import msgspec

from plas.engine.adapter.chunks import Chunk
from plas.protocol.token_data import TokenData


class _Logprobs(msgspec.Struct, gc=False):
    content: list[msgspec.Raw] | None = None


class _SglangExtension(msgspec.Struct, gc=False):
    input_ids: list[int] | None = None
    output_ids: tuple[list[int]] | None = None


_decode_logprobs = msgspec.json.Decoder(_Logprobs | None).decode
_decode_columns = msgspec.json.Decoder(dict[str, list[msgspec.Raw] | None] | None).decode
_decode_extension = msgspec.json.Decoder(_SglangExtension | None).decode
_decode_ids = msgspec.json.Decoder(list[int] | None).decode


class TokenCollector:
    def __init__(self) -> None:
        self.data = TokenData()
        self.size_bytes = 0
        """The size of the JSON from which `data` has grown."""

    def add_chunk(self, chunk: Chunk, is_text_completion: bool) -> None:
        """Raises `msgspec.DecodeError`."""
        data = self.data
        prompt_ids = _decode_ids(chunk.prompt_token_ids)
        for choice in chunk.choices or ():
            prompt_ids = prompt_ids or _decode_ids(choice.prompt_token_ids)
            token_ids = _decode_ids(choice.token_ids) or _decode_ids(choice.response_token_ids)
            data.token_ids += token_ids or ()
            entries = (_list_rows if is_text_completion else _list_entries)(choice.logprobs)
            # A line break would end the data of an event.
            data.logprobs += (msgspec.Raw(msgspec.json.format(item, indent=-1)) for item in entries)
            self.size_bytes += len(choice.logprobs) + len(choice.token_ids)
        if extension := _decode_extension(chunk.sglext):  # It has the whole lists.
            prompt_ids = prompt_ids or extension.input_ids
            data.token_ids = extension.output_ids[0] if extension.output_ids else data.token_ids
        data.prompt_token_ids = prompt_ids or data.prompt_token_ids


def _list_entries(encoded_logprobs: msgspec.Raw) -> Iterable[msgspec.Raw]:
    logprobs = _decode_logprobs(encoded_logprobs)
    return logprobs.content or () if logprobs else ()


def _list_rows(encoded_logprobs: msgspec.Raw) -> Iterable[msgspec.Raw]:
    """Return an object per token. A text completion has an array per field instead."""
    rows: defaultdict[int, dict[str, msgspec.Raw]] = defaultdict(dict)
    for name, column in (_decode_columns(encoded_logprobs) or {}).items():
        for index, value in enumerate(column or ()):
            rows[index][name] = value
    return [msgspec.Raw(msgspec.json.encode(row)) for row in rows.values()]
