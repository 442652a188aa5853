# A follow-up continued another session's call

**Found by** a model, testing the code for 0.4.0.

**Symptom.** Two sessions each had a call `turn-1`, and the first one's program was deleted. A follow-up of its response,
sent with the second session's header, got 200 from the second conversation instead of 400.

**Cause.** A tombstone has no calls, so the shard treated it as a new program and followed the session's alias. It then
looked up the parent's call ID in that session's program.

**Fix.** A request with a parent never follows an alias, because a call ID has a meaning only in its own program.

**Cost.** None.

**Test.** `test_parent_in_a_deleted_program_is_not_found_in_the_requests_session` (tests/scheduler/test_inferred_programs.py).
