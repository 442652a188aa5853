"""The answer of a mock server, which depends on all the text of its prompt."""

from itertools import cycle, islice

HOLD_TIME_DIGITS = 12
"""The first token is the time for which the server has held the request, in microseconds."""
TOKENS_PER_S = 40
TOOL_NAME = "tool_0"
TOOL_ARGUMENTS = {"command": "make test"}


def list_tokens(prompt_digest: str, token_count: int) -> list[str]:
    """Return the `token_count` text tokens that follow the first."""
    words = [f" {prompt_digest[index : index + 3]}" for index in range(len(prompt_digest) - 2)]
    return list(islice(cycle(words), token_count))
