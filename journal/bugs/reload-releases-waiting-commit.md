# Emptying `synchronous_standby_names` acknowledged the waiting commits

Found by a model, testing 0.3.0.

**Symptom.** On an external PostgreSQL the standby stopped, and the setting was then emptied, as a failover manager does
in its non-strict mode. A waiting result got 200, and the next failover lost it.

**Cause.** A write checked the setting before its commit. PostgreSQL releases the waiters without a warning.

**Fix.** After each operation the client reads `pg_conf_load_time()`. If it has changed, the outcome is unknown, and the
repeated write checks the settings again. That also covers a setting that is emptied and restored. A check inside the
procedure cannot work, because a session applies a reload only between statements, and a standby's flush position
is not visible without `pg_monitor`. The members of the replicated store never empty the setting, so it skips the check.

**Cost.** One more round trip per operation on an external PostgreSQL, and one repeated operation per reload.

**Limit.** When the setting is filled, PostgreSQL starts to wait only once its checkpointer has seen it. No client
without privileges can observe that moment.

**Test.** `test_write_that_a_reload_releases_is_not_acknowledged` in tests/store/test_postgres_proofs.py.
