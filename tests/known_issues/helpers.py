"""Requests to a simulated fleet whose status a test asserts itself."""

from tests.fault_simulation.test_cell_outage import start_request


def fetch_response(fleet, request):
    task = start_request(fleet, request)
    fleet.simulation.run_until(task.done, 120, "no reply")
    return task.result()
