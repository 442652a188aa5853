"""Tests whether a server's chat template renders a system message that follows a user message."""

from collections.abc import Awaitable, Callable

import msgspec

from plas.engine.adapter.chunks import Completion
from plas.engine.adapter.client import ServerError
from plas.engine.adapter.conversation import Conversation

SYSTEM_TEXTS = ("a", "a" + " word" * 8)


async def probe_inline_system(complete: Callable[[Conversation], Awaitable[Completion]]) -> bool:
    """A template can also drop the message, so a longer text must give a longer prompt."""
    token_counts = set()
    for system_text in SYSTEM_TEXTS:
        turns = (("system", "a"), ("user", "a"), ("system", system_text), ("user", "a"))
        messages = [msgspec.json.encode({"role": role, "content": text}) for role, text in turns]
        try:
            usage = (await complete(Conversation(list(map(msgspec.Raw, messages))))).usage
        except ServerError:  # llama.cpp answers 500 if its template raises an exception.
            return False
        token_counts.add(usage and usage.prompt_tokens)
    return len(token_counts) > 1
