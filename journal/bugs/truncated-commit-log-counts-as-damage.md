# A routine truncation of `pg_xact` stopped a healthy primary

Found by a model, testing 0.5.0.

**Symptom.** After an anti-wraparound vacuum, the primary was stopped as damaged if a standby's replay lagged.

**Cause.** The scan began at the last checkpoint's `oldest_xid`, but the vacuum removes the files at once. It took them for
zeros, and the lagging standby still had those commits.

**Fix.** The scan ignores transactions before the lowest `datfrozenxid`, which rises before the files are removed. It reads that
again after the files.

**Tests.** tests/store/test_member_commit_log.py.
