"""The conversations of `stored_text` on a deployment whose faults you inject yourself.

    python -m journal.experiments.review.remote_text engine --config FILE [ENGINE_OPTION ...]
    python -m journal.experiments.review.remote_text load DIRECTORY SEED URL [URL ...]

`engine` runs `plas engine` in front of a mock server. Use the small log, and `idle_timeout_s = 8`.
"""

import asyncio
import sys
from pathlib import Path

import aiohttp

from .conversations import check_conversations, run_conversations
from .digest_server import serve_digests
from .recorder import Recorder

DURATION_S = 300
MAX_PAUSE_S = 30


async def run_engine(*options: str) -> int:
    async with serve_digests(1) as [url]:
        command = [sys.executable, "-m", "plas", "engine", "--server-url", url, *options]
        return await (await asyncio.create_subprocess_exec(*command)).wait()


async def run_load(directory: str, seed: str, *urls: str) -> int:
    violations: list[str] = []
    Path(directory).mkdir(parents=True)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        with Path(directory, "exchanges.jsonl").open("w") as output:
            recorder = Recorder(session, list(urls), output)
            conversations = await run_conversations(
                recorder, int(seed), DURATION_S, MAX_PAUSE_S, violations
            )
            await asyncio.sleep(MAX_PAUSE_S)
            await check_conversations(conversations)
    call_count = sum(len(conversation.histories) - 1 for conversation in conversations)
    print(f"{call_count} calls, {len(violations)} violations", *violations[:10], sep="\n    ")
    return 1 if violations else 0


if __name__ == "__main__":
    run_command = {"engine": run_engine, "load": run_load}[sys.argv[1]]
    sys.exit(asyncio.run(run_command(*sys.argv[2:])))
