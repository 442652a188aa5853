"""An open bug in which the retry of a deterministic stream gets other tool call IDs."""

from plas.protocol.calls import Wait
from plas.protocol.engines import Dispatch, OutputDelta, Progress
from tests.known_issues.marks import check_promise, parametrize_trigger
from tests.scheduler.shard_harness import build_finished


@parametrize_trigger("has_takeover", "the streamed IDs are only in the owner's memory")
def test_retry_gets_the_tool_call_ids_that_were_streamed(build_harness, has_takeover):
    harness = build_harness(spec_fields={"is_server": True})
    harness.submit("c0", wait=Wait.STREAM)
    [first] = harness.host.take_commands(Dispatch)
    deltas = [OutputDelta(0, 0, "{", tool_call_id="call_1", tool_name="run")]
    harness.host.report(Progress(0, first.attempt_id, 10, 100, 1, 0, "", deltas=deltas))
    if has_takeover:
        harness.restart()
    else:
        harness.host.report(build_finished(first, outcome="lost"))
    harness.advance(1, harness.host)
    [retry] = harness.host.take_commands(Dispatch)
    with check_promise():
        assert retry.streamed_tool_calls == {0: ("call_1", "run")}
