"""Chooses the program of a request of a compatible API. See journal/gateway-programs.md.

An inferred program's ID is a root and a suffix. The root is the session ID, or else a hash of the
prompt's opening, and selects the shard. The suffix derives from the program's first call ID.
"""

from collections.abc import Sequence

import msgspec
from xxhash import xxh3_64, xxh3_64_hexdigest

from plas.gateway.errors import decode_json
from plas.gateway.hashing import EncodedMessage
from plas.gateway.identifiers import DERIVED_ID_PREFIX, MAX_ID_LENGTH, find_bound_root, is_valid_id
from plas.gateway.prompts import decode_message
from plas.gateway.sampling import JsonObject
from plas.protocol.call_keys import get_root
from plas.protocol.chat import ChatMessage, build_message_segment, encode_canonical_arguments
from plas.protocol.routing import SUCCESSOR_SEPARATOR, hash_session

CODEX_PARENT_HEADER = b"x-codex-parent-thread-id"
SUBAGENT_HEADERS = frozenset(
    (b"x-parent-session-id", CODEX_PARENT_HEADER, b"x-openai-subagent", b"x-claude-code-agent-id")
)
SESSION_HEADERS = (
    b"x-parent-session-id",  # OpenCode
    CODEX_PARENT_HEADER,
    b"x-claude-code-session-id",
    b"x-claude-code-prompt-id",
    b"session-id",  # Codex
    b"x-session-affinity",  # OpenCode
    b"x-session-id",
    b"x-litellm-session-id",
)
MAX_STOP_SEQUENCE_COUNT = 16
"""Limits the scans of a reply for its alias."""
MAX_ROOT_LENGTH = MAX_ID_LENGTH - len(SUCCESSOR_SEPARATOR + xxh3_64_hexdigest(b""))


class Session(msgspec.Struct, gc=False):
    root: str
    is_subagent: bool


class _EchoedRefusal(msgspec.Struct, gc=False):
    refusal: object = None


_IGNORED_PART_FIELDS = ("cache_control", "prompt_cache_breakpoint")

_refusal_decoder = msgspec.json.Decoder(_EchoedRefusal)
_encode = msgspec.json.Encoder().encode
_encode_sorted = msgspec.json.Encoder(order="sorted").encode


def find_session(headers: dict[bytes, bytes]) -> Session | None:
    for name in SESSION_HEADERS:
        if value := headers.get(name):
            break
    else:
        return None
    if name == CODEX_PARENT_HEADER and (session_id := headers.get(b"session-id")):
        # A session ID that is not the subagent's own thread ID is that of the whole agent tree.
        value = value if headers.get(b"thread-id", session_id) == session_id else session_id
    root = value.strip().decode("utf-8", "surrogateescape")
    if len(root) > MAX_ROOT_LENGTH or SUCCESSOR_SEPARATOR in root or not is_valid_id(root):
        root = f"session-{xxh3_64_hexdigest(value)}"
    return Session(root, not SUBAGENT_HEADERS.isdisjoint(headers))


def find_session_hash(headers: dict[bytes, bytes], tenant: str, program_id: str) -> str:
    """Return the hash of the request's session, or "" if that gives `program_id` no other slot."""
    if (session := find_session(headers)) is None or session.root == get_root(program_id):
        return ""
    return hash_session(tenant, session.root)


def select_root(tenant: str, call_id: str, opening: Sequence[EncodedMessage]) -> str:
    """Return the root of a call that has neither a session nor a program tag."""
    return find_bound_root(call_id) or derive_root(tenant, opening)


def canonicalize_opening(messages: Sequence[EncodedMessage]) -> list[bytes]:
    """Return the messages up to the first user message, in one encoding for all equal JSON values.

    It is frozen like `derive_root`. It is that of the vendors' SDKs for a message of a `role` and
    a `content`, so most openings have the same root with and without this step.
    """
    opening = []
    for index in range(len(messages)):
        message = decode_message(messages, index)
        if isinstance(message.content, list):
            message.content = list(map(_canonicalize_part, message.content))
        for tool_call in message.tool_calls or ():
            arguments = encode_canonical_arguments(tool_call.function.arguments)
            tool_call.function.arguments = arguments.decode()
        opening.append(_encode(message))
        if message.role == "user":
            break
    return opening


def _canonicalize_part(part: JsonObject) -> JsonObject:
    names = sorted(part.keys() - _IGNORED_PART_FIELDS, key=lambda name: (name != "type", name))
    return {name: msgspec.Raw(_encode_sorted(part[name])) for name in names}


def derive_root(tenant: str, messages: Sequence[EncodedMessage]) -> str:
    """Hash the tenant and the messages up to the first user message.

    The root selects the shard of a call ID, so this function and the translation of those messages
    are frozen. tests/gateway/test_golden_roots.py has their vectors.
    """
    hasher = xxh3_64(tenant.encode())
    for index, encoded_message in enumerate(messages):
        hasher.update(encoded_message)
        if index == len(messages) - 1 or decode_message(messages, index).role == "user":
            break
    return DERIVED_ID_PREFIX + hasher.hexdigest()


def find_last_output(messages: Sequence[EncodedMessage]) -> ChatMessage | None:
    decoded = (decode_message(messages, index) for index in reversed(range(len(messages))))
    return next((message for message in decoded if message.role == "assistant"), None)


def build_reply_alias(messages: Sequence[EncodedMessage], stop: str | list[str] | None) -> bytes:
    """Return the `Submit.alias` of the program that produced the last assistant message.

    It includes the preceding message, because a few-shot example can equal a program's output.
    """
    for index in range(len(messages) - 1, 0, -1):
        message = decode_message(messages, index)
        if message.role == "assistant":
            previous = decode_message(messages, index - 1)
            refusal = decode_json(_refusal_decoder, messages[index], "messages", index).refusal
            if isinstance(refusal, str) and not isinstance(message.content, list):
                message.content = (message.content or "") + refusal
            if stop:
                _cut_at_stop_sequence(message, [stop] if isinstance(stop, str) else stop)
            return build_message_segment(previous) + build_message_segment(message)
    return b""


def _cut_at_stop_sequence(message: ChatMessage, stop_sequences: list[str]) -> None:
    """No output has a stop sequence, so a client such as smolagents has appended that part."""
    text = message.content
    if not isinstance(text, str):
        text = "".join(str(part.get("text", "")) for part in text or ())
    for stop_sequence in filter(None, stop_sequences[:MAX_STOP_SEQUENCE_COUNT]):
        text = text.partition(stop_sequence)[0]
    message.content = text
