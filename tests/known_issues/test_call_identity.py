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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a response ID names no output")
def test_follow_up_of_an_output_that_a_restore_has_lost_is_rejected(start_fleet):
    fleet = start_fleet()
    body = {"input": "a", "simulation": {"output_tokens": 500}}
    parent = start_request(fleet, Request("POST", "/v1/responses", {"x-call-id": "c"}, body))
    fleet.simulation.run_for(1)
    backup_path = fleet.back_up(0)
    fleet.simulation.run_until(parent.done, 60, "no reply")
    fleet.stop()
    fleet.restore(0, backup_path)
    fleet.start()
    fleet.expect_no_reply()
    fleet.recover()
    body = {"input": "b", "previous_response_id": parent.result().body["id"], "max_tokens": 4}
    assert get_status(fleet, Request("POST", "/v1/responses", {}, body)) == 400
