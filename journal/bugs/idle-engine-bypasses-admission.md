# An idle engine admitted calls that it did not take

**Found by** a model, testing the [rule for idle engines](../fixed-bound.md#idle-engines) before its release.

**Symptom.** On 8 servers with a shared store, a flooding tenant got 245 programs per 50 s instead of 0.5.0's 90, and the backlog passed 1,300 calls instead of
staying near 200. Beside an engine of speed 0.02, a limit of 16 active programs admitted 129.

**Cause.** A reserved server is idle between its short calls, and counted as a reason to skip the limits on the backlog and on a tenant's share. A slow engine
admitted a call beyond the slots, and stayed idle because placement preferred the fast one.

**Fix.** A reserved server counts only if no queued call can use it. A call that only an idle engine has admitted is bound to that engine.
The same loads then had at most 266 waiting calls, and 16 programs.

**Cost.** At the limit on active programs, such a call can run on a slow engine, or lose its cached context. A batch request that has waited for admission is still
placed as usual, because it arrives after its check.

**Test.** `test_idle_reserved_server_is_no_way_around_the_limit_on_the_backlog` and `test_call_beyond_the_slots_takes_the_idle_engine_that_has_admitted_it`
(tests/policy/test_idle_engines.py).
