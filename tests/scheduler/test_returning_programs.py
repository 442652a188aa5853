"""Programs that one resize takes from a shard, and a later one brings back."""

import pytest

from plas.protocol import calls
from plas.protocol.moves import ExportProgram, ImportProgram, Move, PurgeProgram
from plas.protocol.routing import build_program_key
from tests.scheduler.guarded_shard import patch_slot_guard
from tests.scheduler.shard_harness import GATEWAY_PEER

MOVE = Move(build_program_key("t", "p"), 1, 1, (0, 0), (1, 0))


@pytest.mark.parametrize("is_pipelined", [False, True])
@pytest.mark.parametrize("is_imported", [False, True])
def test_row_that_was_read_before_its_purge_is_not_served_later(
    build_harness, monkeypatch, is_pipelined, is_imported
):
    patch_slot_guard(monkeypatch)
    harness = build_harness()
    shard = harness.shard
    harness.submit("a")
    harness.host.complete_next(text="answer")
    harness.send(calls.FinishProgram)
    shard.handle_resize_request(GATEWAY_PEER, ExportProgram(-1, 0, MOVE, 0, False), harness.now)
    harness.commit()
    [page] = harness.replies[-1]

    shard.handle_resize_request(GATEWAY_PEER, PurgeProgram(-2, 0, MOVE), harness.now)
    batches = [harness.take_batch()] if is_pipelined else []
    shard.handle_request(GATEWAY_PEER, calls.GetProgram(-3, 0, "t", "p"), harness.now)
    for batch in (*batches, harness.take_batch(max_in_flight=2)):
        [outcome] = harness.database.commit([batch])
        shard.complete_batch(outcome.reads, harness.now)
    harness.commit()

    if is_imported:
        shard.handle_resize_request(GATEWAY_PEER, ImportProgram(-4, 0, MOVE, page), harness.now)
        harness.commit()
        assert harness.get_call("a").text == "answer"
    else:
        assert harness.send(calls.GetCall, "a")[0].code == "program_not_found"
