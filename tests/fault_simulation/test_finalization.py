"""Calls whose keys a finalization changes, in whole fleets on virtual time."""

import json
import time
from itertools import count

import pytest

from plas.admin.upgrade import finalize_upgrade
from plas.gateway.compatible.programs import canonicalize_opening, derive_root
from plas.protocol.call_keys import CANONICAL_KEY_VERSION
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import (
    CONTROL_ROLES,
    RETRY_HEADERS,
    get_cell,
    list_ledger_calls,
    send_request,
    start_outage,
    start_request,
)
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


@pytest.fixture
def fleet(start_fleet, monkeypatch):
    monkeypatch.setattr("plas.admin.initialize.PROTOCOL_VERSION", CANONICAL_KEY_VERSION - 1)
    fleet = start_fleet(2)
    fleet.gateway_cell = 0
    fleet.run_calls("warm-up")
    return fleet


def finalize_fleet(fleet):
    fleet.run_command(finalize_upgrade(fleet.config, 60, print))
    fleet.simulation.run_for(2)


def build_request(headers=(), output_tokens=8, **fields):
    """The former root of its opening is in cell 1, and the canonical one in cell 0."""
    for index in count():
        messages = [{"role": "user", "content": f"task {index}"}]
        opening = [json.dumps(messages[0]).encode()]
        roots = (derive_root("t", item) for item in (opening, canonicalize_opening(opening)))
        if list(map(get_cell, roots)) == [1, 0]:
            break
    body = {"messages": messages, "simulation": {"output_tokens": output_tokens}, **fields}
    return Request("POST", "/v1/chat/completions", dict(headers), body)


@pytest.mark.parametrize("fields", [{}, {"user": "u"}])
@pytest.mark.parametrize(
    ("headers", "retry_headers"),
    [
        ({}, {}),
        ({}, RETRY_HEADERS),
        ({"x-plas-request-id": "r"}, {}),
        ({"x-session-id": "s"}, RETRY_HEADERS),
        ({"x-program-id": "p"}, RETRY_HEADERS),
    ],
)
def test_retry_joins_a_call_from_before_the_finalization(fleet, headers, retry_headers, fields):
    sent_unix_s = time.time()
    first = start_request(fleet, build_request(headers, 400, **fields))
    fleet.simulation.run_for(1)
    first.get_loop().kill()
    finalize_fleet(fleet)
    response = send_request(fleet, build_request(headers | retry_headers, 400, **fields), 60)
    assert response.body["created"] <= sent_unix_s + 1
    assert set(list_ledger_calls(fleet)) == {"warm-up", response.headers["x-call-id"]}


def test_call_without_an_id_does_not_wait_for_the_cell_of_its_former_root(fleet):
    finalize_fleet(fleet)
    start_outage(fleet)
    assert get_cell(send_request(fleet, build_request()).headers["x-program-id"]) == 0


def test_repeat_does_not_wait_for_the_cell_of_its_former_root(fleet):
    finalize_fleet(fleet)
    request = build_request({"x-call-id": "c"})
    first = send_request(fleet, request)
    start_outage(fleet)
    assert send_request(fleet, request).body == first.body


def test_call_without_an_id_stops_waiting_for_a_cell_that_fails_during_its_probe(fleet):
    finalize_fleet(fleet)
    for spec in fleet.list_specs(1, CONTROL_ROLES):
        fleet.processes[spec.name].pause(60)
    response = send_request(fleet, build_request(), timeout_s=15)
    assert get_cell(response.headers["x-program-id"]) == 0
