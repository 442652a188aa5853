# Retention stopped every scheduler on PostgreSQL before 18

Found by a model, testing 0.5.0.

**Symptom.** With `retention_s`, each new owner of a shard exited once a program had been deleted or had expired.

**Cause.** Until its first purge of the log, an owner read expired tombstones with the cutoff `-inf`. JSON has no infinity,
so the store got `null`, which only PostgreSQL 18 casts to a number. The tests ran only on version 18.

**Fix.** The owner reads no tombstones until it has a cutoff. `make test-oldest-postgres` runs the store's tests on version 15.

**Tests.** tests/store/test_retention_takeover.py, which fails without the fix on version 15.
