"""The official `anthropic` package against a real cluster."""

import anthropic
import pytest
from anthropic.types import Message

TOOL = {
    "name": "open_file",
    "input_schema": {
        "type": "object",
        "properties": {"path": {"type": "string"}, "line": {"type": "integer"}},
        "required": ["path", "line"],
    },
}
CACHE_CONTROL = {"cache_control": {"type": "ephemeral"}}


@pytest.fixture
def client(cluster):
    with anthropic.Anthropic(base_url=cluster.url, api_key="unused") as client:
        yield client


def create_message(client, is_streaming, **arguments):
    arguments |= {"model": "any", "max_tokens": 99}
    arguments["extra_body"] = {"simulation": {"output_tokens": 40}}
    if not is_streaming:
        return Message.model_validate(client.messages.create(**arguments).to_dict())
    with client.messages.stream(**arguments) as stream:
        return stream.get_final_message()


def count_context_tokens(usage):
    return usage.input_tokens + usage.cache_read_input_tokens + usage.output_tokens


@pytest.mark.parametrize("is_streaming", [False, True])
def test_tool_loop_hits_the_cache_while_cache_markers_move(client, http, is_streaming):
    session_id = f"session-{is_streaming}"
    messages, context_tokens = [], 0
    block = {"type": "text", "text": session_id * 100}
    for turn in range(5):
        message = create_message(
            client,
            is_streaming,
            system=[
                {"type": "text", "text": f"x-anthropic-billing-header: cch={turn};"},
                {"type": "text", "text": "Be brief.", **CACHE_CONTROL},
            ],
            messages=[*messages, {"role": "user", "content": [block | CACHE_CONTROL]}],
            tools=[TOOL],
            tool_choice={"type": "tool", "name": "open_file"},
            extra_headers={"x-claude-code-session-id": session_id},
        )
        text, tool_use = message.content
        assert (len(text.text), tool_use.input) == (160, {"path": "example", "line": 1})
        assert message.stop_reason == "tool_use"
        assert message.usage.cache_read_input_tokens >= context_tokens
        context_tokens = count_context_tokens(message.usage)
        messages.append({"role": "user", "content": [block]})
        messages.append({"role": "assistant", "content": message.content})
        content = [{"type": "tool_reference", "tool_name": "open_file"}] if turn else "file text"
        block = {"type": "tool_result", "tool_use_id": tool_use.id, "content": content}
    assert http.get(f"/v1/programs/{session_id}").json()["call_count"] == 5


def test_token_count_equals_the_usage(client):
    image = {"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": "AA"}}
    content = [{"type": "text", "text": "Describe this image."}, image]
    arguments = {"system": "Be brief.", "messages": [{"role": "user", "content": content}]}
    message = create_message(client, False, **arguments)
    assert message.stop_reason == "end_turn"
    token_count = client.messages.count_tokens(model="any", **arguments).input_tokens
    assert token_count == count_context_tokens(message.usage) - 40 == 3 + 5 + 1024


def test_automatic_retry_after_a_timeout_joins_the_running_call(client, http):
    response = client.with_options(timeout=0.3, max_retries=50).messages.with_raw_response.create(
        model="any",
        max_tokens=3000,
        messages=[{"role": "user", "content": "retry"}],
        extra_body={"ignore_eos": True},
    )
    assert response.retries_taken > 0
    assert response.parse().stop_reason == "max_tokens"
    assert http.get(f"/v1/programs/{response.headers['X-Program-Id']}").json()["call_count"] == 1


def test_errors_have_the_anthropic_format(client):
    pattern = "prompt is too long: 500000 tokens > 262143 maximum"
    with pytest.raises(anthropic.BadRequestError, match=pattern) as raised:
        create_message(client, True, messages=[{"role": "user", "content": "x" * 2_000_000}])
    assert raised.value.body["type"] == "error"
    assert raised.value.body["error"]["type"] == "invalid_request_error"
    with pytest.raises(anthropic.BadRequestError, match=r"messages\[0\].*\.role") as raised:
        create_message(client, False, messages=[{"role": "tool", "content": "x"}])
    assert raised.value.body["error"]["type"] == "invalid_request_error"


def test_models_are_listed(client):
    assert [model.id for model in client.models.list()] == ["simulated"]
