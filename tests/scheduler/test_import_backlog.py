"""A shard holds a limited size of imported pages while its store does not answer."""

import pytest
from msgspec.structs import replace

from plas.protocol.moves import ImportProgram, Move, ProgramPage
from plas.protocol.routing import build_program_key
from plas.protocol.slots import CellEntry, Resize, build_initial_map
from plas.store.interface import ReadProgram
from tests.scheduler.guarded_shard import fail_over_with_map
from tests.scheduler.shard_harness import GATEWAY_PEER
from tests.scheduler.test_lost_data import fail_reads

PROMPT = bytes(3 << 20)


def start_resize(harness, shard_count):
    slot_map = build_initial_map([CellEntry(shard_count)])
    slot_map = replace(slot_map, version=1, resize=Resize(1, slot_map.assignment, slot_map.cells))
    fail_over_with_map(harness, slot_map)


def import_pages(harness, indexes):
    """Return the indexes of the programs whose pages must be repeated."""
    for index in indexes:
        move = Move(build_program_key("t", f"p{index}"), 1, 1, (1, 0), (0, 0))
        page = ProgramPage(0, 0, "incomplete", 1, {1: PROMPT})
        request = ImportProgram(index, 0, move, page)
        harness.shard.handle_resize_request(GATEWAY_PEER, request, harness.now)
    harness.commit()
    return [index for index in indexes if harness.replies[index][-1].status == "not_ready"]


@pytest.mark.parametrize(("shard_count", "page_count"), [(8, 3), (64, 1)])
def test_imports_beyond_the_limit_are_repeated_later(harness, shard_count, page_count):
    start_resize(harness, shard_count)
    batches, remaining = harness.record_batches(), list(range(2 * page_count))
    for expected_count in (page_count, 0):
        remaining = import_pages(harness, remaining)
        assert len(remaining) == expected_count
        assert sum(len(batch.prompts) for batch in batches) == page_count * len(PROMPT)
        batches.clear()


@pytest.mark.parametrize("next_index", [0, 1])
def test_failed_read_blocks_no_later_import(harness, next_index):
    start_resize(harness, 64)
    fail_reads(harness, ReadProgram)
    assert import_pages(harness, [0]) == [0]
    del harness.database.commit
    assert import_pages(harness, [next_index]) == []


def test_move_advances_beside_others_that_start_again(harness):
    start_resize(harness, 1)
    move = Move(build_program_key("t", "p"), 1, 1, (1, 0), (0, 0))
    for offset in range(4):
        request_ids = range(10 * offset, 10 * offset + 4)
        for request_id, page_offset in zip(request_ids, (0, offset // 2, offset, 0), strict=True):
            page = ProgramPage(0, page_offset, "incomplete", 1, {page_offset + 1: b"text"})
            request = ImportProgram(request_id, 0, move, page)
            harness.shard.handle_resize_request(GATEWAY_PEER, request, harness.now)
        harness.commit()
        assert max(harness.replies[index][-1].offset for index in request_ids) == offset + 1
