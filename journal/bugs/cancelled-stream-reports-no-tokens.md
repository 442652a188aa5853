# A stream that was cancelled just after a takeover reported 0 output tokens

**Found by** a model, reviewing the changes for 0.6.0.

**Symptom.** Its result and its tenant's usage lacked the tokens that the client had received.

**Cause.** A real server's output is not logged, so a new owner knows its length only from the host's snapshot. The cancellation committed the result before that.

**Fix.** While hosts still attach, the owner lets the gateway resend the cancellation of an attempt that no snapshot has shown yet.

**Cost.** Such a cancellation takes up to 1 s longer. If the host has not attached by then, the count is still that of the log.

**Tests.** tests/scheduler/test_cancelled_streams.py.
