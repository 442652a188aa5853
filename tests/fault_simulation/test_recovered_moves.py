"""A recovery leaves intact cells and their programs whole, whatever a resize was doing."""

import sqlite3
from contextlib import closing
from unittest.mock import patch

import pytest

from plas.admin.resize_connection import resize_fleet
from plas.admin.stores import FleetStores
from plas.deploy.data_directory import CellSize
from plas.scheduler.log.compaction import Compaction
from tests.fault_simulation.test_recovery import STATEFUL_ROLES, select_results
from tests.fault_simulation.test_recovery_witnesses import interrupt_resize
from tests.fault_simulation.test_resize_continuity import read_calls
from tests.fault_simulation.test_stale_stores import SeparateRolesFleet, start_fleet

__all__ = ["start_fleet"]


def interrupt_recovery(fleet):
    """End `plas recover` once it has held the stores."""
    with (
        patch.object(FleetStores, "release_stores", side_effect=InterruptedError),
        pytest.raises(InterruptedError),
    ):
        fleet.recover()


@pytest.mark.parametrize("interruption_count", [0, 2])
def test_intact_source_keeps_its_running_calls(start_fleet, interruption_count):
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
    for _ in range(interruption_count):
        interrupt_recovery(fleet)
    fleet.recover()
    calls = read_calls(fleet, [f"/v1/programs/{key}/calls/long?wait_s=60" for key in program_ids])
    assert {(call["status"], call["attempt_count"]) for call in calls} == {("completed", 1)}


def test_cell_that_did_not_serve_before_an_interrupted_recovery_counts_as_outdated(start_fleet):
    fleet = start_fleet(2, SeparateRolesFleet)
    fleet.stop(0, ["scheduler"])
    interrupt_recovery(fleet)
    interrupt_recovery(fleet)
    assert "cell 0: an interrupted command has left the store held" in fleet.recover()


def count_results(fleet, cell):
    with closing(sqlite3.connect(fleet.get_store_path(cell) / "store.sqlite")) as connection:
        return connection.execute("SELECT count(*) FROM results").fetchone()[0]


def test_given_up_cell_is_added_again_without_its_rows(start_fleet):
    fleet = start_fleet(2, SeparateRolesFleet)
    fleet.run_calls()
    assert count_results(fleet, 1)
    fleet.stop(1)
    fleet.recover(lost_cells=[1])
    fleet.start(1, ["store"])
    fleet.recover()
    fleet.start()
    for shard_count in (0, 1):  # The first resize discards the log.
        fleet.apply_sizes([CellSize("sqlite", 1, 1, 1), CellSize("sqlite", shard_count, 1, 1)])
        fleet.run_command(resize_fleet(fleet.config))
    fleet.send_requests("DELETE", "")
    assert count_results(fleet, 0) == count_results(fleet, 1) == 0


def test_backup_has_no_text_of_deleted_programs_whose_slots_are_returning(start_fleet, monkeypatch):
    monkeypatch.setattr(Compaction, "start_purge_if_due", lambda *_: None)  # As within its minute.
    fleet = start_fleet()
    fleet.run_calls("private")
    fleet.resize(2)
    fleet.send_requests("DELETE", "")
    interrupt_resize(fleet, [1, 0], "_finish_resize")
    assert b"/calls/private" not in (fleet.back_up(0) / "store.sqlite").read_bytes()
