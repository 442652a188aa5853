"""One request and its response, as handlers see them."""

import asyncio
import math
import re
import socket
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from urllib.parse import unquote_plus

import msgspec

from plas.protocol.failures import record_failure

JSON = b"application/json"
MAX_RETRY_AFTER_S = 60.0
FETCH_TIMEOUT_S = 300.0
"""Node's `fetch` waits this long for the head of a response, whatever timeout its caller sets."""

_FETCH_HEADER = b"sec-fetch-mode"
# The OpenAI and Anthropic SDKs for Python send the first, and those for JavaScript the second.
_TIMEOUT_HEADERS = (b"x-stainless-read-timeout", b"x-stainless-timeout")
_RETAINED_HEADERS = frozenset((_FETCH_HEADER, *_TIMEOUT_HEADERS))
_INTEGER = re.compile(r"[0-9]{1,10}")
_ERROR_TYPES = {
    401: "authentication_error",
    403: "permission_error",
    404: "not_found_error",
    410: "not_found_error",
    413: "request_too_large",
    429: "rate_limit_error",
    503: "overloaded_error",
}


class ErrorDetail(msgspec.Struct, gc=False):
    type: str
    code: str
    message: str


class ErrorResponse(msgspec.Struct, gc=False):
    error: ErrorDetail


class HttpError(Exception):
    """A handler raises this to answer with an error. `retry_after_s` is in wall seconds."""

    def __init__(
        self, status: int, code: str, message: str, retry_after_s: float = 0.0, headers: bytes = b""
    ) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.message = message
        self.retry_after_ms = math.ceil(min(retry_after_s, MAX_RETRY_AFTER_S) * 1000)
        self.headers = headers

    def build_detail(self) -> ErrorDetail:
        default_type = "api_error" if self.status >= 500 else "invalid_request_error"
        return ErrorDetail(_ERROR_TYPES.get(self.status, default_type), self.code, self.message)


class Exchange(ABC):
    """After the response has ended or the client has left, every output method does nothing."""

    __slots__ = (
        "body",
        "error_code",
        "headers",
        "key_digest",
        "method",
        "model",
        "on_disconnect",
        "path",
        "query",
        "request_id",
        "response_headers",
        "route",
        "started_at",
        "status",
        "tenant",
        "token_counts",
        "traceparent",
        "uploader",
    )

    def __init__(self, method: str, target: str, headers: dict[bytes, bytes], body: bytes) -> None:
        self.method = method
        self.path, _, self.query = target.partition("?")
        self.headers = headers
        """Names are in lowercase."""
        self.body = body
        self.route = "unmatched"
        """The template of the route that matched, a label of bounded cardinality."""
        self.on_disconnect: Callable[[], object] | None = None
        """Called if the client leaves before the response has ended."""
        self.response_headers = b""
        """Header lines that the response gets beside those of its handler."""
        self.request_id = self.traceparent = self.tenant = self.error_code = self.model = ""
        self.key_digest = b""
        """That of the API key which has proven `tenant`."""
        self.uploader = ""
        """The tenant in whose share of the server's buffer `body` counts while it waits."""
        self.token_counts: tuple[int, ...] = ()
        """The call's prompt, cached and output tokens, as far as they are known."""
        self.status = 0
        """Set when the response starts."""
        self.started_at = time.monotonic()

    def release_request(self) -> None:
        """Free the request, except for what `is_from_fetch` and `get_client_timeout_s` read."""
        headers = self.headers
        self.headers = {name: headers[name] for name in _RETAINED_HEADERS if name in headers}
        self.body, self.query = b"", ""

    def estimate_send_time(self) -> float:
        """Return the monotonic time at which the client has sent the request, as far as known."""
        return self.started_at

    def is_from_fetch(self) -> bool:
        """Return whether the client implements the Fetch standard, which follows redirects."""
        return _FETCH_HEADER in self.headers

    def get_client_timeout_s(self) -> float:
        """Return how long the client waits for the head of a response, or 0 if that is unknown."""
        for name in _TIMEOUT_HEADERS:
            if value := self.headers.get(name):
                try:
                    return math.inf if value == b"None" else float(value)
                except ValueError:
                    return 0.0
        return FETCH_TIMEOUT_S if self.is_from_fetch() else 0.0

    def get_query(self, name: str) -> str | None:
        for parameter in self.query.split("&"):
            key, _, value = parameter.partition("=")
            if key == name:
                return unquote_plus(value) if "%" in value or "+" in value else value
        return None

    def get_integer_query(self, name: str, default: int, low: int, high: int) -> int:
        text = self.get_query(name)
        if text is None:
            return default
        if not (_INTEGER.fullmatch(text) and low <= int(text) <= high):
            message = f"`{name}` must be an integer from {low} to {high}, not {text[:50]!r}"
            raise HttpError(400, "invalid_request", message)
        return int(text)

    def get_max_wait_s(self) -> float:
        """Return how long a long poll can stay silent on this exchange."""
        return math.inf

    def is_congested(self) -> bool:
        """Return whether optional output should be omitted, because the client is far behind."""
        return False

    def watch_output(self) -> Callable[[], bool]:
        """Return a check for unread output on its connection, which also works after its end."""
        return bool

    def get_loss_watcher(self) -> Callable[[Callable[[], None]], None] | None:
        """Return the `watch_output_loss` of its connection, which also works after its end."""
        return None

    def check_stream_support(self) -> None:  # noqa: B027
        """Raise `HttpError` if the client could take a broken stream for a complete one."""

    @abstractmethod
    def respond(
        self, status: int, body: bytes, content_type: bytes = JSON, headers: bytes = b""
    ) -> None:
        """`headers` is zero or more lines, each ending in CRLF."""

    def respond_with_error(self, error: HttpError, body: bytes) -> None:
        self.error_code, headers = error.code, error.headers
        if error.retry_after_ms:
            retry_after = (math.ceil(error.retry_after_ms / 1000), error.retry_after_ms)
            headers += b"Retry-After: %d\r\nretry-after-ms: %d\r\n" % retry_after
        self.respond(error.status, body, JSON, headers)

    @abstractmethod
    def start_stream(self, headers: bytes = b"", data: bytes = b"") -> None:
        """Start a response of server-sent events. It is sent with the next `write` or the end."""

    @abstractmethod
    def write(self, data: bytes) -> None: ...

    def get_chunk_socket(self) -> socket.socket | None:
        """Return the socket of a started stream, if sending an HTTP chunk can replace a `write`.

        That holds until the next `write` or `write_framed`.
        """
        return None

    def write_framed(self, data: bytes) -> None:
        """Write the end of a chunk, which the result of `get_chunk_socket` has not accepted."""
        raise NotImplementedError

    @abstractmethod
    def end_stream(self, data: bytes = b"") -> None: ...

    @abstractmethod
    def upgrade(self, name: str, protocol: asyncio.Protocol) -> None:
        """Answer 101 and pass the connection to `protocol`. Raises `HttpError` if not requested."""

    def notify_disconnect(self) -> None:
        callback, self.on_disconnect = self.on_disconnect, None
        if callback is not None:
            callback()


def send_error(exchange: Exchange, error: HttpError) -> None:
    exchange.respond_with_error(error, msgspec.json.encode(ErrorResponse(error.build_detail())))


def build_body_size_error(limit_bytes: int) -> HttpError:
    return HttpError(413, "body_too_large", f"the body exceeds the limit of {limit_bytes} bytes")


def convert_exception(error: BaseException, handler_name: str) -> HttpError:
    """Return the response to an exception of a handler, and log an unexpected one."""
    if isinstance(error, HttpError):
        return error
    if isinstance(error, RecursionError):
        # Only JSON codecs recurse. A value that decoded can fail to encode on a deeper call stack.
        return HttpError(400, "invalid_request", f"the body is nested too deeply: {error}")
    record_failure("request", f"the handler of {handler_name}", error)
    return HttpError(500, "internal_error", "the request failed; see the server's log")
