"""Sends valid requests with one or two values replaced. No process may fail, and no reply be 5xx.

python -m tests.acceptance.mutated_requests DIRECTORY SEED COUNT [simulated]
"""

import asyncio
import copy
import random
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import aiohttp

from tests.acceptance.digest_server import DigestServer, Json
from tests.acceptance.local import Cluster
from tests.acceptance.recorder import API_KEYS, AUTH_SETTINGS

TEXT = "words=3 tools=0 reasoning=1"
FUNCTION = {"name": "f", "parameters": {"type": "object"}}
CALL = {"id": "i", "type": "function", "function": {"name": "f", "arguments": "{}"}}
CHAT_BODY = {
    "messages": [
        {"role": "system", "content": "s"},
        {"role": "user", "content": [{"type": "text", "text": "u"}]},
        {"role": "assistant", "content": "a", "reasoning_content": "r", "tool_calls": [CALL]},
        {"role": "tool", "tool_call_id": "i", "content": TEXT},
    ],
    "tools": [{"type": "function", "function": FUNCTION}],
    "tool_choice": {"type": "function", "function": {"name": "f"}},
    "max_tokens": 20,
}
MESSAGES_BODY = {
    "system": [{"type": "text", "text": "s"}],
    "messages": [
        {"role": "user", "content": [{"type": "image", "source": {"type": "base64", "data": "a"}}]},
        {"role": "assistant", "content": [{"type": "thinking", "thinking": "t"}]},
        {"role": "assistant", "content": [{"type": "tool_use", "id": "i", "name": "f"}]},
        {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "i", "content": TEXT}]},
    ],
    "tools": [{"name": "f", "input_schema": {}}],
    "thinking": {"type": "enabled", "budget_tokens": 5},
    "max_tokens": 20,
}
RESPONSES_BODY = {
    "instructions": "s",
    "input": [
        {"role": "developer", "content": [{"type": "input_text", "text": "d"}]},
        {"type": "reasoning", "summary": [], "content": [{"type": "reasoning_text", "text": "r"}]},
        {"type": "custom_tool_call", "call_id": "j", "name": "c", "input": "x"},
        {"type": "function_call", "call_id": "i", "name": "f", "arguments": "{}"},
        {"type": "function_call_output", "call_id": "i", "output": TEXT},
    ],
    "tools": [{"type": "function", **FUNCTION}, {"type": "custom", "name": "c"}],
    "text": {"format": {"type": "json_schema", "name": "n", "schema": {}}},
    "max_output_tokens": 20,
}
BODIES = {
    "/v1/programs/{program}/calls/{call}?wait_s=1": CHAT_BODY,
    "/v1/chat/completions": CHAT_BODY,
    "/v1/messages": MESSAGES_BODY,
    "/v1/responses": RESPONSES_BODY,
}
FIELD_NAMES = [
    "stop",
    "stream",
    "seed",
    "n",
    "role",
    "content",
    "type",
    "messages",
    "tools",
    "max_tokens",
    "parent",
    "depends_on",
    "continue_final_message",
    "cache_salt",
    "simulation",
    "ignore_eos",
    "prompt_cache_key",
    "previous_response_id",
    "tool_calls",
    "tool_choice",
    "store",
    "response_format",
    "stream_options",
    "vllm_xargs",
    "name",
    "output",
]
VALUES = [None, True, 0, -1, 5, 1.5, 2**64, 10**400, "", "c1", "\0", "é" * 7000, [], {}, [[]], [{}]]
VALUES += [["c1", "c2"], [None], "tools", "assistant", "system", {"output_tokens": 2}, [CALL]]
VALUES += ["plas_" + "A" * 22 + "_", "resp_lKJwMaJjMcPD", [{"type": "text"}], "required"]
HEADER_NAMES = ("X-Program-Id", "X-Call-Id", "session-id", "x-stainless-retry-count")
OTHER_ROUTES = (
    ("GET", ""),
    ("GET", "/results?after=1&wait_s=0.1"),
    ("GET", "/calls/{call}"),
    ("POST", "/calls/{call}/cancel"),
    ("POST", "/finish"),
    ("DELETE", ""),
)


def iterate_containers(value: Any) -> Iterator[Any]:
    if isinstance(value, dict | list):
        yield value
        for child in value.values() if isinstance(value, dict) else value:
            yield from iterate_containers(child)


def mutate_body(body: Json, rng: random.Random) -> Json:
    body = copy.deepcopy(body)
    for _ in range(rng.randint(0, 2)):
        container = rng.choice([body, rng.choice(list(iterate_containers(body)))])
        value = copy.deepcopy(rng.choice(VALUES))
        if isinstance(container, dict):
            container[rng.choice(rng.choice([[*container, "id"], FIELD_NAMES]))] = value
        elif container:
            container[rng.randrange(len(container)) :] = rng.choice([[], [value]])
    return body


async def send_request(session: aiohttp.ClientSession, rng: random.Random, number: int) -> str:
    """Requests with close numbers share programs, and some clients leave before their reply."""
    names = {"program": f"p{number // 25}", "call": f"c{rng.randrange(8)}"}
    values = (names["program"], names["call"], names["program"], "1")
    headers = {k: v for k, v in zip(HEADER_NAMES, values, strict=True) if rng.random() < 0.35}
    path, body = rng.choice(list(BODIES.items()))
    method, body = "PUT" if "{" in path else "POST", mutate_body(body, rng)
    if rng.random() < 0.1:
        method, suffix = rng.choice(OTHER_ROUTES)
        path, body = "/v1/programs/{program}" + suffix, None
    timeout_s = rng.choice([0.02, 40, 40, 40])
    try:
        async with (
            asyncio.timeout(timeout_s),
            session.request(method, path.format(**names), json=body, headers=headers) as response,
        ):
            outcome = f"{response.status} {await response.text():.300}"
    except TimeoutError:
        outcome = "abandoned" if timeout_s < 1 else "599 no reply"
    if outcome.startswith("5"):
        print(outcome, method, path, headers, str(body).replace("é" * 7000, "LONG"))
    return outcome.split()[0]


async def main(directory: str, seed: str, count: str, engine_kind: str = "server") -> bool:
    Path(directory).mkdir(parents=True)
    rng, numbers, statuses = random.Random(seed), iter(range(int(count))), Counter[str]()
    async with DigestServer().serve_ports() as [url]:
        option = "--engines=1" if engine_kind == "simulated" else f"--server-url={url}"
        async with (
            Cluster(Path(directory), AUTH_SETTINGS, option) as cluster,
            aiohttp.ClientSession(cluster.url, headers={"x-api-key": API_KEYS["red"]}) as session,
        ):

            async def run_worker() -> None:
                for number in numbers:
                    status = await send_request(session, rng, number)
                    statuses[status] += 1

            await asyncio.gather(*(run_worker() for _ in range(24)))
    exceptions = cluster.list_logged_exceptions()
    print(dict(statuses), *set(exceptions), sep="\n")
    return not exceptions and not any(status.startswith("5") for status in statuses)


if __name__ == "__main__":
    sys.exit(0 if asyncio.run(main(*sys.argv[1:])) else 1)
