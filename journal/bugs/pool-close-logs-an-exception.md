# Closing the PostgreSQL pool could log an unretrieved exception

Found by a model, when `test_wrong_password_and_database_are_rejected` failed once.

**Symptom.** "Future exception was never retrieved: unexpected connection_lost() call", which fails the running test.

**Cause.** `close` cancelled a monitor just after its TCP handshake. asyncpg then sets an exception on a future that nobody awaits.

**Fix.** The monitors end by themselves, and are cancelled only after 0.3 s.

**Cost.** Closing takes up to 0.3 s longer.

**Test.** tests/store/test_postgres_pool.py.
