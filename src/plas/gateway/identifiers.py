"""Tenant, program and call IDs."""

import os
import re
from hashlib import sha256

from plas.gateway.http.exchange import HttpError
from plas.protocol.call_keys import GENERATED_CALL_ID, GENERATED_CALL_ID_PREFIX

MAX_ID_LENGTH = 256
ID_PATTERN = r"^[^\x00-\x1f\x7f-\x9f]+$"

DERIVED_ID_PREFIX = "prompt-"
PROGRAM_ID_HEADERS = (b"x-program-id",)
CALL_ID_HEADERS = (b"x-call-id", b"idempotency-key")
_RETRY_COUNT_HEADER = b"x-stainless-retry-count"
_MAX_RETRY_COUNT_DIGITS = 9
PROXY_REQUEST_ID_HEADER = b"x-plas-request-id"
"""A proxy gives each request a new value, and sends the same value again in a resend."""
MESSAGES_PATH, RESPONSES_PATH, CHAT_PATH = "/v1/messages", "/v1/responses", "/v1/chat/completions"
TEXT_PATH = "/v1/completions"
COMPLETION_PATHS = (MESSAGES_PATH, RESPONSES_PATH, CHAT_PATH, TEXT_PATH)
"""The routes that read these headers."""

# Surrogates stand for bytes that are not UTF-8.
_find_invalid_character = re.compile(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]").search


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
    return headers.get(_RETRY_COUNT_HEADER, b"0") != b"0"


def parse_retry_count(headers: dict[bytes, bytes]) -> int:
    """Return 0 if the header is absent or invalid."""
    value = headers.get(_RETRY_COUNT_HEADER, b"")
    return int(value) if value.isdigit() and len(value) <= _MAX_RETRY_COUNT_DIGITS else 0


def generate_call_id(proxy_request_id: bytes | None = None) -> str:
    """Every gateway derives the same ID for a request that a proxy sends several times."""
    data = sha256(proxy_request_id).digest()[:10] if proxy_request_id else os.urandom(10)
    return GENERATED_CALL_ID_PREFIX + data.hex()


def bind_call_id(call_id: str, root: str) -> str:
    """Return a form of the generated `call_id` from which `find_bound_root` recovers `root`."""
    bound_id = f"{call_id.partition(DERIVED_ID_PREFIX)[0].rstrip('-')}-{root}"
    return bound_id if find_bound_root(bound_id) else call_id


def find_bound_root(call_id: str) -> str | None:
    return match[1] if (match := GENERATED_CALL_ID.fullmatch(call_id)) else None
