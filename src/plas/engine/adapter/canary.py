"""A request of the adapter's own, which shows whether a server works and how long a step takes."""

import asyncio
from collections.abc import Callable
from itertools import pairwise

import msgspec

from plas.engine.adapter.chunks import Chunk, Completion
from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.conversation import Conversation
from plas.engine.adapter.requests import Request, encode_request
from plas.engine.adapter.server_info import ServerInfo

CANARY_TIMEOUT_S = 8.0
"""Wall seconds for each token."""
CANARY_TOKENS = 3
"""The shorter of two intervals counts, so that one delay does not make a server slow."""
CANARY_MESSAGE = msgspec.Raw(b'{"role":"user","content":"Hello"}')
RETRY_INTERVAL_S = 0.5


class CanaryResult(msgspec.Struct):
    is_answered: bool = False
    step_s: float | None = None
    """The time per token in wall seconds, if every token was timed."""
    has_tokens: bool = False
    rejection_status: int | None = None
    """That of the last rejection before a timeout."""


async def send_canary(
    client: ServerClient, info: ServerInfo, can_be_full: Callable[[], bool]
) -> CanaryResult:
    """Raises `ServerError`, except for a timeout.

    A full server queues the canary or rejects it. While `can_be_full` returns true, a rejection is
    retried, so that both end in a timeout.
    """
    body = encode_request(Request(Conversation([CANARY_MESSAGE]), CANARY_TOKENS), info, None)
    loop, completion = asyncio.get_running_loop(), Completion()
    times_by_token_count: dict[int, float] = {}
    timeout_result = CanaryResult()

    def record_chunk(chunk: Chunk) -> None:
        earlier_count = completion.token_count
        completion.add_chunk(chunk)
        if earlier_count < completion.token_count <= CANARY_TOKENS and not timeout.expired():
            times_by_token_count[completion.token_count] = loop.time()
            timeout.reschedule(loop.time() + CANARY_TIMEOUT_S)

    async def send_request() -> bool:
        """Return false if the server is full."""
        try:
            await client.stream_completion(body, record_chunk)
        except ServerError as error:
            if error.is_overload() and can_be_full():
                timeout_result.rejection_status = error.status
                return False
            if not error.is_invalid_request():
                raise
        return True

    try:
        async with asyncio.timeout(CANARY_TIMEOUT_S) as timeout:
            while not await send_request():
                await asyncio.sleep(RETRY_INTERVAL_S)
    except TimeoutError:
        return timeout_result
    intervals_s = [end - start for start, end in pairwise(times_by_token_count.values())]
    step_s = min(intervals_s) if len(intervals_s) == CANARY_TOKENS - 1 else None
    return CanaryResult(True, step_s, has_tokens=completion.token_count > 0)
