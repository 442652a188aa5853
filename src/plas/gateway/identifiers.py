"""Tenant, program and call IDs, and the tags by which tool call IDs carry their program."""

import base64
import os
import re

from xxhash import xxh3_64_hexdigest

from plas.gateway.hashing import EncodedMessage
from plas.gateway.http.exchange import HttpError
from plas.protocol.calls import GENERATED_CALL_ID_PREFIX
from plas.protocol.chat import ChatMessage
from plas.protocol.routing import SUCCESSOR_SEPARATOR

MAX_ID_LENGTH = 256
ID_PATTERN = r"^[^\x00-\x1f\x7f-\x9f]+$"

DERIVED_ID_PREFIX = "prompt-"
TAG_PREFIX = "plas_"
PROGRAM_ID_HEADERS = (b"x-program-id",)
CALL_ID_HEADERS = (b"x-call-id", b"idempotency-key")

# Surrogates stand for bytes that are not UTF-8.
_find_invalid_character = re.compile(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]").search
_TAG = re.compile(TAG_PREFIX + r"[A-Za-z0-9_-]{22}_")
_SUCCESSOR_ID = re.compile(
    f"(?:{DERIVED_ID_PREFIX}([0-9a-f]{{16}})|(.+)){SUCCESSOR_SEPARATOR}([0-9a-f]{{16}})"
)


def is_valid_id(value: str) -> bool:
    return 0 < len(value) <= MAX_ID_LENGTH and (
        value.isprintable() or not _find_invalid_character(value)
    )


def check_id(value: str, name: str) -> str:
    """Return `value`. IDs become parts of store keys and of response headers."""
    if not is_valid_id(value):
        raise HttpError(
            400,
            "invalid_id",
            f"{name} must be 1 to {MAX_ID_LENGTH} characters of UTF-8 without control characters, "
            f"not {value[:50]!r}",
        )
    return value


def find_header_id(headers: dict[bytes, bytes], names: tuple[bytes, ...]) -> str | None:
    for name in names:
        if value := headers.get(name):
            text = value.strip().decode("utf-8", "surrogateescape")
            is_plain = 0 < len(text) <= MAX_ID_LENGTH and text.isprintable()
            return text if is_plain else check_id(text, name.decode())
    return None


def is_sdk_retry(headers: dict[bytes, bytes]) -> bool:
    return headers.get(b"x-stainless-retry-count", b"0") != b"0"


def generate_call_id() -> str:
    return GENERATED_CALL_ID_PREFIX + os.urandom(10).hex()


def build_program_tag(program_id: str) -> str:
    """Return the prefix of the tool call IDs of an inferred program.

    The first program of a session has none, because the session header names it.
    """
    if not (match := _SUCCESSOR_ID.fullmatch(program_id)):
        return ""
    opening_hash, session_root, suffix = match.groups()
    data = bytes.fromhex((opening_hash or xxh3_64_hexdigest(session_root.encode())) + suffix)
    return f"{TAG_PREFIX}{base64.urlsafe_b64encode(data).decode().rstrip('=')}_"


def decode_program_tag(tag: str, session_root: str | None) -> str:
    """Return the ID of the program of `tag`, or `session_root` if it is not of that session."""
    data = base64.urlsafe_b64decode(tag[len(TAG_PREFIX) : -1] + "==").hex()
    root_hash, suffix = data[:16], data[16:]
    if session_root is not None and root_hash != xxh3_64_hexdigest(session_root.encode()):
        return session_root
    return f"{session_root or DERIVED_ID_PREFIX + root_hash}{SUCCESSOR_SEPARATOR}{suffix}"


def find_program_tag(message: ChatMessage) -> str:
    """Return the tag of an assistant message, or "". A handoff can quote tool calls as text."""
    text = message.tool_calls[-1].id if message.tool_calls else message.content
    tags = _TAG.findall(text) if isinstance(text, str) and TAG_PREFIX in text else None
    return tags[-1] if tags else ""


def remove_program_tag(message: ChatMessage, encoded_message: EncodedMessage) -> EncodedMessage:
    """Return `encoded_message` with the server's own tool call IDs, which some models need."""
    tool_call_id = message.tool_calls[-1].id if message.tool_calls else message.tool_call_id
    if not (match := _TAG.match(tool_call_id or "")):
        return encoded_message
    # Quotes inside a JSON string are escaped, so these patterns cannot match in any text.
    tag = match[0].encode()
    return (
        bytes(encoded_message).replace(b'id":"' + tag, b'id":"').replace(b'id": "' + tag, b'id": "')
    )
