"""Streams of stock clients on mock servers. No request has an ID, and none is retried."""

import asyncio
import itertools
import json
import random

import aiohttp

from tests.acceptance.digest_server import build_words, compute_digest
from tests.acceptance.recorder import API_KEYS
from tests.engine.helpers import TIMEOUT_S

MODEL = "digest"
TURN_COUNT = 4
WORD_COUNT = 150


async def run_streams(urls: list[str], client_count: int, is_stopped) -> list[str]:
    """Return the head of each output, which has a nonce of the server's request."""
    heads, numbers = [], itertools.count()

    async def stream_turn(messages) -> str:
        body = {"model": MODEL, "messages": messages, "stream": True}
        async with session.post(f"{random.choice(urls)}/v1/chat/completions", json=body) as reply:
            assert reply.status == 200, await reply.text()
            lines = [line async for line in reply.content if line.startswith(b"data: ")]
        assert lines.pop() == b"data: [DONE]\n", lines[-1:]
        deltas = (json.loads(line[6:])["choices"][0]["delta"] for line in lines)
        return "".join(delta.get("content") or "" for delta in deltas)

    async def run_client() -> None:
        while not is_stopped():
            messages, number = [], next(numbers)
            for _ in range(TURN_COUNT):
                prompt = f"{number} words={WORD_COUNT} tools=0 reasoning=0"
                messages.append({"role": "user", "content": prompt})
                text = await stream_turn(messages)
                heads.append(head := text.split()[0])
                assert head.startswith(compute_digest(messages, []))
                assert text == "".join(build_words(head, WORD_COUNT))
                messages.append({"role": "assistant", "content": text})

    headers = {"Authorization": f"Bearer {API_KEYS['red']}"}
    timeout = aiohttp.ClientTimeout(TIMEOUT_S)
    async with aiohttp.ClientSession(headers=headers, timeout=timeout) as session:
        await asyncio.gather(*(run_client() for _ in range(client_count)))
    return heads
