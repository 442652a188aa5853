# A lost reply made one `--clear-rollback` count as two

Found by a model, reading the operator's tools. Shown with an injected error, not on a real fleet.

**Symptom.** After one command the restore was marked as forced, so the cell would not wait for the slot map of a silent cell.

**Cause.** The command repeats its write after an unknown outcome, and a second clear is what forces a pending restore.

**Fix.** Each attempt first reads the time of the last clear, and writes nothing if that has changed since the first attempt.

**Cost.** One more request, and one more message type of the SQLite server.

**Test.** `test_retry_after_a_lost_reply_does_not_force_the_restore` in tests/store/test_clear_rollback.py.
