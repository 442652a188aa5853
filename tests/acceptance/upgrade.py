"""Repeats and continues, after an upgrade, requests that an earlier release has answered.

    python -m tests.acceptance.upgrade DIRECTORY RELEASED_SRC [STORE]

The requests have an `Idempotency-Key` and no program ID. The earlier release is killed.
"""

import asyncio
import itertools
import sys
from pathlib import Path

import aiohttp

from tests.acceptance.digest_server import DigestServer, Json, compute_digest
from tests.acceptance.edge_cases import CHAT, MESSAGES, RESPONSES, Client, build_body
from tests.acceptance.expectations import expect, failures
from tests.acceptance.local import Cluster

HISTORY = [{"role": "user", "content": "u" * 20_000}, {"role": "assistant", "content": "a"}]
TOOL_USE = {"type": "tool_use", "id": "i", "name": "f", "input": {}}
TOOL_ERROR = {"type": "tool_result", "tool_use_id": "i", "content": "e", "is_error": True}
USER_MESSAGE = {"role": "user", "content": "next"}
REQUESTS: dict[str, tuple[str, Json]] = {
    "chat": (CHAT, build_body(temperature=0.5)),
    "chat history": (CHAT, {"messages": [*HISTORY, USER_MESSAGE]}),
    "cache key": (CHAT, build_body(prompt_cache_key="key")),
    "extension": (CHAT, build_body(user="u", min_tokens=1)),
    "messages": (MESSAGES, {"system": "s", "messages": [*HISTORY, USER_MESSAGE], "max_tokens": 9}),
    "thinking": (MESSAGES, build_body(max_tokens=9, thinking={"type": "disabled"})),
    "is_error": (
        MESSAGES,
        {
            "messages": [
                USER_MESSAGE,
                {"role": "assistant", "content": [TOOL_USE]},
                {"role": "user", "content": [TOOL_ERROR]},
            ],
            "max_tokens": 9,
        },
    ),
    "responses": (RESPONSES, {"instructions": "old", "input": [USER_MESSAGE]}),
    "developer item": (
        RESPONSES,
        {"input": [{"role": "developer", "content": "d"}, *HISTORY, USER_MESSAGE]},
    ),
}
HEADERS = (
    {},
    {"session_id": "s"},
    {"x_claude_code_session_id": "c", "x_claude_code_prompt_id": "p"},
)


def get_output(reply: Json) -> str:
    if reply.get("error"):
        return reply["error"]["code"]
    if "choices" in reply:
        return reply["choices"][0]["message"]["content"]
    return reply.get("output", [reply])[0]["content"][0]["text"]


async def send_requests(api: Client) -> dict[str, Json]:
    replies = {}
    for (name, (path, body)), headers in itertools.product(REQUESTS.items(), HEADERS):
        key = " ".join([name, *headers])
        replies[key] = await api.send(path, body, Idempotency_Key=key, **headers)
    return replies


async def main(directory: str, source_directory: str, store: str = "sqlite") -> None:
    Path(directory).mkdir(parents=True)
    async with DigestServer().serve_ports(2) as urls:
        options = [f"--store={store}", "--shards=2", *(f"--server-url={url}" for url in urls)]
        cluster = Cluster(Path(directory), "", *options)
        cluster.next_source_directory = source_directory
        connector = aiohttp.TCPConnector(force_close=True)
        async with cluster, aiohttp.ClientSession(cluster.url, connector=connector) as session:
            api = Client(cluster, session)
            earlier_replies = await send_requests(api)
            await api.send("/v1/programs/open/calls/c", body := build_body(300))
            cluster.kill_processes()
            await asyncio.to_thread(cluster.start)
            for key, reply in (await send_requests(api)).items():
                expect(key, get_output(reply), get_output(earlier_replies[key]))
            output = (await api.send("/v1/programs/open/calls/c?wait_s=30"))["output"]["content"]
            expect("open call", output[:16], compute_digest(body["messages"], []))
            parent = earlier_replies["responses"]
            turns = [
                USER_MESSAGE,
                {"role": "assistant", "content": get_output(parent)},
                USER_MESSAGE,
            ]
            for text in ("old", "new"):
                body = {"instructions": text, "input": "next", "previous_response_id": parent["id"]}
                digest = compute_digest([{"role": "system", "content": text}, *turns], [])
                output = get_output(await api.send(RESPONSES, body))
                expect(f"continuation with {text} instructions", output[:16], digest)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
    sys.exit(1 if failures else 0)
