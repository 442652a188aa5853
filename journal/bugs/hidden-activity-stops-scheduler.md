# A restricted `pg_stat_activity` stopped the scheduler at the log's first truncation

Found by a model, reviewing the detection of `pg_dump`.

**Symptom.** After `REVOKE SELECT ON pg_stat_activity FROM PUBLIC`, the scheduler served for minutes, then exited with "permission denied".

**Cause.** `is_dump_running` read that view, and a missing privilege is a permanent error.

**Fix.** It calls `pg_stat_get_activity`, which the durability check already uses.

**Cost.** None.

**Test.** tests/store/test_postgres_privileges.py.
