"""An open bug in which a stream changes its response ID."""

from tests.fault_simulation.test_restored_responses import (
    count_stream_ids,
    recover_cell,
    start_streams,
)
from tests.known_issues.marks import check_promise, parametrize_trigger


@parametrize_trigger("has_recovery", "a store does not know whether an open call has lost a result")
def test_stream_keeps_its_id_across_a_recovery_of_its_cell(start_fleet, monkeypatch, has_recovery):
    fleet = start_fleet()
    tasks = start_streams(fleet, monkeypatch, 500)
    fleet.simulation.run_for(1)
    if has_recovery:
        recover_cell(fleet, 0)
    id_counts = count_stream_ids(fleet, tasks)
    with check_promise():
        assert id_counts == {1}
