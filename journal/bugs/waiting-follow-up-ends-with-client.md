# A waiting follow-up with an ID ended with its client

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** A follow-up with a call ID and new `instructions` waited for its running parent. Its stream had status
200 and its IDs. When its client left, the call never ran.

**Cause.** The gateway submits such a call only once it has copied the parent's prompt and output, and a disconnect
cancelled that wait.

**Fix.** For a call with an ID, the wait and the submission continue without the client.

**Cost.** The gateway keeps the body until the parent ends.

**Limit.** Until then the call is not admitted: a read or a cancellation gets 404, and after a crash of the gateway
only a resubmission runs it. An earlier admission needs a call record whose prompt is still unknown, in a model
that lacks the parent.

**Test.** `test_only_a_follow_up_with_an_id_outlives_its_client` in tests/gateway/test_waiting_follow_ups.py.
