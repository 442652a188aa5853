"""A request that waits while a restore removes its call gets a retryable error."""

import pytest

from plas.protocol import calls

BODY = {"messages": [{"role": "user", "content": "a"}]}
SUBMISSIONS = [("PUT", "/v1/programs/p/calls/c?wait_s=60"), ("POST", "/v1/chat/completions")]


@pytest.mark.parametrize("code", ["program_not_found", "call_not_found"])
@pytest.mark.parametrize(("method", "target"), SUBMISSIONS)
def test_submission_whose_admitted_call_is_gone_is_retryable(scripted, method, target, code):
    request = scripted.send(method, target, BODY)
    scripted.owner.send_call(submit := scripted.owner.receive(calls.Submit), "running")
    scripted.owner.send_error(submit, code)
    assert request.read_error() == (503, "outcome_unknown")
