# An event trigger stopped the truncation of the log

**Found by** a model, reviewing 0.4.0 before its release.

**How it showed.** With a DDL audit trigger in an external PostgreSQL, the log only grew.

**Cause.** The renaming that invalidates dumps tolerated two error codes, but a trigger can raise any.

**Fix.** It tolerates all but those of a lock conflict.

**Cost.** Dumps are not guarded while the trigger fails.

**Test.** `test_failing_event_trigger_does_not_block_a_truncation` in `tests/store/test_postgres_dumps.py`.
