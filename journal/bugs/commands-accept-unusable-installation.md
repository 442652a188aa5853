# Two commands missed an unusable installation

**Found by** a model, testing 0.5.0.

**How it showed.** `plas store --member` without the `postgres` extra printed a traceback. On a PostgreSQL that a later release had
finalized, `plas init`, `recover` and `migrate` exited with 0.

**Fix.** The import's error names the extra, and reading a store's state checks its schema version.

**Tests.** `tests/operations/test_member_command.py`, `tests/store/test_later_schema.py`.
