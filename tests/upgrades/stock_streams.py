"""Streams of stock clients on mock servers. No request has an ID, and none is retried."""

import asyncio
import itertools
import json
import random

import aiohttp

from tests.acceptance.digest_server import build_words, compute_digest

MODEL = "digest"
TURN_COUNT = 4
WORD_COUNT = 150


def build_user_message(label: object, word_count: int = WORD_COUNT) -> dict[str, str]:
    return {"role": "user", "content": f"{label} words={word_count} tools=0 reasoning=0"}


async def stream_turn(
    session: aiohttp.ClientSession, url: str, messages, word_count: int = WORD_COUNT, **options
) -> str:
    """Return the checked output for `messages`. `options` are those of `session.post`."""
    body = {"model": MODEL, "messages": messages, "stream": True}
    async with session.post(f"{url}/v1/chat/completions", json=body, **options) as reply:
        assert reply.status == 200, f"{reply.status} {await reply.text()}"
        lines = [line async for line in reply.content if line.startswith(b"data: ")]
    assert lines[-1:] == [b"data: [DONE]\n"], lines[-1:]
    deltas = (json.loads(line[6:])["choices"][0]["delta"] for line in lines[:-1])
    text = "".join(delta.get("content") or "" for delta in deltas)
    assert text.startswith(compute_digest(messages, [])), text
    assert text == "".join(build_words(text.split()[0], word_count)), text
    return text


async def run_streams(
    urls: list[str], api_key: str, client_count: int, timeout_s: float, is_stopped
) -> list[str]:
    """Return the head of each output, which has a nonce of the server's request."""
    heads, numbers = [], itertools.count()

    async def run_client() -> None:
        while not is_stopped():
            messages, number = [], next(numbers)
            for _ in range(TURN_COUNT):
                messages.append(build_user_message(number))
                text = await stream_turn(session, random.choice(urls), messages)
                heads.append(text.split()[0])
                messages.append({"role": "assistant", "content": text})

    headers, timeout = {"Authorization": f"Bearer {api_key}"}, aiohttp.ClientTimeout(timeout_s)
    async with aiohttp.ClientSession(headers=headers, timeout=timeout) as session:
        await asyncio.gather(*(run_client() for _ in range(client_count)))
    return heads
