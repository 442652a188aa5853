"""A response ID names one output, although a restore can run its call again."""

import json
from functools import partial

import pytest

from plas.admin import resize_connection
from plas.admin.resize import Coordinator
from plas.gateway.compatible.responses_chain import decode_parent
from tests.fault_simulation.fleet import http_client
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import start_request
from tests.fault_simulation.test_stale_stores import PROGRAM_IDS, start_fleet

__all__ = ["start_fleet"]

STREAM_PROGRAM_IDS = PROGRAM_IDS[:6]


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


def test_id_of_a_lost_cell_does_not_name_the_output_of_an_intact_cell(start_fleet):
    fleet = start_fleet(2)
    requests = [build_request(f"c{index}") for index in range(8)]
    responses = [fetch_reply(fleet, request).body for request in requests]
    fleet.stop(1)
    fleet.gateway_cell = 0
    fleet.recover(lost_cells=[1])
    statuses = [list_statuses(fleet, response) for response in responses]
    assert set(map(tuple, statuses)) == {(200,) * 4, (400, 400, 400, 404)}
    for request, response, expected in zip(requests, responses, statuses, strict=True):
        assert list_statuses(fleet, fetch_reply(fleet, request).body) == [200] * 4
        assert list_statuses(fleet, response) == expected


def list_stream_ids(content):
    """Replace `join_chat_stream`: return status 200 and the distinct response IDs."""
    events = [json.loads(line[6:]) for line in content.splitlines() if line.startswith(b"data: {")]
    assert events[-1]["type"] == "response.completed"
    return 200, {event["response"]["id"] for event in events if "response" in event}


def start_streams(fleet, monkeypatch, output_tokens):
    monkeypatch.setattr(http_client, "join_chat_stream", list_stream_ids)
    body = {"input": "a", "stream": True, "simulation": {"output_tokens": output_tokens}}
    headers = [{"x-program-id": key, "x-stainless-timeout": "20"} for key in STREAM_PROGRAM_IDS]
    return [start_request(fleet, Request("POST", "/v1/responses", item, body)) for item in headers]


def count_stream_ids(fleet, tasks):
    fleet.simulation.run_until(lambda: all(task.done() for task in tasks), 60, "no reply")
    return {len(task.result().body) for task in tasks}


def recover_cell(fleet, cell):
    backup_path = fleet.back_up(cell)
    fleet.stop(cell, ["scheduler", "store"])
    fleet.restore(cell, backup_path)
    fleet.start(cell, ["store"])
    fleet.recover()
    fleet.simulation.run_for(5)


def test_stream_keeps_its_id_if_it_moves_from_a_recovered_cell(start_fleet, monkeypatch):
    fleet = start_fleet(2)
    fleet.gateway_cell = 0
    recover_cell(fleet, 1)
    fleet.send_requests("PUT", "/calls/long?wait_s=0", STREAM_PROGRAM_IDS, tokens=30_000)
    monkeypatch.setattr(resize_connection, "Coordinator", partial(Coordinator, attempt_timeout_s=0))
    fleet.start_resize(1, 1, 1)
    fleet.simulation.run_for(20)  # Further calls of these programs now wait for their move.
    tasks = start_streams(fleet, monkeypatch, 4)
    fleet.simulation.run_for(12)  # A stream without output starts after half of its timeout.
    assert not all(task.done() for task in tasks)
    for key in STREAM_PROGRAM_IDS:
        fetch_reply(fleet, Request("POST", f"/v1/programs/{key}/calls/long/cancel"))
    assert count_stream_ids(fleet, tasks) == {1}
