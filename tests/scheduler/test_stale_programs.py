"""A restored shard keeps no row of a program that belongs to another shard."""

import pytest

from plas.protocol import calls
from plas.protocol.moves import PurgeStalePrograms
from plas.protocol.slots import CellEntry, build_initial_map
from plas.protocol.usage import GetUsage
from plas.store.interface import ProgramStatus
from tests.scheduler.guarded_shard import fail_over_with_map
from tests.scheduler.shard_harness import GATEWAY_PEER


@pytest.fixture
def harness(build_harness):
    """Its store has one finished program, whose slot another cell owns."""
    harness = build_harness()
    harness.submit("c0")
    harness.complete_all()
    harness.send(calls.FinishProgram)
    slot_map = build_initial_map([CellEntry(1), CellEntry(1)])
    slot_map.assignment.shards[0] = (1, 0)
    fail_over_with_map(harness, slot_map)
    harness.commit()
    assert list_statuses(harness) == [ProgramStatus.DORMANT]
    return harness


def list_statuses(harness):
    return [status for (status,) in harness.database._execute("SELECT status FROM programs")]


def start_batch(harness):
    [outcome] = harness.database.commit([harness.take_batch(max_in_flight=6)])
    return outcome.reads


def purge_for_resize(harness, map_version):
    harness.shard._guard.slot_maps.current.version = map_version
    for _ in range(5):
        request = PurgeStalePrograms(-1, 0, map_version)
        harness.shard.handle_resize_request(GATEWAY_PEER, request, harness.now)
        harness.commit()
    assert harness.replies[-1][-1].status == "done"


def test_expiry_that_overlaps_the_purge_leaves_no_tombstone(harness):
    shard, now = harness.shard, harness.now
    shard.purge_stale_programs()
    shard.complete_batch(start_batch(harness), now)
    stale_rows = start_batch(harness)
    shard.expire_programs(retention_s=-1)
    expired_rows = start_batch(harness)
    shard.complete_batch(stale_rows, now)
    shard.handle_usage_request(GATEWAY_PEER, GetUsage(-1, 0), now)  # It needs a commit.
    reads_after_drop = start_batch(harness)
    shard.complete_batch(expired_rows, now)
    shard.complete_batch(reads_after_drop, now)
    harness.commit()
    assert list_statuses(harness) == []


def test_expiry_drops_a_stale_row_that_would_fill_its_page(harness):
    harness.shard.expire_programs(retention_s=-1)
    harness.commit()
    assert list_statuses(harness) == []


def test_each_resize_checks_the_stored_programs_again(harness):
    [row] = harness.database._execute("SELECT * FROM programs")
    purge_for_resize(harness, 1)
    harness.database._execute("INSERT INTO programs VALUES (?, ?, ?, ?, ?, ?)", row)
    purge_for_resize(harness, 5)
    assert list_statuses(harness) == []
