"""A shard holds a limited size of imported pages while its store does not answer."""

import pytest
from msgspec.structs import replace

from plas.protocol.moves import ImportProgram, Move, ProgramPage
from plas.protocol.routing import build_program_key
from plas.protocol.slots import CellEntry, Resize, build_initial_map
from tests.scheduler.guarded_shard import fail_over_with_map
from tests.scheduler.shard_harness import GATEWAY_PEER

PROMPT = bytes(3 << 20)


@pytest.mark.parametrize(("shard_count", "page_count"), [(8, 3), (64, 1)])
def test_imports_beyond_the_limit_are_repeated_later(harness, shard_count, page_count):
    slot_map = build_initial_map([CellEntry(shard_count)])
    slot_map = replace(slot_map, version=1, resize=Resize(1, slot_map.assignment, slot_map.cells))
    fail_over_with_map(harness, slot_map)
    batches, remaining = harness.record_batches(), list(range(2 * page_count))
    for expected_count in (page_count, 0):
        for index in remaining:
            move = Move(build_program_key("t", f"p{index}"), 1, 1, (1, 0), (0, 0))
            page = ProgramPage(0, 0, "incomplete", 1, {1: PROMPT})
            request = ImportProgram(index, 0, move, page)
            harness.shard.handle_resize_request(GATEWAY_PEER, request, harness.now)
        harness.commit()
        remaining = [i for i in remaining if harness.replies[i][-1].status == "not_ready"]
        assert len(remaining) == expected_count
    assert max(len(batch.prompts) for batch in batches) == page_count * len(PROMPT)
