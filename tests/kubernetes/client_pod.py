"""The client pod: checked streams, which are never retried. It prints each as a line of JSON.

python -m tests.kubernetes.client_pod URL               # Uses the API key in KEY_PATH.
python -m tests.kubernetes.client_pod URL KEY COUNT     # Prints the statuses that KEY gets.
"""

import asyncio
import os
import random
import secrets
import ssl
import sys
import time
from pathlib import Path

import aiohttp

from tests.kubernetes.server_pod import WORD_INTERVAL_S, print_event
from tests.upgrades.stock_streams import TURN_COUNT, build_user_message, stream_turn

KEY_PATH = Path("/tmp/api-key")
CLIENT_COUNT = 12
WORD_COUNTS = (10, 20, 40, 40, 200)
CALL_TIMEOUT_S = 180


def open_session(**connector_options) -> aiohttp.ClientSession:
    context = ssl.create_default_context(cafile=os.environ.get("CA_FILE"))
    connector = aiohttp.TCPConnector(ssl=context, **connector_options)
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(CALL_TIMEOUT_S))


async def run_load(url: str) -> None:
    """Half of the conversations have call IDs, and each conversation repeats one such call."""
    stored_calls = []

    async def run_call(messages, word_count: int, headers, stored_text: str = "") -> str:
        started_at, text, error = time.monotonic(), "", ""
        headers = headers | {"Authorization": f"Bearer {KEY_PATH.read_text().strip()}"}
        try:
            text = await stream_turn(session, url, messages, word_count, headers=headers)
            assert stored_text in ("", text), "the repeated call has another result"
        except Exception as exception:
            error = repr(exception)[:500]
        generation_s = 0 if stored_text else word_count * WORD_INTERVAL_S
        delay_s = time.monotonic() - started_at - generation_s
        print_event("repeat" if stored_text else "call", delay_s=delay_s, error=error)
        await asyncio.sleep(1 if error else 0)
        return text

    async def run_client() -> None:
        while True:
            messages, label, has_ids = [], secrets.token_hex(8), random.random() < 0.5
            for turn in range(TURN_COUNT):
                word_count = random.choice(WORD_COUNTS)
                messages = [*messages, build_user_message(label, word_count)]
                ids = {"X-Program-Id": label, "X-Call-Id": str(turn)} if has_ids else {}
                if not (text := await run_call(messages, word_count, ids)):
                    break
                if has_ids:
                    stored_calls.append((messages, word_count, ids, text))
                messages = [*messages, {"role": "assistant", "content": text}]
            if stored_calls:
                await run_call(*random.choice(stored_calls))

    while not KEY_PATH.exists():
        await asyncio.sleep(0.2)
    async with open_session() as session:
        await asyncio.gather(*(run_client() for _ in range(CLIENT_COUNT)))


async def print_statuses(url: str, key: str, request_count: str) -> None:
    """Each request has its own connection, so that the Service spreads them over all gateways."""
    statuses = set()
    async with open_session(force_close=True) as session:
        for _ in range(int(request_count)):
            async with session.get(f"{url}/v1/models", headers={"x-api-key": key}) as response:
                statuses.add(response.status)
    print(*sorted(statuses))


if __name__ == "__main__":
    asyncio.run((run_load if len(sys.argv) == 2 else print_statuses)(*sys.argv[1:]))
