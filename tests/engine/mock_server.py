"""An OpenAI-compatible server whose behaviour a test controls."""

import asyncio
import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from aiohttp import web

from plas.runtime.ports import PortReservations

TOKEN_INTERVAL_S = 0.002
CACHED_TOKENS = 3
CONTEXT_TOKENS = 100_000
TOOL_CALL_DELTAS = [
    {"id": "call_1", "function": {"name": "read_file"}},
    {"function": {"arguments": '{"path": '}},
    {"function": {"arguments": '"a.py"}'}},
]


def build_text(start: int, end: int) -> str:
    return "".join(f" w{index}" for index in range(start, end))


def count_prompt_tokens(body: dict[str, Any]) -> int:
    """Count one token per byte, the most that a tokenizer can produce."""
    return sum(8 + len((message.get("content") or "").encode()) for message in body["messages"])


class MockServer:
    """Generates `max_tokens` numbered words, continuing a final assistant message.

    The last user message selects other behaviour: `invalid`, `error`, `busy`, `abort` or `tool`.
    """

    def __init__(self, port: int) -> None:
        self.url = f"http://127.0.0.1:{port}"
        self.requests: list[dict[str, Any]] = []
        self.token_limit: int | None = None
        """While set, every response pauses before the word with this index."""
        self.final_choice: dict[str, Any] = {}
        """Overrides fields of the last choice of every response."""
        self.scripted_deltas: list[dict[str, Any]] = []
        """Each is the whole output of one of the next responses."""
        self.open_request_count = 0
        self._port = port
        self._thread: threading.Thread | None = None

    def start(self) -> None:
        started = threading.Event()
        self._thread = threading.Thread(target=asyncio.run, args=(self._serve(started),))
        self._thread.start()
        assert started.wait(30)

    def stop(self) -> None:
        """Drop all connections, as a crash does."""
        if self._thread is not None:
            self._loop.call_soon_threadsafe(self._stopped.set)
            self._thread.join()
            self._thread = None

    async def _serve(self, started: threading.Event) -> None:
        self._loop, self._stopped = asyncio.get_running_loop(), asyncio.Event()
        application = web.Application(client_max_size=1 << 24)
        application.router.add_get("/v1/models", self._list_models)
        application.router.add_post("/v1/chat/completions", self._create_completion)
        runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=0.01)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", self._port).start()
        started.set()
        await self._stopped.wait()
        await runner.cleanup()

    async def _list_models(self, _request: web.Request) -> web.Response:
        return web.json_response({"data": [{"id": "mock", "max_model_len": CONTEXT_TOKENS}]})

    async def _create_completion(self, request: web.Request) -> web.StreamResponse:
        body = await request.json()
        is_repeated = any(item["messages"] == body["messages"] for item in self.requests)
        self.requests.append(body)
        instruction = [item for item in body["messages"] if item["role"] == "user"][-1]["content"]
        status = {"invalid": 400, "error": 500, "busy": None if is_repeated else 429}
        if status.get(instruction):
            return web.json_response({"error": f"mock {instruction}"}, status=status[instruction])
        remaining_tokens = CONTEXT_TOKENS - count_prompt_tokens(body)
        if not 0 < body.setdefault("max_tokens", remaining_tokens) <= remaining_tokens:
            message = f"This model's maximum context length is {CONTEXT_TOKENS} tokens."
            return web.json_response({"error": message}, status=400)
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        await response.prepare(request)
        self.open_request_count += 1
        try:
            if instruction == "abort" and not is_repeated:
                await response.write(b'data: {"choices": [{"finish_reason": "abort"}]}\n\n')
            else:
                await self._stream_output(response, body, instruction == "tool")
        except ConnectionError:
            pass  # The adapter has aborted the request.
        finally:
            self.open_request_count -= 1
        return response

    async def _stream_output(
        self, response: web.StreamResponse, body: dict[str, Any], calls_tool: bool
    ) -> None:
        async def send_event(delta: dict[str, Any], **fields: Any) -> None:
            event = {"choices": [{"delta": delta, **fields}]}
            await response.write(f"data: {json.dumps(event)}\n\n".encode())

        partial_text = body["messages"][-1]["content"] if body.get("continue_final_message") else ""
        first_index = len(partial_text.split())
        word_count = body["max_tokens"] - (len(TOOL_CALL_DELTAS) if calls_tool else 0)
        if self.scripted_deltas:
            word_count, body["max_tokens"] = 0, 1
            await send_event(self.scripted_deltas.pop(0))
        for index in range(first_index, first_index + word_count):
            await asyncio.sleep(TOKEN_INTERVAL_S)
            while self.token_limit is not None and index >= self.token_limit:
                await asyncio.sleep(TOKEN_INTERVAL_S)
            await send_event({"content": build_text(index, index + 1)})
        if calls_tool:
            for part in TOOL_CALL_DELTAS:
                await send_event({"tool_calls": [{"index": 0, **part}]})
        finish_reason = "tool_calls" if calls_tool else "length"
        await send_event({}, **{"finish_reason": finish_reason, **self.final_choice})
        usage = {
            "prompt_tokens": count_prompt_tokens(body),
            "completion_tokens": body["max_tokens"],
            "prompt_tokens_details": {"cached_tokens": CACHED_TOKENS},
        }
        event = json.dumps({"choices": [], "usage": usage})
        await response.write(f"data: {event}\n\ndata: [DONE]\n\n".encode())


@contextmanager
def run_mock_server() -> Iterator[MockServer]:
    with PortReservations() as ports:
        server = MockServer(ports.allocate_port("127.0.0.1"))
        server.start()
        ports.callback(server.stop)
        yield server
