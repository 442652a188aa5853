# The restore of a read-only backup was read-only

**Found by** a model, reading 0.4.0 before its release.

**Symptom.** The owner had no write permission for the copied files, which `plas restore` and the store must write.

**Cause.** `shutil.copytree` copies modes.

**Fix.** The restore gives the owner write permission for every copied entry.

**Cost.** None.

**Test.** `test_restore_of_a_read_only_backup_is_writable` in tests/operations/test_backup_files.py.
