"""A read of data that the store has lost fails only the requests that need it."""

import pytest

from plas.gateway.errors import convert_error
from plas.protocol import calls
from plas.protocol.engines import Dispatch
from plas.protocol.moves import ExportProgram, Move, ProgramPage
from plas.protocol.routing import build_program_key
from plas.store.interface import ReadProgram, ReadPrompts, ReadResult, ReadResults
from tests.scheduler.guarded_shard import patch_slot_guard
from tests.scheduler.shard_harness import GATEWAY_PEER, Harness


@pytest.fixture
def harness():
    harness = Harness()
    harness.submit("first")
    harness.host.complete_next()
    return harness


def fail_reads(harness, *read_types):
    commit = harness.database.commit

    def commit_with_errors(batches):
        [outcome] = commit(batches)
        for index, read in enumerate(batches[0].reads):
            if isinstance(read, read_types):
                outcome.reads[index] = ReadResult(error="a table has lost a row")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its row names its results")
def test_lost_program_can_be_deleted(harness):
    lose_program(harness)
    assert isinstance(harness.send(calls.DeleteProgram)[0], calls.ProgramState)


BLOCKS_RESIZE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a program's copy cannot record a loss"
)


@pytest.mark.parametrize("failing_reads", [[], pytest.param([ReadResults], marks=BLOCKS_RESIZE)])
def test_resize_exports_a_program_with_or_without_its_result(monkeypatch, failing_reads):
    patch_slot_guard(monkeypatch)
    harness = Harness()
    harness.submit("first")
    harness.host.complete_next()
    fail_reads(harness, *failing_reads)
    move = Move(build_program_key("t", harness.program_id), 1, 1, (0, 0), (1, 0))
    replies = harness.replies[-1] = []
    request = ExportProgram(-1, 0, move, 0, defers_calls=False)
    harness.shard.handle_resize_request(GATEWAY_PEER, request, harness.now)
    harness.commit()
    assert [type(reply) for reply in replies] == [ProgramPage], replies
