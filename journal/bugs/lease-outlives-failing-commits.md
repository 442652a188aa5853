# A scheduler kept its shards while its commits could not reach a SQLite store

Found by two models, testing the lease's own connection before its release.

**Symptom.** When one scheduler's packets above 1,400 bytes were dropped, or its new connections refused, its shards stalled for the
whole fault, although the other scheduler was healthy.

**Cause.** The heartbeats renewed the lease on their own connection, whatever happened to the commits.

**Fix.** From a failed commit or acquisition until one succeeds, heartbeats share the connection of the commits, and fail with them.
A commit is repeated until its outcome is known, so the scheduler takes no shard back during the fault.

**Cost.** With dropped packets, the takeover comes 2 s later than in 0.3.0. A slow upload that has to be repeated can cause a takeover.

Commits that are slow but progress, as on a link of 30 KB/s, are covered by the [probe](postgres-lease-outlives-commits.md).

**Test.** tests/store/test_sqlite_lease_channel.py.
