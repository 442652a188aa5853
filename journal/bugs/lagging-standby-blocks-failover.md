# A standby that lagged far blocked a failover for ever

**Found by** a model, testing 0.3.0.

**Symptom.** `plas status` passed with a standby far behind. After the primary's loss, no commit ever completed.

**Cause.** The new primary no longer had the WAL that this standby needed. Members copied only from a confirmed primary,
and only that standby could have confirmed it.

**Fix.** A stalled standby also copies from an unconfirmed primary that holds the leader key. Its fallback copy makes that
safe, and replaces the special rule for three interrupted promotions. A standby that lags by more than `wal_keep_size`
counts as unready.

**Cost.** Such a failover takes 20 s and one copy of the database.

**Test.** `test_standby_that_lags_beyond_the_retained_wal_copies_the_new_primary` in
`tests/store/election_simulation/test_scenarios.py`, and `tests/store/test_election.py`.
