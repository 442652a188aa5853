"""The connections of a SQLite store's client. A lease is not renewed while commits fail."""

import asyncio
import threading

import pytest

from plas.protocol.rpc import Credentials
from plas.store.interface import CommitStatus, SchedulerRow, StoreUnavailableError
from plas.store.sqlite import server
from plas.store.sqlite.client import SqliteClient
from plas.store.sqlite.database import SqliteDatabase
from plas.store.sqlite.messages import Commit, Request, SendHeartbeat
from plas.store.sqlite.server import serve_sqlite
from tests.store.servers import HOST, LAYOUT
from tests.store.writer import build_batch, open_and_acquire, retry_until_available

pytestmark = pytest.mark.anyio
CREDENTIALS = Credentials("secret", "layout")
SCHEDULER = SchedulerRow("a", 1, f"{HOST}:1", False)


async def test_heartbeats_fail_with_a_repeated_commit(tmp_path):
    async with serve_sqlite(tmp_path, f"{HOST}:0", CREDENTIALS, LAYOUT) as listener:
        store = SqliteClient(f"{HOST}:{listener.sockets[0].getsockname()[1]}", CREDENTIALS)
        try:
            await open_and_acquire(store)
            await retry_until_available(lambda: store.send_heartbeat(SCHEDULER))
            listener.close()
            store._data_channel.close()
            with pytest.raises(StoreUnavailableError):
                await store.commit([build_batch(1)])
            with pytest.raises(StoreUnavailableError):
                await store.send_heartbeat(SCHEDULER)
        finally:
            await store.close()


@pytest.mark.parametrize("is_connecting", [False, True])
async def test_closed_client_keeps_no_connection(tmp_path, is_connecting):
    async with serve_sqlite(tmp_path, f"{HOST}:0", CREDENTIALS, LAYOUT) as listener:
        store = SqliteClient(f"{HOST}:{listener.sockets[0].getsockname()[1]}", CREDENTIALS)
        request = asyncio.create_task(store.echo_payload(b""))
        if is_connecting:
            await asyncio.sleep(0)
        await store.close()
        with pytest.raises(StoreUnavailableError, match="is closed"):
            await request


async def test_heartbeat_passes_waiting_commits(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "MAX_GROUP_BYTES", 1000)
    has_heartbeat, receive = threading.Event(), server.SqliteServer.receive_messages
    write_batches, commit_count = SqliteDatabase.write_batches, 8
    operations = []

    def receive_messages(self, connection, messages):
        receive(self, connection, messages)
        operations.extend(type(item.operation) for item in messages if isinstance(item, Request))
        if operations.count(Commit) == commit_count and SendHeartbeat in operations:
            has_heartbeat.set()

    monkeypatch.setattr(server.SqliteServer, "receive_messages", receive_messages)
    monkeypatch.setattr(
        SqliteDatabase, "write_batches", lambda *args: has_heartbeat.wait() and write_batches(*args)
    )
    async with serve_sqlite(tmp_path, f"{HOST}:0", CREDENTIALS, LAYOUT) as listener:
        store = SqliteClient(f"{HOST}:{listener.sockets[0].getsockname()[1]}", CREDENTIALS)
        await open_and_acquire(store)
        batches = [build_batch(index + 1, prompts=bytes(1000)) for index in range(commit_count)]
        commits = asyncio.gather(*(store.commit([batch]) for batch in batches))
        await asyncio.sleep(0)
        membership = await store.send_heartbeat(SCHEDULER)
        assert membership.shards[0].commit_number <= 2
        assert {outcome.status for [outcome] in await commits} == {CommitStatus.COMMITTED}
        await store.close()
