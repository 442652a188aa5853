"""Rejects a request whose new messages or options refer to media that are not allowed."""

from collections.abc import Iterable

from plas.gateway.http.exchange import HttpError
from plas.gateway.sampling import JsonObject
from plas.protocol.chat import ChatMessage
from plas.protocol.media_urls import find_media_error, iterate_media_sources

_PROCESSOR_OPTIONS = ("mm_processor_kwargs", "media_io_kwargs", "images_config", "video_config")
"""Servers pass these to a model's processor, which loads the URLs in its arguments."""


class MediaUrlValidator:
    def __init__(self, allowed_hosts: Iterable[str]) -> None:
        self._allowed_hosts = frozenset(allowed_hosts)

    def check_call(self, messages: list[ChatMessage], extensions: JsonObject | None) -> None:
        """Raise `HttpError` unless all media are inline or on an allowed host."""
        parts = [part for item in messages if type(item.content) is list for part in item.content]
        if extensions:
            options = map(extensions.get, _PROCESSOR_OPTIONS)
            parts += [extensions, *(item for item in options if isinstance(item, dict))]
        if parts and (error := find_media_error(iterate_media_sources(parts), self._allowed_hosts)):
            raise HttpError(400, "media_url_not_allowed", error)
