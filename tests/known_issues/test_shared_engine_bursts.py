"""An open bug in which programs are rejected beside free slots."""

from tests.balancing.test_fleet import start_fleet
from tests.known_issues.marks import check_promise, parametrize_trigger

__all__ = ["start_fleet"]


@parametrize_trigger("burst_count", "the shards' fractions follow the load every 250 ms", 4, 1)
def test_quiet_shard_admits_a_burst_that_fits_its_shared_engine(start_fleet, burst_count):
    fleet = start_fleet(1, 0, 0, 0)
    fleet.start_calls(fleet.list_program_ids((0, 0), 100, "busy"), output_tokens=3000)
    fleet.run_for(2)
    for index in range(burst_count):
        fleet.start_calls(fleet.list_program_ids((3, 0), 160 // burst_count, f"burst{index}-"))
        fleet.run_for(1)
    with check_promise():
        assert not fleet.statuses[429]
