# A member could be promoted on its own status from before a crash

**Found by** a model, with seed 3133 of the election simulation under damaged pages. It was not shown on real processes.

**Symptom.** A candidate's PostgreSQL crashed, lost the end of its WAL and restarted while one status query was delayed.
It was promoted at its former position, and acknowledged commits were lost.

**Cause.** The promotion hook required the peers' statuses to be read after it began, but not the member's own. The
catch-up check had the same mistake: after a delayed reply of etcd, it stored a position from the previous run of PostgreSQL.

**Fix.** The hook waits for a status of its own member that was read after it renewed the nonce. The catch-up check
discards its position if PostgreSQL restarted during the request.

**Cost.** A promotion can wait for one more status query, about 0.1 s.

**Test.** `tests/store/election_simulation/test_stale_statuses.py`.
