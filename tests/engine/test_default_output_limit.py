"""The fleet's context limit does not replace the default output limit of a model on vLLM."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from plas.engine.adapter.client import ServerError
from plas.engine.adapter.conversation import assemble_conversation
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.token_count import TokenCounter
from plas.protocol.sampling import Sampling
from plas.protocol.settings import Limits
from tests.engine.server_harness import CONTEXT_TOKENS, PROMPT_PARTS, Harness

REJECTION = "min_tokens must be less than or equal to max_tokens=20, got 1025."


@pytest.mark.parametrize(
    ("sampling", "rejection", "expected"),
    [
        (Sampling(1000, has_default_max_tokens=True), REJECTION, 20),
        (Sampling(1000, has_default_max_tokens=True), "another wording", 990),
        (Sampling(500, has_default_max_tokens=True), REJECTION, 990),
        (Sampling(1000), REJECTION, 990),
    ],
)
def test_default_applies_only_without_a_limit_of_the_client_or_operator(
    sampling, rejection, expected
):
    probes = []

    async def fetch(path, body, _timeout_s):
        if path == "/tokenize":
            return b'{"count": 10}'
        probes.append(json.loads(body))
        raise ServerError(rejection, 400)

    info = ServerInfo(kind="vllm", model="m", context_tokens=1024)
    counter = TokenCounter(SimpleNamespace(fetch=fetch), info, 1000)
    dispatch = SimpleNamespace(sampling=sampling, prompt_tokens=10)
    for _ in range(2):
        conversation = assemble_conversation(PROMPT_PARTS, b"")
        assert asyncio.run(counter.enforce_limit(dispatch, conversation, None)) is None
        assert conversation.max_output_tokens == expected
    assert len(probes) <= 1


@pytest.mark.parametrize("status", [None, 429, 500, 502])
def test_probe_is_repeated_after_a_transient_error(status):
    count = b'{"count": 10}'
    responses = [count, ServerError("failed", status), count, ServerError(REJECTION, 400)]
    info = ServerInfo(kind="vllm", model="m", context_tokens=1024)
    counter = TokenCounter(SimpleNamespace(fetch=AsyncMock(side_effect=responses)), info, 1000)
    sampling = Sampling(1000, has_default_max_tokens=True)
    dispatch = SimpleNamespace(sampling=sampling, prompt_tokens=10)
    for _ in range(2):
        conversation = assemble_conversation(PROMPT_PARTS, b"")
        asyncio.run(counter.enforce_limit(dispatch, conversation, None))
    assert conversation.max_output_tokens == 20


@pytest.mark.parametrize(("is_omitted", "expected"), [(True, None), (False, CONTEXT_TOKENS)])
def test_max_tokens_at_the_fleets_limit_replaces_the_default(is_omitted, expected):
    harness = Harness()
    sampling = Sampling(Limits().context_tokens, has_default_max_tokens=is_omitted)
    harness.dispatch_call(0, sampling=sampling)
    assert harness.open_requests[0].get("max_tokens") == expected
