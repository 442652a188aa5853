# A server's `transaction_timeout` repeated a commit without end

**Found by** a model, reading the store's client. It was shown on a real PostgreSQL, without a fleet.

**Symptom.** A commit that took longer than the database's `transaction_timeout` never ended.

**Cause.** The server closed the session, and the client repeated the same commit.

**Fix.** Each session sets the parameter to 0 on PostgreSQL 17 and later.

**Cost.** One round trip per new connection.

**Test.** `test_timeout_of_the_database_does_not_apply` (tests/store/test_slow_transfers.py).
