# Polls of one program starved other tenants' reads

**Found by** a model, testing 0.6.0 before its release.

**Symptom.** With 1,500 concurrent polls of one unknown program and commits of 150 ms, 3 and 9 of another tenant's 120 requests
got 503 after 30 s. Some were first calls.

**Cause.** The polled program's read used the whole limit of 256 requests per commit. The later reads of that commit served none,
and were queued behind it again each time.

**Fix.** Each read serves at least one request. The other tenant's longest request now takes 1 s.

**Cost.** A commit has at most 256 reads, so its event serves at most twice as many requests as before.

**Test.** `test_requests_for_one_program_delay_no_other_read` in tests/scheduler/test_cleanup_steps.py.
