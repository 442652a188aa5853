# PostgreSQL's statistics kept a deleted tenant's text

Found by a model, testing the operator's tools.

**Symptom.** After a tenant's deletion had answered with 200, `pg_stats` still returned 101 of its prompts and 101 outputs.

**Cause.** ANALYZE stores up to about 100 whole values of each column, until a later run finds other rows.

**Fix.** Migration 14 turns statistics off for the five columns with text, and removes their samples. No query filters on them.

**Open.** The earlier samples of a column [with a view](view-blocks-migration.md) stay.

**Test.** tests/store/test_postgres_statistics.py.
