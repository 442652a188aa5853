"""Rejects the media references that would make a server fetch a URL or read a file.

A server runs in the operator's network, so a tenant could reach private services through it.
"""

import re
from collections.abc import Iterable, Iterator

from plas.gateway.http.exchange import HttpError
from plas.gateway.sampling import JsonObject
from plas.protocol.chat import ChatMessage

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
_PROCESSOR_OPTIONS = ("mm_processor_kwargs", "media_io_kwargs", "images_config", "video_config")
"""Servers pass these to a model's processor, which loads the URLs in its arguments."""
_BASE64_SIGNATURES = ("/9j/", "iVBORw0KGg", "R0lGOD", "UklGR")
"""Of JPEG, PNG, GIF and RIFF files."""

_match_base64 = re.compile(r"[A-Za-z0-9+/=\r\n]*").fullmatch
# URL parsers disagree on the host after user information, a backslash or an escape.
_match_url = re.compile(
    r"https?://(?:([a-z0-9_.-]{1,253})|\[([0-9a-f:.]{2,45})\])(?::\d{1,5})?(?:[/?#]|\Z)",
    re.ASCII | re.IGNORECASE,
).match


class MediaUrlValidator:
    def __init__(self, allowed_hosts: Iterable[str]) -> None:
        self._allowed_hosts = frozenset(host.lower() for host in allowed_hosts)

    def check_call(self, messages: list[ChatMessage], extensions: JsonObject | None) -> None:
        """Raise `HttpError` unless all media are inline or on an allowed host."""
        if ANY_HOST in self._allowed_hosts:
            return
        for message in messages:
            if isinstance(message.content, list):
                for part in message.content:
                    self._check_fields(part)
        if extensions:
            self._check_fields(extensions)
            for name in _PROCESSOR_OPTIONS:
                if isinstance(options := extensions.get(name), dict):
                    self._check_fields(options)

    def _check_fields(self, fields: JsonObject) -> None:
        for name in _MEDIA_FIELDS.intersection(fields):
            for field, location in _iterate_locations(name, fields[name]):
                if not (_is_inline(field, location) or self._has_allowed_host(location)):
                    raise HttpError(
                        400,
                        "media_url_not_allowed",
                        f"`{name}` refers to {location[:100]!r}; send the media as a `data:` URL, "
                        "or use an HTTP URL whose host the operator has listed in "
                        "`auth.allowed_media_hosts`",
                    )

    def _has_allowed_host(self, url: str) -> bool:
        match = _match_url(url)
        return match is not None and (match[1] or match[2]).lower() in self._allowed_hosts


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
