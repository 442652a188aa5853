# A program's short calls blocked a resize

**Found by** a model, testing a fix of 0.4.0.

**Symptom.** After one long call, steady calls of 21 s each waited the whole threshold, and the resize did not end.

**Cause.** Each deferred call started at its own threshold, so the calls overlapped as before.

**Fix.** The first overdue call releases all of its program's calls.

**Cost.** None.

**Test.** `test_overdue_call_releases_the_later_calls_of_its_program` (tests/scheduler/test_export_deferral.py).
