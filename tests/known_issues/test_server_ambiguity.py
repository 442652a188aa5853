"""Open bugs in which a shard cannot tell two states of its servers apart in time."""

from contextlib import closing

import pytest

from plas.protocol.engines import Finished
from tests.engine.server_harness import CONTEXT_TOKENS
from tests.engine.virtual_server import VirtualServer
from tests.scheduler.shard_harness import Harness
from tests.scheduler.test_retry_limits import run_with_errors


@pytest.fixture
def harness():
    harness = Harness()
    with closing(harness.database):
        yield harness


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the error can be the call's own")
def test_only_call_survives_a_minute_of_errors_that_spare_the_canary(harness):
    harness.submit("c0")
    run_with_errors(harness, 120, lambda _, elapsed_s: elapsed_s < 60)
    assert harness.get_call("c0").status == "completed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a byte counts as a token")
def test_unstreamed_requests_in_half_of_the_cache_are_charged_no_recompute():
    prompt_tokens = CONTEXT_TOKENS // 9
    with closing(VirtualServer("generic")) as server:
        for attempt_id in range(4):
            server.dispatch_call(attempt_id, "word" * prompt_tokens, max_tokens=10)
        server.answer_request(0)
        [result] = (report for report in server.engine.reports if isinstance(report, Finished))
    assert result.unconfirmed_service_us == 0
