# A waiting read of results returned a deleted response

Found by a model, testing 0.5.0.

**Symptom.** `/results` with `wait_s` returned a follow-up that had been deleted while its parent ran.

**Cause.** Such a call becomes final after its deletion, and only reads of stored results checked for deletions.

**Fix.** The request waits for the next sequence number instead.

**Cost.** None.

**Tests.** tests/scheduler/test_deleted_calls.py.
