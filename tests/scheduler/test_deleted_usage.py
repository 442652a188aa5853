"""The usage of a program that is deleted while a call runs."""

import pytest

from plas.protocol import calls
from plas.protocol.engines import Dispatch, Progress
from tests.scheduler.shard_harness import build_finished


@pytest.mark.parametrize("event", ["report", "attachment", "takeover"])
def test_usage_includes_the_work_that_is_reported_after_the_deletion(harness, event):
    harness.submit("c0")
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.host.report(progress := Progress(0, dispatch.attempt_id, 100, 0, 1, 0, ""))
    harness.send(calls.DeleteProgram)
    if event == "takeover":
        harness.fail_over()
    if event != "report":
        harness.host.attach(progress)
    for _ in range(2):
        harness.host.report(build_finished(dispatch, "aborted", service_us=5000))
    harness.restart()
    assert sum(record.usage.service_us for record in harness.get_usage_records()) == 5000
