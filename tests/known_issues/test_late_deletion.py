"""Open bugs in which text stays in the store for longer than the manual states."""

from plas.protocol import calls
from tests.known_issues.marks import check_promise, parametrize_trigger
from tests.scheduler.test_log_purge import run_program
from tests.scheduler.test_lost_data import lose_program

PURGE_DURATION_S = 130


@parametrize_trigger("is_row_lost", "only the program's row names its results")
def test_deletion_removes_the_results_of_a_program(harness, is_row_lost):
    run_program(harness, "p")
    if is_row_lost:
        lose_program(harness)
    assert harness.send(calls.DeleteProgram)[0].status == "deleted"
    harness.advance(PURGE_DURATION_S, harness.host)
    [(result_count,)] = harness.database._connection.execute("SELECT count(*) FROM results")
    with check_promise():
        assert result_count == 0
