# Expiries outlasted the reload of a longer retention

**Found by** a model, testing 0.6.0 before its release.

**Symptom.** An operator reloaded a mistyped, short `retention_s`, and corrected it. The scheduler logged the second reload, and
still deleted every program that had been due under the short period: 67 of 67 sampled results.

**Cause.** A chain of reads kept its first cutoff until no row was left, as in 0.5.0. The steps through idle programs kept theirs
until the next pass, which never came without a `retention_s`.

**Fix.** A changed `retention_s` cancels both. The next pass starts them with the new value.

**Cost.** Up to 2 s without expiries after such a reload.

**Tests.** `test_cancelled_expiries_delete_no_further_program` in tests/scheduler/test_cleanup_steps.py, and
`test_changed_retention_cancels_the_expiries` in tests/scheduler/test_event_budgets.py.
