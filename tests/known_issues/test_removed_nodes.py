"""Open bugs in which `plas status` misjudges a node that the file does not list."""

import signal

from tests.fault_simulation.test_missing_nodes import list_problems, start_node
from tests.known_issues.marks import check_promise, parametrize_trigger


@parametrize_trigger("has_outage", "a scheduler announces its exit through the store")
def test_unlisted_scheduler_that_gets_sigterm_is_not_missing(start_fleet, has_outage):
    fleet, options = start_fleet(), ["--listen", "127.0.0.1:19999", "--name", "unlisted"]
    process = start_node(fleet, "scheduler", "unlisted", *options)
    if has_outage:
        fleet.stop(0, ["store"])
    fleet.simulation.run_for(1)
    process.send_signal(signal.SIGTERM)
    fleet.simulation.run_until(process.main_task.done, 200, "no exit")
    fleet.start()
    fleet.simulation.run_for(120)
    problems = list_problems(fleet)
    with check_promise():
        assert problems == []


@parametrize_trigger("has_restart", "a crash is only in the schedulers' memory")
def test_unlisted_gateway_that_has_crashed_stays_missing(start_fleet, has_restart):
    fleet = start_fleet()
    start_node(fleet, "gateway", "unlisted", "--listen", "127.0.0.1:19999").kill()
    fleet.simulation.run_for(60)
    if has_restart:
        fleet.stop(0, ["scheduler"])
        fleet.start()
    fleet.simulation.run_for(60)
    problems = list_problems(fleet)
    with check_promise():
        assert problems == ["1 of the gateways of cell 0"]
