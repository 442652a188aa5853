# A scheduler keeps its shards while its commits cannot reach PostgreSQL

Found by a model, repeating a fault of the SQLite link on PostgreSQL. 0.3.0 behaves alike.

**Symptom.** When one scheduler's packets above 1,400 bytes were dropped, its shards stalled for all 40 s of the fault.

**Cause.** Its small heartbeats use another pooled connection, and renew the lease whatever happens to the commits.

**Open.** No fix was tried. The client cannot tell a stalled commit from a slow one before its timeout of at least 60 s.

**Test.** tests/store/test_postgres_lease.py, an expected failure.
