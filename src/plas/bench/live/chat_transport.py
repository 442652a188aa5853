"""HTTP requests to OpenAI-compatible endpoints, with retries and failover."""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import aiohttp

from plas.client import UnavailableError
from plas.client.errors import build_api_error

Result = TypeVar("Result")

RETRY_DELAY_S = 0.1
DEFAULT_RETRY_AFTER_S = 1.0
HEALTH_INTERVAL_S = 0.25
HEALTH_TIMEOUT_S = 2.0
IDLE_CONNECTION_TIMEOUT_S = 4.0
"""Below the 5 s after which common servers close an idle connection."""


class IncompleteResponseError(Exception):
    """A stream ended without its final event, so the request must be repeated."""


def build_proxy_headers() -> dict[str, str]:
    """Return what the supplied proxies add to one request. A call's path depends on it."""
    return {
        "X-Plas-Request-Id": secrets.token_hex(16),
        "X-Plas-Request-Time": str(int(time.time())),
    }


def _read_retry_after_s(response: aiohttp.ClientResponse) -> float | None:
    for header, scale in (("retry-after-ms", 0.001), ("retry-after", 1.0)):
        try:
            return float(response.headers[header]) * scale
        except (KeyError, ValueError):
            continue
    return None


class ChatTransport:
    """Uses one URL at a time, and moves on to the next when a request or a health check fails."""

    def __init__(self, urls: list[str], api_key: str | None, retry_timeout_s: float) -> None:
        self._urls = urls
        self._url_index = 0
        self._retry_timeout_s = retry_timeout_s
        self._headers = {"Content-Type": "application/json"}
        if api_key:
            self._headers["Authorization"] = f"Bearer {api_key}"
        self._sessions = [self._create_session() for _ in urls]
        self._monitors = [
            asyncio.create_task(self._monitor_health(index))
            for index in range(len(urls) if len(urls) > 1 else 0)
        ]

    async def close(self) -> None:
        for monitor in self._monitors:
            monitor.cancel()
        await asyncio.gather(*self._monitors, return_exceptions=True)
        for session in self._sessions:
            await session.close()

    async def post(
        self,
        headers: dict[str, str],
        build_body: Callable[[], bytes],
        read_response: Callable[[aiohttp.ClientResponse], Awaitable[Result]],
    ) -> Result:
        """Return what `read_response` makes of a 200 response. Raises `ApiError` if rejected."""
        deadline = None
        while True:
            index, delay_s = self._url_index, RETRY_DELAY_S
            url = f"{self._urls[index]}/v1/chat/completions"
            try:
                session, all_headers = self._sessions[index], headers | build_proxy_headers()
                async with session.post(url, data=build_body(), headers=all_headers) as response:
                    if response.status == 200:
                        return await read_response(response)
                    retry_after_s = _read_retry_after_s(response)
                    error: Exception = build_api_error(
                        response.status,
                        await response.read(),
                        retry_after_s or DEFAULT_RETRY_AFTER_S,
                    )
                    is_transient = response.status == 408 or response.status >= 500
                    if not is_transient or response.headers.get("x-should-retry") == "false":
                        raise error
                    delay_s = retry_after_s or delay_s
            except (aiohttp.ClientError, OSError, IncompleteResponseError) as transport_error:
                error = transport_error
                self._leave_url(index)
            deadline = deadline or time.monotonic() + self._retry_timeout_s
            if time.monotonic() >= deadline:
                raise UnavailableError(f"{url} failed for {self._retry_timeout_s:g} s: {error!r}")
            await asyncio.sleep(delay_s)

    def _create_session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=IDLE_CONNECTION_TIMEOUT_S),
            headers=self._headers,
            timeout=aiohttp.ClientTimeout(total=None, sock_connect=10.0),
            cookie_jar=aiohttp.DummyCookieJar(),
        )

    def _leave_url(self, index: int) -> None:
        if self._url_index == index:
            self._url_index = (index + 1) % len(self._urls)

    async def _monitor_health(self, index: int) -> None:
        """Fail the requests on a silent URL: a call can wait for minutes, so none has a timeout."""
        while True:
            await asyncio.sleep(HEALTH_INTERVAL_S)
            session = self._sessions[index]
            try:
                async with (
                    asyncio.timeout(HEALTH_TIMEOUT_S),
                    session.get(f"{self._urls[index]}/health") as response,
                ):
                    await response.read()
            except TimeoutError:
                self._leave_url(index)
                self._sessions[index] = self._create_session()
                await session.close()
            except (aiohttp.ClientError, OSError):
                self._leave_url(index)
