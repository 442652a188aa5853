"""Open bugs in which a rollback or a recovery loses results, or runs a call again."""

from contextlib import suppress
from unittest.mock import patch

import pytest

from plas.admin.stores import FleetStores
from plas.store.interface import StorePermanentError
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_witness import roll_back_cell
from tests.fault_simulation.test_recovered_moves import interrupt_resize, read_calls
from tests.fault_simulation.test_recovery import STATEFUL_ROLES, select_results
from tests.fault_simulation.test_recovery_witnesses import recover_with_stale_file
from tests.fault_simulation.test_session_programs import (
    OTHER_SESSION,
    PROGRAM_PATH,
    SESSION,
    read_program,
    run_call,
    send_request,
)
from tests.fault_simulation.test_stale_stores import (
    PROGRAM_IDS,
    RecordingFleet,
    SeparateRolesFleet,
)
from tests.known_issues.marks import check_promise, parametrize_trigger


@parametrize_trigger("prefix", "a program keeps only the missed cell's results", "new-", "")
def test_return_of_a_missed_cell_keeps_the_results_stored_meanwhile(start_fleet, prefix):
    fleet, program_ids = start_fleet(), [prefix + key for key in PROGRAM_IDS]
    recover_with_stale_file(fleet, None)
    fleet.start(0)
    fleet.gateway_cell = 0
    results = fleet.run_calls("new", program_ids)
    assert {type(text) for text in results.values()} == {str}
    fleet.start(1, ["store"])
    fleet.recover()
    fleet.start()
    stored_results = fleet.send_requests("GET", "/calls/new", program_ids)
    with check_promise():
        assert stored_results == results


@parametrize_trigger("started_cell", "only the previous cell is a witness", None, 1)
def test_rolled_back_cell_is_not_served(start_fleet, started_cell):
    """With a `started_cell` of None, every cell starts."""
    fleet = start_fleet(2, RecordingFleet)
    roll_back_cell(fleet, 1)
    program_ids = list(select_results(dict.fromkeys(PROGRAM_IDS), fleet.read_slot_map(1), 1))
    fleet.gateway_cell = 1
    fleet.start(started_cell)
    results = {}
    with suppress(StorePermanentError):
        results = fleet.send_requests("GET", "/calls/c0", program_ids)
    with check_promise():
        assert 404 not in results.values()


@parametrize_trigger("later_session", "a record forwards to one session", OTHER_SESSION, SESSION)
def test_one_deletion_removes_a_program_after_an_undone_restore(start_fleet, later_session):
    fleet = start_fleet(2, SeparateRolesFleet)
    backup_paths = [fleet.back_up(c).rename(fleet.data_directory / f"old-{c}") for c in (0, 1)]
    run_call(fleet, "native", session=OTHER_SESSION)
    fleet.stop()
    original = fleet.back_up(0)
    for cell, path in enumerate(backup_paths):
        fleet.restore(cell, path)
    fleet.start()
    fleet.recover()
    run_call(fleet, "native", session=later_session)
    fleet.stop()
    fleet.replace_store(0, original)
    fleet.start(None, ["store"])
    fleet.recover()
    fleet.start()
    assert send_request(fleet, Request("DELETE", PROGRAM_PATH)).status == 200
    status = read_program(fleet, later_session).status
    with check_promise():
        assert status == 410


@parametrize_trigger("has_released_store", "a held store equals its own earlier snapshot")
def test_repeat_of_an_interrupted_recovery_reruns_no_call(start_fleet, has_released_store):
    fleet = start_fleet(2, SeparateRolesFleet)
    results = fleet.run_calls()
    fleet.resize(2)
    program_ids = list(select_results(results, fleet.read_slot_map(0), 0))
    fleet.send_requests("PUT", "/calls/long?wait_s=0", program_ids, tokens=3000)
    interrupt_resize(fleet, [0, 1], "_finish_resize")
    backup_path = fleet.back_up(1)
    fleet.stop(1, STATEFUL_ROLES)
    fleet.restore(1, backup_path)
    fleet.start(1, STATEFUL_ROLES)
    release_stores = FleetStores.release_stores

    async def release_restored_store(stores, hold_version, slot_map, recovery_versions):
        if 1 in recovery_versions:
            if has_released_store:
                await release_stores(stores, hold_version, slot_map, {1: recovery_versions[1]})
            raise InterruptedError

    with (
        patch.object(FleetStores, "release_stores", release_restored_store),
        pytest.raises(InterruptedError),
    ):
        fleet.recover()
    fleet.recover()
    calls = read_calls(fleet, [f"/v1/programs/{key}/calls/long?wait_s=60" for key in program_ids])
    assert {call["status"] for call in calls} == {"completed"}
    with check_promise():
        assert {call["attempt_count"] for call in calls} == {1}
