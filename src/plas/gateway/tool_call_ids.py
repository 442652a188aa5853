"""Tool call IDs that carry their inferred program, so that a follow-up request finds it.

A tagged ID is `TAG_PREFIX`, 22 characters for the program and the format of the remainder, and
the server's packed ID. That is at most 40 characters, to which clients of OpenAI's API cut IDs.
See journal/gateway-programs.md.
"""

import re
from base64 import urlsafe_b64decode

from xxhash import xxh3_64_hexdigest

from plas.gateway.hashing import EncodedMessage
from plas.gateway.identifiers import DERIVED_ID_PREFIX
from plas.protocol.chat import ChatMessage
from plas.protocol.routing import SUCCESSOR_SEPARATOR
from plas.protocol.tool_call_ids import (
    NAMED_FORMAT,
    ToolLister,
    encode_base64,
    pack_server_id,
    unpack_server_id,
)

TAG_PREFIX = "P-"

_PROGRAM_BYTES = 16
# Versions 0.1 and 0.2 wrote `plas_PROGRAM_` before the server's ID.
_TAG = r"plas_([\w-]{22})_|(?<![\w-])P-([\w-]{22})"
_find_tags = re.compile(_TAG, re.ASCII).findall
_match_tag = re.compile(_TAG, re.ASCII).match
# Quotes inside a JSON string are escaped, so this pattern cannot match in any text.
_replace_id_fields = re.compile(rb'(id"\s*:\s*")((?:plas_|P-)[^"]*)').sub
_match_program_id = re.compile(
    f"(?:{DERIVED_ID_PREFIX}([0-9a-f]{{16}})|(.+)){SUCCESSOR_SEPARATOR}([0-9a-f]{{16}})"
).fullmatch


def tag_tool_call_id(program_id: str, server_id: str, tool_name: str = "") -> str:
    """Return the ID that the client gets, which is `server_id` if no tag fits.

    The first program of a session needs no tag, because the session header names it.
    """
    match = _match_program_id(program_id)
    if not (match and (packed := pack_server_id(server_id, tool_name))):
        return server_id
    (opening_hash, session_root, suffix), (id_format, packed_id) = match.groups(), packed
    program = bytes.fromhex((opening_hash or xxh3_64_hexdigest(session_root.encode())) + suffix)
    # The program leaves 4 bits of the 22nd character for the format.
    return TAG_PREFIX + encode_base64(program + bytes([id_format << 4]))[:22] + packed_id


def restore_server_id(tool_call_id: str, list_tools: ToolLister) -> str:
    """Undo `tag_tool_call_id`. Any other ID stays unchanged."""
    if not (match := _match_tag(tool_call_id)):
        return tool_call_id
    packed_id = tool_call_id[match.end() :]
    if match[1]:
        return packed_id
    server_id = unpack_server_id(_decode_format(match[2]), packed_id, list_tools)
    return tool_call_id if server_id is None else server_id


def is_named_id(tool_call_id: str) -> bool:
    """Return whether the ID has a hash of its tool's name. Before 0.5.0, it had no tag instead."""
    match = _match_tag(tool_call_id)
    return bool(match and match[2] and _decode_format(match[2]) == NAMED_FORMAT)


def has_unknown_tool(tool_call_id: str, list_tools: ToolLister) -> bool:
    return is_named_id(tool_call_id) and restore_server_id(tool_call_id, list_tools) == tool_call_id


def _decode_format(tag: str) -> int:
    return urlsafe_b64decode(tag + "AA")[_PROGRAM_BYTES] >> 4


def find_program_tag(message: ChatMessage) -> str:
    """Return the tag of an assistant message, or "". A handoff can quote tool calls as text."""
    if message.tool_calls:
        texts = [tool_call.id for tool_call in message.tool_calls]
    elif isinstance(message.content, list):
        texts = [text for part in message.content if isinstance(text := part.get("text"), str)]
    else:
        texts = [message.content or ""]
    text = "\n".join(texts)
    tags = _find_tags(text) if TAG_PREFIX in text or "plas_" in text else None
    return "".join(tags[-1]) if tags else ""


def decode_program_tag(tag: str, session_root: str | None) -> str:
    """Return the ID of the program of `tag`, or `session_root` if it is not of that session."""
    data = urlsafe_b64decode(tag + "==").hex()
    root_hash, suffix = data[:16], data[16:]
    if session_root is not None and root_hash != xxh3_64_hexdigest(session_root.encode()):
        return session_root
    return f"{session_root or DERIVED_ID_PREFIX + root_hash}{SUCCESSOR_SEPARATOR}{suffix}"


def remove_program_tags(
    message: ChatMessage, encoded_message: EncodedMessage, list_tools: ToolLister
) -> EncodedMessage:
    """Return `encoded_message` with the server's own tool call IDs, which some models need."""
    ids = [call.id for call in message.tool_calls or ()] or [message.tool_call_id or ""]
    if not any(map(_match_tag, ids)):
        return encoded_message
    return _replace_id_fields(
        lambda match: match[1] + restore_server_id(match[2].decode(), list_tools).encode(),
        bytes(encoded_message),
    )
