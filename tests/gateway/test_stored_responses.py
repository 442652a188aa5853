"""Retrieve, delete and `input_tokens` of the Responses API, through the vendor's SDK."""

import openai
import pytest

from plas.gateway.compatible.responses_chain import ResponseId
from plas.gateway.compatible.responses_rendering import MAX_ECHO_BYTES
from plas.protocol import calls
from tests.gateway.stored_calls import admit_call

FUNCTION = {"type": "function", "name": "run", "parameters": {"type": "object"}}
TOOLS = [{"type": "namespace", "name": "n", "tools": [FUNCTION]}, {"type": "custom", "name": "p"}]
TOOL_CALLS = [{"name": "n__run"}, {"name": "p", "arguments": {"input": "text"}}]
SHORT_OUTPUT = {"simulation": {"output_tokens": 4}}


def create_response(client, text, extra_body=SHORT_OUTPUT, **arguments):
    return client.responses.create(
        model="simulated", input=text, extra_body=extra_body, **arguments
    )


@pytest.mark.parametrize("is_streamed", [False, True])
def test_retrieved_response_equals_the_created_one(openai_client, is_streamed):
    response = create_response(
        openai_client,
        "second",
        {"simulation": {"output_tokens": 4, "tool_calls": TOOL_CALLS}},
        previous_response_id=create_response(openai_client, "first").id,
        tools=TOOLS,
        tool_choice={"type": "custom", "name": "p"},
        parallel_tool_calls=False,
        stream=is_streamed,
    )
    if is_streamed:
        response = list(response)[-1].response
    assert [item.type for item in response.output][1:] == ["function_call", "custom_tool_call"]
    assert openai_client.responses.retrieve(response.id).to_dict() == response.to_dict()


def test_only_a_stored_response_of_the_tenant_is_found(openai_client):
    other_client = openai_client.with_options(default_headers={"X-Tenant-Id": "other"})
    stored = create_response(other_client, "a")
    unstored = create_response(openai_client, "b", store=False)
    for response_id in (
        stored.id,
        unstored.id,
        "resp_a",
        ResponseId("p", "c", is_stored=True).encode(),
    ):
        for send_request in (openai_client.responses.retrieve, openai_client.responses.delete):
            with pytest.raises(openai.NotFoundError, match="is not stored"):
                send_request(response_id)
    assert other_client.responses.retrieve(stored.id).id == stored.id
    with pytest.raises(openai.BadRequestError, match="`stream`"):
        other_client.responses.retrieve(stored.id, stream=True)


@pytest.mark.parametrize("program_id", [None, "deleting"])
def test_deletion_removes_only_its_response(openai_client, http, program_id):
    headers = {"X-Program-Id": program_id} if program_id else {}
    client = openai_client.with_options(default_headers=headers)
    arguments = {"extra_headers": {"X-Call-Id": f"first-{program_id}"}}
    first = create_response(client, "a", **arguments)
    second = create_response(client, "b", previous_response_id=first.id)
    reply = http.delete(f"/v1/responses/{first.id}").json()
    assert reply == {"id": first.id, "object": "response.deleted", "deleted": True}
    for send_request in (client.responses.retrieve, client.responses.delete):
        with pytest.raises(openai.NotFoundError):
            send_request(first.id)
    for fields in ({}, {"instructions": "new"}):
        with pytest.raises(openai.BadRequestError, match="names no stored response"):
            create_response(client, "c", previous_response_id=first.id, **fields)
    with pytest.raises(openai.BadRequestError, match="names no stored response"):
        client.responses.input_tokens.count(input="c", previous_response_id=first.id)
    with pytest.raises(openai.BadRequestError, match="item_reference"):
        create_response(client, [{"id": first.output[0].id}, {"role": "user", "content": "c"}])
    with pytest.raises(openai.APIStatusError, match="410"):
        create_response(client, "a", **arguments)
    assert client.responses.retrieve(second.id) == second
    third = create_response(client, "c", previous_response_id=second.id)
    assert third.usage.input_tokens > second.usage.total_tokens


@pytest.mark.parametrize("headers", [{}, {"X-Session-Id": "deleting-session"}])
def test_client_continues_after_deleting_each_response(openai_client, http, headers):
    for _ in range(3):
        raw_response = openai_client.responses.with_raw_response.create(
            model="simulated", input="a", extra_headers=headers, extra_body=SHORT_OUTPUT
        )
        openai_client.responses.delete(raw_response.parse().id)
        program_id = raw_response.headers["X-Program-Id"]
        assert http.get(f"/v1/programs/{program_id}").status_code == 410


@pytest.mark.parametrize(
    ("status", "expected"),
    [("waiting", "in_progress"), ("running", "in_progress"), ("cancelled",) * 2, ("failed",) * 2],
)
def test_response_without_a_result_has_only_its_status(scripted, status, expected):
    submit, response = admit_call(scripted, "/v1/responses", {"input": "a"})
    request = scripted.send("GET", f"/v1/responses/{response['id']}")
    read = scripted.owner.receive(calls.GetCall)
    scripted.owner.send_call(read, status, "part", response_id=submit.response_id, error="cause")
    _, body = request.read_json()
    assert (body["id"], body["status"], body["output"]) == (response["id"], expected, [])
    assert ("cause" in str(body["error"])) == (status == "failed")


def test_response_of_an_earlier_release_is_not_rendered_without_its_tools(scripted):
    request = scripted.send("GET", f"/v1/responses/{ResponseId('p', 'c', is_stored=True).encode()}")
    scripted.owner.send_call(scripted.owner.receive(calls.GetCall))
    assert request.read_error() == (404, "response_not_found")


def test_stored_part_of_a_request_is_bounded(scripted):
    choice = {"type": "allowed_tools", "tools": [{"name": "a" * MAX_ECHO_BYTES}]}
    request = scripted.send("POST", "/v1/responses", {"input": "a", "tool_choice": choice})
    assert request.read_error() == (400, "invalid_request")


def check_input_token_counts(client, model):
    """Compare each count with the usage of the same request."""
    first = client.responses.create(model=model, input="one two", max_output_tokens=16)
    user = {"role": "user", "content": "three " * 20}
    for arguments in (
        {"input": "one two three"},
        {"input": [user], "instructions": "Be brief.", "tools": TOOLS},
        {"input": [user, {"type": "item_reference", "id": first.output[0].id}, user]},
        {"input": [user], "previous_response_id": first.id},
        {"input": [user], "previous_response_id": first.id, "instructions": "Be brief."},
    ):
        count = client.responses.input_tokens.count(model=model, **arguments)
        response = client.responses.create(model=model, max_output_tokens=16, **arguments)
        assert count.to_dict() == {
            "object": "response.input_tokens",
            "input_tokens": response.usage.input_tokens,
        }
        assert client.responses.retrieve(response.id) == response


def test_count_of_a_follow_up_of_a_running_response_is_rejected(openai_client):
    extra_body = {"simulation": {"output_tokens": 30_000}}
    with create_response(openai_client, "a", extra_body, stream=True) as stream:
        response_id = next(stream).response.id
        next(event for event in stream if event.type == "response.output_text.delta")
        with pytest.raises(openai.BadRequestError, match="has not completed"):
            openai_client.responses.input_tokens.count(input="b", previous_response_id=response_id)
        openai_client.responses.delete(response_id)


def test_count_equals_the_usage(openai_client):
    check_input_token_counts(openai_client, "simulated")
