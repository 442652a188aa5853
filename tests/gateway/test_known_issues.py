"""Open bugs of the gateway. Each test states the right behavior."""

import pytest

from plas.protocol import calls

USER = {"role": "user", "content": "a"}


def receive_submit(scripted, path, body, headers=None):
    scripted.send("POST", path, body, headers)
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(submit)
    return submit


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="release 0.1.0 can have the call under its cache key"
)
def test_call_with_a_cache_key_needs_only_its_own_shard_in_an_upgraded_fleet(scripted):
    body = {"messages": [USER], "prompt_cache_key": "key"}
    assert not receive_submit(scripted, "/v1/chat/completions", body, {"X-Call-Id": "c"}).is_lookup
