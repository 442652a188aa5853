"""Requests to an OpenAI-compatible server, and the classification of their errors."""

import asyncio
import contextlib
import errno
import re
import time
from collections.abc import Callable, Iterator, Sequence
from email.utils import parsedate_to_datetime
from typing import Any

import msgspec

from plas.engine.adapter.attempt import WorkExtent
from plas.engine.adapter.chunks import Chunk
from plas.engine.adapter.connection import (
    Buffer,
    ConnectError,
    Connection,
    ResponseHead,
    UnterminatedBodyError,
)
from plas.engine.adapter.connection_pool import ConnectionPool
from plas.engine.host.response_gate import MIN_LARGE_BYTES, Permit
from plas.protocol.engines import OVERLOAD_STATUSES

FETCH_TIMEOUT_S = 3.0
MAX_RETRY_AFTER_S = 60.0
"""A longer `Retry-After` counts as this one, so that one response cannot idle a server for good."""
UNANSWERED_ERRNOS = (errno.EHOSTUNREACH, errno.EHOSTDOWN, errno.ENETUNREACH)
INVALID_REQUEST_STATUSES = (400, 413, 422)
# The wording of vLLM, SGLang, llama.cpp and LiteLLM.
CONTEXT_OVERFLOW_PATTERN = re.compile(
    r"(max|maximum|model's|available|exceeds the) context (length|size)"
    r"|maximum (model|allowed) length|max_model_len|ContextWindowExceededError"
    r"|max_tokens must be at least 1, got 0"  # vLLM, if the prompt exactly fills the context.
)
CACHE_EXHAUSTED_MESSAGE = "Context size has been exceeded"
"""llama.cpp fails all open requests with this if their slots share a cache that is full."""
UNQUOTED_PREFIX_PATTERN = re.compile(
    r"""(?: - \{.{0,40}?['"]message['"]: ?['"]"""  # A proxy repeats the body of its server's error.
    r"""|[^'"\[{\n]|(?<=\w)'(?=\w)|'max_\w*tokens')*+"""
)
"""Ends at the first quotation: a server's parser can quote the model's output in its error."""
MAX_BUFFER_BYTES = 1 << 24
MAX_ERROR_CHARACTERS = 500

_decode_chunk = msgspec.json.Decoder(Chunk).decode


class ServerError(Exception):
    """A request failed. `status` is the server's HTTP status, if it preceded all output."""

    def __init__(self, message: str, status: int | None = None, retry_after_s: float = 0.0) -> None:
        super().__init__(message[:MAX_ERROR_CHARACTERS])
        self.status = status
        self.retry_after_s = retry_after_s
        prefix = UNQUOTED_PREFIX_PATTERN.match(str(self))
        self._statement = prefix[0] if prefix else ""

    def is_invalid_request(self) -> bool:
        """Return whether the server rejects this request, and would reject it again."""
        return self.status in INVALID_REQUEST_STATUSES

    def is_context_overflow(self) -> bool:
        return self.is_invalid_request() and bool(CONTEXT_OVERFLOW_PATTERN.search(self._statement))

    def is_overload(self) -> bool:
        """Return whether the server states that it has too many requests."""
        return self.status in OVERLOAD_STATUSES or CACHE_EXHAUSTED_MESSAGE in self._statement

    def is_unreachable(self) -> bool:
        return isinstance(self.__cause__, ConnectError)

    def is_unanswered(self) -> bool:
        """Return whether nothing came back from the server's machine, not even a refusal."""
        cause = self.__cause__
        if isinstance(cause, ConnectError):
            cause = cause.__cause__
        is_unroutable = isinstance(cause, OSError) and cause.errno in UNANSWERED_ERRNOS
        return is_unroutable or isinstance(cause, TimeoutError)

    def get_work_extent(self) -> WorkExtent:
        if self.status is None:
            return "none" if self.is_unreachable() else "unknown"
        if self.status in OVERLOAD_STATUSES:
            return "elapsed"  # A proxy can answer with these after its server has worked.
        if self.status < 500:
            return "oversized" if self.is_context_overflow() else "rejected"
        # After a proxy's 502 or 504, its server can still be working.
        return "elapsed" if self.status == 500 else "unknown"


class ResponseTooLargeError(ServerError):
    def __init__(self) -> None:
        super().__init__(f"a response or event exceeds {MAX_BUFFER_BYTES} bytes")


class OutputError(ServerError):
    """The server itself reports an error within a response with status 200."""


class RequestAbortedError(ServerError):
    """The server has ended the request on purpose, as vLLM does when it pauses for new weights."""

    def __init__(self) -> None:
        super().__init__("finish_reason is 'abort'")


class _Buffer:
    """Collects the body of a response."""

    def __init__(self) -> None:
        self.data = bytearray()

    def append(self, status: int, data: bytes) -> None:
        self.data += data
        if len(self.data) > MAX_BUFFER_BYTES:
            if status != 200:  # A validation error of SGLang quotes the request 28 times.
                raise _build_status_error(ResponseHead(status, b""), self.data)
            raise ResponseTooLargeError


class _ResponseParser(_Buffer):
    """Splits a response into chunks. `data` is an incomplete event or a JSON document."""

    connection: Connection

    def __init__(
        self,
        on_chunk: Callable[[Chunk], None],
        is_text_completion: bool = False,
        permit: Permit | None = None,
    ) -> None:
        super().__init__()
        self._permit = permit
        self._is_text_completion = is_text_completion
        self.is_finished = self.is_stream = self.has_usage = self._has_output = False
        self._on_chunk = on_chunk

    def parse(self, status: int, data: bytes) -> bool:
        """Return whether the stream is complete, even if the server does not end its response."""
        if not (self.is_stream or self.data) and status == 200:
            data = data.lstrip()
            self.is_stream = data[:1] not in (b"", b"{")
        if not self.is_stream or b"\n" not in data:
            self.append(status, data)
            self._limit_reading()
            return False
        has_start = bool(self.data)
        lines = (bytes(self.data) + data if has_start else data).split(b"\n")
        self.data[:] = lines.pop()
        if has_start:
            self._limit_reading()
        for line in lines:
            if not line.startswith(b"data:"):
                continue
            if line[5:14].strip() == b"[DONE]":
                return True
            self._deliver_chunk(chunk := _decode_chunk(line[5:]))
            if self.is_finished and chunk.usage is not None and not chunk.choices:
                return True
        return False

    def parse_document(self) -> None:
        """Deliver an unstreamed response, which has ended."""
        if not self.is_stream:
            self._deliver_chunk(_decode_chunk(self.data))

    async def parse_document_in_turn(self) -> None:
        if self._permit is None or self.is_stream or len(self.data) < MIN_LARGE_BYTES:
            self.parse_document()
        else:
            await self._permit.run_steps(self._parse_document_in_steps())

    def _parse_document_in_steps(self) -> Iterator[None]:
        chunk = _decode_chunk(self.data)
        yield
        self._deliver_chunk(chunk)

    def _limit_reading(self) -> None:
        if self._permit is not None:
            self._permit.limit_reading(self.connection, len(self.data))

    def _deliver_chunk(self, chunk: Chunk) -> None:
        if chunk.error is not None:
            # A server can reject a request after it has sent the headers of the stream.
            code = chunk.error.get("code") if isinstance(chunk.error, dict) else None
            status = (
                code if type(code) is int and 400 <= code < 600 and not self._has_output else None
            )
            raise OutputError(f"error event: {_get_error_message(chunk.error)}", status)
        if self._is_text_completion:
            chunk.convert_text_to_deltas()
        for choice in chunk.choices or ():
            if choice.finish_reason:
                if choice.finish_reason == "abort":
                    raise RequestAbortedError
                if choice.finish_reason == "error":
                    raise OutputError("finish_reason is 'error'")
                self.is_finished = True
            if not self._has_output and choice.delta is not None:
                self._has_output = any(msgspec.structs.astuple(choice.delta))
        self.has_usage = chunk.usage is not None
        self._on_chunk(chunk)


class ServerClient:
    """Its methods raise `ServerError`."""

    def __init__(
        self, url: str, api_key: str | None, headers: dict[str, str] | None = None
    ) -> None:
        headers = {
            "Authorization": f"Bearer {api_key.strip()}" if api_key else "",
            **(headers or {}),
        }
        self.pool = ConnectionPool(url.rstrip("/").removesuffix("/v1"), headers)

    async def fetch(
        self,
        path: str,
        body: bytes = b"",
        timeout_s: float | None = None,
        *,
        is_probe: bool = False,
    ) -> bytes:
        """POST the JSON `body`, or GET if it is empty."""
        timeout_s = timeout_s or FETCH_TIMEOUT_S
        buffer = _Buffer()
        try:
            async with asyncio.timeout(timeout_s):
                head = await self.pool.send_request(
                    path, buffer.append, [body], kind="probe" if is_probe else "query"
                )
        except TimeoutError as error:
            raise ServerError(f"{path} did not answer within {timeout_s:g} s") from error
        except OSError as error:
            raise ServerError(str(error)) from error
        if head.status != 200:
            raise _build_status_error(head, buffer.data)
        return bytes(buffer.data)

    async def stream_completion(
        self,
        body: bytes | Sequence[Buffer],
        on_chunk: Callable[[Chunk], None],
        headers: dict[str, str] | None = None,
        is_text_completion: bool = False,
        on_connection: Callable[[Connection], None] = lambda _connection: None,
        permit: Permit | None = None,
    ) -> None:
        """Pass each chunk to `on_chunk`, and return at the end of a complete response."""
        parser = _ResponseParser(on_chunk, is_text_completion, permit)

        def set_connection(connection: Connection) -> None:
            parser.connection = connection
            on_connection(connection)

        path = "/v1/completions" if is_text_completion else "/v1/chat/completions"
        try:
            head = await self.pool.send_request(
                path,
                parser.parse,
                [body] if isinstance(body, bytes) else body,
                headers,
                kind="completion",
                on_connection=set_connection,
            )
            if head.status != 200:
                raise _build_status_error(head, parser.data)
            await parser.parse_document_in_turn()
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            part = "an event of the stream" if parser.is_stream else "the response"
            raise ServerError(f"{part} is not valid: {error}") from error
        except OSError as error:
            if isinstance(error, UnterminatedBodyError):
                with contextlib.suppress(msgspec.DecodeError, UnicodeError, RecursionError):
                    await parser.parse_document_in_turn()
            if parser.is_finished and (parser.has_usage or not parser.is_stream):
                return
            raise ServerError(str(error)) from error
        if not parser.is_finished:
            raise ServerError("the response ended without a finish_reason")


def _build_status_error(head: ResponseHead, body: bytearray) -> ServerError:
    message = body[:MAX_ERROR_CHARACTERS].decode(errors="replace")
    with contextlib.suppress(msgspec.DecodeError, UnicodeError, RecursionError):
        message = _get_error_message(msgspec.json.decode(body))
    retry_after_s = _parse_retry_after(head.retry_after) if head.status in OVERLOAD_STATUSES else 0
    return ServerError(f"HTTP {head.status}: {message}", head.status, retry_after_s)


def _parse_retry_after(value: bytes) -> float:
    """Return the seconds that the header states as a number or a date, or 0 if it is invalid."""
    try:
        if value.replace(b".", b"", 1).strip().isdigit():
            delay_s = float(value)
        else:
            delay_s = parsedate_to_datetime(value.decode()).timestamp() - time.time()
    except (ValueError, OverflowError):
        return 0.0
    return min(max(delay_s, 0.0), MAX_RETRY_AFTER_S)


def _get_error_message(error: Any) -> str:
    for key in ("error", "message", "detail", "message"):
        if isinstance(error, dict):
            error = error.get(key) or error
    return str(error)
