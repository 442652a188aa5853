"""Tools that a Responses request defines in its input items, and the client's tool search."""

import openai
import pytest

from plas.gateway.compatible.history import MIN_BODY_BYTES
from tests.gateway.model_server import build_tool_deltas

USER = {"role": "user", "content": "a " * MIN_BODY_BYTES}
NAMESPACE = {"type": "namespace", "name": "files", "tools": [{"type": "function", "name": "read"}]}
TOOLS_ITEM = {"type": "additional_tools", "role": "developer", "tools": [NAMESPACE]}
SEARCH = {"type": "tool_search", "execution": "client"}


@pytest.fixture
def responses(server_cluster):
    with openai.OpenAI(base_url=f"{server_cluster.url}/v1", api_key="unused") as client:
        yield client.responses


@pytest.mark.parametrize("opening", [(TOOLS_ITEM, USER), (USER, TOOLS_ITEM)])
def test_tools_stay_offered_when_their_item_is_in_the_history(server, responses, opening):
    items, program_ids = list(opening), set()
    for _ in range(9):
        server.scripts = [build_tool_deltas("files__read", "{}")]
        response = responses.with_raw_response.create(model="m", input=items)
        program_ids.add(response.headers["X-Program-Id"])
        (call,), (tool,) = response.parse().output, server.requests[-1]["tools"]
        assert (call.namespace, call.name) == ("files", "read")
        assert tool["function"]["name"] == "files__read"
        result = {"type": "function_call_output", "call_id": call.call_id, "output": "b"}
        items += [call.to_dict(), result]
    assert len(program_ids) == 1


def test_follow_up_does_not_lose_the_tools_silently(responses):
    parent = responses.create(model="m", input=[TOOLS_ITEM, USER])
    with pytest.raises(openai.BadRequestError, match="tools in input items"):
        responses.create(model="m", input="b", previous_response_id=parent.id)


def test_search_call_has_its_arguments_as_an_object(server, responses):
    server.scripts = [build_tool_deltas("tool_search", '{\n"query": ', '"a\\nb"}')]
    arguments = {"model": "m", "input": "a", "tools": [SEARCH], "extra_headers": {"X-Call-Id": "c"}}
    with responses.stream(**arguments) as stream:
        streamed = stream.get_final_response()
    for (call,) in (streamed.output, responses.create(**arguments).output):
        assert (call.type, call.arguments) == ("tool_search_call", {"query": "a\nb"})


def test_function_cannot_have_the_name_of_the_search(responses):
    tools = [SEARCH, {"type": "function", "name": "tool_search"}]
    with pytest.raises(openai.BadRequestError, match="repeats the name"):
        responses.create(model="m", input="a", tools=tools)


def test_input_tools_that_the_request_also_lists_allow_a_follow_up(responses):
    arguments = {"model": "m", "tools": [NAMESPACE, SEARCH]}
    parent = responses.create(input=[TOOLS_ITEM, USER], **arguments)
    child = responses.create(input="b", previous_response_id=parent.id, **arguments)
    assert child.status == "completed"
