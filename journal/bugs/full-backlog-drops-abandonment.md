# A full backlog dropped the report of an abandoned call

**Found by** a model, reading 0.6.0 before its release. Only a unit test has shown it.

**Symptom.** After a takeover with a full backlog, the retry of a call without an ID could run again although its result was stored.

**Cause.** `AbandonCall` counted as new work, so the scheduler rejected it. A gateway does not wait for its reply.

**Fix.** It can use the reserve of the resends.

**Cost.** None.

**Test.** `test_full_backlog_rejects_no_report_of_an_abandoned_call` in tests/scheduler/test_event_budgets.py.
