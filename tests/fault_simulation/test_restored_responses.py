"""A response ID names one output, although a restore can run its call again."""

import pytest

from plas.gateway.compatible.responses_chain import decode_parent
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import start_request
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


def fetch_reply(fleet, request):
    task = start_request(fleet, request)
    fleet.simulation.run_until(task.done, 60, "no reply")
    return task.result()


def build_request(call_id):
    body = {"input": call_id, "simulation": {"output_tokens": 500}}
    return Request("POST", "/v1/responses", {"x-call-id": call_id}, body)


def list_statuses(fleet, response):
    """Return the status of each kind of request that uses the output of `response`."""
    follow_up = {"input": "b", "previous_response_id": response["id"], "max_output_tokens": 4}
    reference = {"type": "item_reference", "id": response["output"][0]["id"]}
    items = [{"role": "user", "content": "a"}, reference, {"role": "user", "content": "b"}]
    requests = [
        Request("POST", "/v1/responses", {}, follow_up),
        Request("POST", "/v1/responses", {}, follow_up | {"instructions": "new"}),
        Request("POST", "/v1/responses", {}, {"input": items, "max_output_tokens": 4}),
        Request("GET", f"/v1/responses/{response['id']}", {}, None),
    ]
    return [fetch_reply(fleet, request).status for request in requests]


@pytest.mark.parametrize("is_open_at_backup", [False, True])
def test_only_the_id_of_the_stored_output_can_be_continued(start_fleet, is_open_at_backup):
    fleet = start_fleet()
    retained = fetch_reply(fleet, build_request("retained")).body
    if is_open_at_backup:
        start_request(fleet, build_request("lost"))
        fleet.simulation.run_for(1)
    backup_path = fleet.back_up(0)
    lost = fetch_reply(fleet, build_request("lost")).body
    fleet.stop()
    fleet.restore(0, backup_path)
    fleet.start()
    fleet.recover()
    assert list_statuses(fleet, lost) == [400, 400, 400, 404]
    repeated = fetch_reply(fleet, build_request("lost")).body
    assert list_statuses(fleet, lost) == [400, 400, 400, 404]
    assert list_statuses(fleet, repeated) == list_statuses(fleet, retained) == [200] * 4
    fleet.stop()
    fleet.start(None, ["store"])
    fleet.recover()  # It raises the recovery version again, and loses nothing.
    fleet.start()
    assert fetch_reply(fleet, build_request("lost")).body == repeated
    assert fetch_reply(fleet, build_request("retained")).body == retained
    assert list_statuses(fleet, repeated) == [200] * 4


def test_added_cell_gives_no_other_response_ids(start_fleet):
    """Otherwise a stream would lose the ID of its first event if its call moves there."""
    fleet = start_fleet()
    fleet.resize(2)
    response_ids = [fetch_reply(fleet, build_request(f"c{index}")).body["id"] for index in range(8)]
    assert {decode_parent(text).recovery_version for text in response_ids} == {0}
