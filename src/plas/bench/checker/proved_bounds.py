"""Records the proved progress bounds of a live cluster, which change with its engines."""

import asyncio
import contextlib
import itertools
import time

import aiohttp
import msgspec

from plas.bench.history import HistoryWriter, ProvedBounds
from plas.client import ClusterInfo

SAMPLE_INTERVAL_S = 5.0
SAMPLED_PROMPT_TOKENS = (2048, 8192, 61_440, 65_536, None)
"""None stands for the context limit."""


async def _fetch_bound_s(
    session: aiohttp.ClientSession, url: str, prompt_tokens: int | None
) -> float | None:
    query = {} if prompt_tokens is None else {"prompt_tokens": prompt_tokens}
    async with session.get(f"{url}/v1/cluster", params=query, raise_for_status=True) as response:
        return msgspec.json.decode(await response.read(), type=ClusterInfo).worst_case_bound_s


async def record_proved_bounds(
    urls: list[str], api_key: str | None, history: HistoryWriter
) -> None:
    """Write `ProvedBounds` once per `SAMPLE_INTERVAL_S`, until the task is cancelled."""
    headers = {"Authorization": f"Bearer {api_key}"} if api_key else {}
    timeout = aiohttp.ClientTimeout(total=SAMPLE_INTERVAL_S)
    async with aiohttp.ClientSession(headers=headers, timeout=timeout) as session:
        for url in itertools.cycle(urls):
            with contextlib.suppress(aiohttp.ClientError, OSError):
                bounds_s = [
                    (tokens, bound_s)
                    for tokens in SAMPLED_PROMPT_TOKENS
                    if (bound_s := await _fetch_bound_s(session, url, tokens)) is not None
                ]
                if len(bounds_s) == len(SAMPLED_PROMPT_TOKENS):
                    history.write(ProvedBounds(time.time(), bounds_s))
            await asyncio.sleep(SAMPLE_INTERVAL_S)
