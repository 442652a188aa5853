"""After an undetected rollback of the store, a host can remember another owner of this epoch."""

from msgspec.structs import replace

from plas.protocol.engines import EngineFailed, Progress
from tests.scheduler.shard_harness import build_finished


def test_host_with_a_higher_generation_of_the_same_epoch_gets_calls(harness):
    stale_generation = harness.host.generation = harness.host.generation + 5
    harness.host.attach()
    assert harness.host.generation > stale_generation
    harness.submit("c0")
    harness.host.complete_next()
    assert harness.get_call("c0").status == "completed"


def test_call_does_not_get_the_result_of_the_other_owners_attempt(harness):
    harness.submit("c0")
    dispatch = harness.host.complete_next()
    harness.host.report(EngineFailed(0))
    harness.submit("c1")
    stale_dispatch = replace(dispatch, attempt_id=dispatch.attempt_id + 1)
    harness.host.attach(Progress(0, stale_dispatch.attempt_id, 0, 0, 0, 0, ""))
    harness.host.report(build_finished(stale_dispatch, text="stale"))
    harness.complete_all()
    assert harness.get_call("c1").text == "done"
