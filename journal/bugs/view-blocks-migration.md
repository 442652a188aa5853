# An operator's view stopped the upgrade at schema 13

Found by a model, reviewing migration 14.

**Symptom.** With a view on `results.body`, the scheduler repeated the migration without end, and no release could serve the store.

**Cause.** The migration removes a column's statistics by a change to the same type, which PostgreSQL rejects if a view uses the column.

**Fix.** The migration skips that step for such a column, and still turns its statistics off.

**Cost.** That column's earlier samples stay in `pg_statistic`, from which only a superuser can delete.

**Test.** `test_view_on_a_text_column_does_not_prevent_the_migration` in tests/store/test_postgres_statistics.py.
