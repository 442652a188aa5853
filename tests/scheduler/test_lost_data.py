"""A read of data that the store has lost fails only the requests that need it."""

import pytest

from plas.gateway.errors import convert_error
from plas.protocol import calls
from plas.protocol.engines import Dispatch
from plas.protocol.moves import ExportProgram, ImportProgram, Move, PurgeProgram
from plas.protocol.routing import build_program_key
from plas.store.interface import ProgramStatus, ReadProgram, ReadPrompts, ReadResult, ReadResults
from tests.scheduler.guarded_shard import patch_slot_guard
from tests.scheduler.shard_harness import GATEWAY_PEER, Harness
from tests.scheduler.test_retention import RETENTION_S, advance_with_retention


@pytest.fixture
def harness():
    harness = Harness()
    harness.submit("first")
    harness.host.complete_next()
    return harness


def fail_reads(harness, *read_types, is_lost=lambda _read: True, **fields):
    commit = harness.database.commit

    def commit_with_errors(batches):
        [outcome] = commit(batches)
        for index, read in enumerate(batches[0].reads):
            if isinstance(read, read_types) and is_lost(read):
                outcome.reads[index] = ReadResult(error="a table has lost a row", **fields)
        return [outcome]

    harness.database.commit = commit_with_errors


def lose_program(harness):
    harness.send(calls.FinishProgram)
    harness.advance(10, harness.host)
    harness.restart()
    fail_reads(harness, ReadProgram)


def test_program_with_a_lost_result_continues_and_can_be_deleted(harness):
    fail_reads(harness, ReadResults)
    for [reply] in (harness.send(calls.GetCall, "first"), harness.submit("first")):
        assert (reply.code, convert_error(reply, 1.0).status) == ("data_lost", 500)
    harness.submit("second", body_hash=2)
    assert harness.host.complete_next().call_id == "second"
    assert harness.send(calls.DeleteProgram)[0].status == "deleted"


def test_call_of_a_lost_program_does_not_run_again(harness):
    lose_program(harness)
    assert [reply.code for reply in harness.submit("first")] == ["data_lost"]
    assert harness.host.take_commands(Dispatch) == []


def test_running_call_with_a_lost_prompt_is_cancelled(harness):
    harness.submit("second", body_hash=2, parent="first")
    fail_reads(harness, ReadPrompts, ReadResults)
    [error] = harness.send(calls.GetPrompt, "second")
    del harness.database.commit
    call = harness.get_call("second")
    assert (error.code, call.status, call.error) == ("data_lost", "cancelled", error.message)


def test_lost_program_can_be_deleted(harness):
    lose_program(harness)
    assert harness.send(calls.DeleteProgram)[0].status == "deleted"
    del harness.database.commit
    harness.restart()
    assert [reply.code for reply in harness.submit("first")] == ["program_deleted"]


def test_lost_program_gets_a_row_that_records_the_loss(harness):
    lose_program(harness)
    batches = harness.record_batches()
    harness.send(calls.GetProgram)
    rows = [row for batch in batches for row in batch.programs]
    assert rows == [(get_key(harness), ProgramStatus.DORMANT, b"")]
    del harness.database.commit
    harness.restart()
    assert [reply.code for reply in harness.submit("first")] == ["data_lost"]


def test_program_on_an_invalid_page_is_not_replaced(source):
    source.send(calls.FinishProgram)
    source.restart()
    fail_reads(source, ReadProgram, is_page_invalid=True)
    batches = source.record_batches()
    assert [reply.code for reply in source.send(calls.DeleteProgram)] == ["data_lost"]
    assert send_resize_request(source, ExportProgram, 0, defers_calls=False).status == "not_ready"
    assert not any(batch.programs for batch in batches)


def test_lost_program_expires(harness):
    lose_program(harness)
    harness.send(calls.GetProgram)
    del harness.database.commit
    harness.restart()
    assert [reply.code for reply in harness.submit("first")] == ["data_lost"]
    advance_with_retention(harness, 2 * RETENTION_S)
    assert [reply.code for reply in harness.submit("first")] == ["program_deleted"]


def get_key(harness):
    return build_program_key("t", harness.program_id)


def send_resize_request(harness, request_type, *fields, **named_fields):
    move = Move(get_key(harness), 1, 1, (0, 0), (1, 0))
    replies = harness.replies[-1] = []
    request = request_type(-1, 0, move, *fields, **named_fields)
    harness.shard.handle_resize_request(GATEWAY_PEER, request, harness.now)
    harness.commit()
    [reply] = replies
    return reply


def move_program(source):
    """Return the harness of the target shard."""
    target = Harness()
    target.program_id = source.program_id
    page = send_resize_request(source, ExportProgram, 0, defers_calls=False)
    assert send_resize_request(target, ImportProgram, page).status == "done"
    assert send_resize_request(source, PurgeProgram).status == "done"
    return target


@pytest.fixture
def source(monkeypatch):
    patch_slot_guard(monkeypatch)
    harness = Harness()
    for body_hash, call_id in enumerate(("first", "second")):
        harness.submit(call_id, body_hash=body_hash + 1)
        harness.host.complete_next()
    return harness


@pytest.mark.parametrize("move_count", [1, 2])
def test_moved_program_keeps_its_intact_result_and_reports_the_lost_one(source, move_count):
    batches = source.record_batches()
    expected = source.get_call("second")
    source.get_call("first")
    [lost_id] = next(b.reads for b in reversed(batches) if b.reads)[0].result_ids
    fail_reads(source, ReadResults, is_lost=lambda read: lost_id in read.result_ids)
    for _ in range(move_count):
        source = move_program(source)
    assert [reply.code for reply in source.submit("first")] == ["data_lost"]
    assert source.get_call("second") == expected
    assert source.send(calls.DeleteProgram)[0].status == "deleted"


@pytest.mark.parametrize("move_count", [1, 2])
def test_moved_program_reports_its_lost_prompt(source, move_count):
    fail_reads(source, ReadPrompts, is_lost=lambda read: 1 in [r[1] for r in read.references])
    for _ in range(move_count):
        source = move_program(source)
    assert [reply.code for reply in source.send(calls.GetPrompt, "first")] == ["data_lost"]
    assert isinstance(source.send(calls.GetPrompt, "second")[0], calls.Prompt)


@pytest.mark.parametrize("move_count", [1, 2])
def test_moved_program_reports_its_lost_row(source, move_count):
    lose_program(source)
    for _ in range(move_count):
        source = move_program(source)
    assert [reply.code for reply in source.submit("first")] == ["data_lost"]
    assert source.host.take_commands(Dispatch) == []
    assert source.send(calls.DeleteProgram)[0].status == "deleted"
