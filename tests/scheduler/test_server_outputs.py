"""The output of an attempt on a real server never continues that of an earlier one."""

from plas.protocol import calls
from plas.protocol.calls import Wait
from plas.protocol.engines import Dispatch, Progress


def test_checkpoint_of_an_earlier_release_is_discarded_for_good(build_harness):
    harness = build_harness(spec_fields={"is_server": True})
    harness.submit("c0")
    harness.advance(2, harness.host)
    attempt_id = harness.host.commands[-1].attempt_id
    harness.host.report(Progress(0, attempt_id, 10, 100, 1, 0, "text", needs_grant=True))
    for _ in range(2):
        harness.restart()
        [dispatch] = harness.host.take_commands(Dispatch)
        assert (dispatch.resumed_text, dispatch.resumed_tokens) == ("", 0)
    replies = harness.submit("c0", wait=Wait.STREAM)
    assert [type(reply) for reply in replies] == [calls.Admitted]
