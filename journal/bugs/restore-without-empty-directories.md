# A PostgreSQL backup without its empty directories was restored, but never started

**Found by.** A model, testing 0.3.0 as an operator.

**Symptom.** A backup that had been copied file by file, as an object store keeps it, passed
verification. PostgreSQL then failed on the missing `pg_notify`.

**Cause.** The manifest lists only files.

**Fix.** A restore creates the directories that PostgreSQL needs, and resets the data directory's
mode. A fixed list, unlike a longer manifest, also covers the backups of earlier releases.

**Cost.** None.

**Test.** tests/operations/test_backup_files.py.
