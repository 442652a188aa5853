"""A plain HTTP client that writes every request and its outcome to a file."""

import asyncio
import hashlib
import json
import random
import re
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TextIO

import aiohttp

API_KEYS = {"red": "review-red-0123456789", "blue": "review-blue-0123456789"}
AUTH_SETTINGS = "[auth.api_keys]\n" + "".join(
    f'{key} = "{name}"\n' for name, key in API_KEYS.items()
)
NO_RESPONSE = 0
UNKNOWN_STATUSES = (NO_RESPONSE, 503)
RECORDED_HEADERS = ("Retry-After", "retry-after-ms", "X-Program-Id", "X-Call-Id")
RESPONSE_TIMEOUT_S = 4.0
STREAM_READ_TIMEOUT_S = 15.0
RESUBMISSION_TIMEOUT_S = 400.0

_LONG_OUTPUT = re.compile("[0-9a-f]{80,}")


@dataclass
class Exchange:
    operation: str
    tenant: str
    program_id: str
    call_id: str | None = None
    request: dict[str, Any] = field(default_factory=dict)
    """What the check needs to know of the request, in place of its prompt text."""
    sent_at: float = 0.0
    ended_at: float = 0.0
    status: int = NO_RESPONSE
    headers: dict[str, str] = field(default_factory=dict)
    body: Any = None
    """The JSON body. For a stream: `text`, `ending` and `error`."""


class Recorder:
    def __init__(self, session: aiohttp.ClientSession, urls: list[str], output: TextIO) -> None:
        self._session = session
        self._urls = urls
        self._output = output

    async def send_once(
        self, template: Exchange, method: str, path: str, body: Any = None, headers: Any = None
    ) -> Exchange:
        """Send the request to a random gateway."""
        exchange = Exchange(**{**vars(template), "headers": {}})
        is_stream = exchange.request.get("stream", False)
        read_timeout_s = RESPONSE_TIMEOUT_S + exchange.request.get("wait_s", 0)
        timeout = aiohttp.ClientTimeout(
            sock_connect=1, sock_read=STREAM_READ_TIMEOUT_S if is_stream else read_timeout_s
        )
        headers = {"Authorization": f"Bearer {API_KEYS[exchange.tenant]}", **(headers or {})}
        url = random.choice(self._urls) + path
        exchange.sent_at = time.time()
        try:
            async with self._session.request(
                method, url, json=body, headers=headers, timeout=timeout
            ) as response:
                exchange.headers = {
                    name: response.headers[name]
                    for name in RECORDED_HEADERS
                    if name in response.headers
                }
                if is_stream and response.status == 200:
                    exchange.status = 200
                    await _read_stream(response, exchange)
                else:
                    exchange.body = json.loads(await response.read())
                    exchange.status = response.status
        except (aiohttp.ClientError, OSError):
            pass  # The status is `NO_RESPONSE`, or the stream's ending is "disconnected".
        finally:
            exchange.ended_at = time.time()
            self._output.write(_LONG_OUTPUT.sub(_digest_output, json.dumps(vars(exchange))) + "\n")
        return exchange

    async def send_until_known(self, template: Exchange, *arguments: Any) -> Exchange:
        """Repeat the request until its outcome is known, or `RESUBMISSION_TIMEOUT_S` has passed."""
        deadline = time.monotonic() + RESUBMISSION_TIMEOUT_S
        while True:
            exchange = await self.send_once(template, *arguments)
            is_cut = exchange.status == 200 and exchange.body.get("ending", "final") != "final"
            is_known = exchange.status not in UNKNOWN_STATUSES and not is_cut
            if is_known or time.monotonic() > deadline:
                return exchange
            await asyncio.sleep(random.uniform(0.05, 0.5))


@asynccontextmanager
async def open_recorder(directory: Path, urls: list[str]) -> AsyncIterator[Recorder]:
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        with (directory / "exchanges.jsonl").open("w") as output:
            yield Recorder(session, urls, output)


def _digest_output(match: re.Match[str]) -> str:
    return f"{len(match[0])}:{hashlib.sha256(match[0].encode()).hexdigest()[:16]}"


def measure_output_bytes(recorded_text: str) -> int:
    """The record holds a long output as its length and digest."""
    length, separator, _ = recorded_text.partition(":")
    return int(length) if separator else len(recorded_text)


async def _read_stream(response: aiohttp.ClientResponse, exchange: Exchange) -> None:
    stream = exchange.body = {"text": "", "ending": "disconnected", "error": None}
    async for line in response.content:
        if not line.startswith(b"data: "):
            continue
        if line.strip() == b"data: [DONE]":
            stream["ending"] = "final"
            continue
        event = json.loads(line[6:])
        event_type = event.get("type")
        if event_type in ("response.completed", "response.incomplete", "message_stop"):
            stream["ending"] = "final"
            stream["id"] = event.get("response", {}).get("id")
        elif event_type == "response.failed" or "error" in event:
            stream["ending"], stream["error"] = "error", event.get("response", event)["error"]
        elif event_type == "response.output_text.delta":
            stream["text"] += event["delta"]
        elif event_type == "content_block_delta":
            stream["text"] += event["delta"]["text"]
        elif event.get("choices"):
            stream["text"] += event["choices"][0]["delta"].get("content", "")
        if stream["text"] and exchange.request.get("disconnects"):
            response.close()
            return
    if stream["ending"] == "disconnected":
        stream["ending"] = "truncated"  # The response ended normally, without a last event.


def extract_text(exchange: Exchange) -> str:
    """Return the output text of a successful request to a compatible API."""
    body = exchange.body
    if exchange.request["stream"]:
        return body["text"]
    if exchange.operation == "chat":
        return body["choices"][0]["message"]["content"]
    message = body["output"][0] if exchange.operation == "responses" else body
    return message["content"][0]["text"]
