"""A Dynamo worker that passes each request to an HTTP engine. It runs in Dynamo's environment.

Usage: dynamo_worker ENGINE_URL MODEL_NAME MODEL_PATH BLOCK_TOKENS BLOCK_COUNT
"""

import sys
from collections.abc import AsyncIterator
from typing import Any

import aiohttp
import msgspec
import numpy as np
import uvloop
from dynamo.llm import ModelInput, ModelRuntimeConfig, ModelType, WorkerType, register_model
from dynamo.runtime import DistributedRuntime, dynamo_worker

from plas.bench.simulated_vllm.vocabulary import EOS_ID, SPECIAL_NAMES, decode_words, encode_text
from plas.protocol.cost_model import MAX_NUM_SEQS, MAX_STEP_TOKENS

CHUNK_TOKENS = 256
"""Chunks are most of Dynamo's CPU time. Its routers act on the first one, which is sent at once."""


def build_chat_request(request: dict[str, Any]) -> bytes:
    """Restore the messages of a prompt in which each one starts with the token of its role."""
    prompt = request["token_ids"]
    token_ids = np.array(prompt) if isinstance(prompt, list) else np.frombuffer(prompt, "<i4")
    messages = [
        {"role": SPECIAL_NAMES[message_ids[0]], "content": decode_words(message_ids[1:])}
        for message_ids in np.split(token_ids, np.flatnonzero(token_ids > EOS_ID)[1:])
    ]
    return msgspec.json.encode(
        {
            "messages": messages,
            "max_tokens": request["stop_conditions"]["max_tokens"],
            "ignore_eos": True,
            "stream": True,
            "stream_interval": CHUNK_TOKENS,
            "stream_options": {"include_usage": True},
        }
    )


async def serve_engine(runtime: DistributedRuntime) -> None:
    engine_url, model_name, model_path, block_tokens, block_count = sys.argv[1:]
    session = aiohttp.ClientSession(
        engine_url,
        connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=1.0),
        headers={"Content-Type": "application/json"},
        timeout=aiohttp.ClientTimeout(),
        raise_for_status=True,
    )

    async def generate_tokens(request: dict[str, Any]) -> AsyncIterator[dict[str, Any]]:
        async with session.post("/v1/chat/completions", data=build_chat_request(request)) as stream:
            async for line in stream.content:
                if not line.startswith(b"data: {"):
                    continue
                chunk = msgspec.json.decode(line.removeprefix(b"data: "))
                if not chunk["choices"]:
                    usage = chunk["usage"]
                elif text := chunk["choices"][0]["delta"].get("content"):
                    yield {"token_ids": encode_text(text)}
        yield {"token_ids": [], "finish_reason": "length", "completion_usage": usage}

    config = ModelRuntimeConfig()
    config.total_kv_blocks = int(block_count)
    config.exclude_tools_when_tool_choice_none = False
    config.max_num_seqs = MAX_NUM_SEQS
    config.max_num_batched_tokens = MAX_STEP_TOKENS
    endpoint = runtime.endpoint("dynamo.backend.generate")
    await register_model(
        ModelInput.Tokens,
        ModelType.Chat,
        endpoint,
        model_path,
        model_name,
        worker_type=WorkerType.Aggregated,
        kv_cache_block_size=int(block_tokens),
        runtime_config=config,
    )
    print("ready", engine_url, flush=True)
    async with session:
        await endpoint.serve_endpoint(generate_tokens)


if __name__ == "__main__":
    uvloop.run(dynamo_worker()(serve_engine)())
