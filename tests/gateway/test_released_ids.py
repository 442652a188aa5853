"""Response IDs and programs as the first release formed them."""

import base64

import pytest
from xxhash import xxh3_64_hexdigest


def test_a_call_is_found_in_the_program_that_its_prompt_id_named(http):
    body = {"model": "simulated", "messages": [{"role": "user", "content": "a"}], "max_tokens": 9}
    headers = {
        "Idempotency-Key": "k",
        "x-claude-code-session-id": "s",
        "x-claude-code-prompt-id": "old",
    }
    first = http.post("/v1/messages", json=body, headers=headers | {"X-Program-Id": "old"})
    assert http.post("/v1/messages", json=body, headers=headers).json() == first.json()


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
