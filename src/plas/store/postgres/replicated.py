"""The client of the replicated store, whose members report their disks and their replication."""

import asyncio
from contextlib import closing
from typing import TypeVar

import asyncpg
import msgspec

from plas.protocol import rpc
from plas.protocol.statistics import StoreStatus
from plas.runtime.config import ClusterConfig
from plas.runtime.ports import join_address
from plas.runtime.security import build_credentials
from plas.store.interface import StoreUnavailableError
from plas.store.postgres.client import PostgresStore
from plas.store.postgres.pool import RESPONSE_TIMEOUT_S
from plas.store.postgres.replication import (
    CLIENT_ROLE,
    DAMAGE_REPORT_NAME,
    build_client_url,
    derive_credential,
    get_members,
)

T = TypeVar("T")


class MemberReport(msgspec.Struct):
    """The part of a member's status that schedulers read."""

    store: StoreStatus


class ReplicatedStore(PostgresStore):
    can_lose_synchronous_standbys = False

    def __init__(self, config: ClusterConfig, cell: int) -> None:
        password = derive_credential(config, cell, CLIENT_ROLE)
        super().__init__(build_client_url(config, cell), cell, password)
        self._members = get_members(config, cell)
        self._credentials = build_credentials(config, cell)
        self._pool.report_damage = self._report_damage

    async def _report_damage(self, error: Exception) -> None:
        if isinstance(error, asyncpg.IndexCorruptedError) and (
            table_name := error.as_dict().get("table_name")
        ):
            async with self._pool.use_connection(timeout_s=None) as connection:
                await connection.execute(f'REINDEX TABLE "{table_name}"')
            return
        async with self._pool.use_connection() as connection:
            await connection.execute(
                f"SET LOCAL application_name = {DAMAGE_REPORT_NAME}; SELECT pg_sleep(0.5)"
            )

    async def read_status(self) -> StoreStatus:
        size_bytes = (await super().read_status()).size_bytes
        primary = self._members[await self._pool.wait_for_primary()]
        address = join_address(primary.host, primary.status_port)
        try:
            report = await read_member_status(address, self._credentials, MemberReport)
        except (OSError, rpc.HandshakeError) as error:
            raise StoreUnavailableError(f"no status from {address}: {error!r}") from error
        if report.store.unready_member_count is None:
            raise StoreUnavailableError(f"the member at {address} is not the primary")
        return msgspec.structs.replace(report.store, size_bytes=size_bytes)


async def read_member_status(address: str, credentials: rpc.Credentials, status_type: type[T]) -> T:
    """Return the next status that the member at `address` publishes."""
    queue: asyncio.Queue[T] = asyncio.Queue()
    async with asyncio.timeout(RESPONSE_TIMEOUT_S):
        connection = await rpc.connect(
            address,
            credentials,
            status_type,
            lambda _connection, statuses: queue.put_nowait(statuses[-1]),
            lambda _connection: None,
        )
        with closing(connection):
            return await queue.get()
