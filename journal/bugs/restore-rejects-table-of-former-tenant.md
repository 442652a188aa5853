# A restored cluster rejected the table of a former tenant

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** After a restore, `plas up` exited with "[tenants] names ['b'], which no API key maps to", although
the original ran with that file.

**Cause.** A table without a key is valid only if the last configuration had it, and that was the backup's.

**Fix.** `plas restore` sets `is_restored` in `identity.json`. The next start skips the check, and clears the flag.

**Cost.** A name that is misspelled at that start gets only the gateway's warning.

**Test.** `tests/operations/test_restored_settings.py`.
