"""The prompt of a text completion as messages, which schedulers treat like any others.

It is cut into pieces, so that prompts with a common prefix have common segments. A token ID takes
four characters, so the estimate of its tokens is exact.
"""

import struct
from base64 import b64decode, b64encode

from plas.protocol.chat import ChatMessage

MAX_TOKEN_ID = (1 << 24) - 1
PIECE_LENGTH = 2048

_TEXT_ROLE, _TOKEN_IDS_ROLE = "prompt", "prompt_token_ids"


def split_prompt(prompt: str | list[int]) -> list[ChatMessage]:
    if isinstance(prompt, str):
        role, text = _TEXT_ROLE, prompt
    else:
        data = bytearray(struct.pack(f"<{len(prompt)}I", *prompt))
        del data[3::4]
        role, text = _TOKEN_IDS_ROLE, b64encode(data).decode()
    starts = range(0, len(text) or 1, PIECE_LENGTH)
    return [ChatMessage(role, text[start : start + PIECE_LENGTH]) for start in starts]


def join_prompt(messages: list[ChatMessage]) -> str | list[int]:
    text = "".join(str(message.content) for message in messages)
    if messages[0].role == _TEXT_ROLE:
        return text
    data, padded = b64decode(text), bytearray(len(text))
    for index in range(3):
        padded[index::4] = data[index::3]
    return list(struct.unpack(f"<{len(text) // 4}I", padded))
