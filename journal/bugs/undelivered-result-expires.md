# An undelivered result expired within its retry window

**Found by** a model, following a tester's lead: with `retention_s = 8`, streams ended in `program_deleted` after faults.

**Symptom.** With a retention below a minute, the retry of a call without an ID ran it again.

**Cause.** Eviction skipped a program with an unclaimed result, but the expiry of idle programs did not.

**Fix.** Expiry skips it too, until the retry window has ended or the claim is committed.

**Cost.** Such a program can outlive `retention_s` by the retry window.

**Test.** `test_undelivered_result_outlasts_a_retention_below_the_retry_window` (tests/scheduler/test_retention.py).
