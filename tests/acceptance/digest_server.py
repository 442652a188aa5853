"""Mock inference servers whose outputs prove which prompt they received, and which request.

    python -m tests.acceptance.digest_server HOST PORT COUNT [FAULT_RATE]

An output starts with the digest of its prompt and a random nonce, from which every later word
derives. The last message chooses its shape with `words=N tools=N reasoning=N`. The servers identify
as vLLM, and allow one system message.
"""

import asyncio
import hashlib
import json
import random
import re
import secrets
import sys
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from typing import Any

from aiohttp import web

Json = dict[str, Any]
WORD_INTERVAL_S = 0.01
FAULT_KINDS = ("status 500", "status 503", "reset", "error event", "abort", "no finish_reason")
_SHAPE = re.compile(r"words=(\d+) tools=(\d+) reasoning=(\d+)")
_SEPARATORS = (" ", "\n    ", " é", "):\n", ' "')


@dataclass
class Run:
    """The work of one request."""

    head: str
    cache_salt: str | None
    prompt_tokens: int
    started_at: float
    ended_at: float = 0.0
    output_tokens: int = 0
    is_complete: bool = False


def join_text(content: str | list[Json] | None) -> str:
    if isinstance(content, list):
        return "".join(part.get("text", "") for part in content)
    return content or ""


def compute_digest(messages: list[Json], tool_names: list[str]) -> str:
    """The digest covers the tool call IDs, so the server must receive its own ones."""
    turns = [
        (
            message["role"],
            join_text(message.get("content")),
            message.get("reasoning_content") or message.get("reasoning") or "",
            message.get("tool_call_id"),
            [
                (call["id"], call["function"]["name"], json.loads(call["function"]["arguments"]))
                for call in message.get("tool_calls") or ()
            ],
        )
        for message in messages
    ]
    return hashlib.sha256(json.dumps([turns, tool_names]).encode()).hexdigest()[:16]


def build_words(head: str, word_count: int) -> list[str]:
    """`head` is `DIGEST-NONCE`."""
    words = (f"{_SEPARATORS[i % len(_SEPARATORS)]}{head[-4:]}{i}" for i in range(1, word_count))
    return [head, *words][:word_count]


def build_tool_call_id(head: str, index: int) -> str:
    """Return an ID in vLLM's format, which a client can derive from the output.

    It omits the nonce, because a retry keeps the IDs that an earlier attempt has streamed.
    """
    return f"chatcmpl-tool-{head[:12]}{index:04x}"


def _iterate_deltas(body: Json) -> Iterator[Json]:
    messages = body["messages"]
    shape = _SHAPE.search(join_text(messages[-1].get("content")))
    word_count, tool_count, reasoning_count = map(int, shape.groups()) if shape else (1, 0, 0)
    tool_names = [tool["function"]["name"] for tool in body.get("tools", ())]
    digest = compute_digest(messages, tool_names)
    head = f"{digest}-{secrets.token_hex(6)}"
    for word in build_words(head, reasoning_count):
        yield {"reasoning": word}
    for word in build_words(head, word_count):
        yield {"content": word}
    for index in range(tool_count):
        start = {"index": index, "id": build_tool_call_id(head, index), "type": "function"}
        yield {"tool_calls": [{**start, "function": {"name": tool_names[0], "arguments": ""}}]}
        for part in ('{"head": "', head, f'", "index": {index}', "}"):
            yield {"tool_calls": [{"index": index, "function": {"arguments": part}}]}


class DigestServer:
    def __init__(self, model: str = "digest", fault_rate: float = 0.0) -> None:
        self.model, self.fault_rate = model, fault_rate
        self.last_body: Json = {}
        self.heads: set[str] = set()
        self.runs: dict[str, list[Run]] = defaultdict(list)
        """By the digest of the prompt."""
        self.word_interval_s = WORD_INTERVAL_S

    async def list_models(self, _: web.Request) -> web.Response:
        model = {"id": self.model, "owned_by": "vllm", "max_model_len": 200_000}
        return web.json_response({"data": [model]})

    async def complete_chat(self, request: web.Request) -> web.StreamResponse:
        with suppress(ConnectionError):  # The adapter has cancelled the request.
            return await self._stream_output(request)
        return web.Response()

    async def _stream_output(self, request: web.Request) -> web.StreamResponse:
        body = await request.json()
        is_probe = body.get("max_tokens") == 1
        self.last_body = self.last_body if is_probe else body
        try:
            if any(message["role"] == "system" for message in body["messages"][1:]):
                raise ValueError("System message must be at the beginning.")
            deltas = list(_iterate_deltas(body))
        except (ValueError, LookupError, TypeError, AttributeError) as error:
            return web.json_response({"error": {"message": repr(error)}}, status=400)
        heads = [delta["content"] for delta in deltas if len(delta.get("content", "")) == 29]
        self.heads.update(heads)
        has_fault = not is_probe and random.random() < self.fault_rate
        fault = random.choice(FAULT_KINDS) if has_fault else ""
        if fault.startswith("status"):
            return web.json_response({"error": "injected fault"}, status=int(fault[-3:]))
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        await response.prepare(request)
        usage = {"prompt_tokens": len(json.dumps(body["messages"])) // 4, "completion_tokens": 0}
        run = Run("".join(heads), body.get("cache_salt"), usage["prompt_tokens"], time.time())
        self.runs[run.head[:16]].append(run)

        async def send_chunk(**fields: Any) -> None:
            await response.write(f"data: {json.dumps({**fields, 'usage': usage})}\n\n".encode())

        limit = random.randint(0, len(deltas)) if fault else body.get("max_tokens")
        for delta in deltas[:limit]:
            usage["completion_tokens"] = run.output_tokens = run.output_tokens + 1
            await send_chunk(choices=[{"delta": delta}])
            await asyncio.sleep(self.word_interval_s)
        if fault == "reset":
            request.transport.abort()
        elif fault == "error event":
            await send_chunk(error={"message": "injected fault", "code": 500})
        elif fault != "no finish_reason":
            reason = fault or ("length" if usage["completion_tokens"] < len(deltas) else "stop")
            await send_chunk(choices=[{"delta": {}, "finish_reason": reason}])
            await response.write(b"data: [DONE]\n\n")
            run.ended_at, run.is_complete = time.time(), not fault
        return response

    @asynccontextmanager
    async def serve_ports(
        self, count: int = 1, host: str = "127.0.0.1", first_port: int = 0
    ) -> AsyncIterator[list[str]]:
        """Yield the URLs of `count` servers. With a `first_port` of 0, any ports are used."""
        application = web.Application(client_max_size=1 << 26)
        application.router.add_get("/v1/models", self.list_models)
        application.router.add_post("/v1/chat/completions", self.complete_chat)
        runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=0.1)
        await runner.setup()
        try:
            for index in range(count):
                await web.TCPSite(runner, host, first_port and first_port + index).start()
            yield [f"http://{host}:{port}" for _, port in runner.addresses]
        finally:
            await runner.cleanup()


async def main(host: str, port: str, count: str, fault_rate: str = "0") -> None:
    async with DigestServer(fault_rate=float(fault_rate)).serve_ports(int(count), host, int(port)):
        await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
