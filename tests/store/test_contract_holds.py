"""What `Store` promises about stops and holds, on both back ends."""

import pytest

from plas.store.interface import (
    CommitStatus,
    Outcome,
    ProgramStatus,
    ReadProgram,
    SchedulerRow,
    SlotMapRow,
    Store,
    StoredProgram,
    StorePermanentError,
    StoreUnavailableError,
)
from tests.store import test_contract
from tests.store.servers import LAYOUT
from tests.store.writer import build_batch

pytestmark = pytest.mark.anyio
store = test_contract.store


async def expect_rejected_writes(store: Store, error_type: type[Exception], message: str) -> None:
    for operation in (
        store.open(LAYOUT),
        store.commit([build_batch(1)]),
        store.send_heartbeat(SchedulerRow("s", 1, "h:1", False)),
        store.acquire_shard(0, 1, 1),
        store.exchange_slot_map(1, b"map", 1),
    ):
        with pytest.raises(error_type, match=message):
            await operation


async def test_stop_rejects_every_write_until_a_recovery(store: Store) -> None:
    await store.set_stop_reason("stopped by the test", 0)
    await expect_rejected_writes(store, StorePermanentError, "stopped by the test")
    await store.hold(6)
    assert await store.release(6, SlotMapRow(), 0)
    assert (await store.read_state()).stop_reason == "stopped by the test"
    await store.hold(7)
    assert await store.release(7, SlotMapRow(8, b"recovered", 9), 8)
    await store.set_stop_reason("delayed", 0)
    for recovery_version, status in ((0, CommitStatus.FENCED), (8, CommitStatus.COMMITTED)):
        batch = build_batch(1, epoch=3, recovery_version=recovery_version)
        assert await store.commit([batch]) == [Outcome(status)]
    assert await store.exchange_slot_map(0, b"", 1) == b"recovered"
    await store.raise_epochs(5000)
    membership = await store.send_heartbeat(SchedulerRow("s", 1, "h:1", False))
    assert (membership.map_version, membership.recovery_version) == (8, 8)
    assert [row.epoch for row in membership.shards] == [5000] * 9


async def test_hold_delays_every_write_and_its_release_fences_the_owner(store: Store) -> None:
    await store.hold(7)
    await expect_rejected_writes(store, StoreUnavailableError, "plas recover")
    assert await store.release(7, SlotMapRow(8, b"fitted", 1), 0)
    assert await store.commit([build_batch(1)]) == [Outcome(CommitStatus.FENCED)]
    state = await store.read_state()
    assert (state.slot_map, state.is_held, state.membership.recovery_version) == (b"fitted", 0, 0)


async def test_held_store_lists_its_keys_and_takes_missing_tombstones(store: Store) -> None:
    programs = [("b", ProgramStatus.DORMANT, b"state"), ("d\x1eé", ProgramStatus.LIVE, b"")]
    await store.commit([build_batch(1, programs=programs)])
    await store.hold(7)
    for hold_version, states in ((5, {"a": b"delayed"}), (7, {"b": b"other", "c": b"record"})) * 2:
        await store.add_tombstones(hold_version, 0, states)
    assert await store.read_program_keys(0, "", 2) == ["b", "c"]
    assert await store.read_program_keys(0, "c", 2) == ["d\x1eé"]
    assert await store.read_program_keys(1, "", 2) == []
    await store.release(7, SlotMapRow(8, b"fitted", 1), 0)
    await store.add_tombstones(7, 0, {"a": b"delayed"})
    await store.acquire_shard(0, 2, 1)
    [outcome] = await store.commit([build_batch(2, epoch=3, reads=list(map(ReadProgram, "abc")))])
    assert [result.programs for result in outcome.reads] == [
        [],
        [StoredProgram(*programs[0])],
        [StoredProgram("c", ProgramStatus.DELETED, b"record")],
    ]


async def test_serving_store_takes_tombstones_that_name_no_hold(store: Store) -> None:
    await store.add_tombstones(0, 0, {"a": b"record"})
    [outcome] = await store.commit([build_batch(1, reads=[ReadProgram("a")])])
    assert outcome.reads[0].programs == [StoredProgram("a", ProgramStatus.DELETED, b"record")]
    await store.hold(7)
    await store.add_tombstones(0, 0, {"b": b"delayed"})
    assert await store.read_program_keys(0, "", 2) == ["a"]


async def test_delayed_hold_or_release_has_no_effect(store: Store) -> None:
    for hold_version in (5, 7, 5):
        await store.hold(hold_version)
    assert not await store.release(5, SlotMapRow(20, b"delayed", 1), 20)
    assert (await store.read_state()).is_held
    assert await store.release(7, SlotMapRow(9, b"fitted", 1), 9)
    state = await store.read_state()
    for hold_version in (7, 8):
        await store.hold(hold_version)
    assert await store.release(7, SlotMapRow(9, b"fitted", 1), 9)
    assert await store.read_state() == state
