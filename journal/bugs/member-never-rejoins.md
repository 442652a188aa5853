# A member never rejoined

**Found by** a model, testing 0.3.0.

**Symptom.** A member copied the database again and again after it had missed `max_slot_wal_keep_size`. One with an old
disk behind a link of 5 ms, or with a damaged system ID, never copied it.

**Cause.** Patroni caches the list of slots, so it never dropped the invalidated one. Each request for removed WAL showed
as streaming for a moment, which reset the stall detector. A different system ID protects another database from deletion.

**Fix.** The primary's supervisor recreates invalidated slots. Streaming resets the detector only with progress. A
`pg_control` with a wrong checksum identifies no database, so the member copies the primary.

**Cost.** None.

**Test.** `tests/store/test_stalls.py`, and the last two tests of `tests/store/test_member_disks.py`.
