"""Packs a server's tool call ID into the characters that a gateway's program tag leaves free.

Clients keep these IDs in their histories, so no format may change.
"""

import re
from base64 import urlsafe_b64decode, urlsafe_b64encode
from collections.abc import Callable, Iterable

from xxhash import xxh3_64_digest, xxh3_128_hexdigest

ToolLister = Callable[[], dict[str, str]]
"""Returns the result of `index_tool_names` for the tools that an ID can belong to."""

MAX_PACKED_LENGTH = 16
SERVER_ID_PREFIXES = ("chatcmpl-tool-", "call_", "functions.", "toolu_", "")

_VERBATIM, _EVEN_HEX, _ODD_HEX = _ENCODINGS = range(3)
NAMED_FORMAT = len(SERVER_ID_PREFIXES) * len(_ENCODINGS)
"""Kimi's `functions.NAME:INDEX`, which its template needs unchanged, with a hash of a long name."""
_NAME_HASH_LENGTH = 10

_is_hex = re.compile(r"[0-9a-f]+").fullmatch
_match_named_id = re.compile(r"functions\.([\w.-]+):(\d{1,6})", re.ASCII).fullmatch


def pack_server_id(server_id: str, tool_name: str) -> tuple[int, str] | None:
    """Return a format below 16 and a text of at most `MAX_PACKED_LENGTH`, if any format fits."""
    prefix = next(filter(server_id.startswith, SERVER_ID_PREFIXES))
    text, encoding = server_id.removeprefix(prefix), _VERBATIM
    if _is_hex(text):
        encoding = _ODD_HEX if len(text) % 2 else _EVEN_HEX
        text = encode_base64(bytes.fromhex("0" * (encoding == _ODD_HEX) + text))
    if len(text) <= MAX_PACKED_LENGTH:
        return SERVER_ID_PREFIXES.index(prefix) * len(_ENCODINGS) + encoding, text
    if (match := _match_named_id(server_id)) and match[1] == tool_name:
        return NAMED_FORMAT, _hash_name(tool_name) + match[2]
    return None


def unpack_server_id(id_format: int, text: str, list_tools: ToolLister) -> str | None:
    """Undo `pack_server_id`. Return None if the text is invalid, or its tool is not listed."""
    if id_format == NAMED_FORMAT:
        name = list_tools().get(text[:_NAME_HASH_LENGTH])
        server_id = f"functions.{name}:{text[_NAME_HASH_LENGTH:]}"
        return server_id if name and _match_named_id(server_id) else None
    prefix_index, encoding = divmod(id_format, len(_ENCODINGS))
    if encoding != _VERBATIM:
        try:
            text = urlsafe_b64decode(text + "==").hex()[encoding == _ODD_HEX :]
        except ValueError:
            return None
    return SERVER_ID_PREFIXES[prefix_index] + text


def index_tool_names(names: Iterable[str]) -> dict[str, str]:
    return {_hash_name(name): name for name in names}


def shorten_server_id(server_id: str, tool_name: str) -> str:
    """Return `server_id` if `pack_server_id` accepts it, and otherwise a hash that it accepts."""
    if pack_server_id(server_id, tool_name):
        return server_id
    return f"call_{xxh3_128_hexdigest(server_id.encode())[: MAX_PACKED_LENGTH * 6 // 4]}"


def encode_base64(data: bytes) -> str:
    return urlsafe_b64encode(data).decode().rstrip("=")


def _hash_name(tool_name: str) -> str:
    return encode_base64(xxh3_64_digest(tool_name.encode()))[:_NAME_HASH_LENGTH]
