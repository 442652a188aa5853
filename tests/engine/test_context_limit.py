"""`Limits.context_tokens` covers the prompt and the output on a server with a longer context."""

import asyncio
import json

import pytest

from plas.engine.adapter.client import ServerError
from plas.engine.adapter.conversation import (
    AssembledPrompt,
    assemble_conversation,
    build_conversation,
    extend_prompt,
)
from plas.engine.adapter.requests import select_max_tokens
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.token_count import TokenCounter
from plas.protocol.calls import PromptPart
from plas.protocol.engines import Dispatch
from plas.protocol.sampling import Sampling
from tests.engine.server_harness import PROMPT_PARTS

LIMIT_TOKENS, ESTIMATED_TOKENS = 10_000, 100


class Tokenizer:
    def __init__(self, token_count):
        self.token_count, self.request_count = token_count, 0

    async def fetch(self, *_arguments):
        self.request_count += 1
        if self.token_count is None:
            raise ServerError("no such route", 404)
        return json.dumps({"count": self.token_count}).encode()


def enforce_limit(token_count, max_tokens, truncates_prompt=False, server_tokens=10 * LIMIT_TOKENS):
    """Return the error, or the request's `max_tokens` and `truncate_prompt_tokens`."""
    info = ServerInfo(kind="vllm", model="m", context_tokens=server_tokens)
    sampling = Sampling(max_tokens or LIMIT_TOKENS, truncates_prompt=truncates_prompt)
    dispatch = Dispatch(0, 0, "t", "p", "c", 1, b"", ESTIMATED_TOKENS, sampling, 0, 0, 0.0)
    conversation = assemble_conversation(PROMPT_PARTS, b"")
    conversation.max_prompt_tokens = None
    counter = TokenCounter(Tokenizer(token_count), info, LIMIT_TOKENS)
    error = asyncio.run(counter.enforce_limit(dispatch, conversation, None))
    kept_tokens = json.loads(bytes(conversation.options.get("truncate_prompt_tokens", b"null")))
    return error or (select_max_tokens(max_tokens, conversation, info), kept_tokens)


@pytest.mark.parametrize(
    ("token_count", "max_tokens", "expected"),
    [(9000, None, 1000), (9000, 1500, 1000), (9000, 10, 10), (None, None, 9900)],
)
def test_output_gets_what_the_prompt_leaves(token_count, max_tokens, expected):
    assert enforce_limit(token_count, max_tokens) == (expected, None)


@pytest.mark.parametrize(
    ("token_count", "max_tokens", "longest_tokens", "is_overflow"),
    [
        (3900, 400, 8000, True),
        (3600, 400, 8000, False),
        (3900, 400, 0, False),
        (None, 400, 8000, False),
        (3000, None, 8000, True),
        (3000, None, 4100, False),
    ],
)
def test_output_overflows_a_short_server_only_if_a_longer_one_has_room(
    token_count, max_tokens, longest_tokens, is_overflow
):
    info = ServerInfo(kind="vllm", model="m", context_tokens=4096)
    sampling = Sampling(max_tokens or LIMIT_TOKENS, has_default_max_tokens=not max_tokens)
    dispatch = Dispatch(0, 0, "t", "p", "c", 1, b"", ESTIMATED_TOKENS, sampling, 0, 0, 0.0)
    dispatch.longest_context_tokens = longest_tokens
    conversation = assemble_conversation(PROMPT_PARTS, b"")
    conversation.max_prompt_tokens = None
    counter = TokenCounter(tokenizer := Tokenizer(token_count), info, LIMIT_TOKENS)
    assert bool(asyncio.run(counter.enforce_limit(dispatch, conversation, None))) == is_overflow
    assert tokenizer.request_count == bool(longest_tokens)


def test_prompt_beyond_the_limit_is_rejected_although_its_estimate_fits():
    assert "10000 tokens" in enforce_limit(LIMIT_TOKENS, 10)


@pytest.mark.parametrize(
    ("token_count", "max_tokens", "expected"),
    [(20_000, 10, (1, 9999)), (20_000, None, (1, 9999)), (9000, 10, (10, None))],
)
@pytest.mark.parametrize("server_tokens", [LIMIT_TOKENS, 10 * LIMIT_TOKENS])
def test_only_an_oversized_prompt_is_truncated(token_count, max_tokens, expected, server_tokens):
    assert enforce_limit(token_count, max_tokens, True, server_tokens) == expected


@pytest.mark.parametrize(
    ("kind", "max_tokens", "is_rejected"),
    [
        ("vllm", 20_000, False),
        ("vllm", 20_001, True),
        ("sglang", 19_900, False),
        ("sglang", 19_901, True),
    ],
)
def test_exact_max_tokens_is_rejected_as_by_the_server(kind, max_tokens, is_rejected):
    info = ServerInfo(kind=kind, model="m", context_tokens=20_000)
    dispatch = Dispatch(0, 0, "t", "p", "c", 1, b"", 100, Sampling(max_tokens), 0, 0, 0.0)
    conversation = assemble_conversation(PROMPT_PARTS, b"")
    conversation.has_exact_max_tokens = True
    counter = TokenCounter(Tokenizer(100), info, LIMIT_TOKENS)
    assert bool(asyncio.run(counter.enforce_limit(dispatch, conversation, None))) == is_rejected


@pytest.mark.parametrize(
    ("new_message", "options", "request_count"),
    [
        ({"content": "a" * 1000}, b"", 1),
        ({"content": "a" * 3000}, b"", 2),
        ({"content": "a"}, b'{"chat_template_kwargs":{"keep_thinking":true}}', 2),
        ({"content": [{"type": "image_url"}]}, b"", 2),
        ({"role": "tools", "content": [{"function": {"name": "run"}}]}, b"", 2),
    ],
)
def test_follow_up_is_counted_only_if_it_can_reach_the_limit(new_message, options, request_count):
    info, tokenizer = ServerInfo(kind="vllm", model="m", context_tokens=100_000), Tokenizer(5000)
    counter, prompt = TokenCounter(tokenizer, info, LIMIT_TOKENS), AssembledPrompt()
    for message, call_options in (({"content": "a" * 20_000}, b""), (new_message, options)):
        content = json.dumps([{"role": "user", **message}]).encode()
        prompt = extend_prompt(prompt, [PromptPart(content, None)])
        sampling = Sampling(100, options=call_options)
        dispatch = Dispatch(0, 0, "t", "p", "c", 1, b"", 5000, sampling, 0, 0, 0.0)
        conversation = build_conversation(prompt, call_options)
        assert asyncio.run(counter.enforce_limit(dispatch, conversation, None)) is None
    assert tokenizer.request_count == request_count
