"""An open bug of retries that span the finalization of 0.6.0."""

from tests.fault_simulation.test_cell_outage import (
    end_outage,
    list_ledger_calls,
    start_outage,
    start_request,
)
from tests.fault_simulation.test_finalization import build_request, finalize_fleet, fleet
from tests.known_issues.marks import check_promise, parametrize_trigger

__all__ = ["fleet"]


@parametrize_trigger("has_outage", "a former root that is out gets no probe")
def test_unmarked_retry_joins_a_call_from_before_the_finalization(fleet, has_outage):
    first = start_request(fleet, build_request(output_tokens=400))
    fleet.simulation.run_for(1)
    first.get_loop().kill()
    finalize_fleet(fleet)
    if has_outage:
        start_outage(fleet)
    retry = start_request(fleet, build_request(output_tokens=400))
    fleet.simulation.run_for(10)
    if has_outage:
        end_outage(fleet)
    fleet.simulation.run_until(retry.done, 60, "no reply")
    assert retry.result().status == 200
    call_ids = set(list_ledger_calls(fleet))
    with check_promise():
        assert call_ids == {"warm-up", retry.result().headers["x-call-id"]}
