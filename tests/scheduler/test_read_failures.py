"""An exception in the callback of a store's read has a suspect, so it cannot recur for ever."""

import pytest

from plas.protocol import calls
from plas.protocol.routing import build_program_key
from plas.scheduler.server.shard_failures import list_suspects
from plas.scheduler.state.prompt_read import PagePlan
from tests.injected_errors import InjectedError, raise_injected_error


def test_program_of_the_read_is_the_suspect(harness, monkeypatch):
    harness.submit("c0")
    harness.host.complete_next()
    monkeypatch.setattr(PagePlan, "build_prompt", raise_injected_error)
    with pytest.raises(InjectedError) as error:
        harness.send(calls.GetPrompt, "c0")
    assert list_suspects(error.value) == [("program", build_program_key("t", "p"))]
