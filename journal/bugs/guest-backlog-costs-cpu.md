# A guest's backlog multiplied the scheduler's CPU time

**Found by** a model, testing the code for 0.4.0.

**Symptom.** With 4,000 calls that waited for a guest engine, the scheduler used about four times the CPU time of 0.3.0.

**Cause.** Each result and each status of a guest made the shard select a guest for every suspended call.

**Fix.** That pass ends when the guests are full. The pass of a tick omits full guests, and checks each context length once.
With 4,000 suspended calls in the shard's test harness, a status takes 0.1 ms and a tick's pass 1.5 ms, instead of 20 ms each.

**Cost.** None.

**Test.** `test_backlog_of_a_full_guest_needs_no_selection_for_each_call` (tests/scheduler/test_guest_engines.py).
