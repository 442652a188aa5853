"""Response IDs and programs as the first release formed them."""

import base64

import pytest
from xxhash import xxh3_64_hexdigest

from plas.gateway.model_routes import ModelRoutes
from plas.protocol import calls
from plas.protocol.models import ModelTable


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_only_an_upgraded_fleet_looks_in_the_program_that_a_prompt_id_named(scripted, is_upgraded):
    table = ModelTable(may_have_earlier_calls=is_upgraded)
    scripted.gateway.owners.model_routes = ModelRoutes(table)
    body = {"model": "simulated", "messages": [{"role": "user", "content": "a"}], "max_tokens": 9}
    headers = {
        "Idempotency-Key": "k",
        "x-claude-code-session-id": "s",
        "x-claude-code-prompt-id": "old",
    }
    request = scripted.send("POST", "/v1/messages", body, headers)
    submit = scripted.owner.receive(calls.Submit)
    assert (submit.is_lookup, submit.program_id) == (is_upgraded, "old" if is_upgraded else "s")
    scripted.owner.send_call(submit, text="result")
    assert request.read_json()[1]["content"][0]["text"] == "result"


@pytest.mark.parametrize("old_instructions", ["x" * 400, ""])
def test_new_instructions_replace_those_of_a_released_response(http, old_instructions):
    body = {"model": "simulated", "input": "abcd", "max_output_tokens": 16}
    program_id = f"released-{len(old_instructions)}"
    headers = {"X-Program-Id": program_id, "X-Call-Id": "c"}
    first = http.post(
        "/v1/responses", json=body | {"instructions": old_instructions}, headers=headers
    )
    text = f"{program_id}\nc\n{xxh3_64_hexdigest(old_instructions.encode())}"
    released_id = "resp_" + base64.urlsafe_b64encode(text.encode()).decode().rstrip("=")
    usages = [
        http.post(
            "/v1/responses",
            json=body | {"instructions": "new", "previous_response_id": response_id},
        ).json()["usage"]
        for response_id in (first.json()["id"], released_id)
    ]
    assert usages[0]["input_tokens"] == usages[1]["input_tokens"] < 100
