"""Open bugs in the comparison of a request with a stored call."""

import pytest

from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import send_request, start_request
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


def get_status(fleet, request):
    task = start_request(fleet, request)
    fleet.simulation.run_until(task.done, 60, "no reply")
    return task.result().status


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a history is hashed as bytes")
def test_repeat_can_differ_in_an_ignored_field_of_a_message(start_fleet):
    def build_request(**fields):
        messages = [{"role": "user", "content": [{"type": "text", "text": "a", **fields}]}]
        body = {"messages": messages, "max_tokens": 4}
        return Request("POST", "/v1/chat/completions", {"x-call-id": "c"}, body)

    fleet = start_fleet()
    send_request(fleet, build_request())
    assert get_status(fleet, build_request(cache_control={"type": "ephemeral"})) == 200
