"""`item_reference`, by which the Vercel AI SDK repeats earlier output."""

import openai
import pytest

from tests.gateway.model_server import build_tool_deltas

TOOLS = [{"type": "function", "name": "run", "parameters": {"type": "object"}}]
USER = {"role": "user", "content": "task"}


@pytest.fixture(scope="module")
def cluster(server_cluster):
    return server_cluster


def run_step(client, items, is_streaming=False, **arguments):
    """Return the output items and the program ID."""
    raw_response = client.responses.with_raw_response.create(
        model="any", input=items, tools=TOOLS, stream=is_streaming, **arguments
    )
    result = raw_response.parse()
    response = list(result)[-1].response if is_streaming else result
    return response.output, raw_response.headers["X-Program-Id"]


def build_reference(item):
    return {"type": "item_reference", "id": item.id}


@pytest.mark.parametrize("is_streaming", [False, True])
def test_references_give_the_same_prompt_as_the_items(server, openai_client, is_streaming):
    items, references, program_ids = [USER], [USER], set()
    for step in range(4):
        tool_deltas = build_tool_deltas("run", "{}") + build_tool_deltas("run", "{ }", index=1)
        server.scripts = [[{"reasoning": f"Why {step}."}, {"content": f"So {step}."}, *tool_deltas]]
        output, program_id = run_step(openai_client, references, is_streaming)
        program_ids.add(program_id)
        results = [
            {"type": "function_call_output", "call_id": item.call_id, "output": "ok" * 4000}
            for item in output[2:]
        ]
        items += [*output, *results]
        references += [*map(build_reference, output), *results]
    assert len(program_ids) == 1
    prompts = []
    # New instructions make the shard miss the base, so that every reference is read.
    for history, instructions in ((references, None), (references, "New."), (items, "New.")):
        run_step(openai_client, history, instructions=instructions)
        prompts.append(server.requests[-1]["messages"])
    assert prompts[0] == prompts[1][1:]
    assert prompts[1] == prompts[2]


def test_reference_needs_a_stored_response_of_the_tenant(http, openai_client):
    def check_rejection(item_id, **arguments):
        with pytest.raises(openai.BadRequestError, match="item_reference"):
            run_step(openai_client, [USER, {"id": item_id}, USER], **arguments)

    [unstored_item], _ = run_step(openai_client, [USER], store=False)
    [item], program_id = run_step(openai_client, [USER])
    run_step(openai_client, [USER, {"id": item.id}, USER])
    for item_id in (unstored_item.id, "msg_", "é", item.id[:-9] + "_0", "fc" + item.id[3:]):
        check_rejection(item_id)
    check_rejection(item.id, extra_headers={"X-Tenant-Id": "other"})
    assert http.delete(f"/v1/programs/{program_id}").is_success
    check_rejection(item.id)
