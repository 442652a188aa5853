"""The text of a deleted response leaves a whole fleet, and its program carries on."""

import sqlite3
from contextlib import closing

import pytest

from tests.fault_simulation.fleet.erasure import ModelErasureScenario, ServerErasureScenario
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.models import MAIN_ALIAS
from tests.fault_simulation.test_model_fleet import ModelFleet
from tests.fault_simulation.test_session_programs import (
    build_call,
    list_names,
    run_call,
    send_request,
)
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


def is_stored(fleet, text, cells):
    for cell in cells:
        with closing(sqlite3.connect(fleet.get_store_path(cell) / "store.sqlite")) as connection:
            if any(text.encode().hex().upper() in line for line in connection.iterdump()):
                return True
    return False


def test_program_with_an_erased_response_moves_and_continues(start_fleet):
    fleet, program_ids = start_fleet(), [*list_names("p", 0)[:2], *list_names("p", 1)[:2]]

    def create_response(program_id, text, **fields):
        return run_call(fleet, "responses", text, None, program_id, f"{text}-text", **fields).body

    kept = {program_id: create_response(program_id, "kept") for program_id in program_ids}
    for program_id in program_ids:
        deleted = create_response(
            program_id, "private", previous_response_id=kept[program_id]["id"]
        )
        assert is_stored(fleet, "private-text", [0])
        assert (
            send_request(fleet, Request("DELETE", f"/v1/responses/{deleted['id']}")).status == 200
        )
    fleet.simulation.run_for(130)
    assert not is_stored(fleet, "private-text", [0])
    fleet.resize(2)
    assert is_stored(fleet, "kept-text", [1]) and not is_stored(fleet, "private-text", [0, 1])
    for program_id, first in kept.items():
        assert create_response(program_id, "kept") == first
        follow_up = create_response(program_id, "next", previous_response_id=first["id"])
        assert follow_up["usage"]["input_tokens"] > first["usage"]["total_tokens"]
        repeat = build_call("responses", "private", None, program_id)
        assert send_request(fleet, repeat).status == 410


def test_follow_up_of_a_deleted_response_is_not_reported_as_a_deleted_call(start_fleet):
    """Under an alias, the gateway looks for the call in each model before it reports an error."""
    fleet = start_fleet(fleet_type=ModelFleet)
    response_id = run_call(fleet, "responses", "first", None, None, model=MAIN_ALIAS).body["id"]
    assert send_request(fleet, Request("DELETE", f"/v1/responses/{response_id}")).status == 200
    for model in ("small", MAIN_ALIAS):
        fields = {"model": model, "previous_response_id": response_id}
        reply = send_request(fleet, build_call("responses", "second", None, None, **fields))
        assert (reply.status, reply.error_code) == (400, "previous_response_not_found"), model


@pytest.mark.parametrize("scenario_type", [ModelErasureScenario, ServerErasureScenario])
def test_erasure_spares_the_remaining_calls_under_seeded_faults(scenario_type):
    assert scenario_type(1).run()["erased_response"] > 0
