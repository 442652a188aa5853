# Three passing conditions of PostgreSQL stopped a cell

Found by models, testing 0.5.0.

| Symptom | Cause | Fix |
|---|---|---|
| Schedulers exited when the primary's disk turned read-only | PostgreSQL reports `EROFS` with the SQLSTATE of a missing privilege, which counted as permanent | Such an error from PostgreSQL's storage code is an outage. Its source file tells, in any language |
| After a switchover behind one DNS name, the cell stalled until a restart | The monitor had connected to the former primary as a standby, and reconnected only after an error | Without a primary, each monitor reconnects once a second |
| The warning of a transaction ID wraparound stopped all commits | Every warning counted as a cancelled replication wait | Only a warning from `syncrep.c`, or without a source, does. Others are logged once per source |

**Tests.** tests/store/test_postgres_pool.py.
