"""A token count belongs to no program, so any cell of its model can answer it."""

import pytest

from plas.protocol import calls

BODY = {"model": "any", "messages": [{"role": "user", "content": "a"}]}
REQUEST_COUNT = 20


@pytest.mark.parametrize("silent_cell", [0, 1])
def test_count_is_answered_while_a_cell_is_silent(start_scripted, silent_cell):
    scripted = start_scripted(cell_count=2)
    owner = scripted.owners[1 - silent_cell]
    requests = [
        scripted.send("POST", "/v1/messages/count_tokens", BODY) for _ in range(REQUEST_COUNT)
    ]
    for _ in requests:
        owner.send(calls.TokenCount(owner.receive(calls.CountTokens).request_id, 7))
    for request in requests:
        assert request.read_json() == (200, {"input_tokens": 7})
