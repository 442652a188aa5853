"""A vLLM general plugin that makes the API server tokenize with `vocabulary.encode_text`."""

from typing import Any

import tokenizers.decoders
from vllm.renderers.base import BaseRenderer

from plas.bench.simulated_vllm.vocabulary import encode_text


def install_tokenizer() -> None:
    decode_stream_type = tokenizers.decoders.DecodeStream

    def tokenize_prompt(renderer: BaseRenderer, prompt: dict[str, Any], parameters: Any) -> Any:
        return renderer._build_tokens_prompt(encode_text(prompt["prompt"]), prompt)

    def create_decode_stream(ids: list[int], skip_special_tokens: bool) -> Any:
        """A token's text does not depend on its predecessors, so the prompt is not decoded."""
        return decode_stream_type(skip_special_tokens=skip_special_tokens)

    BaseRenderer._tokenize_prompt = tokenize_prompt
    tokenizers.decoders.DecodeStream = create_decode_stream
