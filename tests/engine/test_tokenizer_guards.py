"""No token ID stops a server, and no tenant's counts occupy its tokenizer."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from plas.engine.adapter import count_limits, token_count
from plas.engine.adapter.client import ServerError
from plas.engine.adapter.conversation import Conversation, InvalidPromptError
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.token_count import TokenCounter
from plas.protocol.engines import CountPrompt
from plas.protocol.sampling import Sampling

pytestmark = pytest.mark.anyio

CONTEXT_TOKENS, VOCABULARY_SIZE = 32_768, 1000
DISPATCH = SimpleNamespace(sampling=Sampling(1))


def build_counter(fetch):
    info = ServerInfo(kind="sglang", model="m", context_tokens=CONTEXT_TOKENS)
    return TokenCounter(SimpleNamespace(fetch=fetch), info, CONTEXT_TOKENS)


async def detokenize(_path, body, _timeout_s):
    [token_id] = json.loads(body)["tokens"]
    if token_id >= VOCABULARY_SIZE:
        raise ServerError(f"token id {token_id} is out of vocabulary", 400)
    return b'{"text":"a"}'


async def prepare_prompt(counter, token_ids, **options):
    conversation = Conversation(options=options, max_prompt_tokens=9, text_prompt=token_ids)
    assert await counter.enforce_limit(DISPATCH, conversation, None) is None
    return {name: json.loads(bytes(value)) for name, value in conversation.options.items()}


async def count_content(counter, content, tenant="a"):
    messages = json.dumps([{"role": "user", "content": content}]).encode()
    return await counter.answer_command(CountPrompt(0, 1, tenant, messages, b""), "salt")


async def test_token_id_beyond_the_vocabulary_is_invalid():
    counter = build_counter(fetch := AsyncMock(side_effect=detokenize))
    for token_ids in ([1, VOCABULARY_SIZE - 1], [5]):
        assert await prepare_prompt(counter, token_ids) == {}
    assert fetch.call_count == 1
    with pytest.raises(InvalidPromptError, match="1000 is out of vocabulary"):
        await prepare_prompt(counter, [1, VOCABULARY_SIZE, 2])


@pytest.mark.parametrize("response", [ServerError("no route", 404), b'{"text":""}', b"<html>"])
async def test_server_must_check_a_token_id_that_it_has_not_decoded(response):
    counter = build_counter(AsyncMock(side_effect=[response] * 2))
    assert await prepare_prompt(counter, [7, 9]) == {"logit_bias": {"9": 0}}
    assert await prepare_prompt(counter, [9], logit_bias=b'{"9":2}') == {"logit_bias": {"9": 2}}


async def test_rejected_prompt_that_cannot_be_encoded_again_has_no_count(monkeypatch):
    monkeypatch.setattr(token_count, "encode_request", Mock(side_effect=InvalidPromptError))
    assert await build_counter(AsyncMock()).count_rejected_prompt(Conversation(), None) is None


async def test_text_far_beyond_the_context_does_not_reach_the_tokenizer():
    counter = build_counter(fetch := AsyncMock(return_value=b'{"count":5}'))
    text = "a" * 20 * CONTEXT_TOKENS
    image = {"type": "image_url", "image_url": {"url": f"data:image/png;base64,{text}"}}
    for content in (text, [image, {"type": "text", "text": text}]):
        report = await count_content(counter, content)
        assert report.is_invalid and f"tokens > {CONTEXT_TOKENS - 1} maximum" in report.error
    assert not fetch.called
    assert (await count_content(counter, [image])).token_count == 5


async def test_counts_beyond_a_tenants_share_wait_and_then_fail(monkeypatch):
    monkeypatch.setattr(count_limits, "TENANT_BYTES_PER_S", 1)
    monkeypatch.setattr(count_limits, "MAX_DELAY_S", 1500)
    counter = build_counter(AsyncMock(return_value=b'{"count":5}'))
    assert (await count_content(counter, "a" * 1000)).token_count == 5
    delayed = asyncio.create_task(count_content(counter, "a" * 1000))
    assert (await count_content(counter, "a" * 1000, "b")).token_count == 5
    report = await count_content(counter, "a")
    assert "share" in report.error and not report.is_invalid
    assert not delayed.done()
    delayed.cancel()


async def test_sglang_counts_a_prompt_with_a_prefill():
    counter = build_counter(fetch := AsyncMock(return_value=b'{"count":7}'))
    messages = b'[{"role":"user","content":"a"},{"role":"assistant","content":"b"}]'
    command = CountPrompt(0, 1, "a", messages, b'{"continue_final_message":true}')
    assert (await counter.answer_command(command, None)).token_count == 7
    body = json.loads(fetch.call_args.args[1])
    assert body["continue_final_message"]
    assert "add_generation_prompt" not in body


@pytest.mark.parametrize("accepts_messages", [True, False])
async def test_rejected_count_is_an_error_unless_the_server_counts_no_messages(accepts_messages):
    error = ServerError("invalid", 400)
    fetch = AsyncMock(side_effect=[error, b'{"count":7}' if accepts_messages else error])
    report = await count_content(build_counter(fetch), "a")
    assert (report.token_count, report.is_invalid) == (None, accepts_messages)
