"""The call index keeps tenants apart whose names contain the separator of successors."""

import pytest

from plas.protocol import call_keys, calls
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from tests.scheduler.shard_harness import GATEWAY_PEER


def submit(harness, tenant, program_id):
    body = ("call", 1, pack_segment(1, 100), b"text", Sampling(64))
    request = calls.Submit(-1, 0, tenant, program_id, *body, is_inferred=True, ends_program=True)
    harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
    harness.commit()
    return harness.replies.pop(-1)[0]


@pytest.mark.parametrize("has_earlier_key", [False, True])
def test_each_tenant_finds_only_its_own_call(harness, monkeypatch, has_earlier_key):
    with monkeypatch.context() as patch:
        if has_earlier_key:
            patch.setattr(call_keys, "get_root", lambda key: key.partition("~plas-")[0])
        submit(harness, "team~plas-a", "a~plas-1")
        harness.host.complete_next(text="answer of a")
    assert submit(harness, "team~plas-b", "b~plas-1").call.status == "waiting"
    assert submit(harness, "team~plas-a", "a~plas-2").call.text == "answer of a"
