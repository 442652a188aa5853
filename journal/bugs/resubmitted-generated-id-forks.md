# The resubmission of a generated call ID forked its program

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** A follow-up without a call ID, under another session's header, ran again when it was resubmitted
with the `X-Call-Id` of its reply. No release had this bug.

**Cause.** Only a request with a call ID forks. The first request ran in its parent's program, and the
resubmission in its own session.

**Fix.** A call ID in the format that gateways generate never forks.

**Cost.** None.

**Test.** `test_resubmission_of_a_generated_id_does_not_fork` (tests/gateway/test_forked_sessions.py).
