# A repeat had another creation time

**Found by:** a model, testing 0.3.0.

**Symptom:** A byte-for-byte repeat returned the same completion ID with another `created` or
`created_at`.

**Cause:** The renderer read the clock.

**Fix:** The first `Submit` carries the time, and the call's record and result keep it.

**Regression, found by a second model:** Calls of earlier releases have no stored time, and reported
0. They now report the time of the repeat, as they did before (`tests/gateway/test_resubmissions.py`).

**Cost:** 5 bytes per result.

**Test:** `tests/gateway/test_call_identity.py::test_repeat_has_the_first_creation_time`.
