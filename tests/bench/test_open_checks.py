"""Open bugs in which `plas check` passes a broken history, or fails a correct one."""

import pytest

from plas.bench.history import Bounds, Failure, Pending, Submitted
from tests.bench.test_checker import BOUND_S, GRANT_US, KEY, Run, build_line, build_result
from tests.scheduler.test_dropped_work import mark_open_bug


@pytest.mark.parametrize(
    "was_rejected",
    [False, pytest.param(True, marks=mark_open_bug("a rejection hides the time of admission"))],
)
def test_long_wait_for_the_first_token_violates_the_bound(was_rejected):
    records = [Bounds(1.0, BOUND_S, GRANT_US), Submitted(2.0, *KEY, "a")]
    if was_rejected:
        records += [Submitted(0.0, *KEY, "a"), Failure(1.0, *KEY, "a", 429)]
    run = Run([*records, build_result(2003.0, "a", 1)], [build_line(2002.0, "a", 2000)])
    assert run.list_failed_checks() == ["P5"]


@pytest.mark.parametrize(
    "engine",
    ["host-1/0", pytest.param("host-0/0", marks=mark_open_bug("its totals have not decreased"))],
)
def test_attempt_that_runs_again_after_its_result_is_a_rerun(engine):
    run = Run()
    run.ledger[2:] = [build_line(6.0, "b", 2000), build_line(57.0, "b", 2000, engine=engine)]
    assert "rerun" in run.list_failed_checks()


@mark_open_bug("the history does not show that `replay --stop-s` has ended during the call")
def test_call_that_is_running_at_the_end_of_the_history_is_no_violation():
    run = Run()
    run.add_call_c(Pending(21.0, *KEY, "c", 5))
    run.ledger.append(build_line(20.5, "c", 500))
    assert run.list_failed_checks() == []
