"""Open bugs in which a shard cannot tell two states of its servers apart in time."""

from contextlib import closing

import pytest

from tests.scheduler.shard_harness import Harness
from tests.scheduler.test_retry_limits import run_with_errors


@pytest.fixture
def harness():
    harness = Harness()
    with closing(harness.database):
        yield harness


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a listing shows an adapter")
def test_base_model_does_not_answer_for_the_first_adapter_of_another_host(harness):
    harness.advance(10, harness.host)
    harness.submit("c0", model_name="sql")
    harness.complete_all()
    harness.add_host(variants=("sql",))
    harness.advance(5, *harness.hosts.values())
    harness.complete_all()
    assert harness.get_call("c0").model == "sql"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the error can be the call's own")
def test_only_call_survives_a_minute_of_errors_that_spare_the_canary(harness):
    harness.submit("c0")
    run_with_errors(harness, 120, lambda _, elapsed_s: elapsed_s < 60)
    assert harness.get_call("c0").status == "completed"
