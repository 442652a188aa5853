# A dump of an external PostgreSQL lacked a part of the log

Found by a model, testing the operator's tools.

**Symptom.** A `pg_dump` that had waited 4 s for another table's lock exited with 0. Its restored cell stopped with "the log of shard 0
lacks commit N".

**Cause.** `pg_dump` takes its snapshot before its locks, and the TRUNCATE of `trim_log` ignores snapshots.

**Fix.** `trim_log` truncates nothing while a session named `pg_dump` has a snapshot of the database. It checks that last, so a dump
that starts later no longer needs the segment. Waiting for every snapshot would let another application's queries fill the disk.

**Remaining.** A dump of a standby, or one under another `application_name`, is not seen.

**Cost.** The log also grows during a dump of only other schemas of the database.

**Test.** `test_segment_stays_until_a_dump_has_locked_it` in tests/store/test_postgres.py.
Its case with another `application_name` is expected to fail.
