# Tombstones and index rows never expire

**Found by** a model, reading 0.3.0.

**How it shows.** With `retention_s`, the store still grows by a tombstone for each program, and by an index row or an
8-byte hash for each call. One tenant can therefore fill the disk.

**Cause.** P1 promises that a deleted or expired ID gets 410 and never runs again, without a time limit.

**Why it stays.** Clients choose their IDs, and an ID contains no time. To tell n deleted IDs from all new ones, a store
needs space in proportion to n, so no representation has a bound. These options were considered, and none was built:

| Option | What it breaks |
|---|---|
| Expire the rows | A late resubmission runs again |
| Fold them into a Bloom filter of fixed size | New programs get 410, more often as it fills |
| Drop only those of generated IDs | Replies return those IDs, and clients can resubmit them |
| Drop those of a deleted tenant | Its calls run again if its name gets a key again |
| Keep only the index rows of an inferred program | A read of it gets 404, and its ID can be used again |

Only a quota could protect other tenants. It would be a new setting, and would end a tenant's service for good, since
deletion frees none of this space. Only an admitted call creates these rows, so `tokens_per_minute` limits the rate of
new tombstones, and the alert for a full disk gives notice.

**Test.** The expected failure "tombstones remain" in `tests/operations/test_backup_files.py`.
`test_index_rows_of_an_expired_program_expire` (tests/scheduler/test_retention.py) is also expected to fail.
