"""Backups that are restored during a later resize, in whole fleets on virtual time."""

import asyncio

import pytest

from plas.admin import claims
from plas.admin.backup.sets import check_backup_set
from plas.admin.recovery_plan import Loss
from plas.admin.resize_connection import resize_fleet
from plas.deploy.data_directory import CellSize
from plas.gateway.moves import move_program
from plas.gateway.stalled_resize import STALL_TIMEOUT_S
from plas.protocol.moves import ExportProgram, Move, MoveOutcome, ProgramPage
from plas.runtime.config import ConfigError
from plas.scheduler.shard import Shard
from tests.fault_simulation.test_recovery import STATEFUL_ROLES, expect_results, select_results
from tests.fault_simulation.test_recovery_witnesses import interrupt_resize
from tests.fault_simulation.test_resize_continuity import continue_conversations, read_calls
from tests.fault_simulation.test_stale_stores import PROGRAM_IDS, SeparateRolesFleet, start_fleet

__all__ = ["start_fleet"]

SHARD_COUNTS = [
    pytest.param([1], [2], [0, 1], id="split"),
    pytest.param([2], [1], [0, 1], id="merge"),
    pytest.param([1], [0, 1], [0, 0, 1], id="other-cell"),
    pytest.param([1], [2, 1], [1, 0, 2], id="partial"),
]


def complete_resize(fleet, shard_counts):
    fleet.apply_sizes([CellSize("sqlite", count, 1, count) for count in shard_counts])
    fleet.run_command(resize_fleet(fleet.config))


def restore_cells(fleet, backup_paths):
    for cell, path in enumerate(backup_paths):
        fleet.stop(cell, STATEFUL_ROLES)
        fleet.restore(cell, path)
        fleet.start(cell, ["store"])


def restore_backups_of_an_earlier_resize(fleet, initial, first, second):
    """Return the results by call ID. Only the last cell of the shard counts `second` is intact."""
    complete_resize(fleet, initial)
    results = {"c0": fleet.run_calls()}
    interrupt_resize(fleet, first, "_finish_resize")
    results["c1"] = fleet.run_calls("c1", PROGRAM_IDS[::2])  # Their sources keep an outdated copy.
    backup_paths = [fleet.back_up(cell) for cell in range(len(first))]
    check_backup_set(backup_paths, fleet.config)
    fleet.run_command(resize_fleet(fleet.config))
    interrupt_resize(fleet, second, "_finish_resize")
    later_results = fleet.run_calls("c2", PROGRAM_IDS[::3])
    intact_cell = len(second) - 1
    results["c2"] = select_results(later_results, fleet.read_slot_map(intact_cell), intact_cell)
    restore_cells(fleet, backup_paths)
    return results


@pytest.mark.parametrize("reads_first", [False, True])
@pytest.mark.parametrize(("initial", "first", "second"), SHARD_COUNTS)
def test_later_move_reads_the_latest_copy_in_any_backup(
    start_fleet, initial, first, second, reads_first
):
    fleet = start_fleet(1, SeparateRolesFleet)
    results = restore_backups_of_an_earlier_resize(fleet, initial, first, second)
    fleet.recover(Loss.RESTORE)
    for call_id in results if reads_first else ():
        expect_results(fleet, results[call_id], call_id)
    fleet.run_command(resize_fleet(fleet.config))
    for call_id, expected in results.items():
        expect_results(fleet, expected, call_id)
    [usage] = read_calls(fleet, ["/v1/usage"])
    assert usage["tenants"][0]["call_count"] == sum(map(len, results.values()))


def test_deletion_purges_every_source(start_fleet):
    fleet = start_fleet(1, SeparateRolesFleet)
    restore_backups_of_an_earlier_resize(fleet, [1], [2], [0, 1])
    fleet.recover(Loss.RESTORE)
    fleet.send_requests("DELETE", "")
    assert not fleet.list_stored_ids(0)


def test_recovery_names_the_loss_before_finalization(start_fleet, monkeypatch):
    monkeypatch.setattr(claims, "EARLIER_SOURCES_VERSION", 1000)
    fleet = start_fleet(1, SeparateRolesFleet)
    restore_backups_of_an_earlier_resize(fleet, [1], [2], [0, 1])
    with pytest.raises(ConfigError, match="cell 0 has programs in 50% of the slots that a later"):
        fleet.recover(Loss.RESTORE)


@pytest.mark.parametrize("is_stalled", [False, True])
def test_stale_copy_does_not_replace_the_program_of_an_intact_source(
    start_fleet, monkeypatch, is_stalled
):
    monkeypatch.setattr(Shard, "purge_stale_programs", lambda _: None)  # As if it were slow.
    fleet = start_fleet(1, SeparateRolesFleet)
    fleet.run_calls()
    backup_path = fleet.back_up(0)
    complete_resize(fleet, [1, 1])
    results = select_results(fleet.run_calls("c1"), fleet.read_slot_map(1), 1)
    fleet.send_requests("PUT", "/calls/long?wait_s=0", list(results), tokens=3000)
    interrupt_resize(fleet, [0, 0, 1], "_finish_resize")
    restore_cells(fleet, [backup_path])
    fleet.recover()
    fleet.simulation.run_for(3 * STALL_TIMEOUT_S * is_stalled)  # Gateways then move the programs.
    fleet.run_command(resize_fleet(fleet.config))
    expect_results(fleet, results, "c1")


def test_backup_from_before_a_move_does_not_replace_that_of_its_source(start_fleet):
    fleet = start_fleet(1, SeparateRolesFleet)
    fleet.run_calls()
    backup_paths = [fleet.back_up(0)]
    complete_resize(fleet, [1, 1])
    results = select_results(fleet.run_calls("c1"), fleet.read_slot_map(1), 1)
    interrupt_resize(fleet, [1, 0], "_finish_resize")
    backup_paths.append(fleet.back_up(1))
    fleet.run_command(resize_fleet(fleet.config))
    interrupt_resize(fleet, [0, 0, 1], "_finish_resize")
    restore_cells(fleet, backup_paths)
    fleet.recover()
    fleet.run_command(resize_fleet(fleet.config))
    expect_results(fleet, results, "c1")


def test_follow_up_continues_the_program_of_a_further_source(start_fleet):
    fleet = start_fleet(1, SeparateRolesFleet)
    conversations = [[{"role": "user", "content": f"topic {key}"}] for key in PROGRAM_IDS]
    program_ids = continue_conversations(fleet, conversations)
    interrupt_resize(fleet, [2], "_finish_resize")
    backup_path = fleet.back_up(0)
    complete_resize(fleet, [2])
    interrupt_resize(fleet, [0, 1], "_finish_resize")
    restore_cells(fleet, [backup_path])
    fleet.recover()
    assert continue_conversations(fleet, conversations) == program_ids


def test_alias_of_a_further_source_moves_the_latest_copy_first():
    later_source, further_source, exports = (0, 1), (0, 0), []

    async def fetch(cell, request):
        if not isinstance(request, ExportProgram):
            return MoveOutcome(0, "done")
        if request.move.alias:
            return MoveOutcome(0, "aliased", key="aliased")
        exports.append((request.move.key, (cell, request.shard)))
        return ProgramPage(0, 0, "stored")

    move = Move("new", 1, 1, further_source, (1, 0), alias=b"reply")
    assert asyncio.run(move_program(fetch, move, later_sources=[later_source])).status == "done"
    assert exports == [
        ("aliased", later_source),
        ("aliased", further_source),
        ("new", further_source),
    ]
