"""Open bugs in which a shard cannot know what has happened to an engine."""

from tests.scheduler import test_engine_absence
from tests.scheduler.test_dropped_work import mark_open_bug

absent_host = test_engine_absence.absent_host


@mark_open_bug("the removal of a server looks like its restart")
def test_overflowing_call_fails_soon_after_the_larger_engine_is_removed(absent_host):
    assert absent_host.harness.get_call("c0").status == "failed"
