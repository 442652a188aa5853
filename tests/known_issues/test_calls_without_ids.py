"""Open bugs of calls without an ID, in which both the owner and the gateway fail."""

import pytest

from plas.scheduler.state.abandoned import RETRY_WINDOW_S
from tests.scheduler.shard_harness import Harness
from tests.scheduler.test_retries import submit
from tests.scheduler.test_undelivered_results import submit_after_takeover


@pytest.fixture
def harness():
    harness = Harness()
    yield harness
    harness.database.close()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a new owner takes a paused gateway for a dead one"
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
