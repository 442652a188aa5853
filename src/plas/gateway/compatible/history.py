"""Finds the repeated part of a chat request by byte search, so that it need not be parsed.

Scanning JSON costs fifty times as much per byte as hashing it. The search is a guess, which the
scheduler verifies: it knows the hash of the span only if the span is exactly the messages of an
earlier call, and those were parsed then. Otherwise the gateway parses the whole body.
"""

MIN_BODY_BYTES = 32 * 1024
"""Below this, the search saves nothing."""
PLACEHOLDER = b"0"


def detect_separator(body: bytes) -> bytes:
    """Return what the client's JSON encoder puts between the elements of an array."""
    return b", " if body.startswith(b" ", body.find(b":") + 1) else b","


def cut_history(body: bytes, separator: bytes) -> tuple[memoryview, bytes] | None:
    """Return the messages before the last assistant message, and the body without them.

    In that body, `PLACEHOLDER` is the first element of `messages` if the guess is right.
    """
    colon = b":" + separator[1:]
    array_opening = b'"messages"%b[' % colon
    array_index = body.find(array_opening)
    role_index = body.rfind(b'"role"%b"assistant"' % colon)
    if not 0 <= array_index < role_index:
        return None
    start = array_index + len(array_opening)
    end = body.rfind(b'}%b{"' % separator, start, role_index + 1) + 1
    if not end:
        return None
    return memoryview(body)[start:end], body[:start] + PLACEHOLDER + body[end:]
