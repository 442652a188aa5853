"""Tests how a server's chat template renders late system messages and reasoning efforts."""

from collections.abc import Awaitable, Callable

import msgspec

from plas.engine.adapter.chunks import Completion
from plas.engine.adapter.client import ServerError
from plas.engine.adapter.conversation import Conversation

SYSTEM_TEXTS = ("a", "a" + " word" * 8)
THINKING_EFFORTS = ("low", "medium", "high", "xhigh", "max")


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


async def probe_disabled_thinking_effort(
    tokenize: Callable[[str], Awaitable[list[int] | None]],
) -> str | None:
    """Return `none`, or `low` if the template rejects or ignores that, as vLLM's route does.

    `tokenize` returns the prompt for an effort, or None after an error. If it fails for every
    effort, the result is None.
    """
    disabled_prompt = await tokenize("none")
    prompts = [await tokenize(effort) for effort in THINKING_EFFORTS]
    if disabled_prompt is None:
        return "low" if any(prompts) else None
    return "low" if disabled_prompt in prompts else "none"
