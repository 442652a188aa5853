"""Finds the media references that would make a server fetch a URL or read a file.

A server runs in the operator's network, so a tenant could reach private services through it.
"""

import re
from collections.abc import Collection, Iterable, Iterator
from typing import Any

ANY_HOST = "*"
MAX_PATH_LENGTH = 4096

_MEDIA_FIELDS = frozenset(
    name
    for kind in ("image", "audio", "video", "file")
    for name in (kind, f"{kind}s", f"{kind}_url", f"{kind}_data", f"input_{kind}")
)
"""Servers select media by these fields of a content part, even if its `type` is `text`."""
_LOCATION_FIELDS = frozenset(("url", "path", "data", "file_data", "file_url"))
"""Of an object in one of `_MEDIA_FIELDS`."""
_BASE64_FIELDS = ("data", "file_data")
_BASE64_SIGNATURES = ("/9j/", "iVBORw0KGg", "R0lGOD", "UklGR")
"""Of JPEG, PNG, GIF and RIFF files."""

_match_base64 = re.compile(r"[A-Za-z0-9+/=\r\n]*").fullmatch
# URL parsers disagree on the host after user information, a backslash or an escape.
_match_url = re.compile(
    r"https?://(?:([a-z0-9_.-]{1,253})|\[([0-9a-f:.]{2,45})\])(?::\d{1,5})?(?:[/?#]|\Z)",
    re.ASCII | re.IGNORECASE,
).match


def iterate_media_sources(parts: Iterable[dict[str, Any]]) -> Iterator[str]:
    """Yield the host of each HTTP URL in `parts`, and any other external location in quotes."""
    for part in parts:
        for name in _MEDIA_FIELDS.intersection(part):
            for field, location in _iterate_locations(name, part[name]):
                if not _is_inline(field, location):
                    match = _match_url(location)
                    yield (match[1] or match[2]).lower() if match else repr(location[:100])


def find_media_error(sources: Iterable[str], allowed_hosts: Collection[str]) -> str | None:
    """Return an error message unless each of `sources` is one of `allowed_hosts`."""
    if ANY_HOST not in allowed_hosts:
        for source in sources:
            if source not in allowed_hosts:
                return (
                    f"the prompt refers to media at {source}; send it as a `data:` URL, or by an "
                    "HTTP URL whose host the operator has listed in `auth.allowed_media_hosts`"
                )
    return None


def _iterate_locations(name: str, value: object) -> Iterator[tuple[str, str]]:
    """Yield each string in `value` that a server can load, with the name of its field."""
    stack = [(name, value)]
    while stack:
        name, value = stack.pop()
        if isinstance(value, str):
            yield name, value
        elif isinstance(value, list):
            stack += [(name, item) for item in value]
        elif isinstance(value, dict):
            stack += [(field, value[field]) for field in _LOCATION_FIELDS.intersection(value)]


def _is_inline(field: str, location: str) -> bool:
    """SGLang accepts base64 in place of a URL, but also a path, which can have the same letters."""
    if not location or location[:5].lower() == "data:":
        return True
    return bool(_match_base64(location, 0, MAX_PATH_LENGTH)) and (
        field in _BASE64_FIELDS
        or len(location) > MAX_PATH_LENGTH
        or location.startswith(_BASE64_SIGNATURES)
    )
