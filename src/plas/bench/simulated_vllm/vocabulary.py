"""A model without weights that counts tokens as the simulated engine does.

The vocabulary has every string of four hexadecimal digits, and other characters count as one of the
digits. Generated text therefore maps back to its own tokens, and the next turn finds it in the
prefix cache.

A prompt that ends with `<reply>TEXT` is answered with `TEXT`, so that tests can exercise vLLM's
tool call and reasoning parsers. Each of `MARKERS` and each other Latin-1 character is one token.
"""

import itertools
import json
import re
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

import plas
from plas.bench.simulated_vllm.markers import MARKERS
from plas.protocol.segments import BYTES_PER_TOKEN
from plas.protocol.settings import Limits

MODEL_DIRECTORY = "model"
WORD_COUNT = 1 << 16
FIRST_CHARACTER_ID = WORD_COUNT
CHARACTER_COUNT = 256
FIRST_MARKER_ID = FIRST_CHARACTER_ID + CHARACTER_COUNT
EOS_ID = FIRST_MARKER_ID + len(MARKERS)
SPECIAL_NAMES = dict(enumerate(("eos", "system", "user", "assistant"), EOS_ID))
"""By token ID. The text of the token is `<NAME>`."""
REPLY_MARKER = "<reply>"

_MARKER_IDS = {marker: index for index, marker in enumerate(MARKERS, FIRST_MARKER_ID)}
_REPLY_TOKEN_PATTERN = re.compile("|".join([*map(re.escape, MARKERS), "."]), re.DOTALL)
_DIGITS = b"0123456789abcdef"
_DIGIT_BY_BYTE = bytes(byte if byte in _DIGITS else _DIGITS[byte % 16] for byte in range(256))


def encode_text(text: str) -> list[int]:
    """Return the token IDs of `text`, whose last word is padded."""
    text, _, reply = text.partition(REPLY_MARKER)
    digits = text.encode().translate(_DIGIT_BY_BYTE).decode()
    digits += "0" * (-len(digits) % BYTES_PER_TOKEN)
    token_ids: list[int] = np.frombuffer(bytes.fromhex(digits), ">u2").tolist()
    # A marker in the prompt would change the initial state of a parser.
    token_ids += [FIRST_CHARACTER_ID + byte for byte in reply.encode()]
    return token_ids


def decode_words(token_ids: ArrayLike) -> str:
    """Return the text of token IDs that are below `WORD_COUNT`."""
    return np.asarray(token_ids, ">u2").tobytes().hex()


def find_scripted_reply(prompt_ids: list[int]) -> list[int]:
    """Return the tokens of the text after `REPLY_MARKER`, or none if the prompt has none."""
    byte_ids = range(FIRST_CHARACTER_ID, FIRST_MARKER_ID)
    reply_ids = itertools.takewhile(byte_ids.__contains__, reversed(prompt_ids))
    reply = bytes(token_id - FIRST_CHARACTER_ID for token_id in reply_ids)[::-1]
    return [
        _MARKER_IDS.get(token) or FIRST_CHARACTER_ID + token.encode("latin-1", "replace")[0]
        for token in _REPLY_TOKEN_PATTERN.findall(reply.decode(errors="replace"))
    ]


def export_model(directory: Path, message_template: str) -> None:
    """Put the model and the `plas` package in `directory`, for another Python environment.

    `message_template` is the Jinja template of one `message` of a conversation.
    """
    tokens = [f"{index:04x}" for index in range(WORD_COUNT)]
    tokens += (*map(chr, range(CHARACTER_COUNT)), *MARKERS)
    tokens += [f"<{name}>" for name in SPECIAL_NAMES.values()]
    token_ids = {token: index for index, token in enumerate(tokens)}
    flags = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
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
            "added_tokens": [
                {"id": index, "content": tokens[index], "special": index >= EOS_ID, **flags}
                for index in range(FIRST_MARKER_ID, len(tokens))
            ],
            "pre_tokenizer": {"type": "FixedLength", "length": BYTES_PER_TOKEN},
            "model": {"type": "WordLevel", "vocab": token_ids, "unk_token": tokens[0]},
            "decoder": {"type": "Fuse"},
        },
        "tokenizer_config.json": {
            "tokenizer_class": "PreTrainedTokenizerFast",
            "eos_token": tokens[EOS_ID],
            "chat_template": "{% for message in messages %}" + message_template + "{% endfor %}",
        },
    }
    (directory / "plas").symlink_to(Path(plas.__file__).parent)
    (directory / MODEL_DIRECTORY).mkdir()
    for name, content in files.items():
        (directory / MODEL_DIRECTORY / name).write_text(json.dumps(content))
