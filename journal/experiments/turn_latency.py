"""Print what plas adds to a turn of one short call on a history of 400 KB. It needs root.

With --other-sessions, small turns keep the scheduler busy enough to space its commits.
"""

import argparse
import asyncio
import json
import tempfile
import time
from pathlib import Path

import aiohttp
import msgspec
import numpy as np

from plas.bench.chaos.sandbox import Sandbox
from plas.bench.live.chat import TOOLS
from plas.bench.live.chat_transport import build_proxy_headers
from plas.bench.peers.engines import Fleet, deploy_engines
from plas.bench.prompt_text import generate_text
from plas.deploy.local import LocalCluster

WARMUP_TURNS = 8


async def run_turns(url: str, session_id: str, message_count: int, turn_count: int) -> list[float]:
    """Return the duration of each turn after the warm-up, in ms."""
    texts = (generate_text(f"{session_id}/{index}", 2500) for index in range(message_count))
    messages, durations_ms = [{"role": "system", "content": text} for text in texts], []
    request = {"model": "simulated", "messages": messages, "max_tokens": 10, "ignore_eos": True}
    request |= {"stream": True, "tools": TOOLS, "tool_choice": "none"}
    async with aiohttp.ClientSession(url, raise_for_status=True) as client:
        for index in range(turn_count):
            messages.append({"role": "user", "content": generate_text(f"turn {index}", 100)})
            body, headers = msgspec.json.encode(request), {"X-Session-Id": session_id}
            headers |= build_proxy_headers()
            started_at = time.monotonic()
            async with client.post("/v1/chat/completions", data=body, headers=headers) as response:
                lines = [line async for line in response.content if line.startswith(b"data: {")]
            durations_ms.append((time.monotonic() - started_at) * 1000)
            deltas = (json.loads(line[6:])["choices"][0]["delta"] for line in lines)
            text = "".join(delta.get("content") or "" for delta in deltas)
            assert len(text) == 40, text
            messages.append({"role": "assistant", "content": text})
            await asyncio.sleep(0.137)
    return durations_ms[WARMUP_TURNS:]


async def measure_added_ms(engine_url: str, gateway_url: str, other_count: int) -> np.ndarray:
    direct_ms = await run_turns(engine_url, "direct", 40, 25)
    others = (run_turns(gateway_url, f"other-{index}", 1, 65) for index in range(other_count))
    durations_ms, *_ = await asyncio.gather(run_turns(gateway_url, "long", 40, 60), *others)
    return np.percentile(durations_ms, (10, 50, 90)) - np.median(direct_ms)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--other-sessions", type=int, default=0)
    other_count = parser.parse_args().other_sessions
    with Sandbox() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        urls = stack.enter_context(deploy_engines(Fleet(16, "shared-cache-ssd"), directory)).urls
        options = [*(f"--server-url={url}" for url in urls), "--gateways=1"]
        cluster = stack.enter_context(LocalCluster(directory / "cluster", *options))
        added_ms = asyncio.run(measure_added_ms(urls[0], cluster.url, other_count))
    print("added ms, p10, p50 and p90:", added_ms.round())


if __name__ == "__main__":
    main()
