# A forward step of the clock delayed retention until a restart

**Found by:** a model, testing retention under clock steps.

**Symptom:** Stored programs expired late by the size of the step, including those created after it.

**Cause:** The cutoff was the lower of Unix time and the scheduler's clock, which never steps. The
store stamps rows with Unix time.

**Fix:** The cutoff uses the largest lead of the scheduler's clock within the last `retention_s`, so
a step is forgotten once every row from before it is due. Programs in memory use the scheduler's clock.

**Cost:** None.

**Test:** `tests/scheduler/test_peers_and_clocks.py`.
