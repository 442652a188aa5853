"""A server's request waits for no grant, which would delay its first token by a commit."""

import pytest
from msgspec.structs import replace

from plas.engine.adapter.attempt import Attempt
from plas.engine.adapter.conversation import assemble_conversation
from plas.gateway.prompts import CallInput, PromptEncoder, encode_messages, encode_tools
from plas.gateway.sampling import Function, Parameters, Tool
from plas.protocol import calls
from plas.protocol.chat import ChatMessage
from plas.protocol.cost_model import DEFAULT_COST_MODEL
from plas.protocol.engines import Dispatch
from plas.protocol.settings import Limits

MEASURED_MODEL = replace(DEFAULT_COST_MODEL, prefill_token_ps=1, prefill_attention_ps=0)


@pytest.mark.parametrize("cost_model", [DEFAULT_COST_MODEL, MEASURED_MODEL])
@pytest.mark.parametrize("is_private", [False, True])
@pytest.mark.parametrize(("tools_bytes", "text_bytes"), [(10, 100_000), (60_000, 2000)])
def test_first_ceiling_covers_the_bound_of_the_adapter(
    build_harness, cost_model, is_private, tools_bytes, text_bytes
):
    harness = build_harness(spec_fields={"is_server": True, "cost_model": cost_model})
    tools = encode_tools([Tool("function", Function("run", "a" * tools_bytes))])
    messages = encode_messages([ChatMessage("user", "b" * text_bytes)])
    encoder = PromptEncoder(Limits(), is_private, 0)
    call = CallInput(messages, tools, Parameters(max_tokens=100))
    submit = encoder.build_submit("t", "p", "c", call, True)
    harness.send(calls.Submit, "c", 1, submit.segments, submit.content, submit.sampling)
    [dispatch] = harness.host.take_commands(Dispatch)
    attempt = Attempt(dispatch, cost_model, Limits().context_tokens, 0.0)
    attempt.conversation = assemble_conversation([calls.PromptPart(submit.content, None)], b"")
    attempt.max_tokens = 100
    attempt.prepare_request()
    assert not attempt.needs_grant()
