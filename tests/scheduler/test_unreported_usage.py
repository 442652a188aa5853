"""Usage has all reported work, and an upper bound of the rest."""

import pytest

from plas.protocol import calls
from plas.protocol.engines import Dispatch
from plas.protocol.settings import HOST_TIMEOUT_S
from tests.scheduler.shard_harness import build_finished


def get_service_totals_us(harness):
    usages = [record.usage for record in harness.get_usage_records()]
    return sum(u.service_us for u in usages), sum(u.unreported_service_us for u in usages)


def start_call(harness):
    harness.submit("c0")
    [dispatch] = harness.host.take_commands(Dispatch)
    return dispatch


@pytest.mark.parametrize("takeover_count", [0, 1, 2])
def test_last_work_of_a_deleted_program_counts_once(harness, takeover_count):
    dispatch = start_call(harness)
    report = build_finished(dispatch, service_us=700, outcome="aborted", unconfirmed_service_us=50)
    harness.send(calls.DeleteProgram)
    for _ in range(takeover_count):
        harness.fail_over()
        harness.commit()
    for _ in range(2):  # The host repeats the report until it is acknowledged.
        harness.host.attach(report)
        assert get_service_totals_us(harness) == (700, 50)
        harness.fail_over()


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("has_takeover", [False, True])
def test_ceiling_bounds_the_work_of_a_lost_host(harness, is_deleted, has_takeover):
    dispatch = start_call(harness)
    if is_deleted:
        harness.send(calls.DeleteProgram)
    if has_takeover:
        harness.fail_over()
    harness.advance(HOST_TIMEOUT_S + 1, harness.add_host())
    harness.fail_over()
    assert get_service_totals_us(harness) == (0, dispatch.ceiling_us)


def test_completed_call_has_no_unreported_work(harness):
    harness.host.report(build_finished(start_call(harness), service_us=700))
    assert get_service_totals_us(harness) == (700, 0)
