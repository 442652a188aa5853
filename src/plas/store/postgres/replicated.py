"""The client of the replicated store, whose members report their disks and their replication."""

import asyncio
import re
import time
from contextlib import closing, suppress
from typing import TypeVar

import asyncpg
import msgspec

from plas.protocol import rpc
from plas.protocol.statistics import StoreStatus
from plas.runtime.config import ClusterConfig
from plas.runtime.ports import join_address
from plas.runtime.security import build_credentials, get_authority_path
from plas.store.interface import Acquisition, StorePermanentError, StoreUnavailableError
from plas.store.postgres.client import PostgresStore
from plas.store.postgres.losses import find_stale_index, rebuild_indexes
from plas.store.postgres.pool import RESPONSE_TIMEOUT_S, PrimaryPool
from plas.store.postgres.replication import (
    CLIENT_ROLE,
    DAMAGE_REPORT_NAME,
    build_client_url,
    derive_credential,
    get_members,
)

T = TypeVar("T")

SIZE_INTERVAL_S = 10.0
"""The primary visits every file of the database for its size, and each scheduler asks."""
TOAST_REINDEX_WINDOW_S = 10.0
"""For this long, a second member's missing TOAST chunk is attributed to its index."""


class MemberReport(msgspec.Struct):
    """The part of a member's status that schedulers read."""

    store: StoreStatus


class ReplicatedStore(PostgresStore):
    is_external = False

    def __init__(self, config: ClusterConfig, cell: int) -> None:
        password = derive_credential(config, cell, CLIENT_ROLE)
        authority_path = get_authority_path(config.tls) if config.tls else ""
        super().__init__(build_client_url(config, cell, authority_path), cell, password)
        self._members = get_members(config, cell)
        self._credentials = build_credentials(config, cell)
        self._size_bytes: int | None = None
        self._size_expires_at = 0.0
        self._pool.report_damage = self._report_damage

    async def acquire_shard(self, shard: int, epoch: int, incarnation: int) -> Acquisition | None:
        with suppress(StorePermanentError):  # A result that no member has must not stop the shard.
            async with self._use_schema() as connection:
                await connection.execute("SELECT check_newest_results($1)", shard)
        return await super().acquire_shard(shard, epoch, incarnation)

    async def _report_damage(self, error: Exception, host_index: int) -> None:
        if isinstance(error, asyncpg.IndexCorruptedError) and (
            table_name := error.as_dict().get("table_name")
        ):
            await rebuild_indexes(self._pool, table_name)
            return
        if (index_name := find_stale_index(error)) and (
            await _record_loss(self._pool, f"stale index {index_name}", host_index) is not None
        ):
            await rebuild_indexes(self._pool, index_name)
            return
        if isinstance(error, asyncpg.DataCorruptedError) and await _handle_repeated_loss(
            self._pool, error, host_index
        ):
            return
        async with self._pool.use_connection() as connection:
            await connection.execute(
                f"SET LOCAL application_name = {DAMAGE_REPORT_NAME}; SELECT pg_sleep(0.5)"
            )

    async def read_status(self) -> StoreStatus:
        if (started_at := time.monotonic()) >= self._size_expires_at:
            self._size_bytes = (await super().read_status()).size_bytes
            self._size_expires_at = started_at + SIZE_INTERVAL_S
        primary = self._members[await self._pool.wait_for_primary()]
        address = join_address(primary.host, primary.status_port)
        try:
            report = await read_member_status(address, self._credentials, MemberReport)
        except (OSError, rpc.HandshakeError) as error:
            raise StoreUnavailableError(f"no status from {address}: {error!r}") from error
        if report.store.unready_member_count is None:
            raise StoreUnavailableError(f"the member at {address} is not the primary")
        return msgspec.structs.replace(report.store, size_bytes=self._size_bytes)


async def _record_loss(pool: PrimaryPool, message: str, host_index: int) -> float | None:
    """Return the age of this member's report in seconds, if another member has the same one."""
    age_s: float | None = None
    with suppress(StoreUnavailableError):
        async with pool.use_connection() as connection:
            age_s = await connection.fetchval("CALL record_loss($1, $2, NULL)", message, host_index)
    return age_s


async def _handle_repeated_loss(
    pool: PrimaryPool, error: asyncpg.DataCorruptedError, host_index: int
) -> bool:
    """Return false unless another member has lacked the same row or value.

    In that case the loss has been replicated, and a further handover cannot help. This then returns
    true if a retry can succeed, and otherwise raises `StorePermanentError`.
    """
    toast_match = re.search(r" (pg_toast_\d+)$", error.args[0])
    table_name = toast_match[1] if toast_match else error.as_dict().get("table_name")
    if table_name is None:
        return False
    if (age_s := await _record_loss(pool, error.args[0], host_index)) is None:
        return False
    if not toast_match or age_s >= TOAST_REINDEX_WINDOW_S:
        raise StorePermanentError(f"two store members lack data: {error.args[0]}") from error
    await rebuild_indexes(pool, table_name)
    return True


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
