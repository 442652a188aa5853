# Admission accepted a surge of fan-outs, and rejected retries without a backlog

**Found by** a model, reviewing the policy's tests.

**Symptom.** In a surge of fan-outs, a call waited about 2,000 s. After a tenant's programs had become shorter, retries got 429 on a fleet that kept up.

**Cause.** The expected service of new programs counted against no first request, even in an overload, and against every retry, even without a backlog.

**Fix.** It [counts against first requests](../fixed-bound.md#fan-outs-that-admission-did-not-see) for a minute after a rejection. After that minute, and without a backlog, only the
retries of the last 4 s count against a retry.

**Cost.** Just beyond capacity, `swing` had 2.3% of its programs rejected instead of 1.0%.

**Test.** `test_calls_of_growing_programs_keep_the_progress_bound` (tests/policy/test_growth_with_defaults.py) and
`test_overestimated_programs_do_not_delay_retries_on_a_busy_fleet` (tests/policy/test_admission.py).
