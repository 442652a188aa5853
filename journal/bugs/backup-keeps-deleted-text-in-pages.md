# A SQLite backup held prompts of deleted programs

**Found by.** A model, testing 0.3.0.

**Symptom.** A backup taken soon after a shrink had whole prompts of deleted programs, in no row.

**Cause.** The copy was vacuumed before the discarded log rows were deleted. SQLite leaves copies of
the rows that it moves between pages in their unused space, even with `secure_delete`.

**Fix.** The redacted copy is vacuumed into the final file.

**Cost.** A SQLite backup writes its data twice, and briefly needs twice its size.

**Test.** `test_sqlite_backup_has_no_unused_space_from_before_its_redaction` in
tests/operations/test_backup_files.py.
