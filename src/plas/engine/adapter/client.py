"""HTTP requests to an OpenAI-compatible server."""

import asyncio
import io
import re
from collections.abc import Callable
from typing import Any

import aiohttp
import msgspec

from plas.engine.adapter.chunks import Chunk

PROBE_TIMEOUT_S = 3.0
CONNECT_TIMEOUT_S = 3.0
READ_TIMEOUT_S = 600.0
"""Catches a server that answers probes but never a request. A prefill on a CPU takes minutes."""
BUSY_RETRY_INTERVAL_S = 1.0
BUSY_STATUSES = (429, 503)
MAX_BUSY_RESPONSE_COUNT = 30
INVALID_REQUEST_STATUSES = (400, 413, 422)
TRUNCATING_FINISH_REASONS = ("abort", "error")
# The wording of vLLM, SGLang and llama.cpp.
CONTEXT_OVERFLOW_PATTERN = re.compile(r"context (length|size)|maximum model length")
MAX_EVENT_BYTES = 1 << 22
MAX_ERROR_CHARACTERS = 500

_RESPONSE_ERRORS = (
    aiohttp.ClientError,
    aiohttp.http.HttpProcessingError,
    msgspec.DecodeError,
    TimeoutError,
    UnicodeError,
)
_chunk_decoder = msgspec.json.Decoder(Chunk)


class InvalidRequestError(Exception):
    """The server refuses this request, and would refuse it again."""

    def is_context_overflow(self) -> bool:
        return CONTEXT_OVERFLOW_PATTERN.search(str(self)) is not None


class ServerError(Exception):
    """The server failed to answer. Another attempt may succeed."""


class ModelMetadata(msgspec.Struct):
    n_ctx: int | None = None


class Model(msgspec.Struct):
    id: str
    max_model_len: int | None = None
    """The context length, as vLLM and SGLang state it."""
    meta: ModelMetadata | None = None
    """Holds the context length of llama.cpp."""

    def get_context_tokens(self) -> int | None:
        return self.max_model_len or (self.meta.n_ctx if self.meta else None)


class ModelList(msgspec.Struct):
    data: list[Model]


class ServerClient:
    def __init__(self, base_url: str, api_key: str | None) -> None:
        self._base_url = base_url.rstrip("/").removesuffix("/v1") + "/v1"
        # A new connection per request cannot race with the server's keep-alive timeout.
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True),
            headers={"Authorization": f"Bearer {api_key}"} if api_key else None,
            timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S, sock_read=READ_TIMEOUT_S),
            read_bufsize=MAX_EVENT_BYTES,
        )

    async def close(self) -> None:
        await self._session.close()

    async def fetch_model(self, model_id: str | None) -> Model:
        """Return the model `model_id`, or the server's first. Raises `ServerError`."""
        try:
            async with (
                asyncio.timeout(PROBE_TIMEOUT_S),
                self._session.get(f"{self._base_url}/models", allow_redirects=False) as response,
            ):
                if response.status != 200:
                    raise ServerError(await _describe_response(response))
                models = msgspec.json.decode(await response.read(), type=ModelList).data
        except _RESPONSE_ERRORS as error:
            raise ServerError(f"{type(error).__name__}: {error}") from error
        for model in models:
            if model_id in (None, model.id):
                return model
        raise ServerError(f"model {model_id!r} is not among {[model.id for model in models]}")

    async def stream_completion(
        self, body: dict[str, Any], on_chunk: Callable[[Chunk], None]
    ) -> None:
        """Return at the end of the stream. Raises `InvalidRequestError` or `ServerError`."""
        try:
            await self._repeat_while_busy(body, on_chunk)
        except InvalidRequestError as error:
            if not error.is_context_overflow():
                raise
            # vLLM and SGLang refuse a `max_tokens` beyond the remaining context, and use the
            # remaining context by default. It is the smaller of the two, so the grant covers it.
            unlimited_body = {name: value for name, value in body.items() if name != "max_tokens"}
            await self._repeat_while_busy(unlimited_body, on_chunk)

    async def _repeat_while_busy(
        self, body: dict[str, Any], on_chunk: Callable[[Chunk], None]
    ) -> None:
        encoded_body = msgspec.json.encode(body)
        try:
            for _ in range(MAX_BUSY_RESPONSE_COUNT):
                if await self._try_completion(encoded_body, on_chunk):
                    return
                await asyncio.sleep(BUSY_RETRY_INTERVAL_S)
        except _RESPONSE_ERRORS as error:
            raise ServerError(f"{type(error).__name__}: {error}") from error
        raise ServerError(f"the server was busy for {MAX_BUSY_RESPONSE_COUNT} requests")

    async def _try_completion(self, body: bytes, on_chunk: Callable[[Chunk], None]) -> bool:
        """Return False if the server was busy, and so did no work."""
        async with self._session.post(
            f"{self._base_url}/chat/completions",
            data=aiohttp.BytesIOPayload(io.BytesIO(body), content_type="application/json"),
            allow_redirects=False,
        ) as response:
            if response.status in BUSY_STATUSES:
                return False
            if response.status in INVALID_REQUEST_STATUSES:
                raise InvalidRequestError(await _describe_response(response))
            if response.status != 200:
                raise ServerError(await _describe_response(response))
            has_started = is_finished = False
            async for line in response.content:
                field, _, value = line.partition(b":")
                if field != b"data":
                    continue
                if value.strip() == b"[DONE]":
                    break
                chunk = _chunk_decoder.decode(value)
                if chunk.error is not None:
                    raise _convert_error_event(chunk.error, has_started)
                for choice in chunk.choices:
                    if choice.finish_reason in TRUNCATING_FINISH_REASONS:
                        raise ServerError(f"finish_reason is {choice.finish_reason!r}")
                    is_finished |= bool(choice.finish_reason)
                has_started = True
                on_chunk(chunk)
        if not is_finished:
            raise ServerError("the stream ended without a finish_reason")
        return True


def _convert_error_event(error: Any, has_started: bool) -> Exception:
    """A server can validate a request after it has sent the headers of the stream."""
    message = f"error event: {error}"[:MAX_ERROR_CHARACTERS]
    status = error.get("code") if isinstance(error, dict) else None
    if status in INVALID_REQUEST_STATUSES and not has_started:
        return InvalidRequestError(message)
    return ServerError(message)


async def _describe_response(response: aiohttp.ClientResponse) -> str:
    body = await response.content.read(MAX_ERROR_CHARACTERS)
    return f"HTTP {response.status}: {body.decode(errors='replace')}"
