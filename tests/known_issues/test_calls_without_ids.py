"""Open bugs of calls without an ID whose gateway fails."""

import pytest

from plas.scheduler.state.abandoned import RETRY_WINDOW_S
from tests.gateway.test_former_roots import finalize_upgrade
from tests.gateway.test_large_results import start_calls
from tests.http.background import wait_until
from tests.known_issues.marks import check_promise, mark_open_bug
from tests.scheduler.shard_harness import Harness
from tests.scheduler.test_retries import submit
from tests.scheduler.test_undelivered_results import submit_after_takeover


@pytest.fixture
def harness():
    harness = Harness()
    yield harness
    harness.database.close()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a new owner takes an unknown gateway for dead"
)
def test_call_waits_for_a_gateway_that_is_paused_at_a_takeover(harness):
    submit(harness, "first")
    harness.restart()
    harness.advance(RETRY_WINDOW_S + 2, harness.host)
    assert harness.get_call("first").status != "cancelled"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the log does not say whether a result has left"
)
def test_retry_joins_a_result_that_a_failed_owner_has_withheld_from_a_failed_gateway(harness):
    harness.shard.probes.is_enabled = True
    submit(harness, "first")
    harness.host.complete_next()
    harness.restart()
    assert submit_after_takeover(harness, "retry") == "first"


@mark_open_bug("a shard does not learn that a response is still being sent")
def test_shard_keeps_a_result_whose_client_has_not_read_its_end(start_scripted):
    scripted = start_scripted()
    finalize_upgrade(scripted, initial_fleet_version=6)
    start_calls(scripted, 1)
    tick = scripted.gateway.server.tick
    wait_until(lambda: scripted.gateway.server.tick > tick + 1)
    with check_promise():
        assert scripted.owner.has_request()
