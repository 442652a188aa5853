# Old SQLite rows and the shards' counters had no checksum

**Found by** a model, reviewing the checksums of 0.4.0 before its release.

**How it showed.** In a migrated store, an inverted bit still changed a result. In any store, a raised
`commit_number` acknowledged commits without writing them, and a raised `log_start` deleted the log. A backup
copied a corrupt result and exited with 0, although the error for that row says to restore a backup.

**Cause.** Schema 12 left the checksums of existing rows null, and omitted `shards`. A backup verified only the log.

**Fix.** Schema 13 fills the missing checksums, 256 rows per transaction, so it resumes after a crash and needs no
second copy. Many statements update `shards`, so one trigger verifies the old row and renews the checksum for all
of them. A backup verifies every table.

**Cost.** The migration rewrites the whole SQLite file once. It accepts damage that has already happened. A store
with one corrupt row can no longer be backed up by `plas backup`.

**Test.** `tests/store/test_sqlite_checksums.py`.
