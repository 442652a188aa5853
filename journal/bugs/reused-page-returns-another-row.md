# After a zeroed page, a read returned another tenant's result

Found by a model, reviewing the fix for zeroed pages. 0.3.0 has it too.

**Symptom.** With one page of `results` zeroed on the primary, GET returned another tenant's result with status 200.

**Cause.** The next INSERT took the page for a new one, so the old index entries led to the new rows. PostgreSQL does not
recheck an index condition. The check that should have noticed ran as an index-only scan. Every table had the same flaw,
and a DELETE or an upsert through such an entry hit the other key's row.

**Fix.** Every lookup, deletion and upsert of a data row also compares the key of the row itself (integrity.sql), and
sessions use no index-only scans. Lost rows that went unnoticed now raise `data_corrupted` too: archived prompts, a
program's call index entries, commits that the archive or a prompt needs, and rows of `shards`, `archive_positions` and `log_heads`.
A TOAST index can lead to another value's chunks in the same way, so new values of over 2,000 bytes have checksums.
An acquisition in the replicated store checks the shard's newest results, before a write can reuse their page. If two members
lack the same row within an hour, the error is permanent, and causes no further handover.

**Open.** A write can still reuse a page that is zeroed after its [member's scan](reused-page-erases-standbys.md), and replication then empties it on the standbys. SQL cannot tell
such a page from a new one without a scan of the table.
Migration 14 adds the checksums of earlier releases' large values, except in the log, which ages out.

**Cost.** SHA-256 of large values, and 256 lookups per acquisition.
One more row of `stored_keys` per archived prompt and indexed call, which migration 13 fills. Dropped results and
programs take one statement each. Each heartbeat reads `shards` and `archive_positions` once more. None of this was measured.

**Tests.** tests/store/test_postgres_reused_pages.py.
