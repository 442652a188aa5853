"""Deletes the rows that a restore has brought back into a shard which a resize had removed."""

import asyncpg

from plas.store.interface import KEY_COLUMNS, MAX_PURGED_ROW_COUNT

# integrity.sql explains the conditions with `+ 0`.
_REMOVED_SHARD_QUERY = """SELECT true FROM shards
    WHERE shard = $1 AND shard + 0 = $1 AND owner_incarnation = 0 AND log_start > commit_number"""


async def purge_removed_shard(connection: asyncpg.Connection, shard: int) -> bool:
    """Return whether `shard` has been removed, and some of its rows are now deleted."""
    if not await connection.fetchval(_REMOVED_SHARD_QUERY, shard):
        return False
    # The shard can return at any time, and a stored key without its row would count as a loss.
    for table, columns in ({"stored_keys": "kind, key"} | KEY_COLUMNS).items():
        group = "AND shard_group = get_group($1)" if table == "results" else ""
        status = await connection.execute(
            f"""DELETE FROM {table} WHERE ctid = ANY (ARRAY(
                    SELECT ctid FROM {table} WHERE shard = $1 {group}
                    ORDER BY {columns} LIMIT {MAX_PURGED_ROW_COUNT}))
                AND shard + 0 = $1 {group} AND EXISTS ({_REMOVED_SHARD_QUERY} FOR SHARE)""",
            shard,
        )
        if status != "DELETE 0":
            return True
    return False
