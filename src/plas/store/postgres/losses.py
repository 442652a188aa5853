"""Decides whether a read that has failed on damaged data can succeed after a repair."""

import logging
import re
import time

import asyncpg
import msgspec

from plas.store.interface import (
    MAX_READ_BYTES,
    Batch,
    Read,
    ReadResults,
    StorePermanentError,
    StoreUnavailableError,
)
from plas.store.postgres.pool import PrimaryPool

DIAGNOSIS_INTERVAL_S = 600.0
"""A diagnosis scans a table, and delays its shard's commits."""

_DAMAGED_VALUE_PATTERN = re.compile(
    r"table (results|programs|archived_prompts) does not match its checksum| (pg_toast_\d+)$"
)
_OWNING_TABLE_QUERY = """
SELECT owner.relname FROM pg_class relation LEFT JOIN pg_index ON indexrelid = relation.oid
    JOIN pg_class owner ON coalesce(indrelid, relation.oid) IN (owner.oid, owner.reltoastrelid)
WHERE relation.relname = $1 AND owner.relnamespace = current_schema()::regnamespace
"""
_READ_QUERY = "SELECT count(*) FROM perform_read($1, $2, $3)"
# The message names the damaged file. A row would outlast the repair of an index or a TOAST table.
_UNDELETABLE_RESULTS_QUERY = r"""
SELECT ARRAY(
    SELECT id FROM unnest($2::bigint[]) AS id,
        try_read($1, jsonb_build_array('results', ARRAY[id]), 0) AS failure
    WHERE failure.key = $3 AND $3 ~ (pg_relation_filepath('results_' || get_group($1)) || '\M'))
"""

logger = logging.getLogger(__name__)


async def rebuild_indexes(pool: PrimaryPool, relation_name: str) -> None:
    """Reindex the table to which a relation belongs. That includes its TOAST table."""
    async with pool.use_connection(timeout_s=None) as connection:
        table_name = await connection.fetchval(_OWNING_TABLE_QUERY, relation_name)
        await connection.execute(f'REINDEX TABLE "{table_name or relation_name}"')


def find_stale_index(error: BaseException | None) -> str | None:
    """Return the name of the index in which `error` reports an entry of a lost row."""
    if not isinstance(error, asyncpg.IndexCorruptedError):
        return None
    match = re.fullmatch(r'heap tid from index tuple .* in index "(\w+)"', error.args[0])
    return match[1] if match else None


class LossDiagnosis:
    def __init__(self, pool: PrimaryPool) -> None:
        self._pool = pool
        self._deadlines: dict[str, float] = {}
        """By the message of each confirmed loss, the time until which it needs no diagnosis."""
        self._reindexed_tables: set[str] = set()

    async def confirm_loss(self, shard: int, read: Read, message: str) -> None:
        """Return if no repair can help. Otherwise start one, and raise `StoreUnavailableError`.

        An external store raises `StorePermanentError` instead, since its operator must fail over.
        """
        if time.monotonic() < self._deadlines.get(message, 0.0):
            return
        arguments = shard, msgspec.json.encode(read).decode(), MAX_READ_BYTES
        if not await self._is_loss_replicated(arguments, message):
            await self._start_repair(arguments)
        await self._rebuild_toast_index(shard, arguments, message)
        logger.error("requests that need lost data fail: %s", message)
        self._deadlines[message] = time.monotonic() + DIAGNOSIS_INTERVAL_S

    async def omit_lost_deletions(self, batch: Batch, error: StorePermanentError) -> Batch:
        """Return `batch` without its deletions of results on the invalid page that caused `error`.

        No query can read or delete those rows, and the page's repair removes them.
        """
        if not (batch.dropped_results and isinstance(error.__cause__, asyncpg.DataCorruptedError)):
            return batch
        message = error.__cause__.args[0]
        async with self._pool.use_connection() as connection:
            lost_ids = await connection.fetchval(
                _UNDELETABLE_RESULTS_QUERY, batch.shard, batch.dropped_results, message
            )
        if lost_ids:
            await self.confirm_loss(batch.shard, ReadResults(lost_ids), message)
        result_ids = [id_ for id_ in batch.dropped_results if id_ not in lost_ids]
        return msgspec.structs.replace(batch, dropped_results=result_ids)

    async def repair_stale_index(self, error: StorePermanentError) -> None:
        """If a new index ends `error`, build it and raise `StoreUnavailableError`."""
        if (index_name := find_stale_index(error.__cause__)) is None:
            return
        if not self._deadlines and await self._has_external_standby():
            raise StorePermanentError(
                f"{error}; promote a standby that has the rows, or, if none has them, run "
                f"REINDEX INDEX {index_name}"
            ) from error
        await rebuild_indexes(self._pool, index_name)
        raise StoreUnavailableError(f"rebuilt {index_name}, which had entries of lost rows")

    async def _rebuild_toast_index(
        self, shard: int, arguments: tuple[int, str, int], message: str
    ) -> None:
        """Do so once per table. Raise `StoreUnavailableError` if that has repaired the value.

        A stale entry would also let the value's deletion remove a chunk of another value.
        """
        if (match := _DAMAGED_VALUE_PATTERN.search(message)) is None:
            return
        table_name = match[1] or match[2]
        if table_name == "results":
            async with self._pool.use_connection() as connection:
                table_name = await connection.fetchval("SELECT 'results_' || get_group($1)", shard)
        if table_name in self._reindexed_tables:
            return
        try:
            await rebuild_indexes(self._pool, table_name)
        except StorePermanentError as error:
            logger.error("cannot rebuild the indexes of %s: %s", table_name, error)
        self._reindexed_tables.add(table_name)
        if "" in await self._pool.probe_hosts(_READ_QUERY, *arguments):
            raise StoreUnavailableError(f"a new index of {table_name} has repaired a value")

    async def _is_loss_replicated(self, arguments: tuple[int, str, int], message: str) -> bool:
        """A handover for each row of a lost page would copy the database as many times."""
        host_count = len(self._pool.host_urls)
        if host_count == 1:
            return False
        answers = await self._pool.probe_hosts(_READ_QUERY, *arguments)
        min_answer_count = 2 if self._pool.report_damage else host_count
        return len(answers) >= min_answer_count and set(answers) == {message}

    async def _has_external_standby(self) -> bool:
        if self._pool.report_damage is not None:
            return False
        async with self._pool.use_connection() as connection:
            standby_names = await connection.fetchval("SHOW synchronous_standby_names")
        return bool(standby_names) or len(self._pool.host_urls) > 1

    async def _start_repair(self, arguments: tuple[int, str, int]) -> None:
        """Repeat the read outside a commit, so that the pool reports its error."""
        try:
            async with self._pool.use_connection() as connection:
                await connection.execute(_READ_QUERY, *arguments)
        except StorePermanentError as error:
            if not isinstance(error.__cause__, asyncpg.DataCorruptedError):
                raise
            if await self._has_external_standby():
                raise StorePermanentError(
                    f"{error}; promote a standby that has the data, or, if none has it, list all "
                    "hosts in the store's URL and start them"
                ) from error
        else:
            raise StoreUnavailableError("a read of damaged data has succeeded at its repetition")
