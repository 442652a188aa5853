"""A streaming OpenAI-compatible server with a FIFO queue. Arguments: ADDRESS NAME SLOT_COUNT

The last message starts with `op=ID n=TOKEN_COUNT`. Token 0 is a digest of the messages, and each
later token holds its index and the ID of the run, so two runs differ, as they do at a temperature
above 0. With MOCK_IS_GREEDY=1 all runs of a request are equal. The log records each run's tokens.
SIGTERM closes the listener and completes the open requests.
"""

import asyncio
import hashlib
import json
import os
import re
import secrets
import sys
import time

from aiohttp import web

TOKEN_INTERVAL_S, PREFILL_TOKEN_S = 0.2, 13e-6


def hash_messages(messages):
    """Return the digest of each prefix of `messages`."""
    state, digests = hashlib.sha1(), []
    for message in messages:
        state.update(f"{message['role']}\0{message['content']}\0".encode())
        digests.append(state.hexdigest()[:10])
    return digests


class MockServer:
    def __init__(self, name, slot_count):
        self.name, self.slots, self.cache = name, asyncio.Semaphore(slot_count), set()
        self.log_file = open(f"{name}.runs.jsonl", "a", buffering=1)  # noqa: SIM115

    async def list_models(self, _request):
        model = {"id": "m", "owned_by": "vllm", "max_model_len": 131072}
        return web.json_response({"object": "list", "data": [model]})

    async def complete_chat(self, request):
        body = await request.json()
        messages, run = body["messages"], secrets.token_hex(3)
        match = re.match(r"op=(\S+) n=(\d+)", str(messages[-1]["content"]))
        token_count = int(match[2]) if match else 3
        token_count = min(token_count, body.get("max_tokens") or token_count)
        digests, prompt_tokens, cached_tokens = hash_messages(messages), 0, 0
        for message, digest in zip(messages, digests, strict=True):
            prompt_tokens += 4 + len(message["content"]) // 4
            cached_tokens = prompt_tokens - 1 if digest in self.cache else cached_tokens
        header, tokens = {"id": f"chatcmpl-{run}", "created": 1, "model": "m"}, []
        suffix = "g" if os.environ.get("MOCK_IS_GREEDY") == "1" else run

        def build_usage():
            return {
                "prompt_tokens": prompt_tokens,
                "completion_tokens": len(tokens),
                "total_tokens": prompt_tokens + len(tokens),
                "prompt_tokens_details": {"cached_tokens": cached_tokens},
            }

        def write_log():
            if match:
                entry = {
                    "run": run,
                    "operation": match[1],
                    "server": self.name,
                    "time": time.time(),
                }
                self.log_file.write(json.dumps(entry | {"token_count": len(tokens)}) + "\n")

        async def send_chunk(choices):
            chunk = header | {"choices": choices, "usage": build_usage()}
            await response.write(f"data: {json.dumps(chunk)}\n\n".encode())

        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        try:
            if body.get("stream"):
                await response.prepare(request)
            async with self.slots:
                write_log()
                await asyncio.sleep(PREFILL_TOKEN_S * (prompt_tokens - cached_tokens))
                self.cache.update(digests)
                started_at = time.monotonic()
                for index in range(token_count):
                    await asyncio.sleep(
                        started_at + (index + 1) * TOKEN_INTERVAL_S - time.monotonic()
                    )
                    tokens.append(f" {index}.{suffix}" if index else f"{digests[-1]}.{suffix}")
                    if index % 3 == 2:
                        write_log()
                    if body.get("stream"):
                        delta = {"content": tokens[-1]}
                        await send_chunk([{"index": 0, "delta": delta, "finish_reason": None}])
            if not body.get("stream"):
                message = {"role": "assistant", "content": "".join(tokens)}
                choice = {"index": 0, "message": message, "finish_reason": "stop"}
                return web.json_response(header | {"choices": [choice], "usage": build_usage()})
            await send_chunk([{"index": 0, "delta": {}, "finish_reason": "stop"}])
            await send_chunk([])
            await response.write(b"data: [DONE]\n\n")
        except ConnectionError:
            pass
        finally:
            if tokens:
                write_log()
        return response


if __name__ == "__main__":
    server = MockServer(sys.argv[2], int(sys.argv[3]))
    application = web.Application(client_max_size=1 << 26)
    application.router.add_get("/v1/models", server.list_models)
    application.router.add_post("/v1/chat/completions", server.complete_chat)
    web.run_app(
        application,
        host=sys.argv[1],
        port=9000,
        print=None,
        access_log=None,
        shutdown_timeout=60,
        handler_cancellation=True,
        backlog=2048,
    )
