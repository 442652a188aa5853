"""A client cannot set the field that marks a stored message as a translation."""

import pytest

USER = {"role": "user", "content": "a"}


@pytest.mark.parametrize("value", ["messages", "", False, {"name": "a"}])
@pytest.mark.parametrize("history", [[], [USER, {"role": "assistant", "content": "b"}]])
def test_chat_message_with_source_api_is_rejected(scripted, history, value):
    body = {"messages": [*history, USER | {"source_api": value}]}
    status, reply = scripted.send("POST", "/v1/chat/completions", body).read_json()
    assert status == 400
    assert "`source_api` is reserved" in reply["error"]["message"]
