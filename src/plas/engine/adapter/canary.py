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
from plas.protocol.capabilities import CHAT_CAPABILITY

CANARY_TIMEOUT_S = 8.0
"""Wall seconds for each token."""
CANARY_TOKENS = 3
"""The shorter of two intervals counts, so that one delay does not make a server slow."""
CANARY_CONTEXT_TOKENS = 256
"""The cache space that it needs, with the system prompt of a chat template."""
CANARY_RANK = (1 << 31) - 1
"""The lowest priority, so that the server preempts no call for it."""
CANARY_MESSAGE = msgspec.Raw(b'{"role":"user","content":"Hello"}')
RETRY_INTERVAL_S = 0.5


class CanaryResult(msgspec.Struct):
    is_answered: bool = False
    step_s: float | None = None
    """The time per token in wall seconds, if every token was timed."""
    has_tokens: bool = False
    error: ServerError | None = None
    """The last error. Without one, a canary that is not answered has timed out."""


def build_probe_conversation(
    info: ServerInfo, text: str = "Hello", model: str = ""
) -> Conversation:
    """`model` replaces `info.model`. A server without a chat template gets a text completion."""
    message = msgspec.Raw(msgspec.json.encode({"role": "user", "content": text}))
    text_prompt = text if CHAT_CAPABILITY in info.missing_capabilities else None
    return Conversation([message], variant_model=model, text_prompt=text_prompt)


async def send_canary(
    client: ServerClient, info: ServerInfo, can_be_full: Callable[[], bool], model: str
) -> CanaryResult:
    """A full server queues the canary or rejects it, and both should end in a timeout.

    A rejection without `Retry-After` is therefore retried while `can_be_full` returns true.
    """
    conversation = build_probe_conversation(info, model=model)
    body = encode_request(Request(conversation, CANARY_TOKENS, rank=CANARY_RANK), info, None)
    is_text_completion = conversation.text_prompt is not None
    loop, completion = asyncio.get_running_loop(), Completion()
    times_by_token_count: dict[int, float] = {}
    last_error = None

    def record_chunk(chunk: Chunk) -> None:
        earlier_count = completion.token_count
        completion.add_chunk(chunk)
        if earlier_count < completion.token_count <= CANARY_TOKENS and not timeout.expired():
            times_by_token_count[completion.token_count] = loop.time()
            timeout.reschedule(loop.time() + CANARY_TIMEOUT_S)

    async def send_request() -> ServerError | None:
        try:
            await client.stream_completion(body, record_chunk, None, is_text_completion)
        except ServerError as error:
            return None if error.is_invalid_request() else error
        return None

    try:
        async with asyncio.timeout(CANARY_TIMEOUT_S) as timeout:
            while (last_error := await send_request()) is not None:
                if last_error.retry_after_s or not (last_error.is_overload() and can_be_full()):
                    return CanaryResult(error=last_error)
                await asyncio.sleep(RETRY_INTERVAL_S)
    except TimeoutError:
        return CanaryResult(error=last_error)
    intervals_s = [end - start for start, end in pairwise(times_by_token_count.values())]
    step_s = min(intervals_s) if len(intervals_s) == CANARY_TOKENS - 1 else None
    return CanaryResult(True, step_s, has_tokens=completion.token_count > 0)
