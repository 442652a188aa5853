# A scheduler's pause counted towards retention

**Found by** a model, reviewing the code for 0.4.0.

**Symptom.** With `retention_s = 40`, results expired 2 s after a 40 s pause of the only scheduler. They had been readable
for 10 s.

**Cause.** Only a stalled commit restarted retention, and an idle shard has no commit in flight.

**Fix.** More than 3 s between two ticks of a shard counts as a stalled commit.

**Cost.** After such a pause, a program in memory can remain for one more `retention_s`. A program that had already finished
or left memory has only its row's Unix time, so any outage still counts for it.

**Test.** `test_result_is_retained_from_the_end_of_a_scheduler_pause` (tests/scheduler/test_retention.py).
