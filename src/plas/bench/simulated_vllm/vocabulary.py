"""A model without weights that counts tokens as the simulated engine does.

A token is four bytes, and its ID consists of the low four bits of each byte. Generated text
therefore maps back to its own tokens, and the next turn finds it in the prefix cache. The chat
template adds no tokens.

A prompt that ends with `<reply>TEXT` is answered with the ASCII `TEXT`, one character per token, so
that tests can exercise vLLM's tool call and reasoning parsers.
"""

import itertools
import json
from pathlib import Path

import numpy as np

from plas.protocol.segments import BYTES_PER_TOKEN
from plas.protocol.settings import Limits

LETTERS = "pabcdefghijklmno"
"""The index of each letter equals its low four bits."""
WORD_COUNT: int = len(LETTERS) ** BYTES_PER_TOKEN
FIRST_CHARACTER_ID = WORD_COUNT
CHARACTER_COUNT = 128
EOS_ID = FIRST_CHARACTER_ID + CHARACTER_COUNT
EOS_TOKEN = "<eos>"
REPLY_MARKER = "<reply>"


def encode_text(text: str) -> list[int]:
    """Return the token IDs of the prompt `text`."""
    text, _, reply = text.partition(REPLY_MARKER)
    data = text.encode()
    words = np.frombuffer(data + bytes(-len(data) % BYTES_PER_TOKEN), ">u4") & 0x0F0F0F0F
    words = (words | words >> 4) & 0x00FF00FF
    token_ids: list[int] = ((words | words >> 8) & 0xFFFF).tolist()
    token_ids += [FIRST_CHARACTER_ID + byte for byte in reply.encode("ascii")]
    return token_ids


def find_scripted_reply(prompt_ids: list[int]) -> list[int]:
    """Return the tokens after the reply marker of a prompt, or none if it has no marker."""
    reply_ids = itertools.takewhile(FIRST_CHARACTER_ID.__le__, reversed(prompt_ids))
    return list(reply_ids)[::-1]


def write_model(directory: Path) -> None:
    """Write the model's configuration and tokenizer in the format of Hugging Face."""
    tokens = ["".join(word) for word in itertools.product(LETTERS, repeat=BYTES_PER_TOKEN)]
    tokens += [*map(chr, range(CHARACTER_COUNT)), EOS_TOKEN]
    token_ids = {token: index for index, token in enumerate(tokens)}
    files = {
        "config.json": {
            "model_type": "llama",
            "architectures": ["LlamaForCausalLM"],
            "num_hidden_layers": 1,
            "max_position_embeddings": Limits().context_tokens,
            "vocab_size": len(tokens),
            "eos_token_id": EOS_ID,
        },
        "tokenizer.json": {
            "added_tokens": [],
            "model": {"type": "WordLevel", "vocab": token_ids, "unk_token": "?"},
            "decoder": {"type": "Fuse"},
        },
        "tokenizer_config.json": {
            "tokenizer_class": "PreTrainedTokenizerFast",
            "eos_token": EOS_TOKEN,
            "chat_template": "{% for message in messages %}{{ message.content or '' }}{% endfor %}",
        },
    }
    directory.mkdir()
    for name, content in files.items():
        (directory / name).write_text(json.dumps(content))
