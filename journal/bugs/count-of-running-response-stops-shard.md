# The token count of a running response stopped its shard

**Found by** a model, testing this release before its end.

**Symptom.** `input_tokens` with the `previous_response_id` of an open stream restarted its shard nine times in 30 s.

**Cause.** The gateway asks for a page with the call's output, and the shard planned one for a call that has none. The exception came from the callback of a store's read,
whose traceback has no request, so nothing was quarantined.

**Fix.** A page of an open call has no output, so the count gets 400. The program of a read is now a suspect of an exception in its callback.

**Cost.** None.

**Test.** `test_count_of_a_follow_up_of_a_running_response_is_rejected` (tests/gateway/test_stored_responses.py), tests/scheduler/test_read_failures.py.
