# Calls were aborted for a server that could not take them

**Found by** a model, testing 0.5.0.

**Symptom.** Healthy calls for an adapter were aborted up to three times, and charged each time, beside an idle server without the
adapter or a reserved one.

**Cause.** `plan_returns` compared every slow server with the least loaded engine, whatever its calls needed.

**Fix.** Each call's target is its least loaded [eligible](../eligibility.md) engine, and `ReturnCalls` names the attempts that
can go there.

**Cost.** Moves are planned at most five times a second. A host of 0.5.0 ignores the names on a shared engine, so during an
upgrade it can return a wrong call beside a movable one.

**Test.** `test_slow_server_returns_only_the_calls_that_another_engine_can_take` (tests/policy/test_eligibility.py).
