"""Collects the log probabilities and token IDs in the chunks of one request."""

import msgspec

from plas.engine.adapter.chunks import Chunk
from plas.protocol.token_data import TokenData


class _Logprobs(msgspec.Struct, gc=False):
    content: list[msgspec.Raw] | None = None


class _SglangExtension(msgspec.Struct, gc=False):
    input_ids: list[int] | None = None
    output_ids: tuple[list[int]] | None = None


_decode_logprobs = msgspec.json.Decoder(_Logprobs | None).decode
_decode_extension = msgspec.json.Decoder(_SglangExtension | None).decode
_decode_ids = msgspec.json.Decoder(list[int] | None).decode


class TokenCollector:
    def __init__(self) -> None:
        self.data = TokenData()
        self.size_bytes = 0
        """The size of the JSON from which `data` has grown."""

    def add_chunk(self, chunk: Chunk) -> None:
        """Raises `msgspec.DecodeError`."""
        data = self.data
        prompt_ids = _decode_ids(chunk.prompt_token_ids)
        for choice in chunk.choices or ():
            prompt_ids = prompt_ids or _decode_ids(choice.prompt_token_ids)
            token_ids = _decode_ids(choice.token_ids) or _decode_ids(choice.response_token_ids)
            data.token_ids += token_ids or ()
            if (logprobs := _decode_logprobs(choice.logprobs)) and logprobs.content:
                # A line break would end the data of an event.
                data.logprobs += (
                    msgspec.Raw(msgspec.json.format(entry, indent=-1)) for entry in logprobs.content
                )
            self.size_bytes += len(choice.logprobs) + len(choice.token_ids)
        if extension := _decode_extension(chunk.sglext):  # It has the whole lists.
            prompt_ids = prompt_ids or extension.input_ids
            data.token_ids = extension.output_ids[0] if extension.output_ids else data.token_ids
        data.prompt_token_ids = prompt_ids or data.prompt_token_ids
