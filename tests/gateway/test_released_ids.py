"""Response IDs as the first release formed them."""

import base64

import pytest
from xxhash import xxh3_64_hexdigest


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
