"""Servers that answer like vLLM, and write one chunk to each of their streams at every step.

`python -m plas.bench.streams.server COUNT` prints `ready` and their URLs.
"""

import asyncio
import itertools
import secrets
import sys
import time
from collections.abc import Iterator

import msgspec
import uvloop
from xxhash import xxh3_64

from plas.bench.streams import answers
from plas.gateway.errors import decode_json
from plas.gateway.http.exchange import Exchange
from plas.gateway.http.router import Router
from plas.gateway.http.server import HttpLimits, HttpServer
from plas.protocol.chat import ChatMessage, FunctionCall
from plas.protocol.engines import SIMULATED_MODEL
from plas.protocol.segments import BYTES_PER_TOKEN
from plas.protocol.settings import Limits

MODEL = {"id": SIMULATED_MODEL, "owned_by": "vllm", "max_model_len": Limits().context_tokens}
_EVENT = (
    b'data: {"id":"chatcmpl-0","object":"chat.completion.chunk","created":0,"model":"%b",'
    b'"choices":[%b],"usage":{"prompt_tokens":%d,"total_tokens":%d,"completion_tokens":%d}}\n\n'
)
_CHOICE = b'{"index":0,"delta":%b,"logprobs":null,"finish_reason":%b}'
_METRICS = (
    b'vllm:cache_config_info{block_size="16",num_gpu_blocks="1000000"} 1.0\n'
    b"vllm:num_requests_running %d\nvllm:num_requests_waiting 0\nvllm:generation_tokens_total %d\n"
)


class _Body(msgspec.Struct):
    messages: list[ChatMessage]
    tools: msgspec.Raw = msgspec.Raw()
    max_tokens: int = 2


_body_decoder = msgspec.json.Decoder(_Body)
_encode = msgspec.json.Encoder().encode


def _generate_tokens(exchange: Exchange, body: _Body, received_at: float) -> Iterator[bool]:
    """Write one token at each iteration. The last one is a tool call if the request has tools."""
    digest, prompt_tokens = xxh3_64(), len(exchange.body) // BYTES_PER_TOKEN
    for message in body.messages:
        digest.update(str(message.content).encode())
    model, token_count = SIMULATED_MODEL.encode(), max(2, body.max_tokens)

    def render_event(choice: bytes, count: int) -> bytes:
        return _EVENT % (model, choice, prompt_tokens, prompt_tokens + count, count)

    tokens = answers.list_tokens(digest.hexdigest(), token_count - 2)
    hold_time = f"{1e6 * (time.monotonic() - received_at):0{answers.HOLD_TIME_DIGITS}.0f}"
    for count, token in enumerate([hold_time, *tokens], 1):
        exchange.write(
            render_event(_CHOICE % (b'{"content":"%b"}' % token.encode(), b"null"), count)
        )
        yield True
    last_choice = _CHOICE % (b'{"content":"."}', b'"length"')
    if body.tools:
        function = FunctionCall(answers.TOOL_NAME, _encode(answers.TOOL_ARGUMENTS).decode())
        tool_call = {
            "index": 0,
            "id": f"chatcmpl-tool-{secrets.token_hex(8)}",
            "function": function,
        }
        last_choice = _CHOICE % (_encode({"tool_calls": [tool_call]}), b'"tool_calls"')
    events = render_event(last_choice, token_count) + render_event(b"", token_count)
    exchange.end_stream(events + b"data: [DONE]\n\n")


class MockServer:
    def __init__(self) -> None:
        self._streams: dict[Exchange, Iterator[bool]] = {}
        self._token_count = 0
        router = Router()
        models = _encode({"object": "list", "data": [MODEL]})
        router.add("GET", "/health", lambda exchange: exchange.respond(200, b"{}"))
        router.add("GET", "/v1/models", lambda exchange: exchange.respond(200, models))
        router.add("GET", "/metrics", self._send_metrics)
        router.add("POST", "/v1/chat/completions", self._start_stream)
        self.server = HttpServer(router.dispatch, HttpLimits())

    def run_step(self) -> None:
        self._token_count += len(self._streams)
        self._streams = {key: item for key, item in self._streams.items() if next(item, False)}

    def _start_stream(self, exchange: Exchange) -> None:
        def remove_stream() -> None:
            self._streams.pop(exchange, None)

        received_at, body = time.monotonic(), decode_json(_body_decoder, exchange.body, "body")
        self._streams[exchange] = _generate_tokens(exchange, body, received_at)
        exchange.on_disconnect = remove_stream
        exchange.start_stream()

    def _send_metrics(self, exchange: Exchange) -> None:
        exchange.respond(200, _METRICS % (len(self._streams), self._token_count), b"text/plain")


async def run_servers(server_count: int) -> None:
    """The servers take their steps in turn, as independent machines would."""
    servers = [MockServer() for _ in range(server_count)]
    ports = [await server.server.listen("127.0.0.1:0") for server in servers]
    print("ready", *(f"http://127.0.0.1:{port}" for port in ports), flush=True)
    due_at = time.monotonic()
    for server in itertools.cycle(servers):
        due_at += 1 / answers.TOKENS_PER_S / server_count
        await asyncio.sleep(due_at - time.monotonic())
        server.run_step()


if __name__ == "__main__":
    uvloop.run(run_servers(int(sys.argv[1])))
