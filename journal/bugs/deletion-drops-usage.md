# A deletion dropped the work of running calls from the usage

**Found by** a model, testing the code for 0.4.0. Release 0.3.0 has the bug too.

**Symptom.** Programs were deleted while their streams ran on a real server. `/v1/usage` had 0.97 s of service, and the
ledger 29.5 s.

**Cause.** A deletion or an export settles the attempts at once, and the shard ignored their final reports. Only those
include a real server's prefill.

**Fix.** The host's link keeps the tenant of each such attempt until its report, and the rest of its work is then added.

**Cost.** None. That entry is not logged, so a takeover between the deletion and the report still loses the rest.

**Test.** tests/scheduler/test_deleted_usage.py, with an expected failure for the takeover.
