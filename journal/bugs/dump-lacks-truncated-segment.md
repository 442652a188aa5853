# A dump of an external PostgreSQL lacked a part of the log

Found by a model, testing the operator's tools.

**Symptom.** A `pg_dump` that had waited 4 s for another table's lock exited with 0. Its restored cell stopped with "the log of shard 0
lacks commit N".

**Cause.** `pg_dump` takes its snapshot before its locks, and the TRUNCATE of `trim_log` ignores snapshots.

**Fix.** `trim_log` truncates nothing while a session named `pg_dump` has a snapshot of the database. It checks that last, so a dump
that starts later no longer needs the segment. Waiting for every snapshot would let another application's queries fill the disk.

A dump of a standby, or one under another `application_name`, is not seen, and fails instead. Each truncation renames the column of
the empty table `dump_guard`. `pg_dump` reads that name from its snapshot, but its COPY uses the current catalog. Stores that an
unreleased build has migrated to schema 14 keep their routines, without this check.

**Remaining.** If the role may not alter that table, the log is truncated without the check, since the disk would fill up otherwise.

**Cost.** The log also grows during a dump of only other schemas of the database. A dump that starts during a truncation's
transaction fails too, and a dump of only the data names a column of `dump_guard` that another schema lacks.

**Test.** `test_segment_stays_until_a_dump_has_locked_it` in tests/store/test_postgres.py.
tests/store/test_postgres_dumps.py runs `pg_dump`, with an expected failure for the remaining case.
