"""An OpenAI-compatible server that logs its work. Arguments: ADDRESS NAME MODEL KIND SLOT_COUNT

The last message starts with `op=N n=TOKENS tool=0|1 greedy=0|1`. Token 0 has a digest of the
conversation and the model. Each later token has its index. Unless `greedy`, each also has the ID
of the run, so a client can verify the prompt and the origin of every token.
"""

import asyncio
import hashlib
import json
import random
import re
import secrets
import sys
import time

from aiohttp import web

TOKEN_INTERVAL_S, PREFILL_TOKEN_S = 0.02, 13e-6
ERROR_PROBABILITY = 0.01
"""Of a request that ends in mid-output with status 500 or a closed connection."""


def hash_text(text):
    return hashlib.sha1(text.encode()).hexdigest()[:12]


def extend_digest(digest, role, text_digest):
    return hash_text(f"{digest} {role} {text_digest}")


def build_reasoning(operation, mark):
    return " ".join(f"r{index}.{mark}" for index in range(6 * (operation % 3 == 1)))


def build_arguments(mark):
    return json.dumps({"mark": mark, "values": list(range(8))}, separators=(",", ":"))


def get_text(message):
    content = message.get("content") or ""
    return content if isinstance(content, str) else "".join(p.get("text", "") for p in content)


class MockServer:
    def __init__(self, name, model, kind, slot_count):
        self.name, self.model, self.kind, self.slot_count = name, model, kind, int(slot_count)
        self.log_file = open(f"servers/{name}-{time.time_ns()}.jsonl", "w", buffering=1)  # noqa: SIM115
        self.cache, self.open_count = set(), 0

    async def list_models(self, _request):
        model = {"id": self.model, "owned_by": self.kind, "max_model_len": 131072}
        return web.json_response({"object": "list", "data": [model]})

    async def complete_chat(self, request):
        body = await request.json()
        if self.open_count >= self.slot_count:
            if match := re.match(r"op=(\d+)", get_text(body["messages"][-1])):
                line = {"event": "rejected", "operation": int(match[1]), "time": time.time()}
                self.log_file.write(json.dumps(line) + "\n")
            return web.json_response({"error": {"message": "full"}}, status=429)
        self.open_count += 1
        try:
            return await self.generate_output(request, body)
        except ConnectionError:
            return web.Response(status=499)
        finally:
            self.open_count -= 1

    async def generate_output(self, request, body):
        messages, salt, run = body["messages"], body.get("cache_salt", ""), secrets.token_hex(4)
        digest, prompt_tokens, cached_tokens, prefixes = "", 0, 0, []
        for message in messages:
            digest = extend_digest(digest, message["role"], hash_text(get_text(message)))
            prompt_tokens += 4 + len(get_text(message)) // 4
            prefixes.append((salt, digest))
            cached_tokens = prompt_tokens - 1 if prefixes[-1] in self.cache else cached_tokens
        match = re.match(r"op=(\d+) n=(\d+) tool=(\d) greedy=(\d)", get_text(messages[-1]))
        operation, count, has_tool, is_greedy = map(int, match.groups()) if match else (0, 3, 0, 1)
        count, is_stream = min(count, body.get("max_tokens") or count), bool(body.get("stream"))
        tool_ids = [call["id"] for message in messages for call in message.get("tool_calls") or ()]
        tool_ids += [message["tool_call_id"] for message in messages if "tool_call_id" in message]
        header = {"id": f"chatcmpl-{run}", "created": 1, "model": self.model}
        token_count, outcome, tokens, logged_at = 0, "aborted", [], 0

        def write_log(event, **fields):
            if operation:
                fields |= {"run": run, "operation": operation, "token_count": token_count}
                self.log_file.write(
                    json.dumps(fields | {"event": event, "time": time.time()}) + "\n"
                )

        def build_usage():
            return {
                "prompt_tokens": prompt_tokens,
                "completion_tokens": token_count,
                "total_tokens": prompt_tokens + token_count,
                "prompt_tokens_details": {"cached_tokens": cached_tokens},
            }

        async def send_chunk(chunk):
            await response.write(f"data: {json.dumps(chunk)}\n\n".encode())

        async def send_delta(delta, finish_reason=None):
            choices = [{"index": 0, "delta": delta, "finish_reason": finish_reason}]
            usage = {"usage": build_usage()} if self.kind == "vllm" else {}
            await send_chunk(header | usage | {"choices": choices})

        write_log(
            "start",
            server=self.name,
            digest=digest,
            salt=salt,
            is_stream=is_stream,
            prompt_tokens=prompt_tokens,
            cached_tokens=cached_tokens,
            foreign_tool_ids=[i for i in tool_ids if not re.fullmatch("call_m[0-9a-f]{8}", i)],
        )
        try:
            if is_stream:
                response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
                await response.prepare(request)
            await asyncio.sleep(PREFILL_TOKEN_S * (prompt_tokens - cached_tokens))
            self.cache.update(prefixes)
            mark = "g" if is_greedy else run
            reasoning = build_reasoning(operation, mark)
            for token in re.findall(" ?[^ ]+", reasoning):
                await asyncio.sleep(2 * TOKEN_INTERVAL_S)
                token_count += 1
                if is_stream:
                    await send_delta({"reasoning_content": token})
            has_error = operation and random.random() < ERROR_PROBABILITY
            error_index, step = (
                random.randrange(count) if has_error else None,
                3 if is_stream else 10,
            )
            for index in range(count):
                if index % step == 0:
                    await asyncio.sleep(TOKEN_INTERVAL_S * min(step, count - index))
                if request.transport is None or request.transport.is_closing():
                    raise ConnectionResetError
                if index == error_index:
                    outcome, error = "error", {"error": {"message": "failed", "code": 500}}
                    if random.random() < 0.5:
                        request.transport.abort()
                        raise ConnectionResetError
                    if not is_stream:
                        return web.json_response(error, status=500)
                    await send_chunk(error)
                    return response
                label = f" {index}" if index else f"{digest}-{self.model}"
                tokens.append(f"{label}.{mark}")
                token_count += 1
                if time.time() - logged_at > 0.5:
                    logged_at = time.time()
                    write_log("progress")
                if is_stream:
                    await send_delta({"content": tokens[-1]})
            message = {"reasoning_content": reasoning} if reasoning and not is_stream else {}
            if has_tool := has_tool and body.get("tools"):
                arguments, token_count = build_arguments(mark), token_count + 1
                function = {"name": "run", "arguments": "" if is_stream else arguments}
                call = {"index": 0, "id": f"call_m{run}", "type": "function", "function": function}
                if is_stream:
                    await send_delta({"tool_calls": [call]})
                    for fragment in re.findall(".{1,9}", arguments):
                        await asyncio.sleep(2 * TOKEN_INTERVAL_S)
                        token_count += 1
                        call = {"index": 0, "function": {"arguments": fragment}}
                        await send_delta({"tool_calls": [call]})
                else:
                    message["tool_calls"] = [call]
            outcome = "completed"
            finish_reason = "tool_calls" if has_tool else "stop"
            if not is_stream:
                message |= {"role": "assistant", "content": "".join(tokens)}
                choices = [{"index": 0, "message": message, "finish_reason": finish_reason}]
                return web.json_response(header | {"choices": choices, "usage": build_usage()})
            await send_delta(message, finish_reason)
            await send_chunk(header | {"choices": [], "usage": build_usage()})
            await response.write(b"data: [DONE]\n\n")
            return response
        finally:
            write_log(outcome)


if __name__ == "__main__":
    server = MockServer(*sys.argv[2:])
    application = web.Application(client_max_size=1 << 26)
    application.router.add_get("/v1/models", server.list_models)
    application.router.add_post("/v1/chat/completions", server.complete_chat)
    web.run_app(
        application, host=sys.argv[1], port=9000, print=None, access_log=None, shutdown_timeout=0.5
    )
