"""The official `openai` package against a real cluster."""

import json

import openai
import pytest
from openai.types.chat import ChatCompletion
from openai.types.responses import Response

SCHEMA = {
    "type": "object",
    "properties": {"path": {"type": "string"}, "mode": {"enum": ["r", "w"]}},
    "required": ["path", "mode"],
}
ARGUMENTS = {"path": "example", "mode": "r"}
FUNCTION = {"name": "open_file", "parameters": SCHEMA}
SHORT_OUTPUT = {"simulation": {"output_tokens": 40}}


@pytest.fixture
def client(openai_client):
    return openai_client


@pytest.fixture
def task(request):
    """A first user message that no other test has."""
    return {"role": "user", "content": request.node.name + "x" * 2000}


def complete_chat(client, is_streaming, **arguments):
    arguments |= {"model": "any", "extra_body": SHORT_OUTPUT}
    if not is_streaming:
        completion = client.chat.completions.create(**arguments)
        return ChatCompletion.model_validate(completion.to_dict())
    options = {"include_usage": True}
    with client.chat.completions.stream(stream_options=options, **arguments) as stream:
        return stream.get_final_completion()


def create_response(client, is_streaming, **arguments):
    arguments |= {"model": "any", "extra_body": SHORT_OUTPUT}
    if not is_streaming:
        return Response.model_validate(client.responses.create(**arguments).to_dict())
    with client.responses.stream(**arguments) as stream:
        events = list(stream)
        response = stream.get_final_response()
    deltas = [event.delta for event in events if event.type == "response.output_text.delta"]
    assert "".join(deltas) == response.output_text
    assert [event.sequence_number for event in events] == list(range(len(events)))
    return response


@pytest.mark.parametrize("is_streaming", [False, True])
def test_conversation_of_20_calls_hits_the_cache(client, task, is_streaming):
    messages = [{"role": "system", "content": "Be brief."}, task]
    context_tokens = 0
    for turn in range(20):
        completion = complete_chat(client, is_streaming, messages=messages)
        assert completion.usage.prompt_tokens_details.cached_tokens >= context_tokens
        assert completion.usage.completion_tokens == 40
        context_tokens = completion.usage.total_tokens
        messages.append({"role": "assistant", "content": completion.choices[0].message.content})
        messages.append({"role": "user", "content": [{"type": "text", "text": f"turn {turn}"}]})
    assert context_tokens > 20 * 40


@pytest.mark.parametrize("is_streaming", [False, True])
def test_chat_tool_call_and_its_result_extend_the_cached_prompt(client, task, is_streaming):
    tools = [{"type": "function", "function": FUNCTION}]
    first = complete_chat(
        client, is_streaming, messages=[task], tools=tools, tool_choice="required"
    )
    message = first.choices[0].message
    (tool_call,) = message.tool_calls
    assert first.choices[0].finish_reason == "tool_calls"
    assert json.loads(tool_call.function.arguments) == ARGUMENTS
    result = {"role": "tool", "tool_call_id": tool_call.id, "content": "file text"}
    second = complete_chat(client, is_streaming, messages=[task, message, result], tools=tools)
    assert second.usage.prompt_tokens_details.cached_tokens >= first.usage.total_tokens


def test_resubmitted_stream_replays_from_the_start(client, task):
    arguments = {"messages": [task], "extra_headers": {"X-Call-Id": "c"}}
    texts = {
        complete_chat(client, is_streaming, **arguments).choices[0].message.content
        for is_streaming in (True, True, False)
    }
    assert len(texts) == 1


def test_equal_requests_without_a_call_id_are_separate_programs(client, task):
    create = client.chat.completions.with_raw_response.create
    first, second = (create(model="any", messages=[task], max_tokens=5) for _ in range(2))
    assert first.headers["X-Program-Id"] != second.headers["X-Program-Id"]
    assert first.headers["X-Call-Id"] != second.headers["X-Call-Id"]


def test_automatic_retry_after_a_timeout_joins_the_running_call(client, http, task):
    retrying_client = client.with_options(timeout=0.3, max_retries=50)
    response = retrying_client.chat.completions.with_raw_response.create(
        model="any",
        messages=[task],
        extra_body={"simulation": {"output_tokens": 3000}},
    )
    assert response.retries_taken > 0
    assert response.parse().usage.completion_tokens == 3000
    assert http.get(f"/v1/programs/{response.headers['X-Program-Id']}").json()["call_count"] == 1


@pytest.mark.parametrize("is_streaming", [False, True])
def test_previous_response_id_continues_one_program(client, task, is_streaming):
    arguments = {"instructions": "Be brief.", "tools": [{"type": "function", **FUNCTION}]}
    first = create_response(client, is_streaming, input=[task], tool_choice="required", **arguments)
    tool_call = first.output[-1]
    assert (tool_call.name, json.loads(tool_call.arguments)) == ("open_file", ARGUMENTS)
    result = {"type": "function_call_output", "call_id": tool_call.call_id, "output": "12345678"}
    second = create_response(
        client, is_streaming, input=[result], previous_response_id=first.id, **arguments
    )
    assert second.usage.input_tokens_details.cached_tokens >= first.usage.total_tokens
    third = create_response(
        client, is_streaming, input="1234", previous_response_id=second.id, **arguments
    )
    assert third.usage.input_tokens == second.usage.total_tokens + 1


@pytest.mark.parametrize("is_streaming", [False, True])
def test_unstored_responses_with_the_whole_history_hit_the_cache(client, task, is_streaming):
    arguments = {
        "store": False,
        "tools": [{"type": "function", **FUNCTION}],
    }
    items, context_tokens = [task], 0
    for _ in range(3):
        response = create_response(
            client, is_streaming, input=items, tool_choice="required", **arguments
        )
        assert response.usage.input_tokens_details.cached_tokens >= context_tokens
        context_tokens = response.usage.total_tokens
        call_id = response.output[-1].call_id
        items += [
            *response.output,
            {"type": "function_call_output", "call_id": call_id, "output": ""},
        ]


def test_response_that_reaches_its_limit_is_incomplete(client, task):
    response = client.responses.create(
        model="any", input=[task], max_output_tokens=5, extra_body={"ignore_eos": True}
    )
    assert (response.status, response.usage.output_tokens) == ("incomplete", 5)


def test_errors_have_the_openai_codes(client, task):
    with pytest.raises(openai.APIStatusError) as raised:
        client.chat.completions.create(model="any", messages=[{**task, "content": "x" * 2_000_000}])
    assert (raised.value.status_code, raised.value.code) == (400, "context_length_exceeded")
    response_id = create_response(client, False, input=[task]).id
    for previous_id, tenant in (("resp_unknown", "default"), (response_id, "other")):
        with pytest.raises(openai.BadRequestError) as raised:
            client.responses.create(
                model="any",
                input="next",
                previous_response_id=previous_id,
                extra_headers={"X-Tenant-Id": tenant},
            )
        assert raised.value.code == "previous_response_not_found"


@pytest.mark.parametrize("token_count", [262_144, 500_000], ids=["scheduler", "gateway"])
def test_context_overflow_is_an_event_only_in_a_streamed_response(client, task, token_count):
    arguments = {"model": "any", "input": "x" * 4 * token_count}
    with pytest.raises(openai.BadRequestError) as raised:
        client.responses.create(**arguments)
    created, failed = client.responses.create(stream=True, **arguments)
    assert (created.type, failed.type) == ("response.created", "response.failed")
    assert raised.value.code == failed.response.error.code == "context_length_exceeded"


def test_response_needs_no_input(client, task):
    first = create_response(client, False, instructions=task["content"])
    second = create_response(client, False, previous_response_id=first.id)
    assert second.usage.input_tokens == first.usage.total_tokens
    with pytest.raises(openai.BadRequestError, match="the prompt is empty"):
        create_response(client, False)


def test_models_are_listed(client):
    assert [model.id for model in client.models.list()] == ["simulated"]


def test_conversation_can_start_like_one_whose_program_has_ended(client, http, task):
    def start_conversation():
        response = client.responses.with_raw_response.create(
            model="simulated", input=[task], extra_body=SHORT_OUTPUT
        )
        return response.headers["x-program-id"], response.parse().id

    program_ids = []
    for _ in range(3):
        program_id, response_id = start_conversation()
        follow_up = client.responses.with_raw_response.create(
            model="simulated", input="more", previous_response_id=response_id
        )
        assert follow_up.headers["x-program-id"] == program_id
        assert http.delete(f"/v1/programs/{program_id}").is_success
        program_ids.append(program_id)
    assert len(set(program_ids)) == 3
