"""A read of data that the store has lost fails only the requests that need it."""

import pytest

from plas.gateway.errors import convert_error
from plas.protocol import calls
from plas.protocol.engines import Dispatch
from plas.store.interface import ReadProgram, ReadPrompts, ReadResult, ReadResults
from tests.scheduler.shard_harness import Harness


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
