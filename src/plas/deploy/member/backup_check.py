"""Rejects a copy that lacks rows which a standby has. A scan skips a zeroed page silently."""

from contextlib import suppress
from typing import Any

import psycopg

from plas.store.interface import StoreUnavailableError

_LOST_COMMITS_QUERY = """
SELECT coalesce(sum(shards.commit_number + 1 - archive_positions.log_start - (
    SELECT count(*) FROM log WHERE shard = shards.shard AND number >= archive_positions.log_start
)), 0) FROM shards JOIN archive_positions USING (shard)
"""
_LOST_KEYS_QUERY = r"""
SELECT count(*) FROM (
    SELECT shard, kind::text, key FROM stored_keys WHERE kind <> 'e'
    EXCEPT SELECT shard, 'r', int8send(id) FROM results
    EXCEPT SELECT shard, 'p', convert_to(key, 'UTF8') FROM programs
    EXCEPT SELECT shard, 'c', call_key FROM call_index
    EXCEPT SELECT shard, 'a', convert_to(key, 'UTF8') || '\x00'::bytea || int4send(call_index)
    FROM archived_prompts) AS lost
"""
FIRST_PROMPT_KEY_VERSION = 13


def _count_lost_rows(connection: psycopg.Connection[Any]) -> int:
    """Count the missing rows that another table proves to exist."""
    [(schema_version,)] = connection.execute("SELECT schema_version FROM layout")
    queries = [_LOST_COMMITS_QUERY]
    queries += [_LOST_KEYS_QUERY] if schema_version >= FIRST_PROMPT_KEY_VERSION else []
    return sum(int(count) for query in queries for (count,) in connection.execute(query))


def check_copy(copy: psycopg.Connection[Any], standby_urls: list[str], **parameters: Any) -> None:
    """Raise `StoreUnavailableError` unless a standby confirms that the copy's lost rows are lost.

    `parameters` are those of the connections to the standbys.
    """
    if not (lost_count := _count_lost_rows(copy)):
        return
    standby_counts = []
    for url in standby_urls:
        with suppress(psycopg.OperationalError), psycopg.connect(url, **parameters) as standby:
            standby_counts.append(_count_lost_rows(standby))
    if min(standby_counts, default=0) < lost_count:
        raise StoreUnavailableError(
            f"the primary lacks {lost_count} rows that a standby can have; restart its member, "
            "which then scans and repairs its pages, and back up again"
        )
