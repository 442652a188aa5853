"""Runs the stock SDKs through plas on two stock vLLM servers, one of which hangs and is killed.

python -m tests.acceptance.stock_vllm DIRECTORY
"""

import asyncio
import itertools
import json
import secrets
import sys
from pathlib import Path

import openai
import psutil

from tests.acceptance.expectations import expect, failures
from tests.acceptance.local import Cluster
from tests.acceptance.recorder import API_KEYS, AUTH_SETTINGS
from tests.acceptance.sdk_clients import CLIENT_TYPES, Sdks, Turn
from tests.vllm.servers import PARSER_ARGUMENTS, deploy_vllm

OUTPUT_TOKENS = 3000
STREAM_COUNT = 24


async def check_tool_loops(sdks: Sdks) -> None:
    for client_type, is_streaming in itertools.product(CLIENT_TYPES, (False, True)):
        client, turn, program_ids = client_type(), Turn("Rules.", ["run"], {}, is_streaming), set()
        arguments = {"head": f'a "b"\n  {secrets.token_hex(4)}'}
        call = f"<tool_call>{json.dumps({'name': 'run', 'arguments': arguments})}</tool_call>"
        client.add_user_text(f"Start.<reply>Two calls.{call}{call}")
        outputs = []
        for _ in range(2):
            client.add_reply(reply := await client.send_turn(sdks, turn))
            client.add_tool_results({call_id: "done" for call_id, *_ in reply.tool_calls})
            outputs.append((reply.text, [call[1:] for call in reply.tool_calls]))
            program_ids.add(reply.headers["X-Program-Id"])
        # The model without weights answers every turn with the text after the first marker.
        expected = [("Two calls.", [("run", arguments)] * 2)] * 2
        expect(
            f"{client_type.__name__} {is_streaming=}", (outputs, len(program_ids)), (expected, 1)
        )


async def check_private_cache(sdks: dict[str, Sdks]) -> None:
    messages, counts = [{"role": "user", "content": secrets.token_hex(8000)}], []
    for tenant in ("red", "red", "red", "blue"):
        completion = await sdks[tenant].openai.chat.completions.create(
            model="any", messages=messages, max_tokens=1, extra_body={"cache_salt": "common"}
        )
        counts.append(completion.usage.prompt_tokens_details.cached_tokens)
    expect(f"cached tokens {counts}", (counts[2] > 0, counts[3]), (True, 0))


async def check_stream(sdks: Sdks, key: str) -> bool:
    """A token is four bytes, so a repeat or a gap in an output changes its length."""
    create = sdks.openai.chat.completions.create
    options = {"model": "any", "max_tokens": OUTPUT_TOKENS, "extra_headers": {"X-Call-Id": key}}
    options["messages"] = [{"role": "user", "content": secrets.token_hex(2000)}]
    text = None
    while text is None:
        try:
            stream = await create(stream=True, **options)
            text = "".join([c.choices[0].delta.content or "" async for c in stream if c.choices])
        except openai.APIError as error:
            if error.code != "stream_diverged":  # A retry samples another output.
                raise
    stored = await create(**options)
    counts = (len(text) / 4, stored.usage.completion_tokens)
    return stored.choices[0].message.content == text and counts == (OUTPUT_TOKENS, OUTPUT_TOKENS)


async def run_checks(cluster: Cluster, server_pid: int) -> None:
    sdks = {tenant: Sdks(cluster.url, key, 120) for tenant, key in API_KEYS.items()}
    await check_tool_loops(sdks["red"])
    await check_private_cache(sdks)
    streams = asyncio.gather(*(check_stream(sdks["red"], f"k{i}") for i in range(STREAM_COUNT)))
    for role in ("scheduler", "engine"):
        await asyncio.sleep(4)
        psutil.Process(cluster.list_processes(role)[0]["pid"]).kill()
    await asyncio.sleep(8)
    engine_cores = psutil.Process(server_pid).children(recursive=True)
    try:
        for process in engine_cores:  # The API server keeps answering `/v1/models`.
            process.suspend()
        expect("exact streams", sum(await streams), STREAM_COUNT)
    finally:
        for process in engine_cores:
            process.kill()
    await check_tool_loops(sdks["blue"])
    expect("logged exceptions", cluster.list_logged_exceptions(), [])


if __name__ == "__main__":
    (directory := Path(sys.argv[1])).mkdir(parents=True)
    with deploy_vllm(directory, *PARSER_ARGUMENTS, count=2) as engines:
        options = [f"--server-url={url}" for url in engines.urls]
        with Cluster(directory, AUTH_SETTINGS, *options) as cluster:
            asyncio.run(run_checks(cluster, engines.children[0].pid))
    sys.exit(1 if failures else 0)
