"""A purge removes deleted programs' text from the store, and no other text."""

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
