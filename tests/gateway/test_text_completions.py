"""`/v1/completions` on simulated engines, and what a real server gets for it."""

import json

import openai
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.engine.adapter.conversation import InvalidPromptError, assemble_conversation
from plas.engine.adapter.requests import Request, encode_request
from plas.engine.adapter.server_info import ServerInfo
from plas.protocol.calls import PromptPart
from plas.protocol.text_prompts import MAX_TOKEN_ID, PIECE_LENGTH, join_prompt, split_prompt
from tests.gateway.stored_calls import admit_call

pytestmark = pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.


@settings(derandomize=True, deadline=None)
@given(st.text() | st.lists(st.integers(0, MAX_TOKEN_ID)), st.sampled_from([1, PIECE_LENGTH - 1]))
def test_pieces_hold_exactly_the_prompt(unit, count):
    assert join_prompt(split_prompt(unit * count)) == unit * count


def test_repeat_gets_the_result_in_either_form(openai_client):
    arguments = {"model": "simulated", "prompt": [7] * 5000, "extra_body": {"ignore_eos": True}}
    arguments["extra_headers"] = {"X-Call-Id": "text", "X-Program-Id": "text"}
    chunks = list(openai_client.completions.create(**arguments, stream=True))
    completion = openai_client.completions.create(**arguments)
    assert "".join(chunk.choices[0].text for chunk in chunks) == completion.choices[0].text
    assert (chunks[-1].id, chunks[-1].choices[0].finish_reason) == (completion.id, "length")
    assert (completion.usage.prompt_tokens, completion.usage.completion_tokens) == (5000, 16)
    with pytest.raises(openai.UnprocessableEntityError):
        openai_client.completions.create(**arguments | {"prompt": [7] * 4999})


def test_prompts_share_the_cache_of_their_prefix(openai_client):
    for suffix in "ab":
        completion = openai_client.completions.create(
            model="simulated", prompt="text" * 4096 + suffix, extra_headers={"X-Session-Id": "text"}
        )
    assert completion.usage.prompt_tokens_details.cached_tokens > 4000


@pytest.mark.parametrize(
    "fields",
    [
        {"prompt": ["a", "b"]},
        {"prompt": [MAX_TOKEN_ID + 1]},
        {"prompt": []},
        {"echo": True},
        {"n": 2},
        {"prompt_embeds": "AA"},
    ],
)
@pytest.mark.parametrize("headers", [{}, {"X-Call-Id": "rejected"}])
def test_error_names_the_field(http, fields, headers):
    response = http.post("/v1/completions", json={"prompt": "a"} | fields, headers=headers)
    assert response.status_code == 400
    assert next(iter(fields)) in response.json()["error"]["message"]


def test_tenants_never_share_a_cache(scripted):
    submit, _ = admit_call(scripted, "/v1/completions", {"prompt": "a", "logprobs": 0})
    conversation = assemble_conversation(
        [PromptPart(submit.content, None)], submit.sampling.options
    )
    conversation.join_text_prompt()
    request = Request(conversation, 1, is_streamed=False)
    info = ServerInfo(kind="vllm", model="m", accepts_cache_salt=True)
    bodies = [json.loads(encode_request(request, info, salt)) for salt in "xy"]
    assert bodies[0].pop("cache_salt") != bodies[1].pop("cache_salt")
    assert bodies[0] == {
        "model": "m",
        "prompt": "a",
        "logprobs": 0,
        "stream": False,
        "max_tokens": 1,
    }
    with pytest.raises(InvalidPromptError, match="`cache_salt`"):
        encode_request(
            request, ServerInfo(kind="generic", model="m", needs_tenant_marker=True), "x"
        )
