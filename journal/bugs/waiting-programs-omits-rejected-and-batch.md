# "Waiting programs" omitted rejected and batch programs

**Found by** a model, testing 0.5.0.

**Symptom.** The table showed 0 while 113 rejected programs retried, or while 120 batch programs waited. A queued batch program looked unknown, and at 1,280 px
the Wait column was cut off.

**Cause.** The ranking read neither the rejected programs nor the class that was not selected. Each retry of a client without IDs also names a new program, so
it counted as another rejected program, and admission took it for a first request.

**Fix.** The table has both classes, the selected one first, and the programs that still retry. A request takes over the oldest rejection of an equal body if it is
marked as a retry, or follows that one's `Retry-After`. The error of a lookup names the wait. Below 1,800 px, each table has the page's width.

**Cost.** Two clients with equal bodies can exchange their waits.

**Test.** tests/operations/test_dashboard_waits.py, and `test_retries_without_ids_continue_the_waits_of_their_programs` (tests/scheduler/test_rejected_waits.py).
