"""What other nodes remember of a store reveals its rollback, unless an operator has restored it."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from plas.protocol.wire import ShardPosition
from plas.runtime.config import CellSettings, ClusterConfig
from plas.scheduler.server.slot_maps import StoredSlotMap
from plas.store.interface import (
    CommitStatus,
    Outcome,
    SchedulerRow,
    SlotMapRow,
    StorePermanentError,
    StoreUnavailableError,
)
from plas.store.rollback import RollbackDetector
from plas.store.sqlite.recovery import record_restore
from tests.store.memory_store import MemoryStore
from tests.store.servers import LAYOUT
from tests.store.writer import build_batch

pytestmark = pytest.mark.anyio

SCHEDULER = SchedulerRow("s", 9, "h:1", False)


class AsyncStore:
    def __init__(self, database):
        self.database = database

    def __getattr__(self, name):
        async def call_database(*arguments):
            return getattr(self.database, name)(*arguments)

        return call_database


@pytest.fixture
def database():
    """Shard 0 has epoch 1 and commit 2."""
    with closing(MemoryStore()) as database:
        database.open(LAYOUT)
        database.acquire_shard(0, 0, 1)
        for number in (1, 2):
            database.commit([build_batch(number)])
        yield database


def recover_store(database, version):
    database.hold(version)
    database.release(version, SlotMapRow(), version)


@pytest.fixture
def detector(database):
    return RollbackDetector(AsyncStore(database))


@pytest.mark.parametrize("position", [(0, 0, 1, 3), (0, 0, 2, 2), (99, 0, 1, 0), (0, 5, 1, 3)])
async def test_later_position_stops_the_cell_once(database, detector, position):
    detector.report_position(ShardPosition(*position))
    with pytest.raises(StorePermanentError, match="lost acknowledged commit"):
        await detector.send_heartbeat(SCHEDULER)
    with pytest.raises(StorePermanentError, match="lost acknowledged commit"):
        database.check_writable()
    recover_store(database, 9)
    successor = RollbackDetector(AsyncStore(database))
    successor.report_position(ShardPosition(*position))
    assert (await successor.send_heartbeat(SCHEDULER)).shards[0].epoch > position[2]


@pytest.mark.parametrize("epoch", [1, 2])
async def test_position_that_arrives_after_the_acquisition_stops_the_next_commit(detector, epoch):
    await detector.send_heartbeat(SCHEDULER)
    await detector.acquire_shard(0, 1, 9)
    await detector.commit([build_batch(3, epoch=2)])
    for position in ((1, 2), (2, 3)):
        detector.report_position(ShardPosition(0, 0, *position))
    await detector.commit([build_batch(4, epoch=2)])
    detector.report_position(ShardPosition(0, 0, epoch, 3 if epoch == 1 else 5))
    with pytest.raises(StorePermanentError, match="lost acknowledged commit"):
        await detector.commit([build_batch(5, epoch=2)])


async def test_position_of_a_successor_stops_nothing(database, detector):
    await detector.acquire_shard(0, 1, 9)
    database.acquire_shard(0, 2, 10)
    database.commit([build_batch(3, epoch=3)])
    detector.report_position(ShardPosition(0, 0, 3, 3))
    assert (await detector.send_heartbeat(SCHEDULER)).shards[0].epoch == 3


async def test_restored_store_gets_an_epoch_above_those_from_before_the_restore(database, detector):
    record_restore(database._connection, 1000)
    with pytest.raises(StoreUnavailableError, match="restored backup"):
        database.check_writable()
    recover_store(database, 1001)
    detector.report_position(ShardPosition(0, 0, 7000, 500))
    for _ in range(2):
        assert (await detector.send_heartbeat(SCHEDULER)).shards[0].epoch == 7001
    detector.report_position(ShardPosition(0, 1001, 7001, 3))
    with pytest.raises(StorePermanentError, match="lost acknowledged commit 3"):
        await detector.send_heartbeat(SCHEDULER)


async def test_store_from_before_a_recovery_stops(detector):
    detector.report_position(ShardPosition(0, 5, 1, 1))
    with pytest.raises(StorePermanentError, match="lost acknowledged commit"):
        await detector.send_heartbeat(SCHEDULER)


async def test_recovery_fences_an_owner_whose_epoch_is_repeated(database, detector):
    await detector.acquire_shard(0, 1, 9)
    database._execute("UPDATE shards SET epoch = 0")  # As in a backup.
    recover_store(database, 5)
    for epoch in (0, 1):
        database.acquire_shard(0, epoch, 10)
    assert await detector.commit([build_batch(3, epoch=2)]) == [Outcome(CommitStatus.FENCED)]


async def test_running_scheduler_does_not_give_its_map_to_an_emptied_store(database):
    store, config = AsyncStore(database), ClusterConfig([CellSettings()])
    slot_maps = StoredSlotMap(RollbackDetector(store), 0, config, lambda: None)
    slot_maps.offer(replace(slot_maps.current, version=1))
    await slot_maps.store_offer()
    with closing(MemoryStore()) as store.database:
        store.database.open(LAYOUT)
        with pytest.raises(StorePermanentError, match="lost version 1 of the slot map"):
            await slot_maps.synchronize()
        state = store.database.read_state()
    assert state.stop_reason and not state.membership.is_initialized()
