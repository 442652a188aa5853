# The dashboard missed rejected further calls

**Found by** a model, testing 0.5.0.

**Symptom.** 900 admitted programs on one engine sent their second calls together, and 263 got 503 `shard_at_capacity` under a green header. Their wait counted
as client time, so the slowest programs were not listed.

**Cause.** Only the rejections of new programs were recorded.

**Fix.** Both kinds take one path in `Statistics`. The retries add to the program's delay, and the admitted call's `shard_queue_s` starts at its first rejection.
A client is taken to have left 15 s after its `Retry-After`. The wait is kept apart from its program, because a shard at its limit evicts idle programs at once: as a field
of the program, it reached the table for 17 of 260 rejected programs.

**Cost.** A takeover forgets the wait so far.

**Test.** tests/scheduler/test_rejected_waits.py, and `test_rejected_next_call_is_shown_as_an_overload_and_a_wait` (tests/operations/test_dashboard_waits.py).
