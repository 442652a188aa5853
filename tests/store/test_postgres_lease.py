"""A scheduler whose commits cannot reach PostgreSQL should not renew its lease."""

from contextlib import suppress
from random import Random

import asyncpg
import pytest

from plas.store.interface import StoreUnavailableError
from tests.store.test_migrations import SCHEDULER
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import build_batch, open_and_acquire

pytestmark = pytest.mark.anyio


@pytest.mark.xfail(raises=AssertionError, reason="heartbeats are independent of commits")
async def test_heartbeats_fail_with_a_repeated_commit(postgres, monkeypatch):
    execute_query = asyncpg.Connection._execute

    async def drop_large_request(connection, query, arguments, *args, **kwargs):
        if len(repr(arguments)) > 1400:
            raise ConnectionResetError
        return await execute_query(connection, query, arguments, *args, **kwargs)

    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        monkeypatch.setattr(asyncpg.Connection, "_execute", drop_large_request)
        with pytest.raises(StoreUnavailableError):
            await store.commit([build_batch(1, results=[(7, Random(0).randbytes(4000))])])
        membership = None
        with suppress(StoreUnavailableError):
            membership = await store.send_heartbeat(SCHEDULER)
    assert membership is None
