"""With retention, only the IDs that clients have chosen stay in the store."""

import pytest
from msgspec.structs import replace

from plas.gateway.identifiers import generate_call_id
from plas.protocol import calls
from plas.protocol.moves import ExportProgram, ImportProgram, Move, ProgramPage, PurgeProgram
from plas.protocol.routing import build_program_key
from plas.protocol.slots import CellEntry, Resize, build_initial_map, plan_assignment
from plas.scheduler.log.compaction import LogLimits
from plas.scheduler.retention import EXPIRY_BATCH_SIZE
from plas.store.interface import ProgramStatus
from tests.scheduler.guarded_shard import fail_over_with_map, patch_slot_guard
from tests.scheduler.test_retention import RETENTION_S, advance_with_retention
from tests.scheduler.test_returning_programs import MOVE, send_request

PURGE_S = int(LogLimits().purge_interval_s) + 5


def advance_with_purges(harness, duration_s):
    for _ in range(duration_s):
        advance_with_retention(harness, 1)
        harness.shard.log_purge.first_stored_number = harness.database.purge_log(0)


def count_rows(harness):
    tables = ("programs", "call_index", "results", "archived_prompts")
    execute = harness.database._execute
    return [execute(f"SELECT count(*) FROM {table}").fetchone()[0] for table in tables]


def run_generated_call(harness):
    call_id = generate_call_id()
    replies = harness.submit(
        call_id, is_inferred=True, retry_key=call_id.encode(), wait=calls.Wait.ADMISSION_AND_FINAL
    )
    harness.host.complete_next()
    assert replies[-1].call.status == "completed"
    return call_id


def run_chosen_call(harness, call_id):
    harness.submit(call_id, is_inferred=True, request_hash=b"hash")
    harness.host.complete_next()


def resubmit_call(harness, call_id):
    """Return the error's code. The request names another program of the same root."""
    harness.program_id = "p~plas-other"
    return harness.submit(call_id, is_inferred=True, request_hash=b"hash")[0].code


@pytest.mark.parametrize("idle_timeout_s", [1000, 1])
@pytest.mark.parametrize("has_takeover", [False, True])
def test_rows_of_generated_call_ids_expire(build_harness, idle_timeout_s, has_takeover):
    harness = build_harness(idle_timeout_s=idle_timeout_s)
    call_ids = [run_generated_call(harness) for _ in range(3)]
    advance_with_purges(harness, 2 * RETENTION_S - 1)
    reply_row_count = int(idle_timeout_s < RETENTION_S)
    assert count_rows(harness) == [1, 3 + reply_row_count, 0, 0]
    assert resubmit_call(harness, call_ids[0]) == "program_deleted"
    if has_takeover:
        harness.restart()
    advance_with_purges(harness, RETENTION_S)
    assert count_rows(harness) == [0, 0, 0, 0]
    assert resubmit_call(harness, call_ids[0]) == "program_deleted"
    harness.program_id = "p"
    assert harness.send(calls.GetProgram)[0].code == "program_not_found"
    run_generated_call(harness)
    harness.restart()
    assert harness.send(calls.GetProgram)[0].call_count == 1


@pytest.mark.parametrize("generated_count", [0, 3])
def test_chosen_call_id_never_expires(harness, generated_count):
    run_chosen_call(harness, "c0")
    for _ in range(generated_count):
        run_generated_call(harness)
    advance_with_purges(harness, 5 * RETENTION_S)
    assert count_rows(harness) == [1, 1, 0, 0]
    assert resubmit_call(harness, "c0") == "program_deleted"


def test_chosen_program_id_never_expires(harness):
    harness.submit(generate_call_id(), retry_key=b"key", wait=calls.Wait.ADMISSION_AND_FINAL)
    harness.host.complete_next()
    advance_with_purges(harness, 5 * RETENTION_S)
    assert harness.submit("c0")[0].code == "program_deleted"


def test_chosen_id_of_an_open_call_outlasts_the_deletion_of_its_program(harness):
    run_generated_call(harness)
    harness.submit("open", is_inferred=True, request_hash=b"hash")
    harness.send(calls.DeleteProgram)
    advance_with_purges(harness, 5 * RETENTION_S)
    assert count_rows(harness) == [1, 1, 0, 0]
    assert resubmit_call(harness, "open") == "program_deleted"


def test_tombstone_stays_while_the_log_has_its_text(harness):
    for harness.program_id in ("first", "second"):  # The second purge waits for its interval.
        call_id = run_generated_call(harness)
        harness.send(calls.DeleteProgram)
        advance_with_purges(harness, 2)
    advance_with_purges(harness, 2 * RETENTION_S)
    assert harness.is_stored(call_id.encode())
    assert count_rows(harness)[0] == 1
    advance_with_purges(harness, PURGE_S)
    assert count_rows(harness)[0] == 0


def test_expiry_of_a_tombstone_does_not_shorten_the_log(harness):
    run_generated_call(harness)
    harness.send(calls.DeleteProgram)
    advance_with_purges(harness, 5)
    required_number = harness.shard.log_purge.required_number
    advance_with_purges(harness, 2 * PURGE_S)
    assert count_rows(harness)[0] == 0
    assert harness.shard.log_purge.required_number == required_number


def test_tombstone_expires_after_its_move(build_harness, monkeypatch):
    patch_slot_guard(monkeypatch)
    source, target = build_harness(), build_harness()
    guard = target.shard._guard
    guard.is_stale.return_value = guard.is_moving.return_value = False
    run_generated_call(source)
    source.send(calls.DeleteProgram)
    page = send_request(source, ExportProgram(-1, 0, MOVE, 0, False))
    send_request(target, ImportProgram(-1, 0, MOVE, page))
    guard.is_moving.return_value = True
    advance_with_purges(target, 3 * RETENTION_S)
    assert count_rows(target) == [1, 1, 0, 0]
    guard.is_moving.return_value = False
    advance_with_purges(target, RETENTION_S + 2)
    assert count_rows(target) == [0, 0, 0, 0]


def test_retention_continues_in_the_slots_that_a_resize_does_not_move(harness):
    initial_map, cells = build_initial_map([CellEntry(1)]), {0: CellEntry(1), 1: CellEntry(1)}
    target = plan_assignment(initial_map.assignment, {(0, 0): 1.0, (1, 0): 9.0})
    slot_map = replace(initial_map, version=1, cells=cells, assignment=target)
    slot_map.resize = Resize(1, initial_map.assignment, cells, target, 1.0)
    keys = [build_program_key("t", f"p{index}") for index in range(2 * EXPIRY_BATCH_SIZE)]
    moving_keys = [key for key in keys if slot_map.locate_key(key) != (0, 0)]
    for key in sorted(keys, key=moving_keys.__contains__, reverse=True):  # These fill a read.
        harness.program_id = key.partition("\x1f")[2]
        harness.submit("c0")
        harness.host.complete_next()
        harness.send(calls.FinishProgram)
    fail_over_with_map(harness, slot_map)
    harness.host.attach()
    advance_with_retention(harness, RETENTION_S + 2)
    statuses = dict(harness.database._execute("SELECT key, status FROM programs"))
    assert statuses == dict.fromkeys(keys, ProgramStatus.DELETED) | dict.fromkeys(
        moving_keys, ProgramStatus.DORMANT
    )
    move = Move(moving_keys[0], 1, 1, (0, 0), (1, 0))
    assert len(send_request(harness, ExportProgram(-1, 0, move, 0, False)).results) == 1
    assert send_request(harness, PurgeProgram(-2, 0, move)).status == "done"


def test_moved_program_is_deleted_only_after_the_purge_of_its_source(build_harness):
    initial_map, cells = build_initial_map([CellEntry(1)]), {0: CellEntry(1), 1: CellEntry(1)}
    source = plan_assignment(initial_map.assignment, {(1, 0): 1.0})
    resize = Resize(1, source, cells, initial_map.assignment, 1.0)
    harness = build_harness()
    harness.submit("c0")
    harness.host.complete_next()
    fail_over_with_map(harness, replace(initial_map, version=1, cells=cells, resize=resize))
    harness.host.attach()
    advance_with_retention(harness, 2 * RETENTION_S)
    assert harness.get_call("c0").status == "completed"
    [reply] = harness.send(calls.DeleteProgram)
    assert reply.move.purges_source
    send_request(harness, ImportProgram(-1, 0, reply.move, ProgramPage(0, 0, "absent")))
    advance_with_retention(harness, 2)
    assert harness.send(calls.GetCall, "c0")[0].code == "program_deleted"
