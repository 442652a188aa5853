# A backup deadlocked with the migration of an added cell

**Found by** a model, testing 0.5.0.

**How it showed.** Neither the backup nor the resize ended.

**Cause.** The migration held `layout` and waited for `log`. The backup's session held `log` and waited for `pg_dump`,
which waited for `layout`. PostgreSQL cannot see the wait between the two clients.

**Fix.** `pg_dump` waits 10 s for a lock, and the backup then fails. Locking `layout` first would not help, because
`pg_dump` queues behind the waiting migration.

**Cost.** That backup must be repeated.

**Test.** `tests/store/test_member_backup.py`.
