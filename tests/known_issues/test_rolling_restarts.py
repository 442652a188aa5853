"""Open bugs of restarts and upgrades."""

from tests.fault_simulation.test_cell_outage import Conversation, start_request
from tests.known_issues.marks import check_promise, parametrize_trigger


@parametrize_trigger(
    "has_takeover", "the new owner takes the paused gateway for one that has exited"
)
def test_call_without_an_id_survives_a_pause_of_its_gateway(start_fleet, has_takeover):
    fleet = start_fleet()
    ports = fleet.list_gateway_ports()
    fleet.list_gateway_ports = lambda: ports[:1]
    task = start_request(fleet, Conversation("reply", "a").build_request(tokens=12_000))
    fleet.simulation.run_for(2)
    fleet.list_processes("gateway")[0].pause(75)
    if has_takeover:
        fleet.stop(0, ["scheduler"])
        fleet.start()
    fleet.simulation.run_until(task.done, 300, "no reply")
    with check_promise():
        assert task.result().status == 200, task.result().body
