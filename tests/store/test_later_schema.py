"""A release refuses a store that a later one has migrated."""

import asyncio
from contextlib import suppress

from plas.store.interface import SCHEMA_VERSION, StorePermanentError
from tests.store.postgres_server import PostgresServer
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import open_and_acquire


def test_commands_refuse_a_store_that_a_later_release_has_finalized(tmp_path):
    """`plas init`, `plas recover` and `plas migrate` read only the state of a healthy store."""

    async def read_later_state():
        async with connect_store(postgres) as store:
            await open_and_acquire(store)
        postgres.execute(f"UPDATE plas_cell_0.layout SET schema_version = {SCHEMA_VERSION + 1}")
        async with connect_store(postgres) as store:
            with suppress(StorePermanentError):
                return await store.read_state()

    with PostgresServer(tmp_path) as postgres:
        state = asyncio.run(read_later_state())
    assert state is None
