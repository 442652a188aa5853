# Calls waited, and programs were rejected, beside idle engines

**Found by** a model, testing 0.5.0, and a stricter seeded test.

**Symptom.** An idle engine took no queued call if it was reserved, lacked the call's context, or had finished its promoted calls early. Programs
got 429 because other engines' backlog filled the slots, or because a linked model was overloaded.

**Cause.** Each of these rules ignored idle engines.

**Fix.** Each pass ends by [filling the idle engines](../fixed-bound.md#idle-engines). No limit of the policy rejects a call that has one to itself, and a model rejects only its own calls.

**Cost.** 5% of the short programs' p99 slowdown on `tiered-cache`. A call can still wait 5 s beside a reserved server, and for the time of a recompute beside one without its context.

**Test.** `test_mixed_fleet_neither_delays_nor_rejects_a_call_beside_an_idle_engine` (tests/policy/test_idle_engines.py) and
`test_overload_of_a_linked_model_rejects_only_the_calls_for_it` (tests/scheduler/test_pools.py).
