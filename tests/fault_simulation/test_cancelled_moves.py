"""A recovery that ends a move leaves each program whole in one shard, or in none."""

import sqlite3
from contextlib import closing

import pytest

from plas.admin.resize_connection import resize_fleet
from plas.protocol.moves import ImportProgram
from plas.scheduler.log.exported_programs import ExportedPrograms
from plas.scheduler.pools.runnable_calls import RunnableCalls
from plas.scheduler.resize import exports
from plas.scheduler.resize.cancelled_moves import CancelledMoves
from plas.scheduler.resize.imports import Importer
from plas.scheduler.state.usage import UsageTotals
from plas.store.interface import ProgramStatus
from tests.fault_simulation.test_recovery_witnesses import interrupt_resize
from tests.fault_simulation.test_resize_continuity import (
    interrupt_resize_at_its_sweep,
    read_calls,
)
from tests.fault_simulation.test_stale_stores import (
    PROGRAM_IDS,
    SeparateRolesFleet,
    start_fleet,
)

__all__ = ["start_fleet"]


def count_rows(fleet, cell, table, condition="TRUE"):
    with closing(sqlite3.connect(fleet.get_store_path(cell) / "store.sqlite")) as connection:
        return connection.execute(f"SELECT count(*) FROM {table} WHERE {condition}").fetchone()[0]


def cancel_move_of_queued_calls(fleet, monkeypatch):
    """Return the results of all programs. Each has the open call `queued`."""
    results = fleet.run_calls()
    with monkeypatch.context() as patches:
        patches.setattr(RunnableCalls, "_is_suspended", lambda *_: True)
        fleet.send_requests("PUT", "/calls/queued?wait_s=0")
        interrupt_resize_at_its_sweep(fleet, monkeypatch, ImportProgram)
    assert count_rows(fleet, 0, "programs", f"status = {ProgramStatus.DORMANT:d}")
    fleet.stop(1)
    fleet.gateway_cell = 0
    fleet.recover(lost_cells=[1])
    return results


def test_returned_calls_run_without_a_request(start_fleet, monkeypatch):
    fleet = start_fleet(1, SeparateRolesFleet)
    results = cancel_move_of_queued_calls(fleet, monkeypatch)
    fleet.simulation.run_for(30)
    assert count_rows(fleet, 0, "results") == 2 * len(results)


def test_request_resumes_a_program_that_an_earlier_release_has_exported(start_fleet, monkeypatch):
    monkeypatch.setattr(ExportedPrograms, "set_lookup_keys", lambda *_: None)
    fleet = start_fleet(1, SeparateRolesFleet)
    cancel_move_of_queued_calls(fleet, monkeypatch)
    texts = fleet.send_requests("GET", "/calls/queued?wait_s=60")
    assert {type(text) for text in texts.values()} == {str}


@pytest.mark.parametrize("is_finished", [False, True])
def test_program_whose_open_call_an_earlier_release_has_dropped_keeps_its_results(
    start_fleet, monkeypatch, is_finished
):
    fleet = start_fleet(1, SeparateRolesFleet)
    with monkeypatch.context() as patches:
        patches.setattr(CancelledMoves, "undo_move", lambda *_: False)
        results = cancel_move_of_queued_calls(fleet, monkeypatch)
        assert 404 in fleet.send_requests("GET", "/calls/queued").values()
        new_results = fleet.run_calls("new")
        if is_finished:
            fleet.send_requests("POST", "/finish")
    fleet.stop(0, ["scheduler"])
    fleet.start(0, ["scheduler"])
    for shard_count in (1, 2):
        fleet.resize(1, shard_count)
        assert (fleet.run_calls(), fleet.run_calls("new")) == (results, new_results)


@pytest.mark.parametrize("cleanup", ["request", "resize"])
def test_target_drops_the_pages_of_a_program_that_its_source_has_lost(
    start_fleet, monkeypatch, cleanup
):
    monkeypatch.setattr(exports, "PAGE_CALL_COUNT", 1)
    fleet = start_fleet(1, SeparateRolesFleet)
    backup_path = fleet.back_up(0)
    fleet.run_calls("c0")
    fleet.run_calls("c1")
    interrupt_resize(fleet, [0, 1], "_finish_resize")
    import_program = Importer.import_program
    with monkeypatch.context() as patches:
        patches.setattr(
            Importer,
            "import_program",
            lambda self, peer, request, now: (
                request.page.offset or import_program(self, peer, request, now)
            ),
        )
        requests = fleet.start_requests("GET", "/calls/c0")
        fleet.simulation.run_for(2)
        requests.get_loop().kill()
        fleet.stop()
    assert count_rows(fleet, 1, "results") == len(PROGRAM_IDS)
    fleet.restore(0, backup_path)
    fleet.start()
    fleet.recover()
    if cleanup == "request":
        assert set(fleet.send_requests("DELETE", "").values()) == {404}
    else:
        fleet.run_command(resize_fleet(fleet.config))
    for table in ("programs", "results", "archived_prompts"):
        assert count_rows(fleet, 1, table) == 0


def test_removed_shard_bounds_the_work_that_its_host_has_not_reported(start_fleet, monkeypatch):
    fleet = start_fleet(1, SeparateRolesFleet)
    fleet.send_requests("PUT", "/calls/long?wait_s=0", tokens=100_000)
    interrupt_resize(fleet, [0, 1], "_finish_resize")
    monkeypatch.setattr(UsageTotals, "add_last_report", lambda *_: None)  # As if it were late.
    fleet.send_requests("DELETE", "")
    fleet.run_command(resize_fleet(fleet.config))
    [usage] = read_calls(fleet, ["/v1/usage"])
    assert usage["tenants"][0]["unreported_service_us"] > 0
