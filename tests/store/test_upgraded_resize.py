"""An upgrade during a resize of release 0.2.0, which moved a program before its redirect rows."""

from contextlib import closing

import msgspec
import pytest

from plas.deploy.policies import create_policy
from plas.gateway.moves import move_program
from plas.protocol.call_keys import compute_call_digest
from plas.protocol.moves import ListPrograms, Move
from plas.protocol.routing import build_program_key
from plas.protocol.slots import Assignment, CellEntry, Resize, SlotMapCache, build_initial_map
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.shard import Shard
from plas.store.interface import Batch, ProgramStatus
from plas.store.sqlite.migration import fill_call_index
from tests.scheduler.shard_harness import GATEWAY_PEER, Harness
from tests.scheduler.test_inferred_programs import submit
from tests.store.writer import EMPTY_RECORD

TARGET_ID, REDIRECT_ID = "root~plas-1", f"root~plas-{compute_call_digest('c1').hex()}"


def store_redirect(harness):
    record = [[]] * 18 + [TARGET_ID]
    state = msgspec.msgpack.encode([record, []])
    batch = Batch(0, harness.shard.epoch, harness.shard.commit_number + 1, record=EMPTY_RECORD)
    batch.programs = [(build_program_key("t", REDIRECT_ID), ProgramStatus.DORMANT, state)]
    harness.database.commit([batch])
    fill_call_index(harness.database._connection)


def take_over_shard(harness, cell, slot_map):
    acquisition = harness.database.acquire_shard(0, harness.shard.epoch, 9)
    guard = SlotGuard((cell, 0), SlotMapCache(slot_map))
    arguments = (harness.settings, harness.limits, 1.0, harness.now, acquisition)
    harness.shard = Shard(0, *arguments, create_policy=create_policy, guard=guard)


@pytest.mark.anyio
@pytest.mark.parametrize("is_purged", [True, False])
async def test_entry_of_a_redirect_row_follows_its_program(is_purged):
    slot_map = build_initial_map([CellEntry(1)])
    slot_map.resize = Resize(1, slot_map.assignment, {1: CellEntry(1)})
    slot_map.assignment = Assignment(slot_map.assignment.boundaries, [(1, 0)])
    harnesses = source, target = Harness(idle_timeout_s=1), Harness(idle_timeout_s=1)

    async def fetch_reply(cell, request):
        harness = harnesses[cell]
        harness.shard.handle_resize_request(GATEWAY_PEER, request, harness.now)
        harness.commit()
        return harness.replies.pop(request.request_id)[-1]

    with closing(source.database), closing(target.database):
        for harness in [target] if is_purged else harnesses:
            harness.program_id = TARGET_ID
            harness.submit("c1")
            harness.host.complete_next(text="the answer")
            harness.advance(2, harness.host)
        store_redirect(source)
        for cell, harness in enumerate(harnesses):
            take_over_shard(harness, cell, slot_map)
        [key] = (await fetch_reply(0, ListPrograms(0, 0, 0, ""))).keys
        assert (await move_program(fetch_reply, Move(key, 1, 0, (0, 0), (1, 0)))).status == "done"
        slot_map.resize = None
        reply = submit(target, REDIRECT_ID, "c1", retry_key=b"")
        assert (reply.program_id, reply.call.text) == (TARGET_ID, "the answer")
