"""The scheduler's driver during an outage of the store."""

import asyncio
from contextlib import closing

import pytest

from plas.bench.baselines.registry import create_policy
from plas.protocol import calls
from plas.protocol.engines import Sampling
from plas.protocol.segments import pack_segment
from plas.runtime.config import CellSettings, ClusterConfig
from plas.scheduler import server as server_module
from plas.scheduler.server import SchedulerServer, choose_commit_interval_s
from plas.store.interface import Layout, StoreUnavailableError
from tests.store.memory_store import MemoryStore
from tests.store.servers import wait_until


class InterruptedStore:
    def __init__(self, database):
        self.database = database
        self.is_available = False

    async def commit(self, batches):
        if not self.is_available:
            raise StoreUnavailableError("injected outage")
        return self.database.commit(batches)


class RecordingConnection:
    def __init__(self):
        self.error_codes = {}

    def send(self, message):
        if isinstance(message, calls.Reply):
            self.error_codes[message.request_id] = getattr(message, "code", None)

    def flush(self):
        pass


def build_submit(request_id):
    fields = ("call", 1, pack_segment(1, 100), bytes(10_000), Sampling(8))
    return calls.Submit(request_id, 0, "tenant", f"p{request_id}", *fields)


async def submit_during_outage(database):
    cell = CellSettings(store="sqlite://127.0.0.1:1", schedulers=["127.0.0.1:2"])
    store, connection = InterruptedStore(database), RecordingConnection()
    server = SchedulerServer(
        ClusterConfig(cells=[cell], shard_count=1), "scheduler", store, create_policy
    )
    server.add_shard(0, database.acquire_shard(0, 0, 1))
    server.accept_connection(connection)
    commits = asyncio.create_task(server.run_commits())
    for request_id in range(100):
        server.receive_messages(connection, [build_submit(request_id)])
        await asyncio.sleep(0)
    # One request is in the commit in flight, and ten fill the backlog.
    assert connection.error_codes == dict.fromkeys(range(11, 100), "scheduler_overloaded")
    store.is_available = True
    await wait_until(lambda: len(connection.error_codes) == 100)
    server.receive_messages(connection, [build_submit(100)])
    await wait_until(lambda: 100 in connection.error_codes)
    assert list(connection.error_codes.values()).count("scheduler_overloaded") == 89
    commits.cancel()


def test_backlog_is_limited_until_the_store_returns(monkeypatch):
    monkeypatch.setattr(server_module, "MAX_BACKLOG_BYTES", 100_000)
    with closing(MemoryStore()) as database:
        database.open(Layout(0, 1, 1))
        asyncio.run(submit_during_outage(database))


@pytest.mark.parametrize(
    ("messages_per_s", "shard_count", "expected_s"),
    [(100, 8, 0.0), (4000, 1, 0.003), (4000, 2, 0.006), (4000, 8, 0.010)],
)
def test_commit_interval_grows_with_the_shard_count(messages_per_s, shard_count, expected_s):
    assert choose_commit_interval_s(messages_per_s, shard_count) == expected_s
