"""An open bug of models whose servers differ in context length."""

from plas.protocol.engines import Dispatch
from plas.protocol.sampling import Sampling
from tests.known_issues.marks import check_promise, parametrize_trigger
from tests.scheduler.test_context_lengths import build_servers, submit_call

LONG_CONTEXT_TOKENS = 262_144


@parametrize_trigger("has_default", "room for 32,768 output tokens counts as enough")
def test_call_with_an_unlimited_output_runs_on_the_longest_server(build_harness, has_default):
    harness, (short_host, _) = build_servers(build_harness, 65_536, LONG_CONTEXT_TOKENS)
    sampling = Sampling(
        LONG_CONTEXT_TOKENS, context_tokens=LONG_CONTEXT_TOKENS, has_default_max_tokens=has_default
    )
    for index in range(4):
        harness.program_id = f"p{index}"
        [reply] = submit_call(harness, "c0", 1000, sampling)
        assert reply.call.status in ("waiting", "running")
    with check_promise():
        assert not short_host.take_commands(Dispatch)
