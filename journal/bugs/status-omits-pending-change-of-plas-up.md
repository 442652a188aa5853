# `plas status` printed no pending change of `plas up`

**Found by** a model, reviewing the [checks of the status](status-passes-unseen-faults.md) before their release.

**How it showed.** After a change of `batch_pause_s` in the settings of `plas up`, the command printed no `Pending` line.

**Cause.** The supervisor keeps such a change out of its processes' file, and told the schedulers only of a rejection.

**Fix.** It publishes its whole `ConfigStatus`.

**Cost.** None.

**Test.** `test_status_prints_the_pending_change_of_plas_up` in `tests/operations/test_status_gate.py`.
