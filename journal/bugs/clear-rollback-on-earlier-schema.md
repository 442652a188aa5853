# `--clear-rollback` failed on a store from before the upgrade

**Found by** a model, testing the upgrade to 0.4.0 before its release.

**How it showed.** A copy from just before the upgrade was put back. With SQLite, the command ended with "no such
table: restores". With PostgreSQL, it marked nothing, so the cell stopped and needed the command again.

**Cause.** The command must not migrate, because old nodes can still run, but only the new schema could record a restore.

**Fix.** `Store.clear_stop` records the restore in a table that it creates at any schema version, and that the
migration takes over. It also creates a missing PostgreSQL schema, which the caller did before.

**Cost.** None.

**Test.** `tests/store/test_clear_rollback.py`.
