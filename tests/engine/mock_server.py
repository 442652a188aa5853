"""An OpenAI-compatible server whose behaviour a test controls."""

import asyncio
import json
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from aiohttp import web

from plas.engine.adapter.canary import CANARY_TOKENS
from plas.runtime.ports import PortReservations

POLL_INTERVAL_S = 0.002
CACHED_TOKENS = 3
CONTEXT_TOKENS = 100_000
TOOL_CALL_DELTAS = [
    {"id": "call_1", "function": {"name": "read_file"}},
    {"function": {"arguments": '{"path": '}},
    {"function": {"arguments": '"a.py"}'}},
]


def build_text(start: int, end: int, letter: str = "w") -> str:
    return "".join(f" {letter}{index}" for index in range(start, end))


def count_prompt_tokens(body: dict[str, Any]) -> int:
    """Count one token per byte, the most that a tokenizer can produce."""
    return sum(8 + len(str(message.get("content") or "").encode()) for message in body["messages"])


def merge_events(events: list[dict[str, Any]]) -> dict[str, Any]:
    """Return the unstreamed response that has the output of the chat completion chunks `events`."""
    response, merged_choice, message, tool_calls = {}, {}, {"content": None}, {}
    for event in events:
        response |= {name: value for name, value in event.items() if value}
        for choice in event.get("choices", ()):
            merged_choice |= {name: value for name, value in choice.items() if value}
            delta = merged_choice.pop("delta", {})
            for name in ("content", "reasoning"):
                if delta.get(name):
                    message[name] = (message.get(name) or "") + delta[name]
            for part in delta.get("tool_calls") or ():
                function = {"name": "", "arguments": ""}
                tool_call = tool_calls.setdefault(part.get("index"), {"function": function})
                tool_call["id"] = tool_call.get("id") or part.get("id")
                for name in function:
                    tool_call["function"][name] += (part.get("function") or {}).get(name) or ""
    message["tool_calls"] = list(tool_calls.values())
    return response | {"choices": [merged_choice | {"message": message}]}


ACCEPT_ITERATION_COUNT = 4
"""The iterations of the event loop from an accepted socket to its request handler."""


class MockServer:
    """Generates `max_tokens` numbered words, continuing a final assistant message.

    The last user message selects other behaviour: `invalid`, `error`, `limited`, `busy`,
    `unavailable`, `abort`, `reason` or `tool`.
    """

    def __init__(self, port: int, host: str = "127.0.0.1") -> None:
        self.url = f"http://{host}:{port}"
        self.model: dict[str, Any] = {"id": "mock", "max_model_len": CONTEXT_TOKENS}
        self.adapters: list[dict[str, Any]] = []
        """The further entries of `/v1/models`."""
        self.response_model: str | None = None
        self.documents: dict[str, str] = {}
        """The bodies of further GET routes, by path."""
        self.requests: list[dict[str, Any]] = []
        self.headers: list[dict[str, str]] = []
        """The bodies and headers of all completion requests except the adapter's canaries."""
        self.models_status = self.completion_status = 200
        self.is_valid: Callable[[dict[str, Any]], bool] = lambda _body: True
        """A body for which this is false gets `validation_error`."""
        self.validation_error = 422, "validation failed"
        self.completes_text = False
        self.bytes_per_token = 1
        self.letter = "w"
        """Starts each word of the responses that begin from now on."""
        self.token_interval_s = POLL_INTERVAL_S
        self.token_limit: int | None = None
        """While set, every response pauses before the token with this index. The adapter's
        canaries are still answered, so a pause of any duration does not count as a hang."""
        self.is_hung = False
        """While set, no response gets a token, including those to the canaries."""
        self.final_choice: dict[str, Any] = {}
        """Overrides fields of the last choice of every response."""
        self.scripted_deltas: list[dict[str, Any]] = []
        """Each is the whole output of one of the next responses."""
        self.open_request_count = 0
        """Excludes the canaries."""
        self.rejection_count = 0
        self.max_open_request_count: int | None = None
        """A further request gets status 503, as with vLLM's `--max-num-queued-reqs`."""
        self._host, self._port = host, port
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
        application.router.add_post("/v1/completions", self._complete_text)
        application.router.add_get("/{name}", self._get_document)
        runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=0.01)
        await runner.setup()
        listener = socket.create_server((self._host, self._port))
        await web.SockSite(runner, listener).start()
        started.set()
        await self._stopped.wait()
        # asyncio leaks a socket that it has accepted if its server closes before the set-up ends.
        self._loop.remove_reader(listener)
        for _ in range(ACCEPT_ITERATION_COUNT):
            await asyncio.sleep(0)
        await runner.cleanup()

    async def _list_models(self, _request: web.Request) -> web.Response:
        return web.json_response({"data": [self.model, *self.adapters]}, status=self.models_status)

    async def _get_document(self, request: web.Request) -> web.Response:
        text = self.documents.get(request.path)
        return web.Response(text=text, status=404 if text is None else 200)

    async def _complete_text(self, request: web.Request) -> web.Response:
        body = await request.json()
        if not self.completes_text:
            return web.Response(status=404)
        token_count = body.get("max_tokens", 1)
        choice = {"text": build_text(0, token_count), "finish_reason": "length"}
        usage = {"prompt_tokens": len(body["prompt"]), "completion_tokens": token_count}
        text = json.dumps({"choices": [choice], "usage": usage})
        return web.Response(text=f"data: {text}\n\ndata: [DONE]\n\n" if body["stream"] else text)

    async def _create_completion(self, request: web.Request) -> web.StreamResponse:
        try:
            body = await request.json()
        except RecursionError:
            return web.json_response({"error": "the JSON is nested too deeply"}, status=400)
        is_repeated = any(item["messages"] == body["messages"] for item in self.requests)
        instruction = [item for item in body["messages"] if item["role"] == "user"][-1]["content"]
        is_canary = instruction == "Hello" and body.get("max_tokens") in (1, CANARY_TOKENS)
        if not is_canary:
            self.requests.append(dict(body))
            self.headers.append({name.lower(): value for name, value in request.headers.items()})
        if not self.is_valid(body):
            status, message = self.validation_error
            return web.json_response({"error": message}, status=status)
        statuses = {"invalid": 400, "error": 500, "limited": 429}
        statuses["busy"] = 200 if is_repeated else 429
        if (status := statuses.get(str(instruction), self.completion_status)) != 200:
            return web.json_response({"error": f"mock {instruction}"}, status=status)
        if self.open_request_count == self.max_open_request_count:
            self.rejection_count += 1
            return web.json_response({"error": "the queue is full"}, status=503)
        context_tokens = self.model["max_model_len"]
        remaining_tokens = context_tokens - count_prompt_tokens(body)
        if not 0 < body.setdefault("max_tokens", remaining_tokens) <= remaining_tokens:
            message = f"This model's maximum context length is {context_tokens} tokens."
            return web.json_response({"error": {"message": message}}, status=400)
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        events = self._generate_events(body, instruction, is_repeated, is_canary)
        self.open_request_count += not is_canary
        try:
            if not body.get("stream"):
                return web.json_response(merge_events([event async for event in events]))
            await response.prepare(request)
            async for event in events:
                await response.write(f"data: {json.dumps(event)}\n\n".encode())
            await response.write(b"data: [DONE]\n\n")
        except ConnectionError:
            pass  # The adapter has aborted the request.
        finally:
            self.open_request_count -= not is_canary
            await events.aclose()
        return response

    def _is_paused(self, token_index: int, is_canary: bool) -> bool:
        is_at_limit = self.token_limit is not None and token_index >= self.token_limit
        return self.is_hung or (is_at_limit and not is_canary)

    async def _generate_events(
        self, body: dict[str, Any], instruction: str, is_repeated: bool, is_canary: bool
    ):
        if instruction == "abort" and not is_repeated:
            yield {"choices": [{"finish_reason": "abort"}]}
            return
        if instruction == "unavailable" and not is_repeated:
            yield {"error": {"message": "full", "code": 503}}
            return
        partial_text = body["messages"][-1]["content"] if body.get("continue_final_message") else ""
        first_index = len(partial_text.split())
        usage = {
            "prompt_tokens": count_prompt_tokens(body) // self.bytes_per_token,
            "completion_tokens": 0,
        }

        def build_event(choices: list[dict[str, Any]]) -> dict[str, Any]:
            has_usage = not choices or body.get("stream_options", {}).get("continuous_usage_stats")
            usage_field = {"usage": usage if has_usage else None}
            return {"choices": choices, "model": self.response_model, **usage_field}

        deltas = self._build_deltas(instruction, first_index, body["max_tokens"])
        for index, delta in enumerate(deltas, first_index):
            await asyncio.sleep(self.token_interval_s)
            while self._is_paused(index, is_canary):
                await asyncio.sleep(POLL_INTERVAL_S)
            usage["completion_tokens"] += 1
            yield build_event([{"delta": delta}])
        finish_reason = "tool_calls" if instruction == "tool" else "length"
        yield build_event([{"delta": {}, "finish_reason": finish_reason, **self.final_choice}])
        usage["prompt_tokens_details"] = {"cached_tokens": CACHED_TOKENS}
        yield build_event([])

    def _build_deltas(self, instruction: str, first_index: int, count: int) -> list[dict[str, Any]]:
        if self.scripted_deltas:
            return [self.scripted_deltas.pop(0)]
        prefix = [{"reasoning": "Let me"}, {"reasoning": " see."}] * (instruction == "reason")
        suffix = [{"tool_calls": [{"index": 0, **part}]} for part in TOOL_CALL_DELTAS]
        suffix *= instruction == "tool"
        indexes = range(first_index, first_index + count - len(prefix) - len(suffix))
        words = ({"content": build_text(index, index + 1, self.letter)} for index in indexes)
        return [*prefix, *words, *suffix]


@contextmanager
def run_mock_server() -> Iterator[MockServer]:
    with PortReservations() as ports:
        server = MockServer(ports.allocate_port("127.0.0.1"))
        server.start()
        ports.callback(server.stop)
        yield server
