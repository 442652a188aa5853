"""Open bugs in which a shard cannot know what has happened to an engine."""

from plas.protocol.engines import Dispatch
from plas.protocol.settings import HOST_TIMEOUT_S
from tests.scheduler import test_engine_absence
from tests.scheduler.test_dropped_work import mark_open_bug

absent_host = test_engine_absence.absent_host


@mark_open_bug("the removal of a server looks like its restart")
def test_overflowing_call_fails_soon_after_the_larger_engine_is_removed(absent_host):
    assert absent_host.harness.get_call("c0").status == "failed"


@mark_open_bug("only the lost host knew how much of its grant it had used")
def test_usage_includes_the_work_of_a_host_that_fails_before_its_first_report(harness):
    harness.submit("c0")
    [_] = harness.host.take_commands(Dispatch)
    other_host = harness.add_host()
    harness.advance(2, harness.host, other_host)
    harness.advance(HOST_TIMEOUT_S + 1, other_host)
    other_host.complete_next(service_us=1000)
    assert harness.get_usage_records()[0].usage.service_us > 1000
