# One zeroed page of the log stopped the shard on every member

Found by a model, reviewing the fix for zeroed pages.

**Symptom.** Each new primary reported "the log of shard 0 lacks commit N", so the members replaced their data in a loop.

**Cause.** The damaged primary marked the lost row's index entry as dead, and a full-page image carried the mark to the
standbys. `read_log` took the missing index entry for a missing row.

**Fix.** `report_lost_row` now serves every table. It scans the table, and asks for a new index if the row is there.

**Cost.** One scan of the shard's segments and one REINDEX after such damage.

**Test.** `test_commit_that_only_its_index_has_lost_needs_a_new_index` in tests/store/test_postgres_lost_rows.py.
