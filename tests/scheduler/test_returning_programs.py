"""Programs that one resize takes from a shard, and a later one brings back."""

import pytest

from plas.protocol import calls
from plas.protocol.moves import ExportProgram, ImportProgram, Move, PurgeProgram
from plas.protocol.routing import build_program_key
from tests.scheduler.guarded_shard import patch_slot_guard
from tests.scheduler.shard_harness import GATEWAY_PEER

MOVE = Move(build_program_key("t", "p"), 1, 1, (0, 0), (1, 0))


def send_request(harness, request):
    harness.shard.handle_resize_request(GATEWAY_PEER, request, harness.now)
    harness.commit()
    return harness.replies[request.request_id][-1]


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
    page = send_request(harness, ExportProgram(-1, 0, MOVE, 0, False))

    shard.handle_resize_request(GATEWAY_PEER, PurgeProgram(-2, 0, MOVE), harness.now)
    batches = [harness.take_batch()] if is_pipelined else []
    shard.handle_request(GATEWAY_PEER, calls.GetProgram(-3, 0, "t", "p"), harness.now)
    for batch in (*batches, harness.take_batch(max_in_flight=2)):
        [outcome] = harness.database.commit([batch])
        shard.complete_batch(outcome.reads, harness.now)
    harness.commit()

    if is_imported:
        send_request(harness, ImportProgram(-4, 0, MOVE, page))
        assert harness.get_call("a").text == "answer"
    else:
        assert harness.send(calls.GetCall, "a")[0].code == "program_not_found"


def test_program_with_many_small_calls_moves_in_several_pages(build_harness, monkeypatch):
    patch_slot_guard(monkeypatch)
    harness, call_ids = build_harness(), [f"c{index}" for index in range(1100)]
    for call_id in call_ids:
        harness.submit(call_id)
        harness.host.complete_next(text=call_id)
    pages = [send_request(harness, ExportProgram(-1, 0, MOVE, 0, False))]
    pages.append(send_request(harness, ExportProgram(-1, 0, MOVE, pages[0].call_count, False)))
    assert [page.call_count for page in pages] == [1000, 100]
    send_request(harness, PurgeProgram(-1, 0, MOVE))
    for page in pages:
        send_request(harness, ImportProgram(-1, 0, MOVE, page))
    assert [harness.get_call(call_id).text for call_id in call_ids] == call_ids
