# A delayed request made one `--clear-rollback` count as two

Found by a model, testing the command through a proxy that held a request to a SQLite store for 3.5 s.

**Symptom.** After one command the restore was marked as forced.

**Cause.** The command's retry read an unchanged clear time and cleared. The first request then arrived, and cleared again.

**Fix.** The request carries the clear time that its client has read, and the SQLite server ignores it if that time has changed.
PostgreSQL, whose timeout is 60 s instead of 2 s, has no such comparison, and was not tested with a delay.

**Cost.** One more field in a message.

**Test.** `test_delayed_request_to_sqlite_does_not_force_the_restore` in tests/store/test_clear_rollback.py.
