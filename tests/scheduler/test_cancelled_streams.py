"""The result of a real server's stream that is cancelled just after a takeover."""

import pytest

from plas.protocol import calls
from plas.protocol.engines import Dispatch, Progress
from plas.protocol.moves import Redirect
from plas.scheduler.pools.registry import ATTACH_TIMEOUT_S


@pytest.mark.parametrize("is_host_reachable", [True, False])
def test_cancellation_waits_briefly_for_the_count_of_the_host(build_harness, is_host_reachable):
    harness = build_harness(spec_fields={"is_server": True})
    harness.submit("c0", wait=calls.Wait.STREAM)
    [dispatch] = harness.host.take_commands(Dispatch)
    progress = Progress(0, dispatch.attempt_id, 1000, 100, 50, 0, "", output_tokens=50)
    harness.host.report(progress)
    harness.fail_over()
    assert isinstance(harness.send(calls.CancelCall, "c0")[0], Redirect)
    if is_host_reachable:
        harness.host.attach(progress)
    else:
        harness.advance(ATTACH_TIMEOUT_S)
    [reply] = harness.send(calls.CancelCall, "c0")
    assert reply.call.status == "cancelled"
    if is_host_reachable:
        assert reply.call.output_tokens == 50
