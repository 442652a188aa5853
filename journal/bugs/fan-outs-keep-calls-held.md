# Fan-outs kept a shard's other calls from the policy

**Found by** a model, reviewing the limit on the calls that one commit queues before its release.

**Symptom.** Beside 16 fan-outs of 1,000 calls on PostgreSQL, a one-token call of a longer program waited until the load ended, after 45 s. Engines had
free slots, and the promotion threshold was 5 s. Any burst of 256 calls started it, with or without a takeover. Release 0.5.0 answered within 0.5 s.

**Cause.** A held call does not count against `concurrent_calls_per_program`, so each end of a call moved all deferred calls of its program to the held ones.
A commit releases 256, those with the least service first, and most of them were deferred again. The others were never reached, and only the policy promotes.

**Fix.** The end of a call moves at most one deferred call to the held ones. The same load then waits at most 0.7 s, and completes 82 fan-outs instead of 45.

**Cost.** None was measured.

**Test.** `test_deferred_calls_of_a_fan_out_do_not_keep_other_calls_held` (tests/scheduler/test_dispatch_budgets.py).
