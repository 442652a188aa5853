# A proxy's resend missed the successor that had its call

Found by a model, testing the changes for 0.6.0.

**Symptom.** The last call of a fan-out with 4 MiB of schemas ran twice after its gateway was cut off from HAProxy. In a session, it got
413 instead. The resend of a running follow-up got 400 if its parent had been deleted.

**Cause.** The limit on pending bytes was checked apart from the other refusals. So the program stayed [exclusive](../call-path.md), and
a session's alias led back to it. After a session's hint, the gateway copies a follow-up's parent before any shard reads the call index.

**Fix.** `find_program_error` checks that limit too. A possible resend with a parent gets no hint.

**Cost.** Behind a proxy, a new turn by `previous_response_id` from a session's first program takes a read of the call index again.

**Tests.** `test_resend_finds_the_successor_of_a_program_that_was_full` in tests/scheduler/test_call_index.py, and
`test_resend_of_a_follow_up_needs_no_deleted_parent` in tests/fault_simulation/test_proxy_resends.py.
