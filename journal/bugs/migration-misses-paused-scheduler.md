# A migration does not wait for an old scheduler that is paused and unlisted

**Found by** a model, reading 0.3.0, as a possible loss of data. It loses none.

**Cause.** The guard sees heartbeats and the configured addresses. Such a scheduler shows in neither. The addresses in
the store cannot be probed, because a copy would then wait for its original fleet.

**Experiment.** A scheduler of each of 0.1.0, 0.2.0 and 0.3.0 completed a call on PostgreSQL, and got SIGSTOP. A new
fleet on other ports migrated the store, and completed another. After SIGCONT, the old gateway answered neither a repeat
of that call nor a new one. The schedulers of 0.2.0 and 0.3.0 exited with "upgrade this scheduler", and that of 0.1.0 kept
logging errors. The new fleet returned the same results as before.

**Why.** The store fences it. A migration raises every epoch and replaces every procedure, and each write compares the
session's schema version with the stored one. The SQLite server compares it in each request. The wait only protects a
running fleet from a new scheduler that is started by mistake, so nothing was changed.

**Tests.** `test_migration_fences_a_scheduler_that_is_paused_and_unlisted` in `tests/store/test_migration_guard.py`, and
the two tests of writes after a migration in `tests/store/test_migrations.py`.
