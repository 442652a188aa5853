"""Finds the repeated part of a request by byte search, so that it need not be parsed.

Scanning JSON costs fifty times as much per byte as hashing it. The search is a guess, which the
scheduler verifies: it knows the hash of the span only if the span is exactly the messages of an
earlier call, and those were parsed then. Otherwise the gateway parses the whole body.
"""

import re
from collections.abc import Sequence

import msgspec
import stringzilla

from plas.gateway.errors import build_request_error, decode_json
from plas.gateway.hashing import EncodedMessage

MIN_BODY_BYTES = 12 * 1024
"""Below this, the search saves nothing."""
PLACEHOLDER = b"0"
ASSISTANT_FIELD = (b"role", b"assistant")

_search_user_role = re.compile(rb'"role": ?"user"').search
_search_element_end = re.compile(rb'\}, ?\{"(?:role|content)"').search
_elements_decoder = msgspec.json.Decoder(list[msgspec.Raw])


class HistorySearch(msgspec.Struct, frozen=True):
    """The history ends before the last `output_count` elements that have an output field."""

    array_name: bytes
    output_fields: tuple[tuple[bytes, bytes], ...]
    output_count: int


def detect_separator(body: bytes) -> bytes:
    """Return what the client's JSON encoder puts between the elements of an array."""
    return b", " if body.startswith(b" ", body.find(b":") + 1) else b","


def cut_history(
    body: bytes, search: HistorySearch, min_output_count: int = 1
) -> tuple[memoryview, bytes] | None:
    """Return the history, and the body in which `PLACEHOLDER` replaces it."""
    separator = detect_separator(body)
    colon = b":" + separator[1:]
    array_opening = b'"%b"%b[' % (search.array_name, colon)
    array_index = stringzilla.find(body, array_opening)
    if array_index < 0:
        return None
    start = array_index + len(array_opening)
    output_index = start
    for name, value in search.output_fields:
        field, index = b'"%b"%b"%b"' % (name, colon, value), len(body)
        for _ in range(max(search.output_count, min_output_count)):
            if (index := stringzilla.rfind(body, field, output_index, index)) < 0:
                break
        else:
            output_index = index
    end = stringzilla.rfind(body, b'}%b{"' % separator, start, output_index + 1) + 1
    if not end:
        return None
    return memoryview(body)[start:end], body[:start] + PLACEHOLDER + body[end:]


def has_model_field(history: memoryview) -> bool:
    """Return whether a wrong guess of `history` can have covered the body's `model`."""
    return bool(stringzilla.find(history, b'"model"') >= 0)


def restore_history(
    elements: Sequence[EncodedMessage], history: memoryview | None
) -> Sequence[EncodedMessage]:
    """Undo `cut_history`, with `history` as one element, which does not decode if it is several."""
    if history is None:
        return elements
    if not elements or bytes(elements[0]) != PLACEHOLDER:
        raise build_request_error("the history was cut from another array")
    return [history, *elements[1:]]


def expose_opening(elements: Sequence[EncodedMessage]) -> Sequence[EncodedMessage]:
    """If `elements` start with a history, split off its elements up to the first user message."""
    if not elements or not isinstance(history := elements[0], memoryview):
        return elements
    role = _search_user_role(history)
    boundary = role and _search_element_end(history, role.end())
    end = boundary.start() + 1 if boundary else len(history)
    opening = decode_json(_elements_decoder, b"[%b]" % bytes(history[:end]), "request body")
    return [*opening, *([history[end:]] if boundary else []), *elements[1:]]
