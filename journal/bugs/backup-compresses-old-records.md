# A backup of a 0.1.0 store was unreadable for 0.1.0

**Found by** a model, testing the code after 0.3.0.

**Symptom.** A backup of a replicated store before its upgrade succeeded, but a scheduler of 0.1.0 could not start on it.

**Cause.** The backup compressed every log record, which schema 6 does not know.

**Fix.** It compresses only the records that were compressed in the source.

**Cost.** None.

**Test.** `test_uncompressed_record_stays_readable_for_schema_6` in `tests/store/test_member_backup.py`.
