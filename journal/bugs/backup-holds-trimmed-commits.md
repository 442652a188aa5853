# A backup of the replicated store held trimmed commits

**Found by** a model, after 0.3.0.

**Symptom.** A backup could hold prompt text of commits that the log had already trimmed.

**Cause.** PostgreSQL frees the log by whole segments, which several shards share. A segment can therefore
outlast its trimmed commits and the tombstones of their programs, and the backup copied all of its rows.

**Fix.** The backup copies only the commits from each shard's `log_start` on.

**Cost.** None.

**Test.** `test_backup_restores_into_empty_members` in `tests/store/test_members.py`.
