"""A purge removes deleted programs' text from the store, and no other text."""

import pytest

from plas.protocol import calls
from plas.protocol.moves import PurgeTenantText
from tests.scheduler.shard_harness import GATEWAY_PEER


def purge_log(harness):
    for _ in range(10):
        purge = harness.shard.log_purge
        purge.handle_request(GATEWAY_PEER, PurgeTenantText(-1, 0, "t", 0))
        harness.advance(0.25, harness.host)
        if harness.replies[-1][-1].status == "done":
            return
        purge.first_stored_number = harness.database.purge_log(0)
    raise AssertionError("the purge has not ended")


def test_each_purge_removes_only_the_text_of_deleted_programs(harness):
    harness.submit("c0", content=b"kept text")
    harness.host.complete_next()
    for harness.program_id in ("first", "second"):
        harness.submit("c0", content=b"deleted text")
        harness.host.complete_next()
        harness.send(calls.DeleteProgram)
        assert harness.is_stored(b"deleted text")
        purge_log(harness)
        assert not harness.is_stored(b"deleted text")
    harness.program_id = "p"
    for _ in range(2):
        assert harness.send(calls.GetPrompt, "c0")[0].parts[0].content == b"kept text"
        harness.restart()


def run_program(harness, program_id, is_completed=True):
    harness.program_id = program_id
    harness.submit("c0", content=f"text of {program_id}".encode())
    if is_completed:
        harness.host.complete_next()


@pytest.mark.parametrize("is_takeover", [False, True])
@pytest.mark.parametrize("is_completed", [False, True])
def test_deletions_purge_the_log_once_per_interval(harness, is_completed, is_takeover):
    run_program(harness, "kept")
    run_program(harness, "first")
    harness.send(calls.DeleteProgram)
    harness.advance(1, harness.host)
    assert not harness.is_stored(b"text of first")
    run_program(harness, "second", is_completed)
    harness.send(calls.DeleteProgram)
    harness.advance(30, harness.host)
    assert harness.is_stored(b"text of second")
    if is_takeover:
        harness.restart()
    harness.advance(31, harness.host)
    assert not harness.is_stored(b"text of second")
    harness.restart()
    harness.program_id = "kept"
    assert harness.send(calls.GetPrompt, "c0")[0].parts[0].content == b"text of kept"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a purge runs at most once a minute")
def test_every_deletion_purges_the_log_at_once(harness):
    for program_id in ("first", "second"):
        run_program(harness, program_id)
        harness.send(calls.DeleteProgram)
        harness.advance(1, harness.host)
    assert not harness.is_stored(b"text of second")


def test_deletion_archives_no_prompt_that_is_much_later_than_its_text(harness):
    run_program(harness, "old")
    harness.advance(70, harness.host)
    run_program(harness, "new")
    batches, harness.program_id = harness.record_batches(), "old"
    harness.send(calls.DeleteProgram)
    harness.advance(1, harness.host)
    assert not harness.is_stored(b"text of old")
    assert not any(batch.archived_prompts for batch in batches)
