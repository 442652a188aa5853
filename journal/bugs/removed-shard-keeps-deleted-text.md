# A removed shard's log kept a deleted tenant's text

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** After a shrink from 12 to 8 shards on PostgreSQL, a tenant's deletion answered with 200 while 134 log
rows still had its prompts. SQLite kept such rows for 30 s.

**Cause.** The deletion purged only the shards of the slot map. A removed shard's rows waited for the store's trimming,
and in PostgreSQL for the other shards of their segment.

**Fix.** An owner empties the logs of its cell's removed shards at once, and continues no other purge until then.

**Cost.** One deletion of each such row, instead of a later truncation.

**Test.** `test_tenant_deletion_waits_for_the_log_of_a_removed_shard` in `tests/fault_simulation/test_moved_text.py`.
