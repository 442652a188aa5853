"""Validation of tenant, program and call IDs, and their sources in the compatible APIs."""

import os

from plas.http.exchange import HttpError

MAX_ID_LENGTH = 256

PROGRAM_ID_HEADERS = (
    b"x-program-id",
    b"x-claude-code-prompt-id",  # One per user request, so it is narrower than the session.
    b"x-claude-code-session-id",
    b"session-id",  # Codex
    b"x-session-affinity",  # OpenCode
    b"x-session-id",
    b"x-litellm-session-id",
)
CALL_ID_HEADERS = (b"x-call-id", b"idempotency-key")


def check_id(value: str, name: str) -> str:
    """Return `value`. IDs become parts of store keys and of response headers."""
    if not (0 < len(value) <= MAX_ID_LENGTH and value.isprintable()):
        message = f"{name} must be 1 to {MAX_ID_LENGTH} printable characters, not {value[:50]!r}"
        raise HttpError(400, "invalid_id", message)
    return value


def find_header_id(headers: dict[bytes, bytes], names: tuple[bytes, ...]) -> str | None:
    for name in names:
        if value := headers.get(name):
            # Invalid UTF-8 becomes surrogates, which are not printable.
            return check_id(value.strip().decode(errors="surrogateescape"), name.decode())
    return None


def is_sdk_retry(headers: dict[bytes, bytes]) -> bool:
    return headers.get(b"x-stainless-retry-count", b"0") != b"0"


def generate_call_id() -> str:
    return os.urandom(12).hex()
